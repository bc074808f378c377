# `replica add` hung after a repeated restore

**Found by** model-run tests of the restore.

**Cause.** Each start of a sole survivor with `--force-members` draws a cluster ID, so that two restores differ. An empty
replica that was already waiting to be added had stored the earlier one, and was ignored until it was emptied again.

**Rules that failed.** Taking any later generation was not enough: a repeated restore has the same one, or a lower one if
its backup is older. Taking an equal one made the replica alternate between two running restores. Taking a lower one from
a peer that last had this replica's identity failed after a restart, which forgets that.

**Fix.** A replica without entries takes the identity of any cluster of the same founding whose membership lists it as a
learner, so the operator's `replica add` selects the cluster. While a running peer's cluster already has it as a member,
it leaves only for a later generation. It also forgets the membership of the cluster that it leaves, whose revision may
be the higher one.

**Tests.** `TestEmptyReplicaJoinsAfterRepeatedForce`, `TestEmptyReplicaJoinsAfterRepeatedRestore`,
`TestRestartedEmptyReplicaJoinsAfterRestoreOfOlderBackup` and `TestEmptyReplicaStaysWithOneOfTwoRestores`.
