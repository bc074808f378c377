package runner

import (
	"lengthwise/internal/engine"
	"lengthwise/internal/request"
)

const offsetMismatchCause = "the runner does not have the output at the leader's offset"

// follower is a runner's record of what one leader has received of an attempt. It implements Handle. Once
// another follower has replaced it, or a higher term has fenced it, its calls have no effect and it receives an End.
type follower struct {
	// session is nil for a leader in this process, which receives observer.OnUpdate.
	session      *session
	streamNumber uint64
	evidence     *remoteEvidence
	cluster      string
	observer     Observer
	// attempt is nil until a valid Start or Attach. Its mutex guards the remaining fields.
	attempt *attempt

	// position and state are those of the last update. Without hasPosition, only an End follows.
	position    position
	hasPosition bool
	state       replyState
	// hasProgressed is set by the first update with events or withheld tokens.
	hasProgressed bool
	// hasEnded is set once the leader has been given an End, or has released or detached.
	hasEnded     bool
	isDelivering bool
	// isScheduled is set while the session has the follower for its next packet.
	isScheduled bool
	// update is reused for each OnUpdate call.
	update Update
}

func (follower *follower) hasNewEventsLocked() bool {
	return follower.hasPosition && follower.position != follower.attempt.output.getEnd()
}

// hasChangesLocked reports whether an update without an End is due.
func (follower *follower) hasChangesLocked() bool {
	return follower.hasNewEventsLocked() || follower.hasPosition && follower.state != follower.attempt.state
}

func (follower *follower) hasUpdateLocked() bool {
	attempt := follower.attempt
	return !follower.hasEnded && (attempt.follower != follower ||
		!follower.isWindowFullLocked() && (attempt.end != nil || follower.hasChangesLocked()))
}

// isWindowFullLocked reports whether the next events wait for an acknowledgement.
func (follower *follower) isWindowFullLocked() bool {
	return follower.hasNewEventsLocked() &&
		follower.position.byteOffset >= follower.attempt.output.acknowledgedOffset+sendWindowBytes
}

// takeUpdateLocked stores the next update, or returns false if there is none. The events alias the retained output.
func (follower *follower) takeUpdateLocked(update *Update) bool {
	attempt := follower.attempt
	if !follower.hasUpdateLocked() {
		return false
	}
	update.ByteOffset, update.Events, update.TokenCount, update.End = follower.position.byteOffset, nil, 0, nil
	switch {
	case attempt.follower != follower:
		update.End, follower.hasEnded = newSupersededEnd(), true
	case follower.hasChangesLocked():
		// A client receives a batch at once anyway, and each event has a whole JSON envelope.
		if follower.observer.getBatchInterval() >= engine.MinBatchInterval {
			attempt.output.joinUnsentText()
		}
		end := attempt.output.findUpdateEnd(follower.position)
		update.Events = attempt.output.takeEvents(follower.position, end)
		update.TokenCount = end.tokenCount - follower.position.tokenCount
		follower.position, follower.state = end, attempt.state
		follower.hasProgressed = follower.hasProgressed || len(update.Events) > 0 || attempt.state.withheldTokenCount > 0
	case follower.hasPosition || !attempt.output.isInitialized():
		update.End, follower.hasEnded = attempt.end, true
	default: // The result does not follow from the output that this leader has.
		update.End, follower.hasEnded = &End{Reason: request.StopReason_LEADER_CHANGED, Error: offsetMismatchCause}, true
	}
	update.Pinned, update.RefusesPreemption = follower.state.isPinned, follower.state.refusesPreemption
	update.IsPartial, update.IsPinnedByParts = follower.position.isPartial, follower.state.isPinnedByParts
	update.IsServerLeaving, update.IsRunnerLeaving = follower.state.isServerLeaving, follower.state.isRunnerLeaving
	update.WithheldTokenCount, update.ReplyModel = follower.state.withheldTokenCount, follower.state.replyModel
	return true
}

// notifyLocked has another goroutine pass on the due updates.
func (follower *follower) notifyLocked() {
	switch {
	case !follower.hasUpdateLocked():
	case follower.session != nil:
		follower.session.scheduleUpdate(follower)
	default:
		go func() {
			follower.attempt.mutex.Lock()
			defer follower.attempt.mutex.Unlock()
			follower.deliverLocked()
		}()
	}
}

// deliverLocked releases the mutex during each OnUpdate call, so that the leader may hold its own lock in Handle calls.
func (follower *follower) deliverLocked() {
	attempt := follower.attempt
	if follower.isDelivering {
		return
	}
	follower.isDelivering = true
	attempt.deliveryCount++
	for follower.takeUpdateLocked(&follower.update) {
		attempt.mutex.Unlock()
		follower.observer.OnUpdate(&follower.update)
		attempt.mutex.Lock()
	}
	follower.isDelivering = false
	attempt.deliveryCount--
}

// lockIfCurrent returns true, with the attempt's mutex held, if the follower controls the attempt.
func (follower *follower) lockIfCurrent() bool {
	attempt := follower.attempt
	if attempt.mutex.Lock(); attempt.follower != follower {
		attempt.mutex.Unlock()
		return false
	}
	return true
}

// Acknowledge implements Handle.
func (follower *follower) Acknowledge(byteOffset uint64) {
	if attempt := follower.attempt; follower.lockIfCurrent() {
		defer attempt.mutex.Unlock()
		byteOffset = min(byteOffset, follower.position.byteOffset)
		if follower.hasPosition && byteOffset > attempt.output.acknowledgedOffset {
			wasWindowFull := follower.isWindowFullLocked()
			if attempt.acknowledgeLocked(byteOffset); wasWindowFull {
				follower.notifyLocked()
			}
		}
	}
}

// Preempt implements Handle.
func (follower *follower) Preempt() {
	if attempt := follower.attempt; follower.lockIfCurrent() {
		defer attempt.mutex.Unlock()
		if !attempt.tryPreemptLocked() {
			attempt.state.refusesPreemption = true
			follower.notifyLocked()
		}
	}
}

// Stop implements Handle. The End does not wait for the remaining parts of a large output.
func (follower *follower) Stop() {
	if attempt := follower.attempt; follower.lockIfCurrent() {
		defer attempt.mutex.Unlock()
		attempt.stopLocked()
		if follower.hasPosition && attempt.output.getEnd().byteOffset-follower.position.byteOffset > MaxUpdateBytes {
			follower.hasPosition = false
			follower.notifyLocked()
		}
	}
}

// Release implements Handle. The record of an unknown attempt stays for the detach timeout, to refuse a delayed Start.
func (follower *follower) Release() {
	if released := follower.attempt; follower.leaveAttempt((*attempt).stopLocked) && !released.isUnknown {
		released.runner.removeAttempt(released)
	}
}

// Detach implements Handle.
func (follower *follower) Detach() { follower.detachAfter(0) }

// detachAfter detaches a leader that has been silent for silentTickCount, which counts toward the timeout.
func (follower *follower) detachAfter(silentTickCount int) {
	follower.leaveAttempt(func(left *attempt) { left.detachedTickCount = silentTickCount })
}

// leaveAttempt ends the updates. If the follower controlled the attempt, it calls finishLocked and returns true.
func (follower *follower) leaveAttempt(finishLocked func(*attempt)) bool {
	attempt := follower.attempt
	if attempt == nil {
		return false
	}
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	if follower.hasEnded = true; attempt.follower != follower {
		return false
	}
	attempt.removeFollowerLocked()
	finishLocked(attempt)
	return true
}
