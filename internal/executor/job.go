package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/cellservice"
)

// restartGracePeriod extends max_wait for a request whose attempt ended before the first token.
// It has no output to lose, so it does not wait indefinitely for the pool to recover.
const restartGracePeriod = time.Minute

// deferrableAge is the age at which a deferred commit adds at most 2% to a request's duration.
const deferrableAge = 3 * time.Second

// job is the leader's side of one live request. Its goroutine proposes the
// request's records, and decides each step from the committed state.
type job struct {
	leader *leader
	id     request.ID
	caller string
	// pool and ticket are nil for an inherited request whose model was removed.
	pool   *Pool
	ticket *cellservice.SlotReservation
	// reader is the replica that received the request, or empty for an inherited one.
	reader     string
	acceptance acceptance
	readers    readership
	tokenCount atomic.Int64
	// spec is for the goroutines that cannot use view.
	spec *request.Spec
	// isPinned reports that the request's output rules out a continuation.
	isPinned atomic.Bool
	// ctx ends with the term, or with an abortError.
	ctx    context.Context
	cancel context.CancelCauseFunc
	done   chan struct{}

	// view is the committed state as of the job's last record. Only the job's goroutine uses these fields.
	view         request.View
	subscription *store.Subscription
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
	created.ctx, created.cancel = context.WithCancelCause(leader.ctx)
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
	}
	if !description.Started { // A committed attempt without output may never have reached a server.
		description.Waited = description.Age
	} else if !description.PreviousAttemptOpen {
		description.Waited = job.leader.proposer.measureSince(view.WaitClock)
	}
	return description
}

// abort makes failure the request's result, unless it ends otherwise first.
func (job *job) abort(failure *request.Failure) { job.cancel(&abortError{failure}) }

// resumeAndRun closes the attempt that an earlier leader left open.
func (job *job) resumeAndRun() error {
	defer job.unsubscribe()
	err := job.subscribe()
	if err == nil {
		err = job.refreshView()
	}
	if err == nil && job.view.Status == request.Status_RUNNING {
		err = job.commitStop(request.StopReason_LEADER_CHANGED, false)
	}
	if err != nil {
		return err
	}
	job.loadBody()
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
			err = job.finish(&request.Result{Failure: failure}, request.StopReason_PREEMPTED)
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
	case int(job.view.FailureCount) >= job.pool.MaxAttempts:
		return newAttemptLimitFailure(job.view.Summary, job.attemptError)
	default:
		return nil
	}
}

// waitForSlot commits the start of the next attempt, unless the job is aborted or misses max_wait first.
func (job *job) waitForSlot() error {
	grants := job.ticket.Grants()
	var startDeadline <-chan time.Time
	maxWait := job.getMaxWait()
	if job.view.StartTime == 0 {
		remaining := maxWait - job.leader.proposer.measureSince(job.view.AcceptClock)
		if startDeadline = time.After(remaining); remaining <= 0 {
			grants = nil
		}
	} else if job.view.FirstTokenTime == 0 {
		startDeadline = time.After(maxWait + restartGracePeriod - job.leader.proposer.measureSince(job.view.WaitClock))
	}
	select {
	case grant := <-grants:
		start := &request.Start{Serial: job.view.Serial, Attempt: job.view.AttemptCount + 1, Server: grant.Server}
		job.pool.Upstream.WarmConnection(grant.Server) // The handshake overlaps the commit.
		return job.commit(&request.Record{Operation: &request.Record_Start{Start: start}}, job.selectUrgency(job.view.GetLastAttempt().GetStopReason() == request.StopReason_PREEMPTED))
	case <-startDeadline:
		if job.getMaxWait() <= maxWait {
			job.abort(newStartTimeoutFailure(job.view.Spec.Model, maxWait))
		}
	case <-job.readers.changes:
	case <-job.ctx.Done():
	}
	return nil
}

