# A CPU quota on one simulated replica blocked all new connections

**Found by:** a model-run sweep of simulation seeds (seed 7717).

**Symptom:** with a CPU quota on one replica and links of 110 ms, no replica could open a connection to any other, so no
large body was stored.

**Cause:** the simulation was wrong. A simulated dial restarted its round trip at every route change of any host, and
the quota pauses its host every 50 ms.

**Fix:** a dial restarts only if its own route closes.

**Test:** `TestRouteChangesOfAnotherHostDoNotDelayADial`, and the seed.
