# A polled request was cancelled or suspended after a replica failed

**Found by** a model-run test of faults on real processes.

**Symptom.** A keyless request was cancelled as unread 10 s after a successful status call, if the answering replica was
killed within 0.5 s. After any leader change it was suspended until the next status call.

**Cause.** A replica reported a status call once, at its next tick, and only the leader's memory held it. The late report
of a closed stream also replaced it.

**Fix.** A status call for such a request is answered once the leader has acknowledged it, and the leader counts its age
apart from the streams. The first one also commits a flag, in a field of a `Stop` record that earlier releases ignore, so
that a later leader expects the next call. Treating every inherited request as polled would have kept the abandoned
streams of a crashed leader in their slots for 30 s.

**Cost.** Such a status call takes one more round trip, and the first one a commit, for which it waits at most 1 s. After a
leader change, an unread request that was ever polled keeps its priority until it is cancelled. A leader of commit 51a94f1
neither writes nor reads the flag, so the suspension remains until it is upgraded, as with commit 1367318. No new replica
need take part in that failure, so no fix is possible. `TestPolledRequestIsNotSuspendedDuringUpgrade` is expected to fail.

**Tests.** `TestPollSurvivesCrashOfReplica` and `TestPollOutlastsReportOfClosedStream`.