// getMaxWait returns the greater of the bound that admitted the request and the current
// one, by which the cell schedules it, so that no change of the bound fails it.
func (job *job) getMaxWait() time.Duration {
	spec := job.view.Spec
	return max(time.Duration(spec.MaxWait)*time.Microsecond, job.leader.service.options.GetPool(spec.Model).MaxWait)
}

func (job *job) commitStop(reason request.StopReason, isUnserved bool) error {
	if err := job.waitForAcceptance(); err != nil {
		return err
	}
	stop := &request.Stop{Serial: job.view.Serial, Attempt: job.view.AttemptCount, Reason: reason, Unserved: isUnserved}
	return job.commit(&request.Record{Operation: &request.Record_Stop{Stop: stop}}, job.selectUrgency(reason == request.StopReason_PREEMPTED))
}

// finish frees the slot and commits the terminal result.
func (job *job) finish(result *request.Result, releaseReason request.StopReason) error {
	if job.ticket != nil {
		job.ticket.Release(cell.ConvertStopReason(releaseReason))
	}
	if err := job.waitForAcceptance(); err != nil {
		return err
	}
	if result.Usage == nil {
		result.Usage = &request.Usage{PromptTokenCount: cmp.Or(job.promptTokenCount, job.view.Spec.PromptTokenCount), CompletionTokenCount: uint32(job.GetTokenCount())}
	}
	options := &job.leader.service.options
	return job.commit(&request.Record{Operation: &request.Record_Finish{Finish: &request.Finish{
		Serial:          job.view.Serial,
		Attempt:         job.view.AttemptCount,
		Result:          result,
		ResultRetention: options.getResultRetention(job.view.Spec).Microseconds(),
		KeyRetention:    options.KeyRetention.Microseconds(),
	}}}, job.selectUrgency(result.Failure == nil), job.listFinalRecords()...)
}

// selectUrgency defers a routine record once the delay is a small part of the request's duration.
func (job *job) selectUrgency(isRoutine bool) urgency {
	if isRoutine && job.GetTokenCount() > 0 && job.leader.proposer.measureSince(job.view.AcceptClock) > deferrableAge {
		return deferred
	}
	return urgent
}

// commit proposes record and updates view once it is applied. An abort does not interrupt it.
func (job *job) commit(record *request.Record, urgency urgency, preceding ...*request.Record) error {
	if err := job.leader.waitFor(job.leader.ctx, job.leader.proposer.addRecord(record, job.reader, urgency, preceding...)); err != nil {
		return err
	}
	return job.refreshView()
}

func (job *job) refreshView() (err error) {
	if job.view, err = job.subscription.Read(); err == nil {
		job.attachBody()
	}
	return err
}

// subscribe keeps the request in memory on the leader. It repeats a failed disk read for operationTimeout.
func (job *job) subscribe() (err error) {
	for start := time.Now(); ; {
		job.subscription, err = job.leader.state.Subscribe(job.caller, job.id)
		if err == nil || time.Since(start) > operationTimeout || !timing.Sleep(job.leader.ctx, monitorInterval) {
			return err
		}
	}
}

func (job *job) unsubscribe() {
	if job.subscription != nil {
		job.subscription.Close()
	}
}

// loadBody reads the body of an inherited request, or aborts the job.
func (job *job) loadBody() {
	ctx, cancel := context.WithTimeout(job.ctx, restartGracePeriod)
	defer cancel()
	var err error
	if job.body, err = job.leader.service.options.Bodies.Load(ctx, job.view.Spec); err != nil {
		job.abort(newServerFailure(http.StatusBadGateway, "prompt_lost", fmt.Sprintf("The request cannot be continued: %v.", err)))
	}
	job.attachBody()
}

// attachBody completes the spec of job.view.
func (job *job) attachBody() {
	if len(job.view.Spec.BodyChunks) > 0 {
		job.view.Summary = job.view.WithSpec(job.view.Spec.WithBody(job.body))
	}
}
