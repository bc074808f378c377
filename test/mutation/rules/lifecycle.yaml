- name: dispatch-follows-commit
  rule: An attempt reaches a server only after its record has committed.
  package: test/simulation
  test: TestKeySentToCutOffLeaderAndSuccessorStartsOnce
  mutations:
    - file: internal/executor/job_log.go
      original: "accept.Runner = job.prepareRunner(effect.Server)"
      replacement: >-
        accept.Runner = job.prepareRunner(effect.Server);
        leader.service.options.Runners.Start(&runner.Start{Spec: job.spec, Target: &runner.Target{Id: accept.Id,
        AttemptNumber: 1, Term: leader.term, Model: job.spec.Model, Server: effect.Server}},
        runner.Observer{OnUpdate: func(*runner.Update) {}, IsFull: &leader.proposer.isFull})
- name: keyed-refusal-needs-barrier
  rule: A leader confirms its term before it refuses a keyed request, because a 429 claims that nothing is stored.
  package: test/simulation
  test: TestCutOffLeaderDoesNotRefuseKeyThatItsSuccessorMayStore
  mutations:
    - file: internal/executor/commands.go
      original: "errors.As(err, &refusal) && mayBeDuplicate"
      replacement: "errors.As(err, &refusal) && mayBeDuplicate && false"
- name: result-follows-attempt-end
  rule: A cancelled request gets its result only after its attempt has ended, so that no output follows the result.
  package: internal/executor/lifecycle
  test: TestRandomEventOrders
  mutations:
    - file: internal/executor/lifecycle/transition.go
      original: "machine.interruptAttempt()\n\tcase Waiting, Loading, Suspended:"
      replacement: "machine.proceed(now)\n\tcase Waiting, Loading, Suspended:"
- name: pinned-output-is-not-continued
  rule: No attempt follows output that cannot be continued.
  package: internal/executor/lifecycle
  test: TestRandomEventOrders
  mutations:
    - file: internal/executor/lifecycle/attempt.go
      original: "len(view.Output) > 0 && view.Pinned"
      replacement: "false"
- name: no-start-after-max-wait
  rule: A request that has not started by max_wait fails, even if a slot is granted at that moment.
  package: internal/executor/lifecycle
  test: TestRandomEventOrders
  mutations:
    - file: internal/executor/lifecycle/transition.go
      original: "failure == nil && hasDeadline && remainingWait <= 0"
      replacement: 'failure == nil && hasDeadline && remainingWait <= 0 && machine.slot.server == ""'
- name: runner-keeps-uncommitted-end
  rule: A runner forgets an attempt only after its end has committed, so that a successor can still get the result.
  package: internal/executor/lifecycle
  test: TestRandomEventOrders
  mutations:
    - file: internal/executor/lifecycle/transition.go
      original: "machine.emit(DetachAttempt{})"
      replacement: "machine.emit(ReleaseAttempt{})"
- name: prompt-lost-needs-evidence
  rule: A request ends in prompt_lost only if every replica has answered that it lacks the body, never after a timeout.
  package: test/simulation
  test: TestLiveRequestSurvivesSlowIndexingOfBodies
  mutations:
    - file: internal/executor/job_recovery.go
      original: "body, err := service.options.Bodies.Load(job.ctx, spec)\n\t\tfor err != nil &&"
      replacement: "ctx, cancel := context.WithTimeout(job.ctx, time.Minute); defer cancel(); body, err := service.options.Bodies.Load(ctx, spec)\n\t\tfor false &&"
- name: withheld-output-commits-with-result
  rule: Withheld output commits in one entry with the result, because no attempt can continue after it.
  package: internal/executor
  test: TestWithheldOutputSharesEntryWithResult
  mutations:
    - file: internal/executor/proposer.go
      original: "batch.byteCount += record.SizeVT()"
      replacement: "if batch.byteCount += record.SizeVT(); batch.byteCount > fullBatchBytes { batch.records = records[:1]; proposer.encodeBatch() }"
- name: orphans-keep-their-slots
  rule: A cell withholds the slot of an attempt that no leader follows until its replica states that it is closed.
  package: internal/scheduling/cellservice
  test: TestKeptSlotsThatNoSuccessorAdoptsStayBlocked
  mutations:
    - file: internal/scheduling/cellservice/session_link.go
      original: "host.holdOrphans(key.shard, message.Snapshot.Orphans...)"
      replacement: ""
- name: detached-attempts-keep-their-slots
  rule: A replica does not report a shard's slots as free while its runner has attempts that no leader follows.
  package: internal/scheduling/cellservice
  test: TestKeptSlotsThatNoSuccessorAdoptsStayBlocked
  mutations:
    - file: internal/scheduling/cellservice/orphans.go
      original: " || service.options.HasDetachedAttempts(shard)"
      replacement: ""
