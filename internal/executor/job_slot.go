package executor

import (
	"time"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/executor/lifecycle"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cellservice"
	"lengthwise/internal/scheduling/fit"
)

// buildSlotRequest returns the request as a cell schedules it.
func (job *job) buildSlotRequest(claim lifecycle.ClaimSlot) cellservice.Job {
	view, now := job.machine.GetView(), job.leader.proposer.readElapsed()
	lastAttempt := view.GetLastAttempt()
	slotRequest := cellservice.Job{
		ID:                 job.id,
		Spec:               view.Spec,
		Binding:            fit.Binding{IsBound: view.IsBound(), Profile: profile.ID(view.ProfileId)},
		IsPinned:           claim.IsPinned,
		LowPriority:        view.Spec.LowPriority,
		TokenCount:         view.TokenCount,
		Started:            view.FirstTokenTime != 0,
		Age:                now - time.Duration(view.AcceptClock)*time.Microsecond,
		PreviousServer:     lastAttempt.GetServer(),
		PreviousProfile:    profile.ID(lastAttempt.GetProfileId()),
		PreviousStopReason: lastAttempt.GetStopReason(),
		IsRunning:          claim.IsRunning,
		MinContextLength:   job.machine.GetMinContextLength(),
	}
	if slotRequest.Waited = lifecycle.MeasureWait(view, now); claim.IsRunning {
		slotRequest.GrantTokenCount = int(lastAttempt.PrefixTokenCount)
	} else if view.Status == request.Status_RUNNING {
		slotRequest.LostAttempt = lastAttempt
	}
	return slotRequest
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
