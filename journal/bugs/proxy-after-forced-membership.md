# A running proxy excluded the survivors of a forced membership

A model-run test of the operator's tools lost the replica that a proxy's `--url` named, and then followed the runbook
for a lost majority. The proxy answered 503 for good, although it knew the survivor.

The proxy recognizes a member by a hash of its name and the cluster ID, which `--force-members` replaces. The identity
now keeps the ID of the founding, and member IDs use that. Earlier releases ignore the field, so after a rollback of a
cluster that this release has forced, its member IDs change once.

`TestRunningProxyUsesSurvivorOfForcedMembership` shows it.
