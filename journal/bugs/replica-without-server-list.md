# A failing source of servers stopped the pool, or froze its other sources

**Found by** three model-run tests of the operator's tools and of storage.

**Symptom.** A replica restarted while its `servers_file` was missing or its `servers_dns` lookup failed. Once it hosted the
cell again, every replica answered 429. While a lookup failed, `reload` also ignored changes of `servers` and `slots`.

**Cause.** A cell uses only its host's list, which was empty. Discovery failed as a whole and kept the whole previous list.

**Fix.** A replica keeps the last list of each source separately. Until it has read a source once, it takes that list from
a peer every second. Making such a replica ineligible for leadership was not chosen: a name without addresses, such as a
Service without pods, would then leave no replica to transfer shards to.

**Cost.** Replicas of commit 51a94f1 do not share their lists.

**Tests.** `TestCellHostThatRestartsWithoutServersFileTakesListOfPeers` and `TestFailingLookupFreezesOnlyItsOwnAddresses`.
