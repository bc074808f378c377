- name: unreadable-chunk-is-not-absent
  rule: A replica whose read of a chunk fails does not say that it lacks the chunk.
  package: internal/cluster/bodystore
  test: TestReadErrorNeitherLosesNorErasesChunk
  mutations:
    - file: internal/cluster/bodystore/load.go
      original: 'return nil, errUnreadable'
      replacement: 'return nil, nil'
- name: sweep-keeps-unreadable-chunk
  rule: A sweep removes a file only after it has moved every needed chunk.
  package: internal/cluster/bodystore
  test: TestReadErrorNeitherLosesNorErasesChunk
  mutations:
    - file: internal/cluster/bodystore/sweep.go
      original: 'len(records)*digestSize < len(group)'
      replacement: 'false'
- name: sweep-keeps-partly-indexed-file
  rule: A file that could not be indexed stays while a needed chunk is missing.
  package: internal/cluster/bodystore
  test: TestReadErrorNeitherLosesNorErasesChunk
  mutations:
    - file: internal/cluster/bodystore/maintenance.go
      original: 'Retention, len(missing) > 0)'
      replacement: 'Retention, false)'
- name: confirmed-chunk-is-intact
  rule: A replica confirms a stored chunk only after it has verified its checksum.
  package: internal/cluster/bodystore
  test: TestDamagedChunkIsNotConfirmed
  mutations:
    - file: internal/cluster/bodystore/chunk_store.go
      original: 'chunks.visitIntact(digests, func([]byte) {})'
      replacement: '_ = digests'
- name: start-checks-log-before-writes
  rule: A start changes the state only after it has compared the state with the log.
  package: test/simulation
  test: TestStartWithDamagedIndexChangesNoFile
  mutations:
    - file: internal/cluster/store/store.go
      original: 'if !databaseOptions.ReadOnly {'
      replacement: 'if databaseOptions.ReadOnly = false; false {'
- name: exhausted-disks-pause-replies
  rule: Running replies pause before they fill the disks of a majority.
  package: test/simulation
  test: TestRepliesPauseWhileDisksAreExhausted
  mutations:
    - file: internal/executor/disk.go
      original: 'setPaused(isPaused)'
      replacement: 'setPaused(false)'
- name: stalled-upload-releases-slot
  rule: A request whose upload stalls gives up its slot.
  package: test/simulation
  test: TestStalledUploadsHoldNoSlots
  mutations:
    - file: internal/executor/job_log.go
      original: 'maxUploadSlotTime = 2 * time.Second'
      replacement: 'maxUploadSlotTime = time.Hour'
- name: idle-shard-expires-results
  rule: An idle shard advances its clock every second while it has results.
  package: test/simulation
  test: TestIdleShardExpiresResultOnTime
  mutations:
    - file: internal/executor/service.go
      original: '!leader.state.HasUnexpiredResults()'
      replacement: 'true'
- name: damaged-request-ends
  rule: A live request without an intact copy ends after resume_timeout.
  package: test/simulation
  test: TestUnreadableRequestEndsAfterResumeTimeout
  mutations:
    - file: internal/executor/job_recovery.go
      original: 'timeout = pool.ResumeTimeout'
      replacement: 'timeout = time.Hour'
