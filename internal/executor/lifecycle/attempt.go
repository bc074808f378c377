package lifecycle

import (
	"cmp"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/scheduling/cell"
)

const (
	// maxRejectionCount bounds the attempts of a request that servers reject for its key or path, or one server always.
	maxRejectionCount = 8
)

// attemptHistory is what the attempts of this term have shown beyond the log.
type attemptHistory struct {
	// isAttached is set if the request's first attempt in this term is one that an earlier leader started.
	isAttached bool
	// lastError explains why the last attempt ended.
	lastError string
	// tokenCount counts the proposed tokens as of the last attempt's end, or is 0 before that.
	tokenCount int
	// promptTokenCount is the first count that a server reported, or 0.
	promptTokenCount uint32
	rejectionCount   int
	// rejection is that of the last attempt, or nil. It is the result if no further attempt starts in time.
	rejection *request.Failure
	// rejectingServer is the first server that rejected the request's content.
	rejectingServer string
	// hasServerCrashed is that of the last attempt's End.
	hasServerCrashed bool
	// isServerLost is Stop.IsServerLost of the last attempt, until LossesEnded.
	isServerLost bool
	// regenerationCount counts the attempts that were stopped because their servers were leaving.
	regenerationCount int
	// minContextLength exceeds every context that an attempt has exceeded, or is 0.
	minContextLength int
	// needsRestart is set until the output has been discarded.
	needsRestart bool
}

// startAttempt follows the commit of an attempt. One that is no longer needed never reaches its server.
func (machine *Machine) startAttempt(now time.Duration) {
	machine.state = Running
	if machine.abort != nil || machine.slot.isEvicted || (machine.slot.isRevoked || machine.isReaderless) && machine.canPreempt() ||
		machine.slot.isRevoked && machine.yields() {
		end := &runner.End{Reason: request.StopReason_PREEMPTED, IsUnreached: true}
		AttemptEnded{End: end, TokenCount: machine.view.TokenCount, HasOutput: machine.view.IsBound()}.applyTo(machine, now)
		return
	}
	var effect StartAttempt
	if machine.view.FirstTokenTime == 0 {
		effect.RemainingWait = machine.getMaxWait() - measureSince(machine.view.AcceptClock, now)
		if machine.view.Spec.LowPriority { // Its own bound is too long for the timeout of a first token.
			effect.RemainingWait = machine.pool.GetLimits().MaxWait
		}
	}
	machine.emit(effect)
	machine.interruptAttempt()
}

// interruptAttempt asks the runner to end the running attempt if there is a reason.
func (machine *Machine) interruptAttempt() {
	switch {
	case machine.abort != nil:
		machine.emit(StopAttempt{})
	case machine.shouldRegenerate():
		machine.history.regenerationCount++
		machine.emit(StopAttempt{})
	case machine.isPinned:
	case machine.slot.needsDiscard:
		if machine.slot.isRevoked {
			machine.emit(StopAttempt{})
		}
	case machine.slot.isRevoked, machine.isReaderless, machine.slot.isEvicted && machine.canPreempt():
		machine.emit(PreemptAttempt{})
	}
}

func (event AttemptEnded) applyTo(machine *Machine, now time.Duration) {
	end, history := event.End, &machine.history
	server := machine.view.GetLastAttempt().Server
	history.tokenCount, history.lastError = event.TokenCount, cmp.Or(end.Error, "preempted")
	history.promptTokenCount = cmp.Or(history.promptTokenCount, end.History.GetPromptTokenCount())
	history.rejection, history.hasServerCrashed = end.Rejection, end.HasServerCrashed && !machine.slot.isLeaving
	history.isServerLost = event.isServerLost() && !machine.slot.isLeaving
	slotEnd := classifyEnd(end)
	switch {
	case machine.abort == nil && machine.needsLongerContext(event):
		machine.leaveShortContext(now, event)
	case end.Reason == request.StopReason_FINISHED && machine.hasFilledShorterContext(event):
		machine.commitFailure(now, cmp.Or(machine.abort, newServerLostFailure(lostContextCause)), slotEnd)
	case end.Reason == request.StopReason_FINISHED:
		machine.commitResult(now, end, slotEnd)
	case machine.abort != nil:
		machine.commitFailure(now, machine.abort, slotEnd)
	case end.IsUnresponsive && event.TokenCount == 0:
		machine.commitFailure(now, newUnresponsiveFailure(machine.view.Spec.Model, machine.describeLastError()), slotEnd)
	case end.Rejection != nil && machine.confirmRejection(server, end):
		machine.commitFailure(now, end.Rejection, cell.EndCompleted)
	default:
		machine.requeue(now, event, slotEnd)
	}
}

