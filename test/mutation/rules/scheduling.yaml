- name: choices-take-slots
  rule: A request holds one slot of its server for each of its choices.
  package: internal/scheduling/scheduler
  test: TestScenarios/choices
  mutations:
    - file: internal/scheduling/scheduler/job.go
      original: "record.ChoiceCount = max(1, job.ChoiceCount)"
      replacement: "record.ChoiceCount = 1"
- name: choices-fit-one-server
  rule: A request with several choices is admitted only if one server has that many slots beside its pinned requests.
  package: internal/scheduling/scheduler
  test: TestScenarios/choices
  mutations:
    - file: internal/scheduling/scheduler/long_admission.go
      original: "scheduler.countSlotGroups(slotCount) > 0"
      replacement: "true"
- name: too-many-choices-are-refused
  rule: A request with more choices than any server has slots gets a final refusal.
  package: internal/scheduling/cellservice
  test: TestChoicesTakeSlotsOfOneServer
  mutations:
    - file: internal/scheduling/cellservice/admission.go
      original: "choiceCount > layout.maxSlotCount"
      replacement: "choiceCount < 0"
- name: context-length-restricts-placement
  rule: A request goes to a server with a shorter context only if it fits there.
  package: internal/scheduling/fit
  test: TestRankByContext
  mutations:
    - file: internal/scheduling/fit/fit.go
      original: "return tokenLimit <= room"
      replacement: "return true"
- name: bound-reply-stays-in-its-profile
  rule: A reply with output gets no slot of another profile.
  package: internal/scheduling/cellservice
  test: TestBoundReplyWaitsForItsProfileAndBlocksNoSlot
  mutations:
    - file: internal/scheduling/fit/fit.go
      original: "case option == nil, candidate.IsBound && candidate.Profile != id:"
      replacement: "case option == nil:"
- name: stale-cell-stops-granting
  rule: A cell with an earlier catalog grants no server that a session reports to another cell.
  package: internal/scheduling/cellservice
  test: TestLaggingCellGrantsNoMovedServer
  mutations:
    - file: internal/scheduling/cellservice/ownership.go
      original: "link.assignment.GetVersion() > host.layout.version"
      replacement: "false"
- name: moved-server-awaits-all-sessions
  rule: A cell grants a server only once every session reports its attempts on that server there.
  package: internal/scheduling/cellservice
  test: TestMovedServerAwaitsLaggingSession
  mutations:
    - file: internal/scheduling/cellservice/ownership.go
      original: " || getOwnershipVersion(server) > configuration.version"
      replacement: ""
- name: discarded-attempt-ends-no-pause
  rule: An attempt that delivers no token does not restart the max_pause deadline.
  package: internal/scheduling/scheduler
  test: TestScenarios/max_pause
  mutations:
    - file: internal/scheduling/scheduler/scheduler.go
      original: "if job.tokenCount > ended.startTokenCount {"
      replacement: "if ended.hasProgressed {"
- name: withheld-tokens-are-not-preempted
  rule: A reply is not preempted while that would discard tokens.
  package: internal/scheduling/scheduler
  test: TestScenarios/victims
  mutations:
    - file: internal/scheduling/scheduler/low_priority.go
      original: " && job.attempt.withheldTokenCount == 0"
      replacement: ""
- name: pause-includes-prefill
  rule: A resumption precedes max_pause by the time of its prefill.
  package: internal/scheduling/scheduler
  test: TestScenarios/max_pause
  mutations:
    - file: internal/scheduling/scheduler/aging.go
      original: "min(prefill, scaleDuration(maxPause, maxMarginFraction))"
      replacement: "0*prefill"
- name: waiting-for-a-server-keeps-deadline
  rule: A request stops waiting for the server with its prefix in time to start within max_wait.
  package: internal/scheduling/scheduler
  test: TestScenarios/prefix_cache
  mutations:
    - file: internal/scheduling/scheduler/cost.go
      original: "choice.wait <= maxWait"
      replacement: "maxWait >= 0"
    - file: internal/scheduling/scheduler/dispatch.go
      original: "return scheduler.starts.jobs[0], true"
      replacement: "return scheduler.starts.jobs[0], false"
