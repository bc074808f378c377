- name: saturation-refuses-no-stored-key
  rule: A saturated replica, whether it receives or leads the request, never answers 429 to the retry of a stored key.
  package: test/simulation
  test: TestSaturatedReplicaRefusesOnlyNewRequests
  mutations:
    - file: internal/api/admission.go
      original: 'if key != "" {'
      replacement: 'if false {'
- name: saturated-leader-refuses-no-stored-key
  rule: A shard leader looks a key up before it refuses a forwarded submission for load.
  package: test/simulation
  test: TestSaturatedReplicaRefusesOnlyNewRequests
  mutations:
    - file: internal/executor/shedding.go
      original: 'if len(status.Id) > 0 ||'
      replacement: 'if'
- name: key-batch-confirms-leadership
  rule: A leader reports a key as unused only after it has confirmed its leadership.
  package: test/simulation
  test: TestSaturatedDeposedLeaderDoesNotRefuseStoredKey
  mutations:
    - file: internal/router/key_lookup.go
      original: '&& !answer.terms.IsConfirmedBy(shard, reports) {'
      replacement: '&& shard < 0 {'
- name: pending-key-is-not-unused
  rule: A key whose submission awaits its commit is not reported as unused.
  package: test/simulation
  test: TestSaturatedReplicaDoesNotRefusePendingKey
  mutations:
    - file: internal/router/key_lookup.go
      original: 'state != executor.KeyUndecided {'
      replacement: 'state == executor.KeyUndecided { return true, nil } else {'
- name: live-requests-have-a-budget
  rule: The live requests of the shards that a replica leads count against limits.max_live_bytes.
  package: test/simulation
  test: TestLiveBytesBudgetRefusesOnlyNewLargeRequests
  mutations:
    - file: internal/executor/shedding.go
      original: 'byteCount += service'
      replacement: '_ = service'
- name: readers-have-a-budget
  rule: A call that reads a stored request is refused past limits.max_reader_bytes.
  package: internal/api
  test: TestBlockedReadersFillOnlyTheirBudget
  mutations:
    - file: internal/api/reader_memory.go
      original: 'if !call.resizeReader(view, (*overload.Reservation).TryResize) {'
      replacement: 'if call.countReader(view); false {'
- name: unreachable-replica-may-hold-a-request
  rule: A keyless retry takes no request while its first try may still wait on a replica that does not answer.
  package: test/simulation
  test: TestKeylessRetryLeavesCallOfUnreachableReplicaAlone
  mutations:
    - file: internal/router/delivery/tracker.go
      original: 'answers.hasSilentPeer = true'
      replacement: 'answers.hasSilentPeer = false'
- name: unreachable-replica-may-hold-a-retry
  rule: A keyless retry takes no request from a silent replica once another retry has taken it.
  package: test/simulation
  test: TestKeylessRetryLeavesRetryOfUnreachableReplicaAlone
  mutations:
    - file: internal/request/transition.go
      original: 'record.IsFirst &&'
      replacement: 'false &&'
- name: abandoned-request-is-handed-over-once
  rule: Only one keyless retry takes an abandoned request.
  package: test/simulation
  test: TestAbandonedRequestGoesToOneKeylessRetry
  mutations:
    - file: internal/router/delivery/tracker.go
      original: 'err != nil || len(reply) == 0 {'
      replacement: 'err != nil && len(reply) == 0 {'
    - file: internal/router/delivery/tracker.go
      original: 'tracker.recordRetry(ctx, spec.Caller, selected.id)'
      replacement: ''
- name: finished-request-is-no-orphan
  rule: After a replica's crash, a keyless retry takes no finished request, which that replica may have delivered.
  package: test/simulation
  test: TestKeylessRetryDoesNotRepeatDeliveryOfCrashedReplica
  mutations:
    - file: internal/router/delivery/tracker.go
      original: 'tracker.isEveryCallKnown(answers, id) && tracker.index.isSilentUntilEnd(id)'
      replacement: 'tracker.isEveryCallKnown(answers, id)'
    - file: internal/router/retries.go
      original: 'err == nil && !view.IsFinished()'
      replacement: 'err == nil || view.IsFinished()'
    - file: internal/router/retries.go
      original: 'err != nil || view.IsFinished()'
      replacement: 'err != nil'
