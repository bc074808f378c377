- name: lower-term-cannot-start
  rule: A runner refuses a Start or Attach whose term is below the highest that it has seen for the shard.
  package: internal/runner
  test: TestHigherTermFencesEveryCallOfTheShard
  mutations:
    - file: internal/runner/runner.go
      original: 'if target.Term < runner.terms[key] {'
      replacement: 'if false {'
- name: higher-term-detaches-earlier-leader
  rule: Once a higher term has reached a runner, the earlier leader controls none of the shard's attempts.
  package: internal/runner
  test: TestHigherTermFencesEveryCallOfTheShard
  mutations:
    - file: internal/runner/runner.go
      original: 'other.evictFollower()'
      replacement: '_ = other'
- name: terms-belong-to-a-cluster
  rule: The terms of one cluster do not fence a later cluster on the same sidecar.
  package: internal/runner
  test: TestSidecarServesANewClusterWithLowerTerms
  mutations:
    - file: internal/runner/link.go
      original: 'call.Cluster = options.GetClusterID()'
      replacement: 'call.Cluster = ""'
- name: start-is-idempotent
  rule: A repeated Start follows the running attempt and starts no second generation.
  package: internal/runner
  test: TestRepeatedStartStartsNothing
  mutations:
    - file: internal/runner/runner.go
      original: 'return previous, false'
      replacement: '_ = previous'
- name: unknown-attempt-never-starts
  rule: An attempt that a runner has reported as unknown is not run by a delayed Start.
  package: internal/runner
  test: TestUnknownAttemptNeverStartsLater
  mutations:
    - file: internal/runner/follower.go
      original: '!released.isUnknown {'
      replacement: 'true {'
- name: result-follows-the-leaders-output
  rule: A leader whose output is no retained prefix of the runner's never receives the runner's result.
  package: internal/runner
  test: TestAttachAtAnUnknownOffsetGetsNoResult
  mutations:
    - file: internal/runner/follower.go
      original: 'case follower.hasPosition || !attempt.output.isInitialized():'
      replacement: 'case true:'
- name: only-acknowledged-output-is-dropped
  rule: A runner keeps output that a leader has received until that leader acknowledges its commit.
  package: internal/runner
  test: TestSuccessorContinuesTheSameGeneration
  mutations:
    - file: internal/runner/follower.go
      original: 'follower.position, follower.state = end, attempt.state'
      replacement: 'follower.position, follower.state, attempt.output.acknowledgedOffset = end, attempt.state, end.byteOffset'
- name: pinned-reply-is-not-preempted
  rule: A reply that has begun output which cannot be continued is never preempted.
  package: internal/runner
  test: TestPinAndPreemptionExcludeEachOther
  mutations:
    - file: internal/runner/policy.go
      original: 'case state.isPinned:'
      replacement: 'case false:'
- name: preempted-reply-is-not-pinned
  rule: Output that would pin a reply is discarded once its preemption has begun.
  package: internal/runner
  test: TestPinAndPreemptionExcludeEachOther
  mutations:
    - file: internal/runner/attempt.go
      original: 'if pinned && !attempt.state.isPinned && attempt.isStopping {'
      replacement: 'if false {'
- name: withheld-output-is-not-preempted
  rule: A preemption discards no withheld output, because the model could then decide otherwise.
  package: internal/runner
  test: TestWithheldOutputIsNeverPreempted
  mutations:
    - file: internal/runner/policy.go
      original: ', state.withheldTokenCount > 0:'
      replacement: ':'
    - file: internal/runner/attempt.go
      original: 'if attempt.preemption.Request() {'
      replacement: 'if true {'
- name: detached-attempt-expires
  rule: An attempt without a leader stops after the detach timeout, so a lost leader keeps no slot.
  package: internal/runner
  test: TestDetachedAttemptStopsAfterTheTimeout
  mutations:
    - file: internal/runner/runner.go
      original: 'visited.abortLocked("no leader attached in time")'
      replacement: ''
