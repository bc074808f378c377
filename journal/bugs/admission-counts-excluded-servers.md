# Admission counted the slots of servers that a request could not use

**Found by:** a model-run test of the scheduler on real processes.

**Symptom:** with one server of a longer context, an idle pool accepted 32 JSON requests and ended 16 in
`start_timeout`.

**Cause:** the demand-bound tests compared the whole demand with all slots.

**Fix:** a request that some server excludes must also pass them on the servers that it can use. Such a request is now
refused rather than queued while other servers have open slots.

**Test:** the first two cases in `internal/scheduling/scheduler/testdata/usable_slots` (`TestScenarios`).
