# A panic on one request could end each replica in turn

**Found by** a model's reading of the code.

**Symptom.** None was observed. Outside the HTTP handlers nothing recovered from a panic, and each new leader inherits the
request that caused it.

**Cause.** The code of one request runs on goroutines of the runner, the poll loops, the executor and the store.

**Fix.** `panics.Catch` surrounds a generation, a step of the lifecycle, the rendering on the store's goroutine, the loading of
earlier Responses, and a request's metrics, usage and learning. The first two end the request in `internal_error`, the next
two abort the call, and the rest log an error. A panic that has passed through replication, storage or another component
with shared state still ends the process.

A cell holds only a copy of the leaders' state, so after a panic in its step it restarts from their snapshots, after a pause
of 200 ms. If it was handling the input, admission or placement of one request, that request ends in `internal_error`.

**Tests.** `TestPanicInCellFailsOnlyItsRequest`,
`TestPanicInGenerationFailsOnlyItsRequest`, `TestPanicInPollLoopReachesOnlyTheStreamsCaller`,
`TestPanicOnStoredOutputFailsRequest`, `TestPanicInInlineWriteAbortsOnlyItsStream`,
`TestPanicInHistoryLoadAbortsOnlyItsCall`, `TestLearningContinuesAfterPanicOnOneRequest`,
`TestPanicsInMetricsAndUsageAreLoggedSeparately` and `TestPanicInStorageIsNotCaught`.
