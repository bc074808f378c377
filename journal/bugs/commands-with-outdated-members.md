# Commands used an outdated list of members

Model-run tests of the operator's tools and of storage sent commands to a replica that was started but not yet added.
`replica remove` called a member "not a member", and `reload` skipped one. Both exited with 0.

Both took the answering replica's own list, which on an empty replica is the founders. A removal is now always sent,
and the replica looks the name up after its read barrier, so one that cannot know answers 503. A reload must work
without a majority, so it first polls the reachable peers and uses the newest membership that any reports. The status
uses the newest known membership too.

`TestRemovalThroughOutdatedReplicaFails` and `TestReloadThroughNonMemberReachesCurrentMembers` show it.
