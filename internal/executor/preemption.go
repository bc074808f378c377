package executor

import (
	"context"
	"sync"
	"sync/atomic"
)

// maxDiscardedTokenCount is the withheld output, such as an unfinished tool call, that one preemption of
// a request may discard. With more, or a second time, the request keeps its slot, so it always finishes.
const maxDiscardedTokenCount = 64

// preemption orders the cell's requests to stop against a job's attempts and output.
type preemption struct {
	withheldTokenCount atomic.Int64
	// isRefused is set once the job has answered Preempt with Pin.
	isRefused atomic.Bool

	mutex              sync.Mutex
	isPreemptRequested bool
	hasDiscarded       bool
	// stopAttempt is nil between attempts, when job.reservation may be unassigned or change.
	stopAttempt context.CancelFunc
}

func (job *job) canPreempt() bool {
	return job.pool != nil && !job.isPinned.Load() && !job.isRefused.Load() && job.pool.EnginePool.CanPreempt(job.spec)
}

// Preempt implements cellservice.Runner.
func (job *job) Preempt() {
	state := &job.preemption
	state.mutex.Lock()
	defer state.mutex.Unlock()
	withheldCount := state.withheldTokenCount.Load()
	if !job.canPreempt() || withheldCount > maxDiscardedTokenCount || withheldCount > 0 && state.hasDiscarded {
		if state.isRefused.Store(true); state.stopAttempt != nil {
			go job.reservation.Pin() // The caller holds the session's mutex.
		}
		return
	}
	state.isPreemptRequested, state.hasDiscarded = true, state.hasDiscarded || withheldCount > 0
	if state.stopAttempt != nil {
		state.stopAttempt()
	}
}

// startPreemptibleAttempt registers the function that stops the attempt, and answers an earlier Preempt.
func (job *job) startPreemptibleAttempt(stop context.CancelFunc) {
	state := &job.preemption
	state.mutex.Lock()
	needsPin := state.isRefused.Load()
	if state.stopAttempt = stop; state.isPreemptRequested {
		stop()
	}
	state.mutex.Unlock()
	if needsPin {
		job.reservation.Pin()
	}
}

// endAttempt must precede the report to the cell, which may then preempt the next attempt at once.
func (state *preemption) endAttempt() {
	state.withheldTokenCount.Store(0)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.isPreemptRequested, state.stopAttempt = false, nil
}

// pin rules out preemption. It returns false if one has begun, which must not commit output that cannot be continued.
func (job *job) pin() bool {
	job.mutex.Lock()
	canPin := !job.isPreemptRequested
	job.isPinned.Store(canPin)
	job.mutex.Unlock()
	if canPin {
		job.reservation.Pin()
	}
	return canPin
}

// GetTokenCount implements cellservice.Runner. Withheld tokens count as progress.
func (job *job) GetTokenCount() int { return int(job.tokenCount.Load()) + job.GetWithheldTokenCount() }

// GetWithheldTokenCount returns the number of tokens that a preemption would discard.
func (job *job) GetWithheldTokenCount() int { return int(job.withheldTokenCount.Load()) }
