# A replica whose connections to a cell's host were refused kept its shards

**Found by:** a model-run test of the cluster under faults.

**Symptom:** its queued requests ended in `start_timeout` on an idle server, and new keys of its shards got 503.

**Cause:** only a silent host counted as unreachable. A refusal was taken for a crash, after which an election would
follow.

**Fix:** any host that is not connected for 1.5 s counts.

**Test:** `TestReplicaWhoseCellHostStaysDownIsIsolated`.
