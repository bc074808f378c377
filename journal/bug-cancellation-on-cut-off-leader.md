# A cancellation on a cut-off leader ends a pinned stream in `server_lost`

**Found by** a model-run check of clients' records under faults. Commit 51a94f1 has it too.

**Symptom.** The cancellation gets 503, and the request ends in `server_lost` instead of `cancelled`.

**Cause.** The leader stops the generation before the result has committed. Its successor finds a stopped attempt
without a reason, and a pinned reply cannot run again.

**Open.** No fix was tried. Stopping the attempt only after the commit would change the order of every abort.
`TestCancellationOnCutOffLeaderIsNoServerLoss` is expected to fail.
