# Discarded tokens reset a failed request's backoff

**Found by:** a model's reading of the code, after simulation seed 20203 had once ended a request in
`attempts_exhausted` beside one faulty server.

**Symptom:** a request whose output is withheld returned to the server that had cut it after 250 ms, however often that
had happened.

**Cause:** any token reset the backoff, although a failure discards the withheld ones and still counts toward
`max_attempts`.

**Fix:** only an attempt whose tokens are kept resets it. The seed fails too rarely to confirm that this was its cause.

**Test:** the tenth case in `internal/scheduling/scheduler/testdata/usable_slots` (`TestScenarios`).
