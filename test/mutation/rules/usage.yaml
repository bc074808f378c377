- name: usage-log-numbers-are-consecutive
  rule: The lines of a shard have consecutive numbers, so that a missing one is visible.
  package: internal/gateway
  test: TestUsageLogNumbersRequestsInOrderOfCompletion
  mutations:
    - file: internal/cluster/store/apply.go
      original: 'FinishedCount: shard.lastSerial - uint64(len(shard.live)),'
      replacement: 'FinishedCount: view.Serial,'
- name: first-check-defers-refusal
  rule: A request is not refused while an added server that may take it awaits its first health check.
  package: internal/gateway
  test: TestReplacingAllServersRefusesNothing
  mutations:
    - file: internal/scheduling/cell/first_check.go
      original: 'if uncheckedCount == 0 ||'
      replacement: 'if uncheckedCount >= 0 ||'
- name: alias-keeps-conversation-on-one-model
  rule: The turns of a conversation resolve an alias to the same target.
  package: internal/gateway
  test: TestAliasDividesConversationsAndKeepsEachOnOneModel
  mutations:
    - file: internal/openai/model.go
      original: 'parsed.prompt.firstUserText)'
      replacement: 'parsed.prompt.firstUserText, parsed.prompt.systemText)'
- name: adapter-name-needs-cluster-version-3
  rule: A response names an adapter only once every replica would render that name.
  package: internal/api
  test: TestResponseNamesAdapterOnlyFromClusterVersion3
  mutations:
    - file: internal/api/model_routing.go
      original: 'call.backend.GetClusterVersion() >= 3'
      replacement: 'call.backend.GetClusterVersion() >= 2'
