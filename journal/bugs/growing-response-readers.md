# The readers of one growing Response exceeded the memory bound

**Found by:** a model-run stress test.

**Symptom:** 80 streams of a Response of 32,000 tokens with logprobs took a replica to 6 GiB.

**Cause:** each stream keeps the output for its last events. The budget admitted the streams while the output was small,
and never checked their growth.

**Fix:** past the budget, a growing stream is aborted if its client can resume it and another call still reads the
request. That client then gets the 503 that it would have got had it connected later. The stream of a keyless POST and a
request's last reader always continue, so no request is cancelled. Rendering from the shared output would abort nobody,
but needs events that are written in parts.

**Test:** `TestReadersOfAGrowingResponseStayWithinTheirBudget`.
