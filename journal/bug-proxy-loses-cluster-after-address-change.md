# A proxy loses the cluster when every replica changes its address (open)

**Found by:** a model-run test of the operator's tools, in 2 of 2 runs on real processes.

**Symptom:** After a rolling restart that gives each replica a new `listen` address, a running proxy has only dead URLs,
and all its calls fail.

**Cause:** A replica announces the addresses of the file with which it started. The proxy reaches only the replicas that
have not moved yet, and those announce the old addresses.

**Not fixed, and no fix was built.** Replicas would have to learn each other's client addresses through the peer
protocol. A restart of the proxy with the new `--url` ends the outage.

**Test:** `TestProxyFollowsAddressChangeOfAllReplicas` is expected to fail. If the last replica keeps its address, the
proxy still serves.
