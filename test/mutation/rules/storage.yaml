- name: data-is-discarded-only-when-peers-hold-it
  rule: A replica discards a damaged log or index only once the intact peers intersect every majority.
  package: test/simulation
  test: TestDamagedIndexIsKeptUntilPeersHoldData
  mutations:
    - file: internal/gateway/discard.go
      original: 'return 2*len(others) > len(voters)'
      replacement: 'return len(others) > len(voters)'
- name: damaged-record-is-repaired
  rule: A scrub finds a damaged or missing record, and a peer's copy replaces it.
  package: internal/cluster/store
  test: TestScrubRepairsAnyDamageFromPeer
  mutations:
    - file: internal/cluster/store/scrub.go
      original: 'if len(resultFiles)+len(promptFiles) == 0 {'
      replacement: 'if len(resultFiles)+len(promptFiles) >= 0 {'
- name: repair-supersedes-live-summary
  rule: A repair never leaves a peer's summary as the current one of a live request.
  package: internal/cluster/store
  test: TestSnapshotNeverTakesLiveSummaryFromPeer
  mutations:
    - file: internal/cluster/store/rewrite.go
      original: 'state.isDirty = true'
      replacement: 'state.isDirty = state.isDirty || false'
- name: snapshot-has-own-live-summary
  rule: A snapshot never takes the current summary of a live request from a peer.
  package: internal/cluster/store
  test: TestSnapshotNeverTakesLiveSummaryFromPeer
  mutations:
    - file: internal/cluster/store/snapshot.go
      original: 'source.filled, false)'
      replacement: 'source.filled, true)'
- name: holds-of-previous-release-are-expanded
  rule: A hold that the previous release wrote keeps all later pack files.
  package: internal/cluster/store
  test: TestHoldOfPreviousReleaseCoversLaterFiles
  mutations:
    - file: internal/cluster/store/packs.go
      original: 'if !state.HoldsAreExact {'
      replacement: 'if state.HoldsAreExact {'
- name: start-revokes-body-confirmations
  rule: A replica is ready only once no leader counts a confirmation of a body from before its start.
  package: internal/cluster/bodystore
  test: TestRefusedConnectionRevokesNoConfirmation
  mutations:
    - file: internal/cluster/bodystore/maintenance.go
      original: 'store.revokeConfirmations()'
      replacement: ''
- name: body-confirmations-are-checked-after-commit
  rule: A request is accepted only once a majority has confirmed its body after its commit.
  package: internal/cluster/bodystore
  test: TestDiskReplacedBeforeCommitIsFilledAgain
  mutations:
    - file: internal/cluster/bodystore/upload.go
      original: 'propose(); err != nil {'
      replacement: 'propose(); true {'
- name: body-is-on-majority-of-remaining-voters
  rule: A body needs a majority of the voters that remain after the pending removals.
  package: internal/cluster/bodystore
  test: TestBodyNeedsMajorityOfRemainingVoters
  mutations:
    - file: internal/cluster/bodystore/majority.go
      original: ' || 2*remainingCount <= len(remaining); {'
      replacement: '; {'
- name: unread-body-is-not-lost
  rule: A replica says that it lacks a chunk only after it has read all of its files.
  package: internal/cluster/bodystore
  test: TestUnindexedBodyIsUnavailableAndNewestComesFirst
  mutations:
    - file: internal/cluster/bodystore/scan.go
      original: 'failed = append(failed, file)'
      replacement: ''
- name: delta-refers-to-confirmed-chunks
  rule: The log gets a delta only once a majority has verified the chunks that it refers to.
  package: internal/cluster/bodystore
  test: TestTurnReplacesDamagedChunkOnMajority
  mutations:
    - file: internal/cluster/bodystore/upload.go
      original: 'logged, chunks := store.buildLoggedSpec(spec)'
      replacement: 'logged, chunks := store.buildLoggedSpec(spec); if logged.IsBodyDelta { chunks = nil }'
- name: replay-postpones-no-erasure
  rule: A replica that catches up copies no chunk from the log to its body store.
  package: internal/cluster/bodystore
  test: TestCopiesOfDeltasAreErasedAndNotRenewedByReplay
  mutations:
    - file: internal/cluster/bodystore/delta.go
      original: ' && store.isRepaired.Load()'
      replacement: ''
- name: remembered-chunk-is-compared
  rule: A chunk gets a remembered digest only if its whole content is that of the remembered chunk.
  package: internal/cluster/bodystore
  test: TestRememberedChunksChangeNoResult
  mutations:
    - file: internal/cluster/bodystore/splitter.go
      original: ' || computeTag(remainder[:chunk.size]) != chunk.tag {'
      replacement: ' {'
