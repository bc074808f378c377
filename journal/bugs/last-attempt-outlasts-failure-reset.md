# A reply stayed on a hung server although its failure count had been reset

**Found by** a model-run test on real processes.

**Symptom.** After `max_attempts - 1` failures, an attempt ran for 600 tokens, and then its server hung. The reply waited 200 s
beside idle servers, although the abort then failed nothing.

**Cause.** `Start.is_last` held for the whole attempt, but a failure after 256 of its tokens starts a new count.

**Fix.** The leader sends that token count if the reset would save the request, which needs cluster version 4 and a
`max_attempts` above 1. The runner drops `is_last` once it has released that many tokens. Withheld tokens do not count, because
an abort discards them.

**Cost.** `Start` has one more field. An earlier sidecar ignores it, and still waits 200 s.

**Test.** `TestLastAttemptLeavesHungServerOnlyAfterFailureReset`.