- name: shared-prefix-stays-charged
  rule: When a request leaves a server, another that shares its prefix is charged for it in the KV budget.
  package: internal/scheduling/scheduler
  test: TestScenarios/prefix_cache
  mutations:
    - file: internal/scheduling/scheduler/server.go
      original: "\tscheduler.refreshSharedFootprints(server, job)\n"
      replacement: ""
- name: arrival-avoids-held-slot
  rule: An arrival preempts rather than take a slot that a deposed leader may hold.
  package: internal/scheduling/scheduler
  test: TestScenarios/placement
  mutations:
    - file: internal/scheduling/scheduler/placement.go
      original: "job.attempt.avoidsUnproven = fitness == fitnessAfterPreemption"
      replacement: "job.attempt.avoidsUnproven = false"
- name: prefill-ejects-no-server
  rule: A server is not ejected as slow while a prefill delays its streams.
  package: internal/scheduling/cell
  test: TestScenarios/speed
  mutations:
    - file: internal/scheduling/cell/health.go
      original: "case job.attempt.ProgressTime.Before(server.prefillEndTime):"
      replacement: "case false:"
- name: leases-of-silent-leader-are-held
  rule: The leased slots of a leader that has fallen silent are withheld like those of its attempts.
  package: internal/scheduling/cellservice
  test: TestLeasesOfSilentLeaderAreHeld
  mutations:
    - file: internal/scheduling/cellservice/lease.go
      original: "serverURLs = append(serverURLs, lease.server)"
      replacement: "_ = lease"
- name: prefix-hashes-are-per-caller
  rule: The prompts of two callers never match, so that placement reveals nothing about another caller's prompts.
  package: internal/openai
  test: TestBuildSpecDescribesCommonPrefixes
  mutations:
    - file: internal/openai/request.go
      original: 'ComputeCacheScope(caller, parsed.cacheSalt)'
      replacement: 'ComputeCacheScope("", parsed.cacheSalt)'
- name: probe-gets-a-request
  rule: The requests of a cell whose server awaits a probe do not start on the leases of another cell.
  package: internal/scheduling/cellservice
  test: TestEjectedServerReturnsWhileAnotherCellLeases
  mutations:
    - file: internal/scheduling/cellservice/lease.go
      original: 'link.awaitsProbe || '
      replacement: ''
- name: stream-needs-its-own-victim
  rule: A stream is accepted without a slot only if one preemption would start it.
  package: internal/scheduling/scheduler
  test: TestScenarios/acceptance
  mutations:
    - file: internal/scheduling/scheduler/arrivals.go
      original: 'return aheadCount < scheduler.countAssuredSlots()'
      replacement: 'return aheadCount >= 0'
- name: doubt-suspends-arrivals
  rule: After starts have failed everywhere, no request is accepted before a server has produced a token.
  package: test/simulation
  test: TestPoolThatBeginsToFailAcceptsNoRequest
  mutations:
    - file: internal/scheduling/cell/start_doubt.go
      original: 'cell.scheduler.SuspendArrivals(isInDoubt)'
      replacement: ''
- name: copies-share-a-refusal
  rule: Concurrent copies of a key wait once, and get one verdict.
  package: test/simulation
  test: TestConcurrentCopiesShareOneRefusal
  mutations:
    - file: internal/executor/key_lock.go
      original: 'holder.refusal != nil &&'
      replacement: 'false &&'
- name: late-reply-completes-its-quantum
  rule: An arrival with slack does not preempt a quantum that max_slowdown requires.
  package: internal/scheduling/scheduler
  test: TestClosedLoopDoesNotStarveLongJob
  mutations:
    - file: internal/scheduling/scheduler/job.go
      original: "case attempt.hasLateQuantum && job.tokenCount < attempt.quantumEnd:"
      replacement: "case false:"
- name: late-reply-precedes-arrivals
  rule: A reply near max_slowdown gets the next slot if it has no victim, even without a standing queue.
  package: internal/scheduling/scheduler
  test: TestClosedLoopDoesNotStarveLongJob
  mutations:
    - file: internal/scheduling/scheduler/dispatch.go
      original: "scheduler.demand.lateDueCount > 0 &&"
      replacement: "false &&"
