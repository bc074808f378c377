# A replica that was cut off from a small pool kept its shards

**Found by:** a model-run test of the scheduler on real processes.

**Symptom:** with one replica cut off from 2 of 10 servers, their pool refused every request, or failed a third of them.

**Cause:** the sample was drawn from all pools together, and most of it had to fail.

**Fix:** each pool is judged by itself. Readiness and relayed replies still depend on half of all servers, so that a
wrong firewall rule for one small pool does not take the replicas out of a load balancer.

**Test:** `TestReplicaThatIsCutOffFromASmallPoolIsIsolatedButReady`.
