# A Response whose chunks no survivor had answered 503 until it expired

**Found by** model-run tests of backups and of `--force-members`.

**Symptom.** Reads, keyed retries, later turns and even `DELETE` got 503, so clients retried without end.

**Cause.** The body store knew that every voter lacked a chunk of the tools or the input, but its callers reported every
error as unavailability.

**Fix.** Such calls get 410 `result_lost`, and a cancellation or deletion takes effect. A 404 would be wrong, because the
request has run and its key stays reserved. A replica that has a damaged copy of the chunk still answers 503, because it
reads that copy again at each use.

**Test.** `TestResultWithoutSurvivingChunksIsGone`.