- name: late-reply-precedes-arrivals-on-its-server
  rule: A reply near max_slowdown gets the next slot of the server that it awaits for its prefix.
  package: internal/scheduling/scheduler
  test: TestClosedLoopDoesNotStarveLongJob
  mutations:
    - file: internal/scheduling/scheduler/server_wait.go
      original: "lateIndex >= 0 &&"
      replacement: "false &&"
- name: late-quanta-keep-only-their-share
  rule: Quanta that max_slowdown requires keep at most a fifth of the slots from arrivals.
  package: internal/scheduling/scheduler
  test: TestScenarios/slowdown_bound
  mutations:
    - file: internal/scheduling/scheduler/server.go
      original: "scheduler.demand.lateQuantumCount < scheduler.computeFullShare()"
      replacement: "true"
- name: failing-pool-refuses
  rule: A pool that passes its health checks and fails every generation refuses new requests.
  package: test/simulation
  test: TestPoolThatFailsEveryGenerationRefusesUntilItRecovers
  mutations:
    - file: internal/scheduling/cell/generation_check.go
      original: "cell.requestDueGeneration(server)"
      replacement: ""
- name: request-keeps-bound-of-its-cell
  rule: After the acceptance, a leader enforces the max_wait of the cell, and no shorter one of the submission.
  package: test/simulation
  test: TestOwnDeadlineEndsAtAcceptance
  mutations:
    - file: internal/executor/commands.go
      original: "spec.MaxWait = reservation.GetMaxWait().Microseconds()"
      replacement: "_ = spec"
- name: lease-keeps-bound-of-submission
  rule: A request that starts in a leased slot has the pool's max_wait, and no shorter one of the submission.
  package: internal/scheduling/cellservice
  test: TestLeasedStartHasMaxWaitOfPool
  mutations:
    - file: internal/scheduling/cellservice/lease.go
      original: "reservation.maxWait = max(reservation.maxWait,"
      replacement: "reservation.maxWait = min(reservation.maxWait,"
- name: admission-ignores-ends-of-pinned-replies
  rule: With the default max_wait, no accepted request depends on the speed of a pinned reply.
  package: internal/scheduling/scheduler
  test: TestScenarios/acceptance
  mutations:
    - file: internal/scheduling/scheduler/arrivals.go
      original: 'forecastMargin = DefaultMaxWait'
      replacement: 'forecastMargin = 0'
- name: critical-starts-try-blocked-slots
  rule: A request that is about to miss max_wait tries the blocked slots before their backoff ends.
  package: internal/scheduling/cell
  test: TestScenarios/limit
  mutations:
    - file: internal/scheduling/cell/shortage.go
      original: 'cell.criticalStartCount == 0'
      replacement: 'cell.criticalStartCount >= 0'
- name: pinned-stream-keeps-context-margin
  rule: A request that cannot move after an overflow does not fall back to a shorter context.
  package: internal/scheduling/fit
  test: TestRankByContext
  mutations:
    - file: internal/scheduling/fit/fit.go
      original: "policy == interruption.Continue && isLikelyToFit(room)"
      replacement: "isLikelyToFit(room)"
- name: fallback-gets-its-own-verdict
  rule: A copy of a key that has moved on to a fallback does not share another pool's refusal.
  package: test/simulation
  test: TestCopyAtFallbackIgnoresRefusalOfFirstPool
  mutations:
    - file: internal/executor/key_lock.go
      original: 'holder.model != lock.model'
      replacement: 'false'
- name: new-request-avoids-slow-server
  rule: A new request takes a free slot of a fast server before one of a slow server.
  package: internal/scheduling/cell
  test: TestScenarios/delay
  mutations:
    - file: internal/scheduling/cell/speed.go
      original: "delay += server.speed.delay"
      replacement: "delay += 0"
- name: heartbeat-shows-stall
  rule: A server whose replies have stopped is avoided before any timeout.
  package: internal/scheduling/cell
  test: TestScenarios/delay
  mutations:
    - file: internal/scheduling/cell/stall.go
      original: "server.stall.missedReportCount++"
      replacement: "server.stall.missedReportCount += 0"
