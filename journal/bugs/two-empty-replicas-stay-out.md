# Two restarted empty replicas ignored a repeated restore

**Found by** a model-run test of [another fix](empty-replica-keeps-replaced-id.md), which had caused it.

**Symptom.** `replica add` hung.

**Cause.** Both replicas had the first restore's ID and, after their restart, only the founders' membership. Each took the
other for a running cluster that had it as a member.

**Fix.** A peer that reports no data does not count, and neither does a membership from before the forced one.

**Test.** `TestTwoRestartedEmptyReplicasJoinAfterRepeatedRestore`.
