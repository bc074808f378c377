package executor

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"lengthwise/internal/cluster/store"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/cellservice"
)

const (
	// maxLongRecoveryCount bounds the inherited long replies that a replica resumes per commit. All at
	// once, their disk reads and prefixes would delay the short replies and the new requests by seconds.
	maxLongRecoveryCount = 24
	// maxRecoveryDelay bounds their wait if commits are slow. The timeouts are spread over its second half.
	maxRecoveryDelay = 5 * time.Second
)

// job is the leader's side of one live request. Its goroutine proposes the
// request's records, and decides each step from the committed state.
type job struct {
	leader *leader
	id     request.ID
	caller string
	// pool and reservation are nil for an inherited request whose model was removed.
	pool        *Pool
	reservation *cellservice.SlotReservation
	// reader is the replica that received the request, or empty for an inherited one.
	reader     string
	acceptance acceptance
	readers    readership
	tokenCount atomic.Int64
	// spec is for the goroutines that cannot use view.
	spec *request.Spec
	// isPinned reports that the request's output rules out a continuation.
	isPinned atomic.Bool
	// isRecovering is set from a start that no preemption caused until its first output.
	isRecovering atomic.Bool
	// sink belongs to the latest attempt of this term.
	sink atomic.Pointer[attemptSink]
	// ctx ends with an abortError, or with the term unless the attempt is kept.
	ctx    context.Context
	cancel context.CancelCauseFunc
	done   chan struct{}

	// view is the committed state as of the job's last record. Only the job's goroutine uses these fields.
	view         request.View
	subscription *store.Subscription
	// adopted is the open attempt, from its inheritance until it runs.
	adopted *adoptedAttempt
	// body is the request's body, which the committed state lacks if it is in the body store.
	body []byte
	// attemptError explains why the last attempt ended.
	attemptError error
	// misconfiguredCount is engine.Attempt.MisconfiguredCount.
	misconfiguredCount int
	// finalFragment is the output that commits with the result, or nil.
	finalFragment *request.Fragment
	stallHistory  stall.History
	// promptTokenCount is the first count that a server reported in this term, or 0.
	promptTokenCount uint32

	preemption
}

func (leader *leader) newJob(view request.View, pool *Pool, reader string) *job {
	created := &job{
		leader:       leader,
		id:           request.ID(view.Id),
		caller:       view.Spec.Caller,
		spec:         view.Spec,
		pool:         pool,
		reader:       reader,
		done:         make(chan struct{}),
		acceptance:   acceptance{done: make(chan struct{})},
		attemptError: errLeadershipLost,
	}
	created.readers.initialize(view.Summary)
	created.tokenCount.Store(int64(view.TokenCount))
	created.isPinned.Store(view.Pinned)
	created.ctx, created.cancel = context.WithCancelCause(context.Background())
	return created
}

// describe returns the job as a cell schedules it.
func (job *job) describe(view request.View) cellservice.Job {
	description := cellservice.Job{
		ID:                  job.id,
		Spec:                view.Spec,
		Continuable:         job.canPreempt(),
		LowPriority:         view.Spec.LowPriority,
		TokenCount:          view.TokenCount,
		Started:             view.FirstTokenTime != 0,
		Age:                 job.leader.proposer.measureSince(view.AcceptClock),
		PreviousServer:      view.GetLastAttempt().GetServer(),
		PreviousAttemptOpen: view.Status == request.Status_RUNNING,
		PreviousStopReason:  view.GetLastAttempt().GetStopReason(),
	}
	switch {
	case job.adopted != nil:
		description.PreviousAttemptOpen, description.IsRunning = false, true
	case !description.Started: // A committed attempt without output may never have reached a server.
		description.Waited = description.Age
	case !description.PreviousAttemptOpen:
		description.Waited = job.leader.proposer.measureSince(view.WaitClock)
	}
	return description
}

// abort makes failure the request's result, unless it ends otherwise first.
func (job *job) abort(failure *request.Failure) { job.cancel(&abortError{failure}) }

// recoverState loads an inherited request and closes the attempt that an earlier leader left open, unless it is adopted.
func (job *job) recoverState() error {
	if job.pool != nil && job.adopted == nil && !job.isInFirstQuantum() {
		ctx, cancel := context.WithTimeout(job.ctx, maxRecoveryDelay/2+rand.N(maxRecoveryDelay/2))
		defer cancel()
		if permits := job.leader.service.recoveryPermits; permits.Acquire(ctx, 1) == nil {
			defer permits.Release(1)
		}
	}
	if err := job.subscribe(); err != nil {
		return err
	}
	if err := job.refreshView(); err != nil || job.view.Status != request.Status_RUNNING || job.adopted != nil {
		return err
	}
	return job.commitStop(request.StopReason_LEADER_CHANGED, false)
}

// resumeAndRun runs an inherited request.
func (job *job) resumeAndRun() error {
	defer job.unsubscribe()
	if job.adopted != nil {
		defer job.adopted.stop() // The job may end before it relays.
	}
	if err := job.recoverState(); err != nil {
		return err
	}
	job.loadBody()
	if job.pool != nil && len(job.view.Output) == 0 { // Reasoning that starts before the probe has a result pins the request for good.
		job.pool.EnginePool.WaitForProbe(job.ctx, operationTimeout/2)
	}
	return job.run()
}

// run alternates between waiting for a slot and running an attempt until the result is committed.
func (job *job) run() error {
	for !job.view.IsFinished() {
		err := context.Cause(job.leader.ctx)
		if err != nil {
			return err
		}
		switch failure := job.findFailure(); {
		case failure != nil:
			// If an attempt was running, this side closed it, so the server frees its slot late.
			err = job.finish(&request.Result{Failure: failure}, cell.EndDisconnected)
		case job.view.Status == request.Status_RUNNING:
			err = job.runAttempt()
		case job.readers.isSuspended.Load():
			job.waitForReader()
		default:
			err = job.waitForSlot()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findFailure returns the reason why the request must end now, or nil.
func (job *job) findFailure() *request.Failure {
	if abort, ok := errors.AsType[*abortError](context.Cause(job.ctx)); ok {
		return abort.failure
	}
	switch {
	case job.view.Status == request.Status_RUNNING:
		return nil
	case !job.canResume():
		return newServerLostFailure(job.view.Summary, job.attemptError)
	case job.view.CountSuspectFailures() >= job.pool.MaxAttempts:
		return newAttemptLimitFailure(job.view.Summary, job.attemptError)
	default:
		return nil
	}
}
