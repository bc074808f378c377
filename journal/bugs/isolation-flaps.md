# Isolation flapped if most replicas had the same fault

**Found by:** a model-run test of the fix for an outdated pool key.

**Symptom:** with that key on four of five replicas, they kept taking shards back, and failed up to 158 of 200 requests.

**Cause:** each sample asked a random peer whether it reaches the servers, and most did not.

**Fix:** a replica keeps asking the peer that reaches them, and otherwise asks each in turn.

**Test:** `TestIsolationIsStableIfMostReplicasShareTheFault`.
