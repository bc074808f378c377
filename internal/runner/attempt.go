package runner

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"lengthwise/internal/base/overload"
	"lengthwise/internal/base/stack"
	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/request"
)

// job is a Start with what its runner needs from the pool's configuration.
type job struct {
	start *Start
	pool  *engine.Pool
	// slotCount, if positive, is the number of slots that the running attempts, with this one, may occupy.
	slotCount int
}

func (job *job) countNeededSlots() int64 { return int64(max(1, job.start.Spec.GetChoiceCount())) }

// attempt is one run of a request. It is the engine.Sink and the stall.Evidence of its generation.
type attempt struct {
	runner *Runner
	id     request.ID
	number uint32
	key    shardKey
	// isUnknown is set if the attempt records only that it must not start.
	isUnknown bool
	// job and cancel are unset if the attempt has not run.
	job          job
	profile      profile.Profile
	cancel       context.CancelFunc
	confirmation startConfirmation
	// mayPreempt is interruption.MayPreempt for the attempt's server.
	mayPreempt bool
	preemption engine.Preemption
	// stalls is set before the generation begins.
	stalls *stall.History
	// source is the Observer of the follower, or nil. It and isRetentionFull are read without mutex.
	source          atomic.Pointer[Observer]
	isRetentionFull atomic.Bool
	// withheld is the output that the generation holds back. Final events count until the release.
	withheld overload.Growth

	mutex sync.Mutex
	// follower is nil while the attempt is detached, which it has been for detachedTickCount.
	follower          *follower
	detachedTickCount int
	// isolatedTickCount counts the ticks since the last output in which the replica was cut off from the servers.
	isolatedTickCount int
	// deliveryCount is the number of OnUpdate calls in progress, whose events alias output.
	deliveryCount int
	output        retainedOutput
	state         replyState
	isStopping    bool
	// abortCause, if set, turns the end of an unfinished reply into LEADER_CHANGED.
	abortCause string
	// isCutOff is set if the server cannot have seen the connection close, and so may go on generating.
	isCutOff bool
	end      *End
}

// replyState is the part of an Update that is not incremental.
type replyState struct {
	isPinned, refusesPreemption bool
	withheldTokenCount          uint32
	// isPinnedByParts is set while isPinned has no other cause than a division into parts.
	isPinnedByParts bool
	// These are set by drainLocked.
	isServerLeaving, isRunnerLeaving bool
	replyModel                       string
}

func (state *replyState) pinReply(isOnlyDivided bool) {
	state.isPinned, state.isPinnedByParts = true, isOnlyDivided && (!state.isPinned || state.isPinnedByParts)
}

// begin precedes every other use of the attempt.
func (attempt *attempt) begin(job job) {
	runner, start := attempt.runner, job.start
	var ctx context.Context
	ctx, attempt.cancel = context.WithCancel(runner.ctx)
	attempt.job, attempt.profile = job, start.DecodeProfile()
	attempt.mayPreempt = interruption.MayPreempt(attempt.profile, start.Spec)
	attempt.output = newRetainedOutput(position{byteOffset: uint64(len(start.Output)), tokenCount: start.TokenCount})
	runner.runningCount.Add(1)
	runner.occupiedSlotCount.Add(job.countNeededSlots())
	runner.goroutines.Go(func() {
		stack.Grow()
		defer attempt.cancel()
		end := attempt.generate(ctx)
		runner.runningCount.Add(-1)
		runner.occupiedSlotCount.Add(-job.countNeededSlots())
		attempt.mutex.Lock()
		if runner.ctx.Err() != nil && end.Reason == request.StopReason_PREEMPTED {
			end.Reason, end.Error = getLossReason(runner.options.IsSidecar), "the runner has shut down"
		} else if attempt.abortCause != "" && end.Reason == request.StopReason_PREEMPTED {
			end.Reason, end.Error = request.StopReason_LEADER_CHANGED, attempt.abortCause
			end.IsRunnerLost = attempt.isCutOff && !end.IsUnreached
		}
		attempt.withheld.ByteCount.Store(int64(len(end.FinalEvents)))
		attempt.splitFinalEventsLocked(end)
		attempt.end, attempt.state.withheldTokenCount = end, 0
		attempt.publishAndUnlock()
	})
}

// Append implements engine.Sink. Output that pins the reply is refused once a preemption has begun.
func (attempt *attempt) Append(events request.Output, tokenCount int, pinned bool) bool {
	isContinuable := !pinned
	pinned = pinned || len(events) > MaxUpdateBytes
	attempt.mutex.Lock()
	if pinned && !attempt.state.isPinned && attempt.isStopping {
		attempt.mutex.Unlock()
		return false
	}
	if attempt.deliveryCount == 0 {
		attempt.output.compact()
	}
	attempt.output.appendEvents(events, tokenCount)
	attempt.isolatedTickCount = 0
	if start := attempt.job.start; start.GetFailureResetTokenCount() > 0 &&
		attempt.output.getEnd().tokenCount-start.TokenCount >= start.FailureResetTokenCount {
		attempt.stalls.RecordFailureReset()
	}
	if pinned {
		attempt.state.pinReply(isContinuable)
	}
	if attempt.output.getSize() >= MaxRetainedBytes {
		attempt.isRetentionFull.Store(true)
	}
	// A shard moves to relieve its replica, and the long replies are most of the load.
	isRelayed := !attempt.runner.options.IsSidecar && attempt.follower != nil && attempt.follower.session != nil
	if isRelayed || attempt.runner.isDraining.Load() {
		attempt.drainLocked()
	}
	attempt.publishAndUnlock()
	return true
}

