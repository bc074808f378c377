# A replica with an outdated pool key kept its shards

**Found by:** a model-run test of the operator's tools.

**Symptom:** after one replica had missed the rotation of a key, a third of the accepted requests ended in
`upstream_authentication_failed`, and `status --check` passed.

**Cause:** the sample that detects isolation took any status of `/v1/models` for a working route.

**Fix:** 401 and 403 count as unreachable there, so the replica is isolated if a peer is let in.

**Test:** `TestReplicaWithRejectedPoolKeyGivesUpItsShards`.
