- name: cancellation-is-committed-before-the-attempt-stops
  rule: A leader stops the attempt of a cancelled request only after the cancellation has committed.
  package: test/simulation
  test: TestCancellationOnCutOffLeaderIsNoServerLoss
  mutations:
    - file: internal/executor/commands.go
      original: 'operation := &request.Record_Cancellation{'
      replacement: 'job.post(lifecycle.Aborted{Failure: lifecycle.NewCancelledFailure()}); operation := &request.Record_Cancellation{'
- name: successor-completes-a-cancellation
  rule: A new leader ends a request whose cancellation has committed.
  package: test/simulation
  test: TestCommittedCancellationSurvivesLossOfLeader
  mutations:
    - file: internal/executor/lifecycle/lifecycle.go
      original: 'if view.IsCancelled {'
      replacement: 'if false {'
- name: read-resets-unread-time-before-its-answer
  rule: No request is abandoned within abandon_after of a read that was answered.
  package: test/simulation
  test: TestReadRestartsUnreadTimeOfEarlierLeaders
  mutations:
    - file: internal/router/polls.go
      original: 'if summary.IsFinished() || summary.UnreadDuration'
      replacement: 'if true || summary.UnreadDuration'
- name: each-claim-is-unique
  rule: A replica's second claim on a request revokes the handover of its first.
  package: test/simulation
  test: TestSecondClaimOfOneReplicaRevokesItsHandover
  mutations:
    - file: internal/router/delivery/tracker.go
      original: 'rand.Uint64())'
      replacement: '0)'
- name: outage-counts-once
  rule: A saved clock adds no outage once a later leader has continued the shard clock.
  package: test/simulation
  test: TestOutagesOfAllReplicasCountOnceTowardsRetention
  mutations:
    - file: internal/cluster/store/outage.go
      original: '!shard.isClockCurrent(shard.restoredClock)'
      replacement: 'shard.restoredClock.term == 0'
- name: saved-clocks-need-the-same-boot
  rule: Clocks that were saved before the machine's restart expire no result.
  package: test/simulation
  test: TestPowerLossOfAllReplicasExpiresNoResult
  mutations:
    - file: internal/gateway/saved_clocks.go
      original: 'bootID+string(content)'
      replacement: 'string(content)'
