# A restarted replica and a stopping sidecar preempted replies that no server continued

**Found by** a model-run test of an earlier fix, on real processes.

**Symptom.** One of two servers had failed the probe, and the other was drained. After an earlier rolling restart of the
replicas, 3 of 4 replies were preempted and ended in `continuation_unsupported`. SIGTERM to the remaining server's sidecar
failed 4 of 4.

**Cause.** A starting replica adopted only the pool's result, so every server counted as never probed. A sidecar did not
know which servers were in service.

**Fix.** A peer sends its negative results, with their remaining lifetime, together with the pool's result. The state that
a sidecar receives tells whether a server in service continues replies.

**Tests.** `TestRestartedReplicasKnowWhichServersFailedProbe` and `TestStoppingSidecarFinishesReplyWithoutContinuingServer`.

**Cost.** Two optional JSON fields, which earlier releases ignore.

**Open.** A sidecar receives that state only with the start of an attempt, so one that has started none since the drain
still preempts (`TestStoppingSidecarLearnsOfDrainWithoutNewAttempt`). The fix above was the attempt; the remainder needs a
new call in the sidecar protocol.