- name: silent-leader-is-detached
  rule: A leader that sends no heartbeat for the detach timeout loses its attempts.
  package: internal/runner
  test: TestSilentLeaderCannotKeepASlot
  mutations:
    - file: internal/runner/session.go
      original: 'session.silentTickCount.Add(1) >= int64(detachTickCount)'
      replacement: 'false'
- name: lost-attempt-is-stopped
  rule: An attempt that a leader has given up is stopped when the link to its runner returns.
  package: internal/runner
  test: TestSilentSidecarIsLostAndStopsTheAttemptWhenItReturns
  mutations:
    - file: internal/runner/link.go
      original: 'if isGone || isUnreached {'
      replacement: 'if true {'
- name: detached-attempt-is-not-stopped
  rule: A leader that has detached from an attempt does not stop it when its link to the runner returns.
  package: internal/runner
  test: TestDeposedLeaderLeavesItsAttemptWhenTheLinkReturns
  mutations:
    - file: internal/runner/link.go
      original: '} else if !stream.isDetached { //'
      replacement: '} else { //'
- name: retained-output-is-bounded
  rule: A runner stops reading an engine at MaxRetainedBytes of unacknowledged output.
  package: internal/runner
  test: TestEngineIsNotReadPastTheRetentionLimit
  mutations:
    - file: internal/runner/attempt.go
      original: 'attempt.isRetentionFull.Store(true)'
      replacement: ''
- name: sidecar-limits-slots
  rule: A sidecar runs no more attempts than its server has slots.
  package: internal/runner
  test: TestSidecarEnforcesTheSlotLimit
  mutations:
    - file: internal/runner/runner.go
      original: 'case job.slotCount > 0 &&'
      replacement: 'case false &&'
- name: sidecar-verifies-replicas
  rule: A sidecar with a secret serves only connections that present a key derived from it.
  package: internal/sidecar
  test: TestSidecarVerifiesAReplicaThatAcceptsItsKey
  mutations:
    - file: internal/base/secrettls/secrettls.go
      original: '!secondaryPublicKey.Equal(presented)'
      replacement: '!secondaryPublicKey.Equal(presented) && false'
- name: sent-output-never-changes
  rule: A runner joins only text that no leader has been given, because a leader may have committed the rest.
  package: internal/runner
  test: TestBatchedTextIsJoinedButNeverAfterItWasSent
  mutations:
    - file: internal/runner/retained_output.go
      original: "output.sentOffset = max(output.sentOffset, end.byteOffset)"
      replacement: "output.sentOffset = start.byteOffset"
- name: earlier-connection-is-refused
  rule: A runner refuses a connection of a link from which it has received a higher connection number.
  package: internal/runner
  test: TestLateAttachOfAnAbandonedConnectionHasNoEffect
  mutations:
    - file: internal/runner/link_fence.go
      original: 'if connectionNumber <= fence.connectionNumber {'
      replacement: 'if false {'
- name: reordered-connections-keep-output-exact
  rule: No order in which the connections of a link deliver their calls breaks a reply.
  package: internal/runner
  test: TestRandomReconnectsEndEveryStreamWithExactOutput
  mutations:
    - file: internal/runner/link_fence.go
      original: 'if connectionNumber <= fence.connectionNumber {'
      replacement: 'if false {'
- name: superseded-connection-starts-nothing
  rule: A Start on a connection that a later one has superseded runs nothing, however late it arrives.
  package: internal/runner
  test: TestLateStartOfAnAbandonedConnectionHasNoEffect
  mutations:
    - file: internal/runner/link_fence.go
      original: 'ensureFenceLocked(hello.LinkId)'
      replacement: 'ensureFenceLocked(hello.LinkId + hello.ConnectionNumber)'
- name: superseded-session-applies-no-buffered-call
  rule: A call that a runner has read before its connection was superseded has no effect afterwards.
  package: internal/runner
  test: TestFenceRefusesTheBufferedCallsOfASupersededSession
  mutations:
    - file: internal/runner/link_fence.go
      original: 'if fence.session != caller {'
      replacement: 'if false {'
