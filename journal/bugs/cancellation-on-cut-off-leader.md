# A cancellation on a cut-off leader ended a pinned stream in `server_lost`

**Found by** a model-run check of clients' records under faults. Commit 51a94f1 has it too.

**Symptom.** The cancellation gets 503, and the request ends in `server_lost` instead of `cancelled`.

**Cause.** The leader stops the generation before the result has committed. Its successor finds a stopped attempt
without a reason, and a pinned reply cannot run again.

**Fix.** The leader first commits a `Cancellation` record, and stops the attempt once that is applied. A successor that
finds the record ends the request as cancelled, and one that does not finds the attempt still running.

Committing the result first would need no new record. But its usage must count the attempt's last tokens, and a server's
own result must win over a cancellation that crosses it, so the result has to follow the attempt's end.

**Cost.** A cancelled request keeps its slot for one more commit.

**Tests.** `TestCancellationOnCutOffLeaderIsNoServerLoss` and `TestCommittedCancellationSurvivesLossOfLeader`.
