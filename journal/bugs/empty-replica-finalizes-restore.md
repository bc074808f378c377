# An empty replica finalized the upgrade of a restored backup

**Found by** a model's reading of [another fix](empty-replica-keeps-replaced-id.md), and repeated on real processes.

**Symptom.** An empty replica met a finalized restore, and was then added to a restore of a backup from before the
finalization. That cluster rose to version 4, and commit 51a94f1 refused its data.

**Cause.** The replica took the new identity but kept its cluster version, which peers adopt. It also kept the recovery
numbers of the first restore, by which the directories of the second look outdated.

**Fix.** A replica without entries takes the version with the identity, and forgets those numbers. One without an identity
uses the version of the last cluster that reached it. A start takes the version of the last replica record, not the highest.

**Cost.** An older build refuses that one replica's directory until the records of the higher version have left its log.
They expire after 30 s. On real processes, both replicas rolled back a minute after the addition.

**Tests.** `TestEmptyReplicaFinalizesNoRestoreOfOlderBackup` and `TestReplicaWithoutIdentityKeepsNoVersionOfAnotherCluster`.
