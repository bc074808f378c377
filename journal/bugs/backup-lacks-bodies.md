# A backup lacked the bodies of completed requests

**Found by** a model-run test of the operator's tools.

**Symptom.** A replica that had been paused was stopped for a backup as soon as it was ready. After the restore, the
results from the pause answered 503.

**Cause.** A running replica fetches the chunks that it has missed within 30 s, and an orderly stop did not wait for that.

**Fix.** The drain fetches them after a read barrier, within `shutdown_grace`, and logs a warning if it cannot. Failing
readiness instead would take replicas out of service whenever they lag behind an upload.

**Test.** `TestOrderlyStopLeavesEveryBodyOnDisk`.
