- name: recovering-peer-is-no-witness
  rule: A replica does not count a peer whose own recovery has not ended.
  package: internal/cluster/replication
  test: TestTwoOldDisksKeepCommittedEntries
  mutations:
    - file: internal/cluster/recovery/evidence.go
      original: " && (isOwnLogTrusted || !report.IsRecovering)"
      replacement: ""
- name: empty-replica-needs-recovered-witnesses
  rule: An empty replica does not count a peer whose own recovery has not ended.
  package: internal/cluster/replication
  test: TestEmptyDiskDoesNotRelyOnOldDisk
  mutations:
    - file: internal/cluster/recovery/evidence.go
      original: " && (isOwnLogTrusted || !report.IsRecovering)"
      replacement: ""
- name: marker-needs-last-record
  rule: A log continues a lineage only if it has the last record that the marker names.
  package: internal/cluster/replication
  test: TestMarkerRevealsSnapshotOfSameRun
  mutations:
    - file: internal/cluster/recovery/marker.go
      original: " && marker.Sequence <= end.Sequence"
      replacement: ""
- name: marker-needs-same-run
  rule: A log continues a lineage only if the run of the marker wrote it.
  package: internal/cluster/recovery
  test: TestNoHistoryForgetsPromise
  mutations:
    - file: internal/cluster/recovery/marker.go
      original: "marker.Incarnation != 0 && isSameLog"
      replacement: "marker.Incarnation != 0 && (isSameLog || true)"
- name: marker-follows-every-sync
  rule: The marker names the last synced record before anything is acknowledged.
  package: internal/cluster/replication
  test: TestMarkerRevealsSnapshotOfSameRun
  mutations:
    - file: internal/cluster/replication/log_writer.go
      original: "n.incarnation, Sequence: records[len(records)-1].Sequence"
      replacement: "n.incarnation, Sequence: 1"
- name: other-run-voids-lineage
  rule: A peer drops a lineage when a poll names another.
  package: internal/cluster/replication
  test: TestMarkerIsVoidAfterRunOnAnotherMachine
  mutations:
    - file: internal/cluster/recovery/marker.go
      original: "delete(m.lineages, peerID)"
      replacement: ""
- name: lineage-needs-announcement
  rule: A peer holds only the lineage of a recovered run.
  package: internal/cluster/recovery
  test: TestNoHistoryForgetsPromise
  mutations:
    - file: internal/cluster/recovery/marker.go
      original: "if isAnnounced {"
      replacement: "if true {"
- name: lineage-is-announced-after-sync
  rule: A run announces its lineage only once the entries of its recovery are synced.
  package: internal/cluster/replication
  test: TestLineageIsAnnouncedOnlyAfterRecoveryIsSynced
  mutations:
    - file: internal/cluster/replication/recovery.go
      original: " && n.syncedSequence >= n.restart.recoveredSequence"
      replacement: ""
- name: marker-needs-majority
  rule: The peers that confirm a marker must form a majority with its owner.
  package: internal/cluster/recovery
  test: TestNoHistoryForgetsPromise
  mutations:
    - file: internal/cluster/recovery/marker.go
      original: "confirmingCount >= ComputeQuorum(len(voters))"
      replacement: "confirmingCount > 1"
- name: marker-needs-same-membership
  rule: A membership change voids a marker.
  package: internal/cluster/recovery
  test: TestScenarios/marker
  mutations:
    - file: internal/cluster/recovery/marker.go
      original: " && view.hasOwnMembership(report)"
      replacement: ""
- name: marker-needs-recovered-peers
  rule: A recovering peer confirms no marker.
  package: internal/cluster/recovery
  test: TestScenarios/marker
  mutations:
    - file: internal/cluster/recovery/marker.go
      original: " && !report.IsAnyShardRecovering"
      replacement: ""
- name: sole-voter-has-no-marker-proof
  rule: A marker proves nothing without a peer.
  package: internal/cluster/recovery
  test: TestScenarios/marker
  mutations:
    - file: internal/cluster/recovery/marker.go
      original: " && len(voters) > 1"
      replacement: ""
- name: bare-majority-token-ends-lineage
  rule: An orderly stop clears the marker if its token could leave a majority that holds the lineage.
  package: internal/cluster/replication
  test: TestTokenOfBareMajorityEndsLineage
  mutations:
    - file: internal/cluster/recovery/marker.go
      original: "holderCount <= len(voters)-quorum"
      replacement: "false"
- name: release-skips-old-copy
  rule: A release does not apply to a log that is shorter than its marker.
  package: internal/cluster/replication
  test: TestReleaseSkipsLogThatMarkerShowsToBeOld
  mutations:
    - file: internal/cluster/recovery/evidence.go
      original: "end.Sequence < m.options.Marker.Sequence"
      replacement: "false"
- name: waiting-old-copy-keeps-marker
  rule: A replica that waits on an old copy does not replace the marker that shows it.
  package: internal/cluster/replication
  test: TestReleaseSkipsOldLogAfterLongWaitAndRestart
  mutations:
    - file: internal/cluster/replication/truncation.go
      original: "n.recovery.IsLogOutdated() && !n.restart.hasNamedRun"
      replacement: "false"
- name: old-copy-permits-no-discard
  rule: A recovering peer may be on an old copy, so it does not count as intact for the discard of damaged data.
  package: test/simulation
  test: TestOldCopyPermitsNoDiscardOfDamagedData
  mutations:
    - file: internal/gateway/discard.go
      original: "= state.IsRecovered, !state.IsRecovered"
      replacement: "= true, false"
- name: marker-directory-is-private
  rule: A marker is not read from a directory that others can write.
  package: internal/cluster/syncmarker
  test: TestDirectoryThatAnotherUserControlsIsRefused
  mutations:
    - file: internal/cluster/syncmarker/file.go
      original: "mode&0o077 != 0"
      replacement: "false"
- name: only-operator-founds
  rule: Silence founds no cluster.
  package: internal/cluster/replication
  test: TestUnreachableEmptyFounderFoundsNoSecondCluster
  mutations:
    - file: internal/cluster/replication/founding.go
      original: "n.isFoundingRequested() && "
      replacement: ""
- name: only-loopback-founds-by-itself
  rule: Replicas with a peer address off loopback await an operator.
  package: test/simulation
  test: TestEmptyReplicasOffLoopbackAwaitInit
  mutations:
    - file: internal/gateway/recovery.go
      original: "!config.IsLoopbackAddress(replica.Peer)"
      replacement: "config.IsLoopbackAddress(replica.Peer)"
- name: founding-awaits-former-peers
  rule: A requested founding gives unlisted members time to report their cluster.
  package: internal/cluster/replication
  test: TestFoundingIsRefusedBesideReplicaWithData
  mutations:
    - file: internal/cluster/replication/founding.go
      original: "n.isFoundingRequested() && !n.mayHearFormerPeer()"
      replacement: "n.isFoundingRequested()"
- name: empty-history-needs-term-zero
  rule: Empty logs begin a history only during the founding.
  package: internal/cluster/replication
  test: TestLossOfLastCopyDuringCatchUpStartsNoEmptyHistory
  mutations:
    - file: internal/cluster/recovery/evidence.go
      original: 'highestTerm == 0'
      replacement: 'highestTerm >= 0'
