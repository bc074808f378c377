# A server stayed in `trial` if every request had several choices

**Found by:** a model-run test of the scheduler on real processes.

**Symptom:** with `n: 2`, a recovered server got no request in 30 s while others got 429.

**Cause:** a trial offered one slot, which excludes such requests.

**Fix:** it offers as many slots as the latest arrival has choices.

**Test:** the second case in `internal/scheduling/cell/testdata/recovery` (`TestScenarios`).
