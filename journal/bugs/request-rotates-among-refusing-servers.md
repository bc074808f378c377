# A request rotated among servers that refused it until `start_timeout`

**Found by:** a model-run test of the scheduler on real processes.

**Symptom:** with four servers that answered 503 and full healthy ones, a short request made 570 attempts and never
preempted.

**Cause:** a job remembered only its last refusal, and preferred any other free slot to a preemption.

**Fix:** after two refusals, a job preempts on a generating server rather than try another idle one. Marking the
refusing servers instead would not scale, because the marks expire while a job tries hundreds of them.

**Test:** the fifth case in `internal/scheduling/scheduler/testdata/usable_slots` (`TestScenarios`).
