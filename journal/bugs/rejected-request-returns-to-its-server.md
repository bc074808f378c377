# An invalid request could wait for all of `max_wait` for its 400

**Found by:** CI, in which `TestKeptAttemptDeliversEngineError` failed in about one run of 100, also on 51a94f1.

**Symptom:** while several invalid requests ran, one made six attempts on one server, and got its 400 after 10 s.

**Cause:** a rejection is final once a second server agrees. Every server had just failed a request, so all had the same
fitness, and the request returned to the least loaded one, which was its own.

**Fix:** among equally fit servers, a job's own failed one comes last.

**Test:** the ninth case in `internal/scheduling/scheduler/testdata/usable_slots` (`TestScenarios`).
