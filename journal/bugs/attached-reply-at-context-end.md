# A reply that filled the context was generated again after a leader change

**Found by** a model-run test on real processes.

**Symptom.** A reply on a pool's only server ended in `length` at the end of its context. If a successor had attached to it,
it was discarded and generated again.

**Cause.** Only a grant told whether a longer context may exist, so a successor assumed one for every attached attempt.

**Fix.** At the end of such an attempt, the leader compares the context lengths that the cells have reported. A first version
started another attempt if any length was unknown, as it is just after a failover and for a server that has never run. Now
each cell reports whether it still awaits a length. Until none does, the leader frees the slot and keeps the reply's end
uncommitted. That also covers a grant in the first minute of a cluster.

**Cost.** The result comes up to a minute late, as the second attempt did. Without a sidecar only the leader holds that end,
because a retained attempt would delay its replica's shutdown. A leader change during the wait then costs another attempt.

**Tests.** `TestAttachedReplyThatFillsTheLongestContextRunsOnce`, `TestAttachedReplyRunsOnceBesideUnknownContextLength` and
`TestFilledContextAwaitsUnknownContextLength`.

A model-run test found that this truncated replies beside a cell of commit 1367318, which does not report its wait. Every length
that such a cell lacks now counts as pending (`TestMissingContextLengthOfOlderCellIsPending`).
