- name: line-has-one-result
  rule: A batch stores no second result for a line.
  package: internal/batch
  test: TestFirstResultOfALineWins
  mutations:
    - file: internal/batch/state.go
      original: 'if batch.IsLineFinished(result.index) {'
      replacement: 'if false {'
- name: object-transaction-is-conditional
  rule: A transaction changes no object unless every one has the version that its writer has read.
  package: internal/cluster/store
  test: TestObjectTransactionIsAtomicAndDurable
  mutations:
    - file: internal/request/object.go
      original: 'return stored.GetVersion() == write.ExpectedVersion && ('
      replacement: 'return ('
- name: object-belongs-to-its-caller
  rule: No caller reads the file or batch of another.
  package: test/simulation
  test: TestBatchBelongsToItsCaller
  mutations:
    - file: internal/router/objects.go
      original: 'object == nil || object.Caller != query.Caller {'
      replacement: 'object == nil {'
