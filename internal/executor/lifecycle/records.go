package lifecycle

import (
	"cmp"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/scheduling/cell"
)

// deferrableAge is the age at which a deferred commit adds at most 1.5% to a request's duration. A short reply may take
// 5% longer in all, of which the polling for its end takes up to 2%, and its start and urgent commits about 1%.
const deferrableAge = 4 * time.Second

// FailureResetTokenCount is the output of one attempt after which its failure is not consecutive with earlier ones.
// If one token sufficed, a request that crashes servers just after its prefill would go through the whole pool.
const FailureResetTokenCount = 256

func (machine *Machine) commitStart(now time.Duration) {
	view := machine.view
	wasPreempted := view.GetLastAttempt().GetStopReason() == request.StopReason_PREEMPTED
	start := &request.Start{
		Serial: view.Serial, Attempt: view.AttemptCount + 1, Server: machine.slot.server,
		ProfileId: uint64(machine.slot.profile),
	}
	machine.state = Starting
	machine.emit(CommitStart{Start: start, IsUrgent: machine.isUrgent(now, wasPreempted)})
}

func (machine *Machine) commitStop(now time.Duration, reason request.StopReason, isUnserved bool) {
	view := machine.view
	stop := &request.Stop{Serial: view.Serial, Attempt: view.AttemptCount, Reason: reason, Unserved: isUnserved}
	stop.HasServerCrashed, stop.IsServerLost = machine.history.hasServerCrashed, machine.history.isServerLost
	stop.IsReaderless = machine.isReaderless && reason == request.StopReason_PREEMPTED && !isUnserved
	if stop.IsReaderless {
		stop.UnreachableReplica = machine.unreachableReplica
	}
	stop.ResetsSuspectFailures = (reason == request.StopReason_SERVER_FAILED || reason == request.StopReason_SERVER_BUSY) &&
		!stop.IsServerLost && // A request that crashes servers after many tokens must not go through the whole pool.
		machine.countTokens()-int(view.GetLastAttempt().GetPrefixTokenCount()) >= FailureResetTokenCount
	machine.state = Stopping
	machine.emit(CommitStop{Stop: stop, IsUrgent: machine.isUrgent(now, reason == request.StopReason_PREEMPTED)})
}

func (machine *Machine) commitFailure(now time.Duration, failure *request.Failure, slotEnd cell.AttemptEnd) {
	machine.commitResult(now, &runner.End{Result: &request.Result{Failure: failure}}, slotEnd)
}

// commitResult frees the slot, and commits the result and the final output of end.
func (machine *Machine) commitResult(now time.Duration, end *runner.End, slotEnd cell.AttemptEnd) {
	view, result := machine.view, end.Result
	machine.releaseSlot(slotEnd)
	if result.Usage == nil {
		result = result.CloneVT() // The runner keeps its copy for a later leader.
		tokenCount := uint32(machine.countTokens()) + end.FinalTokenCount
		result.Usage = &request.Usage{
			PromptTokenCount:     cmp.Or(machine.history.promptTokenCount, view.Spec.PromptTokenCount),
			CompletionTokenCount: tokenCount,
			IsInputEstimated:     machine.history.promptTokenCount == 0, IsOutputEstimated: tokenCount > 0,
		}
	}
	effect := CommitFinish{
		Finish:   &request.Finish{Serial: view.Serial, Attempt: view.AttemptCount, Result: result},
		IsUrgent: machine.isUrgent(now, result.Failure == nil),
	}
	if len(end.FinalEvents) > 0 {
		effect.FinalFragment = &request.Fragment{
			Serial: view.Serial, Attempt: view.AttemptCount, TokenCount: int(end.FinalTokenCount), Events: end.FinalEvents,
		}
	}
	machine.state = Finishing
	machine.emit(effect)
}

func (machine *Machine) countTokens() int {
	return max(machine.view.TokenCount, machine.history.tokenCount)
}

// isUrgent is false for a routine record once a delay is a small part of the request's duration.
func (machine *Machine) isUrgent(now time.Duration, isRoutine bool) bool {
	return !isRoutine || machine.countTokens() == 0 || measureSince(machine.view.AcceptClock, now) <= deferrableAge
}
