package executor

import (
	"time"

	"lengthwise/internal/executor/lifecycle"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/cellservice"
)

// buildSlotRequest returns the request as a cell schedules it.
func (job *job) buildSlotRequest(claim lifecycle.ClaimSlot) cellservice.Job {
	view, now := job.machine.GetView(), job.leader.proposer.readElapsed()
	lastAttempt := view.GetLastAttempt()
	slotRequest := cellservice.Job{
		ID:                 job.id,
		Spec:               view.Spec,
		Continuable:        claim.CanPreempt,
		LowPriority:        view.Spec.LowPriority,
		TokenCount:         view.TokenCount,
		Started:            view.FirstTokenTime != 0,
		Age:                now - time.Duration(view.AcceptClock)*time.Microsecond,
		PreviousServer:     lastAttempt.GetServer(),
		PreviousStopReason: lastAttempt.GetStopReason(),
		IsRunning:          claim.IsRunning,

		NeedsLongestContext: job.machine.NeedsLongestContext(),
	}
	if !claim.IsRunning {
		slotRequest.Waited = lifecycle.MeasureWait(view, now)
		if view.Status == request.Status_RUNNING {
			slotRequest.LostAttempt = lastAttempt
		}
	}
	return slotRequest
}

// compareContext applies to the server of the last attempt.
func (job *job) compareContext() cell.ContextComparison {
	return job.leader.session.CompareContext(job.spec.Model, job.machine.GetView().GetLastAttempt().Server)
}

// OnGrant implements cellservice.Claimant.
func (job *job) OnGrant() { job.queue.post(job.takeGrant) }

func (job *job) takeGrant() {
	if reservation := job.reservation.Load(); reservation != nil {
		select {
		case grant := <-reservation.Grants():
			job.step(lifecycle.Granted(grant))
		default: // The grant belonged to a claim that has ended.
		}
	}
}

// Preempt implements cellservice.Claimant.
func (job *job) Preempt() { job.post(lifecycle.Preempted{}) }

// Abort ends a request on which its cell has panicked.
func (job *job) Abort() { job.post(lifecycle.Aborted{Failure: openai.NewInternalFailure()}) }

// GetTokenCount implements cellservice.Claimant. Withheld tokens count as progress.
func (job *job) GetTokenCount() int { return int(job.tokenCount.Load()) + job.GetWithheldTokenCount() }

// GetWithheldTokenCount returns the number of tokens that a preemption would discard.
func (job *job) GetWithheldTokenCount() int { return int(job.withheldTokenCount.Load()) }
