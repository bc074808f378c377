- name: unproven-membership-awaits-configured-replicas
  rule: Without witnesses in every majority, a recovery awaits every configured replica.
  package: test/simulation
  test: TestEmptyFoundersDoNotTrustMemberThatMissedGrowth
  mutations:
    - file: internal/cluster/replication/recovery_evidence.go
      original: "append(n.configured.ListNames(), "
      replacement: "append([]string{}, "
- name: unproven-membership-awaits-reported-members
  rule: A recovery keeps the newest membership that it has seen, also after its reporter has stopped.
  package: internal/cluster/replication
  test: TestReportedMembersAreAwaitedAfterTheReporterStops
  mutations:
    - file: internal/cluster/replication/recovery_evidence.go
      original: ", n.newestMembership.Load().ListNames()...)"
      replacement: ")"
- name: recovery-needs-surviving-voter
  rule: A cluster whose voters have all lost their disks does not continue from a removed replica.
  package: internal/cluster/replication
  test: TestEmptySoleMemberDoesNotContinueFromRemovedReplica
  mutations:
    - file: internal/cluster/recovery/evidence.go
      original: "initializedCount > 0"
      replacement: "initializedCount >= 0"
- name: sole-voter-token-delays-promotion
  rule: A sole voter promotes no learner while a restart token of an earlier run is valid.
  package: test/simulation
  test: TestOldDiskOfSoleMemberWaitsForConfiguredReplicas
  mutations:
    - file: internal/cluster/replication/membership_change.go
      original: " && s.canPromoteLearner()"
      replacement: ""
- name: discard-checks-latest-voters
  rule: Damaged data is discarded only if the intact peers also intersect the majorities of their latest memberships.
  package: test/simulation
  test: TestSoleMemberKeepsDamagedDataBesideRemovedReplicas
  mutations:
    - file: internal/gateway/discard.go
      original: " || slices.ContainsFunc(report.VoterSets, lacksWitness)"
      replacement: ""
- name: forced-members-end-with-membership-change
  rule: Forced members that stay on the command line do not replace the recovery rule.
  package: internal/cluster/replication
  test: TestForgottenForceMembersKeepsRecoveryRule
  mutations:
    - file: internal/cluster/replication/forced_membership.go
      original: " && n.newestMembership.Load().Revision <= n.getForcedRevision()"
      replacement: ""
- name: survivors-await-forced-membership
  rule: A survivor does not campaign under a membership from before the forced one.
  package: internal/cluster/replication
  test: TestSurvivorsElectNobodyUnderMembershipBeforeForce
  mutations:
    - file: internal/cluster/replication/election.go
      original: "!s.awaitsForcedMembership()"
      replacement: "true"
- name: restart-notice-discards-acknowledgements
  rule: A leader that hears of a peer's restart from another peer stops counting its acknowledgements.
  package: internal/cluster/replication
  test: TestLeaderWithStoppedClockDiscardsAcknowledgementsOfLostEntries
  mutations:
    - file: internal/cluster/replication/restart_notice.go
      original: "n.discardAcknowledgements(p)"
      replacement: ""
- name: report-without-voters-is-insufficient
  rule: An empty list of voters never counts as the current membership.
  package: internal/cluster/replication
  test: TestReportWithoutVotersIsInsufficient
  mutations:
    - file: internal/cluster/recovery/evidence.go
      original: "len(voters) == 0"
      replacement: "false"
- name: sole-founder-awaits-former-peers
  rule: A replica without configured peers founds no cluster before former peers could reach it.
  package: internal/cluster/replication
  test: TestEmptyFounderWithoutConfiguredPeersRejoins
  mutations:
    - file: internal/cluster/replication/founding.go
      original: "> 1 || !n.mayHearFormerPeer()"
      replacement: "> 0"
- name: second-cluster-stops-serving
  rule: A sole founder stops serving once another cluster reports it as a member.
  package: internal/cluster/replication
  test: TestFounderOfSecondClusterStopsServingAtFirstContact
  mutations:
    - file: internal/cluster/replication/node.go
      original: " && !n.hasFoundedSecondCluster.Load()"
      replacement: ""
- name: adopted-identity-is-synced-first
  rule: A survivor syncs the identity of an interrupted force before the next one is drawn.
  package: internal/cluster/replication
  test: TestForceCompletesAfterLossOfFirstSurvivor
  mutations:
    - file: internal/cluster/replication/forced_membership.go
      original: "n.syncedSequence < n.force.adoptionSequence"
      replacement: "false"
