# Leader changes kept an unread request alive

**Found by** a model-run test of faults on real processes.

**Symptom.** With a new leader every 20 s, an unread keyless request was never cancelled. If it had once had a status call, it
also kept running at normal priority.

**Cause.** Each leader counts `abandon_after` from its own start, and `Summary.was_polled` had no time.

**Fix.** The summary also holds the shard clock of the last committed status call. A call renews it once it is a quarter of
`abandon_after` old. A new leader stops expecting a call when that clock is older than `abandon_after` plus that quarter, and
suspends the request.

**Cost.** A polled request takes a commit every 7.5 s by default. An earlier release does not renew the clock, so during an
upgrade a new leader can suspend a polled request until its next status call.

**The cancellation** still needed one leader to last for `abandon_after`. Cancelling by the same clock would be wrong: a
stream leaves no record, and a status call is answered even if its commit is lost. After a leader's crash, a request that was
just read therefore has the same stored state as one that was not. To tell them apart, every read would have to commit first or
fail. A wrong suspension ends at the next call, but a wrong cancellation is final.

| Option | Result |
| --- | --- |
| Commit the shard clock at which the reader left, and cancel `abandon_after` later | Rejected. An outage would count, although no client could read during it, and every read of a suspended request would have to commit. |
| Add up the leaders' time without a reader, and cancel at twice `abandon_after` | Chosen. |

A leader commits the sum ten times per `abandon_after` while it finds no reader, and resets it when one returns. A read
whose reset is lost still leaves a whole `abandon_after` while the sum is below that, so only a read above it commits first
or gets 503. One leader cancels at `abandon_after` by itself, so that needs a change of leader. With a new leader every
20 s, the request is cancelled after about 70 s.

**Tests.** `TestPollExpiresAcrossLeaderChanges`, `TestPolledRequestKeepsRunningAcrossLeaderChanges`,
`TestUnreadRequestIsCancelledAcrossLeaderChanges` and `TestReadRestartsUnreadTimeOfEarlierLeaders`.
