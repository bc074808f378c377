# A replica that missed a restart never learned its recovery number

**Found by** a model-run test of [recovery numbers](unprovable-logs.md).

**Symptom.** Two of five replicas were paused during a rolling restart. Later they served together with two directories
from before that restart, and twenty completed requests answered 404.

**Cause.** The number was reported once, at each connection. The restarted sender did not yet know the recipient's
incarnation, so the recipient dropped the report.

**Fix.** The number is also reported whenever a peer becomes confirmed.

**Test.** `TestReplicaThatMissedRestartLearnsRecoveryNumber`.
