# Empty replicas continued a cluster whose last copy was lost

**Found by** accident on separate machines. Four of five replicas restarted empty and began to receive snapshots. The fifth
lost its disk before any snapshot was complete, and restarted empty too.

**Symptom.** The fifth led all shards with an empty catalog, under the old cluster ID. The other four stayed not ready for
minutes, and logged no reason.

**Wrong guesses.** The followers seemed to acknowledge entries that they did not store, behind an old snapshot. But none had
installed one, and they had stored and applied every new entry. `lengthwise init` was not involved either: the elections
preceded it by 3 s.

**Causes.**

1. The recovery rule accepted logs that are all empty without an initialized voter, because a founding looks like that. So
   the cluster began again at index 1, and no operator had agreed. If some shards had arrived, only the others would have.
2. Each follower kept the lost leader's commit index, about 23,000, as the target of its catch-up and of a confirmed read
   barrier, which blocks all later barriers. Fixing only the first left the test stuck as before.

**Fix.** Empty logs count as a founding only while every reported term is 0. A replica stores the reporter's terms when it
adopts an identity, so the knowledge survives restarts, and disks that are emptied one by one. It skips the term of an
initialized reporter without entries, whose candidacy a power loss during the founding can erase everywhere else.

A commit index that a follower waits for now has a term, and an applied entry of a later term reaches it. With an intact
history that changes nothing. It lets running replicas follow an old copy that an operator restores.

**Tests.** `TestLossOfLastCopyDuringCatchUpStartsNoEmptyHistory`, `TestReplicasThatSawLostCommitIndexFollowOldCopy` and
`TestForcedMembersContinueAfterLossOfLastCopy`.
