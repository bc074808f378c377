- name: candidates-yield
  rule: A replica that grants a pre-vote suspends its own candidacy, so that votes do not split at long link delays.
  package: internal/cluster/replication
  test: TestElectionEndsAtEveryLinkDelay
  mutations:
    - file: internal/cluster/replication/election.go
      original: "if !isGranted || slices"
      replacement: "if true || !isGranted || slices"
- name: forced-copy-has-committed-entries
  rule: A forced membership continues a log that contains every entry that a survivor knows to be committed.
  package: internal/cluster/replication
  test: TestForceMembersPrefersCommittedStateToLongerUncommittedLog
  mutations:
    - file: internal/cluster/replication/forced_membership.go
      original: "return start.Term == entry.Term && entry.Index"
      replacement: "return entry.Index"
- name: diverged-state-stops-replica
  rule: A replica stops if the log has another term at the index of its checkpoint.
  package: internal/cluster/replication
  test: TestReplicaStopsIfItsStateContradictsTheLog
  mutations:
    - file: internal/cluster/replication/applier.go
      original: "state.Term != 0 && entry"
      replacement: "false && entry"
- name: restart-token-is-single-use
  rule: A peer confirms a restart token only to the first start that it sees.
  package: internal/cluster/replication
  test: TestCopyWithUsedTokenGetsNoConfirmation
  mutations:
    - file: internal/cluster/recovery/token.go
      original: "m.tokens[peerID].incarnationCount > 1"
      replacement: "false"
- name: restart-token-is-last-record
  rule: A restart token reaches the disk only after the last vote and acknowledgement.
  package: internal/cluster/replication
  test: TestCopyFromBeforeTheStopGetsNoConfirmation
  mutations:
    - file: internal/cluster/replication/restart_token.go
      original: "n.restart.prepared = token\n"
      replacement: "n.restart.prepared = token\nn.queueRecord(n.encodeReplicaRecord(token))\nn.pendingWrite.isUrgent = true\n"
- name: restart-token-needs-all-holders
  rule: A restart token counts only if every peer that noted it confirms it.
  package: internal/cluster/replication
  test: TestTokenNeedsAllHolders
  mutations:
    - file: internal/cluster/recovery/token.go
      original: "!view.hasOwnMembership(report) {\n\t\t\treturn false"
      replacement: "!view.hasOwnMembership(report) {\n\t\t\tcontinue"
- name: restart-token-needs-majority
  rule: The holders of a restart token must form a majority with its owner.
  package: internal/cluster/replication
  test: TestTokenOfMinorityIsNotUsed
  mutations:
    - file: internal/cluster/recovery/token.go
      original: "token.Holders)+1 >= ComputeQuorum(len(voters))"
      replacement: "token.Holders) > 0"
- name: restart-token-needs-same-membership
  rule: A membership change voids a restart token.
  package: internal/cluster/replication
  test: TestTokenEndsWithMembershipChange
  mutations:
    - file: internal/cluster/recovery/machine.go
      original: "report.Revision == view.CommittedRevision &&"
      replacement: "true &&"
- name: finalization-needs-all-members
  rule: The cluster version rises only if every member is running a build that supports it.
  package: internal/cluster/replication
  test: TestOnlyFinalizationOfCompleteUpgradeRaisesVersion
  mutations:
    - file: internal/cluster/replication/cluster_version.go
      original: "if !p.isReachable() {"
      replacement: "if false {"
- name: lost-host-keeps-pinned-replies
  rule: A failed ping moves only the replies that can be continued.
  package: internal/scheduling/cell
  test: TestPingsFindOnlyLostHosts
  mutations:
    - file: internal/scheduling/cell/reachability.go
      original: "if job.Continuable {"
      replacement: "if true {"
