- name: usage-log-numbers-are-consecutive
  rule: The lines of a shard have consecutive numbers, so that a missing one is visible.
  package: internal/gateway
  test: TestUsageLogNumbersRequestsInOrderOfCompletion
  mutations:
    - file: internal/cluster/store/apply.go
      original: 'FinishedCount: shard.lastSerial - uint64(len(shard.live)),'
      replacement: 'FinishedCount: view.Serial,'
- name: pending-server-defers-refusal
  rule: A request is not refused while the only servers that may take it await their description.
  package: internal/gateway
  test: TestReplacingAllServersRefusesNothing
  mutations:
    - file: internal/scheduling/cellservice/admission.go
      original: "case !layout.expectsServers():"
      replacement: "case layout.servers != nil:"
- name: unread-source-defers-refusal
  rule: A request is not refused while the sources of a new pool are first read.
  package: internal/gateway
  test: TestNewPoolRefusesNothingBeforeItsSourceIsRead
  mutations:
    - file: internal/scheduling/cellservice/layout.go
      original: "layout.serverCount == 0 && time.Since"
      replacement: "false && time.Since"
- name: alias-keeps-conversation-on-one-model
  rule: The turns of a conversation resolve an alias to the same target.
  package: internal/gateway
  test: TestAliasDividesConversationsAndKeepsEachOnOneModel
  mutations:
    - file: internal/openai/model.go
      original: 'parsed.prompt.firstUserText)'
      replacement: 'parsed.prompt.firstUserText, parsed.prompt.systemText)'
