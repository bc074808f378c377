# A queued request that no server could take for a moment lost its start deadline

**Found by:** a model-run test of the scheduler on real processes.

**Symptom:** after its only suitable server was drained for 1 s, the request ended in `start_timeout` instead of
preempting.

**Cause:** an excluded job became a paused one, whose deadline is `max_pause`.

**Fix:** an excluded job returns to its earlier state and deadline.

**Test:** the eighth case in `internal/scheduling/scheduler/testdata/usable_slots` (`TestScenarios`).
