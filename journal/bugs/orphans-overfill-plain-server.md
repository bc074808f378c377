# After a replica is paused, a server without a sidecar gets more requests than it has slots (open)

**Found by:** a model-run review of the documented limits, and reproduced in a simulation.

**Symptom:** With all slots in use and their leader paused for 20 s, 11 attempts reached a full server.

**Cause:** The paused replica's connections still hold their slots. Nothing need ever report their end, so the cell
[tests the blocked slots](../../docs/cells.md#blocked-slots) with real requests.

**Not fixed, and no fix was built.** Without those tests, a replica that never returns would block its slots for good.
An engine's request counts could replace them, but not every server reports those. A sidecar refuses attempts past `slots`.

**Test:** `TestOrphansOfPausedReplicaOverfillNoServer` is expected to fail. Without the pause, no server is overfilled.
