- name: keys-are-deduplicated
  rule: A submission whose idempotency key is stored returns the stored request and creates no other.
  package: test/simulation
  test: TestResultAndKeyExpireOnIdleShard
  mutations:
    - file: internal/router/submitter.go
      original: 'if idempotencyKey == "" {'
      replacement: 'if idempotencyKey = ""; idempotencyKey == "" {'
- name: closed-attempt-is-fenced
  rule: Only the open attempt of a request may add output to it or stop it.
  package: internal/request
  test: TestRecordsOfClosedAttemptAreFenced
  mutations:
    - file: internal/request/transition.go
      original: 'Status_RUNNING && attempt == view.AttemptCount'
      replacement: 'Status_RUNNING'
- name: first-result-wins
  rule: A request that has a terminal result never gets another.
  package: internal/request
  test: TestFirstResultWinsAndDropsPrompt
  mutations:
    - file: internal/request/transition.go
      original: 'if view.IsFinished() || record.Attempt != view.AttemptCount {'
      replacement: 'if record.Attempt != view.AttemptCount {'
- name: status-needs-barrier
  rule: A status read includes everything that committed before it, so a lagging replica returns no deleted result.
  package: test/simulation
  test: TestCutOffReplicaDoesNotReturnDeletedResult
  mutations:
    - file: internal/router/client.go
      original: "may have been deleted.\n\tif err := router.options.Executor.WaitForBarrier(ctx, id.Shard()); err != nil {"
      replacement: "may have been deleted.\n\tif err := ctx.Err(); err != nil {"
- name: absence-needs-barrier
  rule: A replica answers 404 only after a read barrier, because absence from a lagging copy proves nothing.
  package: test/simulation
  test: TestCutOffReplicaDoesNotDenyAcceptedRequest
  mutations:
    - file: internal/router/client.go
      original: 'if err = router.options.Executor.WaitForBarrier(ctx, id.Shard()); err == nil {'
      replacement: 'if err = ctx.Err(); err == nil {'
- name: refusal-needs-no-pending-copy
  rule: A replica passes on no 429 while the leader may still accept an unanswered copy of the same command.
  package: test/simulation
  test: TestRefusalAfterUnansweredCommandIsIndeterminate
  mutations:
    - file: internal/router/repeat.go
      original: 'if command.Term == indeterminateTerm {'
      replacement: 'if command.Term == indeterminateTerm && false {'
- name: old-disk-waits-for-peers
  rule: A restarted replica takes part in no election until enough peers have reported their logs.
  package: internal/cluster/replication
  test: TestOldDiskKeepsCommittedEntriesWithRecoveryRule
  mutations:
    - file: internal/cluster/recovery/machine.go
      original: 'if !isSufficient {'
      replacement: 'if !isSufficient && false {'
- name: log-records-are-synced
  rule: A write of log records returns only after their sync.
  package: internal/cluster/wal
  test: TestWrittenRecordsSurviveAPowerLossUntilTheyAreDeleted
  mutations:
    - file: internal/cluster/wal/log.go
      original: 'l.writer.file.SyncData()'
      replacement: 'error(nil)'
- name: log-segment-is-synced-in-directory
  rule: A new log segment is synced in its directory before it holds a record.
  package: internal/cluster/wal
  test: TestWrittenRecordsSurviveAPowerLossUntilTheyAreDeleted
  mutations:
    - file: internal/cluster/wal/log.go
      original: 'previous.closeIfOpen(), database.SyncDirectory(l.fs, l.directory))'
      replacement: 'previous.closeIfOpen())'
- name: pack-records-are-synced
  rule: The sync of a pack file makes its records durable.
  package: internal/cluster/packfile
  test: TestSyncedRecordsSurvivePowerLoss
  mutations:
    - file: internal/cluster/packfile/writer.go
      original: 'writer.handle.SyncData(), '
      replacement: ''
- name: pack-file-is-synced-in-directory
  rule: A new pack file is synced in its directory.
  package: internal/cluster/packfile
  test: TestSyncedRecordsSurvivePowerLoss
  mutations:
    - file: internal/cluster/packfile/writer.go
      original: 'if writer.handle = handle; isNew {'
      replacement: 'if writer.handle = handle; false {'
- name: repeated-key-needs-barrier
  rule: A repeated key returns its request only after a read barrier, so a deposed leader replays no deleted result.
  package: test/simulation
  test: TestDeposedLeaderDoesNotReplayDeletedResult
  mutations:
    - file: internal/router/submitter.go
      original: '_, err = destination.Get(ctx, accept.Spec.Caller, existingID)'
      replacement: ''
