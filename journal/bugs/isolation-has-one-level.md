# Replicas that lacked a small pool did not replace a leader that lacked the main one

**Found by:** a model-run test of the corrected scheduler.

**Symptom:** after three route faults, every request got 429 although two replicas reached the main pool.

**Cause:** since each pool is judged by itself, the loss of any pool made a replica ineligible, and leadership stays if
all are.

**Fix:** a replica that has lost only pools with under half of the servers still gives its shards to eligible replicas,
but takes those of an ineligible one. The envelope has no free flag, so builds of version 4 announce that state as
"slow" without "eligible". Earlier builds see an ineligible replica.

**Test:** `TestReplicaWithoutAnUnusedPoolReplacesLeaderWithoutMainPool`.
