# A request was billed the prompt size of the probe

**Found by:** the cluster simulation, through the check of a continuation's prompt size.

**Symptom:** Requests of different sizes all had 28 prompt tokens in their history. Their continuations then looked like
new turns.

**Cause:** A probe that failed in a continuation's slot ended that attempt with the probe's own outcome. After a leader
change, its prompt size became the request's.

**Fix:** A failed probe reports no prompt size.

**Test:** `TestFailedProbeReportsNoPromptSize`.
