- name: acknowledgement-follows-sync
  rule: A replica acknowledges an entry, also to itself as the leader, only after it has synced it.
  package: internal/cluster/replication
  test: TestCommitCountsOnlySyncedEntries
  mutations:
    - file: internal/cluster/replication/raft_extensions.go
      original: "case isPreVote && response.GetTo() != s.node.id:"
      replacement: "case response.GetTo() != s.node.id:"
- name: restarted-peer-loses-acknowledgements
  rule: A leader forgets the acknowledgements of a follower that has restarted, because its disk may be another.
  package: internal/cluster/replication
  test: TestCommitDiscardsAcknowledgementsOfLostEntries
  mutations:
    - file: internal/cluster/replication/peer.go
      original: "if s.leadership != nil {\n\t\t\t\ts.resetProgress(p.id)"
      replacement: "if false {\n\t\t\t\ts.resetProgress(p.id)"
- name: acknowledgements-expire
  rule: A leader stops counting the uncommitted entries of a follower that may have restarted unnoticed.
  package: internal/cluster/replication
  test: TestCommitDiscardsAcknowledgementsOfLostEntries
  mutations:
    - file: internal/cluster/replication/peer.go
      original: "s.getProgress(p.id).Match > s.log.commit {"
      replacement: "false {"
- name: commit-notice-needs-entry-of-its-term
  rule: A commit notice commits only a log that ends in an entry of the leader's term, and so equals the leader's.
  package: internal/cluster/replication
  test: TestCommitNoticeDoesNotCommitEntriesOfAnEarlierLeader
  mutations:
    - file: internal/cluster/replication/raft_extensions.go
      original: " && s.log.getTerm(index) == term"
      replacement: ""
- name: refused-proposals-stay-queued
  rule: The committed entries of a term are a prefix of those proposed, even if Raft refuses some for a time.
  package: internal/cluster/replication
  test: TestProposalsThatAFailedTransferRefusesAreCommittedInOrder
  mutations:
    - file: internal/cluster/replication/proposal.go
      original: "Entries: q.entries}) != nil"
      replacement: "Entries: q.entries}) != nil && false"
- name: restart-rewrites-last-batch
  rule: A start writes the log's last batch again, because its sync may have failed and left it only in the page cache.
  package: internal/cluster/wal
  test: TestRestartAfterAFailedSyncStoresTheRecordsThatItReads
  mutations:
    - file: internal/cluster/wal/log.go
      original: "_, err = file.WriteAt(batch.content, batch.offset)"
      replacement: ""
- name: interrupted-import-starts-again
  rule: The import of a format-1 log discards what an interrupted import has left.
  package: internal/cluster/wal
  test: TestFormat1LogIsImportedDespiteAPowerLossAtAnySync
  mutations:
    - file: internal/cluster/wal/format1.go
      original: "return s.firstSequence <= lastSequence"
      replacement: "return false"
- name: caught-up-entries-keep-their-age
  rule: An entry that a replica receives late leaves its disk when it leaves the sender's.
  package: internal/cluster/replication
  test: TestEntryLeavesTheDiskOnTimeAfterACatchUpOrARestart
  mutations:
    - file: internal/cluster/replication/leader.go
      original: "s.attachAge(message)"
      replacement: ""
- name: replayed-entries-expire-early
  rule: A restart does not give the entries on disk another full retention period.
  package: internal/cluster/replication
  test: TestEntryLeavesTheDiskOnTimeAfterACatchUpOrARestart
  mutations:
    - file: internal/cluster/replication/replay.go
      original: "replay.retention.limitLifetime(replayedLifetime, 0)"
      replacement: ""
