# A restart or a reconnect preempted a reply on a drained server

**Found by** a model-run test of the fix for [the cell's preemptions](preemption-on-drained-longest-context.md), on
real processes.

**Symptom.** A reply of 2,000 tokens ran on the only server with a long context, and that server was removed. Then the
shard's leader got SIGTERM, or the keyless client reconnected after 5 s. The reply ended in `length` after 980 tokens.
After a drain it ended in `resume_timeout`.

**Cause.** The earlier fix covered only the cell. A replica also preempts the replies that it relays to a new leader, and
those that nobody reads.

**Fix.** Neither preempts a reply on a draining or removed server. The contexts are not compared, because a stopping
replica has no session with the cells.

**Test.** `TestReplyOnDrainedServerSurvivesRestartAndReconnect`.

**Cost.** In any pool, a stopping replica waits for such replies, within `shutdown_grace`. A keyless reply that nobody
reads delays a drain until it ends or is cancelled.
