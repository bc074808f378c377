# A short partition ended a drain, and with it the pinned replies

**Found by:** a model-run test of the core.

**Symptom:** a replica that waited for a stream with `n: 2` after SIGTERM exited when it lost its peers for 2.5 s, and
the stream ended in `server_lost`.

**Cause:** the drain gave up at the first poll without a current shard.

**Fix:** it waits for as long as the runner keeps an attempt, within `shutdown_grace`, unless the ports of half of the
voters refuse connections for 5 s. A first version trusted a refusal at once, which a firewall can also cause. The cost is that a replica that is cut off and holds a pinned reply takes most of that grace
to stop.

**Test:** `TestDrainingReplicaKeepsPinnedReplyThroughShortPartition` and
`TestDrainingReplicaKeepsPinnedReplyWhilePeersRefuseConnections`.
