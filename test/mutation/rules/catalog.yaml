- name: catalog-change-follows-its-predecessor
  rule: A change of the catalog applies only to the version from which it was built.
  package: internal/cluster/store
  test: TestCatalogSurvivesRestartAndSnapshot
  mutations:
    - file: internal/cluster/store/catalog.go
      original: 'if change.Version != catalog.version+1 {'
      replacement: 'if false {'
- name: other-model-is-rejected
  rule: A server that reports another model than its pool's does not enter service.
  package: internal/catalog/controller
  test: TestPoolKeepsTheModelNameThatMostServersFirstReported
  mutations:
    - file: internal/catalog/controller/identity.go
      original: 'slices.Contains(expected, name) {'
      replacement: 'true {'
- name: outage-needs-description
  rule: After an outage, a server that cannot prove to be the same process is described again.
  package: internal/catalog/controller
  test: TestOutageNeedsDescriptionUnlessInstanceIsTheSame
  mutations:
    - file: internal/catalog/controller/identity.go
      original: 'entry.Process.Identity.Instance == "" {'
      replacement: 'false {'
- name: label-ends-with-its-process
  rule: A new process at a labelled address continues no reply of its predecessor.
  package: internal/catalog/controller
  test: TestLabelAppliesOnlyToTheProcessThatItDescribed
  mutations:
    - file: internal/catalog/controller/identity.go
      original: 'if entry.HasUnprovenLabel() {'
      replacement: 'if false {'
- name: new-process-inherits-no-drain
  rule: A drain ends with its process.
  package: test/simulation
  test: TestNewPodInheritsNoDrain
  mutations:
    - file: internal/catalog/controller/identity.go
      original: 'if isNewProcess(entry.Process, identity) {'
      replacement: 'if false {'
- name: description-overfills-no-server
  rule: A server is described only while it has a free slot.
  package: internal/catalog/controller
  test: TestDescriptionWaitsForFreeSlot
  mutations:
    - file: internal/catalog/controller/load.go
      original: 'SlotCounts[server] < entry.Slots'
      replacement: 'SlotCounts[server] >= 0'
- name: held-slots-are-not-granted
  rule: An engine's new owner gets no slot that a reply of its former owner holds.
  package: internal/gateway
  test: TestRequestSurvivesReassignmentOfPinnedSlots
  mutations:
    - file: internal/catalog/controller/held_slots.go
      original: 'heldCounts[successor] += surplus'
      replacement: 'heldCounts[successor] += 0 * surplus'
