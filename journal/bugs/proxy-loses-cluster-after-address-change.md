# A proxy lost the cluster when every replica changed its address

**Found by:** a model-run test of the operator's tools, in 2 of 2 runs on real processes.

**Symptom:** After a rolling restart that gave each replica a new `listen` address, a running proxy had only dead URLs.

**Cause:** A replica announced the addresses of the file with which it started. The proxy reached only the replicas that
had not moved yet, and those announced the old addresses.

**Fix:** Each replica commits its own address to shard 0 if the log has another, and announces the committed ones.

| Place for the address | Result |
| --- | --- |
| The Raft membership | Rejected. A change raises the revision, which recovery compares, and a restart would then be a membership change. |
| The catalog of servers, or the live settings | Rejected. Both are changed by compare-and-set, and have their own writer and readers. |
| A record of its own | Chosen. Each address has one writer, so the last record wins. |

**Limit:** The directory comes only with the answer to an authenticated call, and the proxy holds no credentials. A proxy
that serves no call during the whole rolling restart still loses the cluster.

**Test:** `TestProxyFollowsAddressChangeOfAllReplicas`.
