# Drained servers got the probe and token counts

**Found by** a model's reading of the code, and reproduced in the simulation.

**Symptom.** After `server drain` had returned, that server got 14 of 30 calls of `count_tokens`. After a restart of all
replicas it also ran the probe, so its result applied to a pool that it did not serve.

**Cause.** The engine pool knew only the list of URLs.

**Fix.** It skips draining servers for both. The probing replica first catches up with the log of the live settings.

**Tests.** `TestDrainedServerCountsNoTokens` and `TestDrainedServerGetsNoProbe`.

**Cost.** None is known.
