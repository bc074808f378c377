# A drained server's pinned replies were charged to the other servers

**Found by:** a model-run test of the scheduler on real processes.

**Symptom:** during a drain, a server with 16 free slots started nothing, and every request got 429.

**Cause:** the drained slots left the capacity, but their replies stayed in the demand.

**Fix:** a pinned reply beyond its server's slots blocks no slot of the capacity. Adding those slots to the capacity
would have let admission count on reusing them.

**Test:** the third and fourth case in `internal/scheduling/scheduler/testdata/usable_slots` (`TestScenarios`).