- name: evicted-follower-receives-an-end
  rule: A follower that a runner replaces or fences receives an End.
  package: internal/runner
  test: TestSupersededLeaderReceivesAnEnd
  mutations:
    - file: internal/runner/attempt.go
      original: 'evicted.notifyLocked()'
      replacement: '_ = evicted'
- name: detach-survives-a-short-silence
  rule: A Detach reaches a runner whose connection survives a silence, so that the detach timeout begins.
  package: internal/runner
  test: TestDetachReachesARunnerThatWasBrieflySilent
  mutations:
    - file: internal/runner/link.go
      original: 'if isGone || isUnreached {'
      replacement: 'if isGone || isUnreached || stream.isDetached {'
- name: sidecar-counts-a-slot-per-choice
  rule: An attempt with n choices occupies n slots of its sidecar.
  package: internal/runner
  test: TestSidecarCountsASlotPerChoice
  mutations:
    - file: internal/runner/attempt.go
      original: 'max(1, job.start.Spec.GetChoiceCount())'
      replacement: '1'
- name: divided-output-pins-the-reply
  rule: Output that a runner divides into parts pins the reply, because no attempt can continue from the end of a part.
  package: internal/runner
  test: TestLargeAppendReachesSuccessiveLeadersInAcknowledgedParts
  mutations:
    - file: internal/runner/attempt.go
      original: 'pinned = pinned || len(events) > MaxUpdateBytes'
      replacement: ''
- name: stale-start-needs-confirmation
  rule: A sidecar runs an attempt only after a call that is too recent for its leader to have given the attempt up.
  package: internal/runner
  test: TestStartThatItsLeaderHasGivenUpNeverReachesTheEngine
  mutations:
    - file: internal/runner/start_confirmation.go
      original: 'case age <= lease:'
      replacement: "case age >= 0:\n\t\tconfirmation.extendLocked(1 << 62)\n\tcase age < 0:"
- name: confirmation-precedes-each-write
  rule: A runner confirms an attempt's leader again after the dial, directly before it writes the request.
  package: test/simulation
  test: TestSidecarStartsNoAttemptAfterItsSuccessor
  mutations:
    - file: internal/engine/generate.go
      original: ' WaitBeforeWrite: attempt.WaitForLeader,'
      replacement: ''
- name: isolation-ends-confirmation
  rule: A commit does not confirm a leader that has lacked connections to a majority since the proposal.
  package: test/simulation
  test: TestLeaderDispatchesNoReplacedAttemptAfterInboundPartition
  mutations:
    - file: internal/executor/job_confirmation.go
      original: 'return connectedCount > len(voters)/2'
      replacement: 'return connectedCount >= 0'
- name: claimed-request-has-one-deliverer
  rule: A keyless call gets no result once a retry on another replica has claimed its request.
  package: test/simulation
  test: TestKeylessCallsShareNoRequestWhilePeerConnectionsAreRefused
  mutations:
    - file: internal/router/readers.go
      original: 'subscription.isDelivery &&'
      replacement: 'false &&'
- name: staged-output-is-invisible-and-revocable
  rule: No reader sees a part of a large output before the last one, or after its attempt has ended.
  package: internal/cluster/store
  test: TestReadersSeeOnlyPublishedOutputAcrossCheckpointsRestartsAndRepairs
  mutations:
    - file: internal/request/staging.go
      original: 'stored = stored[:len(stored)-int(summary.StagedOutput.GetByteCount())]'
      replacement: ''
- name: lagging-replica-releases-no-attempt
  rule: A replica releases a sidecar's detached attempt only after it has applied the record that opened it.
  package: internal/cluster/store
  test: TestLaggingReplicaTakesNoAttemptForClosed
  mutations:
    - file: internal/cluster/store/live_queries.go
      original: 'shard.appliedTerm > startTerm'
      replacement: 'shard.appliedTerm >= startTerm'
- name: leader-keeps-granted-lease
  rule: No silence ends an attempt during a lease that its leader has granted.
  package: internal/runner
  test: TestCongestedLinkStartsNoAttemptThatItsLeaderHasGivenUp
  mutations:
    - file: internal/runner/link.go
      original: 'stream.tickCount < stream.leaseEndTickCount'
      replacement: 'false'
