# A server that had been slow stayed in `trial` once no other was healthy

**Found by:** a model-run test of the scheduler on real processes.

**Symptom:** after one slowdown, the only server kept 1 of 16 slots for good.

**Cause:** only a comparison with the median of the servers in service cleared its slowness, and there was no such
server.

**Fix:** without a median, progress clears it.

**Test:** the first case in `internal/scheduling/cell/testdata/recovery` (`TestScenarios`).