// requeue tells the cell before the commit, so that it stops granting the slots of a failed server.
func (machine *Machine) requeue(now time.Duration, event AttemptEnded, slotEnd cell.AttemptEnd) {
	end, reason := event.End, event.End.Reason
	if machine.slot.isLeaving && reason == request.StopReason_SERVER_FAILED && !machine.isPinned {
		reason = request.StopReason_PREEMPTED // The server had announced its end, so the request is not at fault.
	}
	if machine.slot.isEvicted && (slotEnd == cell.EndDisconnected || slotEnd == cell.EndUnused) {
		slotEnd = cell.EndEvicted
	}
	machine.slot = slotState{isClaimed: true}
	if event.HasOutput {
		machine.emit(BindSlot{Profile: getAttemptProfile(machine.view)})
	}
	if end.IsRunnerLost && end.Reason == request.StopReason_LEADER_CHANGED {
		machine.emit(AbandonSlot{})
	} else {
		machine.emit(ReturnSlot{End: slotEnd})
	}
	if end.IsRelocated { // The server may have been prefilling, so this is a start and no failure.
		machine.commitStop(now, request.StopReason_SERVER_BUSY, false)
		return
	}
	isUnserved := end.IsUnreached || end.Rejection != nil || end.Reason == request.StopReason_SERVER_BUSY
	// An idle connection hides a partition until it is used, so one partition can fail an attempt on every sidecar. The
	// first failure still counts, because it gives a request without a token another max_wait.
	isRepeatedLoss := end.IsUnanswered && machine.view.FailureCount > 0
	machine.commitStop(now, reason, isUnserved || isRepeatedLoss)
}

// confirmRejection reports whether a server's 4xx is the request's result. One server alone may be misconfigured, so
// a second must agree on the content, if one can take the request. Failing that, the request has two chances for every
// other server.
func (machine *Machine) confirmRejection(server string, end *runner.End) bool {
	history := &machine.history
	if !end.IsMisconfigured {
		history.rejectingServer = cmp.Or(history.rejectingServer, server)
		if history.rejectingServer != server || machine.slot.isOnlyServer {
			return true
		}
	}
	history.rejectionCount++
	return history.rejectionCount > min(2*(machine.pool.GetLimits().ServerCount-1), maxRejectionCount)
}

// classifyEnd returns what the end of an attempt means for its slot and its server.
func classifyEnd(end *runner.End) cell.AttemptEnd {
	switch {
	case end.Reason == request.StopReason_FINISHED && end.IsInterrupted:
		return cell.EndDisconnected
	case end.CannotContinue:
		return cell.EndCannotContinue
	case end.Reason == request.StopReason_PREEMPTED && end.IsUnreached:
		return cell.EndUnused
	default:
		return cell.ConvertStopReason(end.Reason)
	}
}

// findObstacle returns the reason why no further attempt may follow, or nil.
func (machine *Machine) findObstacle() *request.Failure {
	switch view := machine.view; {
	case len(view.Output) > 0 && view.Pinned:
		return newServerLostFailure(machine.describeLastError())
	case machine.slot.server != "" && !machine.CanContinueOn(machine.slot.profile):
		return newServerLostFailure(lostProfileCause)
	case CountBlamedFailures(view) >= machine.pool.GetLimits().MaxAttemptCount,
		countPrefillCrashes(view) >= machine.pool.GetLimits().MaxCrashCount:
		return newAttemptLimitFailure(max(view.FailureCount, view.LossCount), machine.describeLastError())
	default:
		return nil
	}
}

func (machine *Machine) describeLastError() string {
	return removeAddresses(machine.history.lastError, machine.view.GetLastAttempt().Server)
}
