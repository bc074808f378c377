# A reply ended at a shorter context because its grant knew of no longer one

**Found by** a model-run test of the core, on real processes with 320 servers.

**Symptom.** All long contexts were in one cell. After a replica failed, about 10 replies in 2,000 completed with `length`
in the other cell.

**Cause.** A leader compared the contexts at the end of a reply only if the grant had said that a longer one may exist.
A grant reflects one cell at an earlier time, and a new leader had not heard the other cell. Pinned replies never waited,
and a cancellation made the truncated reply the result.

**Fix.** Every reply that fills its context is compared with the current reports, and waits while one is pending. A
replica also keeps the last complete reports of its topology. A new leader routes by them, and a pool that they show to be
uniform does not wait. A request that is cancelled meanwhile ends as cancelled.

**Cost.** Without such a record, as after a restart or a change of the topology, the result waits for the cells even if the
contexts are equal. That takes a failover, or up to a minute beside a server that is down and whose length is unknown.
A pinned stream that a leader without a record places in the short cell ends in `server_lost`. That stays open
(`TestPinnedStreamAwaitsCellOfUnknownContextLength`): refusing such streams would also refuse them in every pool with equal
contexts, after each restart beside a server that is down.

**Tests.** `TestReplyMovesToLongerContextThatItsGrantDidNotKnow`, `TestEqualContextsDelayNoReplyAfterFailover` and
`TestFilledContextAwaitsUnknownContextLength`.
