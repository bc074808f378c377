# A reply ended in `length` at a shorter context than the one on which it began

**Found by** a review of [a related bug](replica-preempts-reply-on-drained-server.md).

**Symptom.** The only server with a long context was removed, and then it or the replica that held its connection was
killed. The reply continued on a short server, and completed with `length` at that context.

**Cause.** A full context was compared only with those of the pool's current servers.

**Fix.** The log records each attempt's context length, and the summary keeps the highest. A reply that fills a shorter
context, and has no longer one to move to, ends in `server_lost`.

**Test.** `TestReplyIsNotTruncatedAfterLossOfRemovedServer`. `TestReplyThatFillsContextOfRemovedServerCompletes` checks
that a true `length` stays.

**Cost.** `Accept`, `Start`, `Attempt` and `Summary` each have a new field of about 4 bytes. If all servers are replaced by
ones with a shorter context, a paused reply that outgrows it ends in `server_lost`, where it used to be truncated.

**Still open.** No length is recorded before cluster version 4, in which older replicas would drop the field, or if the
attempt starts before its cell has reported the length. The first version of the fix recorded only `Start` records and
so missed first attempts; a length in the leader's memory would not survive its crash.
`TestReplyIsNotTruncatedAfterLossOfUnrecordedContext` is the expected failure.
