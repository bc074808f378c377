# Admission counted replies that were far into a tool call as pausable

**Found by:** a model-run test of the scheduler on real processes.

**Symptom:** with all slots in long tool calls, 2 or 3 of 12 short requests were accepted and ended in `start_timeout`.

**Cause:** the runner refuses to discard more than 64 withheld tokens, or to discard twice. The scheduler did not know
that rule.

**Fix:** both use `request.CanDiscardWithheldTokens`, and such a reply blocks its slot for admission. A pool that is
full of long tool calls refuses sooner.

**Test:** the sixth case in `internal/scheduling/scheduler/testdata/usable_slots` (`TestScenarios`).
