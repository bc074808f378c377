# Leader changes kept an unread request alive (partly open)

**Found by** a model-run test of faults on real processes.

**Symptom.** With a new leader every 20 s, an unread keyless request was never cancelled. If it had once had a status call, it
also kept running at normal priority.

**Cause.** Each leader counts `abandon_after` from its own start, and `Summary.was_polled` had no time.

**Fix.** The summary also holds the shard clock of the last committed status call. A call renews it once it is a quarter of
`abandon_after` old. A new leader stops expecting a call when that clock is older than `abandon_after` plus that quarter, and
suspends the request.

**Cost.** A polled request takes a commit every 7.5 s by default. An earlier release does not renew the clock, so during an
upgrade a new leader can suspend a polled request until its next status call.

**Open.** The cancellation still needs one leader to last for `abandon_after`. Cancelling by the same clock would be wrong: a
stream leaves no record, and a status call is answered even if its commit is lost. After a leader's crash, a request that was
just read therefore has the same stored state as one that was not. To tell them apart, every read would have to commit first or
fail. A wrong suspension ends at the next call, but a wrong cancellation is final. Until then the request holds memory, and
each new leader runs it for about 2 s. One that cannot be paused keeps its slot.

**Tests.** `TestPollExpiresAcrossLeaderChanges` and `TestPolledRequestKeepsRunningAcrossLeaderChanges`.
`TestUnreadRequestIsCancelledAcrossLeaderChanges` is expected to fail.
