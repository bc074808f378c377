# Two pools that shared a sidecar got only one pool's slots

**Found by:** a model-run test of the scheduler on real processes.

**Symptom:** with two pools of 8 slots on one server, the second accepted requests and ended them in `start_timeout`.

**Cause:** a replica sent one pool's slots, which the sidecar compared with the attempts of all pools.

**Fix:** it sends their sum, which older sidecars understand too.

**Test:** `TestSidecarOfTwoPoolsGetsTheSlotsOfBoth`.
