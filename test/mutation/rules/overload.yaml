- name: early-refusal-spares-stored-key
  rule: A refusal before net/http is sent only for a key that is known to be unused.
  package: internal/api
  test: TestEarlyRefusalSparesStoredKeysAndOtherErrors
  mutations:
    - file: internal/api/early_refusal.go
      original: 'if head.idempotencyKey != "" {'
      replacement: 'if false {'
- name: early-refusal-consumes-one-request
  rule: A refusal before net/http discards exactly one request, and no data that follows it.
  package: internal/api
  test: TestEarlyRefusalsKeepConnection
  mutations:
    - file: internal/api/early_refusal.go
      original: 'return head, len(conn.held) == head.size+head.bodySize'
      replacement: 'return head, true'
- name: streams-have-a-budget
  rule: A replica refuses new requests while its accepted streams use up its CPU.
  package: test/simulation
  test: TestStreamsThatOverloadMajorityRefuseNewRequests
  mutations:
    - file: internal/base/overload/gate.go
      original: 'gate.streams.countRoom() > 0'
      replacement: 'true'
- name: streams-need-a-majority-with-cpu
  rule: A replica refuses new requests while the voters that are not overloaded are no majority.
  package: test/simulation
  test: TestStreamsThatOverloadMajorityRefuseNewRequests
  mutations:
    - file: internal/executor/stream_load.go
      original: 'return overloadedCount > 0 && 2*overloadedCount >= len(voters)'
      replacement: 'return overloadedCount < 0'
- name: throttle-spares-stored-key
  rule: A process refuses a submission in place of a saturated leader only if its key is known to be unused.
  package: internal/router/remote
  test: TestExcessOfSaturatedLeaderIsRefusedWithoutBeingSent
  mutations:
    - file: internal/router/remote/shedding.go
      original: '== executor.KeyUnused'
      replacement: '!= executor.KeyUndecided'
- name: later-term-confirms-no-leader
  rule: A voter with a later term does not confirm a leader's answer.
  package: internal/cluster/replication
  test: TestTermReportsConfirmNoDeposedLeader
  mutations:
    - file: internal/cluster/replication/term_report.go
      original: 'voter.term <= own.term && '
      replacement: ''
