# Full disks hid stored results behind a load balancer

**Found by:** a model-run test of the operator's tools.

**Symptom:** with two of three disks below `limits.min_free_disk`, HAProxy answered 503 to reads, resumptions and keyed
retries.

**Cause:** `/readyz/replica` failed on every replica, for a condition that no choice of replica avoids.

**Fix:** it fails for a full disk only while a majority has space.

**Test:** `TestReplicasStayRoutableWhileAllDisksAreFull`.
