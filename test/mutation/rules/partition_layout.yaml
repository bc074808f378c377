- name: bucket-moves-only-when-drained
  rule: A partition passes a bucket with servers to another only once they are drained.
  package: internal/partition
  test: TestPoolIsDividedWithHysteresis
  mutations:
    - file: internal/partition/release.go
      original: 'case step.local.Buckets[index].IsDrained || !step.local.Buckets[index].IsUsed:'
      replacement: 'default:'
- name: takeover-needs-all-members
  rule: The buckets of a fenced partition are taken only once every other partition has stored the fence.
  package: internal/partition
  test: TestTakeoverWaitsForPartitionThatHasGotABucket
  mutations:
    - file: internal/partition/advance.go
      original: 'member.Number < step.self || peer == nil || !slices.Equal(peer.Layout.Members, step.layout.Members)'
      replacement: 'member.Number < step.self || peer == nil'
- name: fenced-partition-is-ignored
  rule: No partition accepts a bucket from one that it knows to be fenced.
  package: internal/partition
  test: TestFencedPartitionCannotPassOnABucket
  mutations:
    - file: internal/partition/advance.go
      original: 'sender.State != Fenced &&'
      replacement: 'sender.State <= Fenced &&'
- name: release-needs-current-cell
  rule: A server counts as drained only if its cell and all shard leaders know that it is leaving.
  package: internal/catalog/controller
  test: TestServerMovesOnlyOnceItIsKnownToBeIdle
  mutations:
    - file: internal/catalog/controller/local_pool.go
      original: 'max(entry.LeaveVersion, entry.CellVersion, entry.Epoch)'
      replacement: 'max(entry.CellVersion, entry.Epoch)'
- name: one-partition-names-the-model
  rule: A partition does not put servers in service under a model name that it has elected alone.
  package: internal/catalog/controller
  test: TestPartitionsAcceptOneServedModel
  mutations:
    - file: internal/catalog/controller/identity.go
      original: 'pool.controller.division.layout != nil {'
      replacement: 'false {'
- name: started-replica-asks-other-partitions
  rule: A replica that has started uses no server before it has asked the other partitions whether it still owns it.
  package: test/simulation
  test: TestRestoredPartitionUsesNoServerThatItHasPassedOn
  mutations:
    - file: internal/gateway/topology.go
      original: 'if !replica.partitions.IsVerified() {'
      replacement: 'if false {'