// SetWithheldTokenCount implements engine.Sink.
func (attempt *attempt) SetWithheldTokenCount(tokenCount int) {
	attempt.mutex.Lock()
	attempt.state.withheldTokenCount = uint32(tokenCount)
	if tokenCount > 0 && attempt.preemption.IsDue() && !attempt.isStopping {
		attempt.state.refusesPreemption = true
	}
	attempt.publishAndUnlock()
}

// publishAndUnlock passes the attempt's changes to its follower. Only the goroutine of the generation may call it.
func (attempt *attempt) publishAndUnlock() {
	if follower := attempt.follower; follower != nil && follower.session == nil {
		follower.deliverLocked()
	} else if follower != nil {
		follower.notifyLocked()
	}
	attempt.mutex.Unlock()
}

// tryPreemptLocked stops the generation, now or after its next token, if a later attempt can continue the reply.
func (attempt *attempt) tryPreemptLocked() bool {
	if attempt.end != nil || attempt.isStopping {
		return true
	}
	if !attempt.mayPreempt || attempt.state.getPolicy() != interruption.Continue {
		return false
	}
	if attempt.preemption.Request() {
		attempt.stopLocked()
	}
	return true
}

// drainLocked asks the leader to move the reply, because only that knows whether another server can continue it. A
// replica keeps the short replies, since their server stays.
func (attempt *attempt) drainLocked() {
	switch state := &attempt.state; {
	case attempt.end != nil:
	case attempt.runner.options.IsSidecar:
		state.isServerLeaving = true
	case attempt.output.getEnd().tokenCount >= attempt.job.start.QuantumTokenCount && attempt.mayPreempt &&
		state.getPolicy() == interruption.Continue:
		state.isRunnerLeaving = true
	}
}

func (attempt *attempt) stopLocked() {
	if attempt.end == nil {
		attempt.isStopping = true
		attempt.cancel()
	}
}

func (attempt *attempt) abort(cause string) {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	attempt.abortLocked(cause)
}

func (attempt *attempt) abortLocked(cause string) {
	attempt.abortCause = cmp.Or(attempt.abortCause, cause)
	attempt.stopLocked()
}

// setFollower replaces the follower with one that has the output up to byteOffset.
func (attempt *attempt) setFollower(follower *follower, byteOffset uint64) {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	attempt.evictFollowerLocked()
	follower.attempt, follower.position = attempt, position{byteOffset: byteOffset}
	attempt.follower, attempt.detachedTickCount = follower, 0
	attempt.source.Store(&follower.observer)
	wakeup.Send(attempt.confirmation.changed)
	if index, exists := attempt.output.findBoundary(byteOffset); exists {
		follower.position, follower.hasPosition = attempt.output.boundaries[index], true
		attempt.acknowledgeLocked(min(byteOffset, attempt.output.acknowledgedOffset))
	} else {
		attempt.abortLocked(offsetMismatchCause)
	}
	follower.notifyLocked()
}

func (attempt *attempt) acknowledgeLocked(byteOffset uint64) {
	attempt.output.acknowledgedOffset = byteOffset
	attempt.isRetentionFull.Store(attempt.output.getSize() >= MaxRetainedBytes)
}

// awaitsLeaderLocked reports whether a detached attempt is kept for PinnedDetachTimeout. A drain does not wait that long
// for a finished one, whose leader has usually committed the result and failed before its release.
func (attempt *attempt) awaitsLeaderLocked() bool {
	runner := attempt.runner
	canComplete := attempt.end == nil || attempt.end.Reason == request.StopReason_FINISHED && !runner.isDraining.Load()
	return attempt.state.isPinned && canComplete && attempt.detachedTickCount < int(PinnedDetachTimeout/tickInterval) &&
		(runner.options.IsAttemptOpen == nil || runner.options.IsAttemptOpen(attempt.id, attempt.number))
}

func (attempt *attempt) isInheritedLocked() bool {
	return attempt.follower == nil || attempt.follower.session != nil
}

func (attempt *attempt) evictFollower() {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	attempt.evictFollowerLocked()
}

// evictFollowerLocked removes a follower that has not asked for it. Its leader gets an End, or it would wait for ever.
func (attempt *attempt) evictFollowerLocked() {
	if evicted := attempt.follower; evicted != nil {
		attempt.removeFollowerLocked()
		evicted.notifyLocked()
	}
}

func (attempt *attempt) removeFollowerLocked() {
	attempt.follower = nil
	attempt.source.Store(nil)
}

func (attempt *attempt) isReadSuspended() bool {
	source := attempt.source.Load()
	return attempt.isRetentionFull.Load() || attempt.withheld.IsSuspended.Load() ||
		attempt.confirmation.isAwaited.Load() || source != nil && source.isSuspended()
}

// GetServerProgressCount implements stall.Evidence.
func (attempt *attempt) GetServerProgressCount() uint64 {
	if source := attempt.source.Load(); source != nil && source.Evidence != nil {
		return source.Evidence.GetServerProgressCount()
	}
	return 0
}

// IsServerSuspected implements stall.Evidence.
func (attempt *attempt) IsServerSuspected() bool {
	source := attempt.source.Load()
	return source != nil && source.Evidence != nil && source.Evidence.IsServerSuspected()
}

// HasLongPrefill implements stall.Evidence.
func (attempt *attempt) HasLongPrefill() bool {
	source := attempt.source.Load()
	return source != nil && source.Evidence != nil && source.Evidence.HasLongPrefill()
}

// HasFreeSlot implements stall.Evidence.
func (attempt *attempt) HasFreeSlot() bool {
	source := attempt.source.Load()
	return source != nil && source.Evidence != nil && source.Evidence.HasFreeSlot()
}
