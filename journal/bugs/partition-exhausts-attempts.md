# One partition from the sidecars used up a reply's attempts

**Found by** a model-run test on real processes.

**Symptom.** While the packets to 12 sidecars were dropped, a reply ended in `attempts_exhausted` after 3.7 s. The engines
had received only its first attempt.

**Cause.** An idle connection looks open, so each further start was written to one and counted as a server failure.

**Fix.** After a request's first failure, an attempt counts as unserved if its sidecar has been silent since before the
start. The first one still counts, because otherwise a request near its start deadline would lose the further `max_wait`
that a failure gives it. A refused connection after the start also counts, so a prompt that crashes sidecars still ends.

**Test.** `TestReplySurvivesPartitionFromAllSidecars`.
