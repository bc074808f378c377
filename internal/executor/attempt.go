package executor

import (
	"cmp"
	"context"
	"errors"
	"time"

	"lengthwise/internal/engine"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
)

var errPreempted = errors.New("preempted")

// runAttempt runs the committed open attempt, and commits the result or the attempt's end.
func (job *job) runAttempt() error {
	outcome := job.generate()
	job.promptTokenCount = cmp.Or(job.promptTokenCount, outcome.PromptTokenCount)
	if outcome.Interrupted { // The server frees the slot as late as after a preemption.
		return job.finish(outcome.Result, request.StopReason_PREEMPTED)
	}
	if outcome.Reason == request.StopReason_FINISHED {
		return job.finish(outcome.Result, outcome.Reason)
	}
	if job.ctx.Err() != nil {
		return nil
	}
	if errors.Is(outcome.Err, stall.ErrUnresponsive) && job.GetTokenCount() == 0 {
		return job.finish(&request.Result{Failure: newUnresponsiveFailure(job.view.Spec.Model, outcome.Err)}, outcome.Reason)
	}
	job.attemptError = cmp.Or(outcome.Err, errPreempted)
	// The flag is cleared first, because the cell may preempt the next attempt as soon as it learns of this one's end.
	job.mutex.Lock()
	job.isPreemptRequested = false
	job.mutex.Unlock()
	// The cell learns of a failed server before the commit, so that it stops granting its slots.
	job.ticket.EndAttempt(classifyAttemptEnd(outcome))
	if errors.Is(outcome.Err, stall.ErrRelocated) { // The server may have been prefilling, so this is a start and no failure.
		job.relocationCount++
		return job.commitStop(request.StopReason_SERVER_BUSY, false)
	}
	return job.commitStop(outcome.Reason, outcome.Unreached || outcome.Reason == request.StopReason_SERVER_BUSY)
}

func classifyAttemptEnd(outcome engine.Outcome) cell.AttemptEnd {
	if outcome.Reason == request.StopReason_PREEMPTED && outcome.Unreached {
		return cell.EndUnused
	}
	return cell.ConvertStopReason(outcome.Reason)
}

func (job *job) generate() engine.Outcome {
	ctx, stop := context.WithCancel(job.ctx)
	defer stop()
	job.mutex.Lock()
	job.stopAttempt = stop
	if job.isPreemptRequested {
		stop()
	}
	job.mutex.Unlock()
	descriptors := job.leader.service.options.Descriptors
	if descriptors.Acquire(ctx) != nil {
		return engine.Outcome{Reason: request.StopReason_PREEMPTED, Unreached: true}
	}
	defer descriptors.Release()
	view := job.view
	var remainingWait time.Duration
	if view.FirstTokenTime == 0 {
		remainingWait = job.getMaxWait() - job.leader.proposer.measureSince(view.AcceptClock)
	}
	return job.pool.Upstream.Generate(ctx, engine.Attempt{
		ID:               job.id,
		Number:           int(view.AttemptCount),
		Server:           view.GetLastAttempt().Server,
		Spec:             view.Spec,
		Output:           view.Output,
		TokenCount:       view.TokenCount,
		IsLast:           int(view.FailureCount)+1 >= job.pool.MaxAttempts,
		RemainingWait:    remainingWait,
		StallHistory:     &job.stallHistory,
		PromptTokenCount: job.promptTokenCount,
		IsSinkFull:       &job.leader.proposer.isFull,
	}, &attemptSink{job: job, attempt: view.AttemptCount, isFirstOutput: len(view.Output) == 0})
}

// Preempt implements cell.Runner. It has no effect once the job is pinned.
func (job *job) Preempt() {
	job.mutex.Lock()
	defer job.mutex.Unlock()
	if job.isContinuable() {
		job.isPreemptRequested = true
		if job.stopAttempt != nil {
			job.stopAttempt()
		}
	} else if !job.isPinned.Swap(true) {
		// The probe concluded after admission. The cell may hold its lock during this call.
		go job.ticket.Pin()
	}
}

// GetTokenCount implements cell.Runner.
func (job *job) GetTokenCount() int { return int(job.tokenCount.Load()) }

// attemptSink proposes one attempt's output.
type attemptSink struct {
	job           *job
	attempt       uint32
	isFirstOutput bool
}

// Append implements engine.Sink.
func (sink *attemptSink) Append(events request.Output, tokenCount int, pinned bool) bool {
	job := sink.job
	if pinned && !job.isPinned.Load() && !job.pin() {
		return false
	}
	fragment := request.Fragment{Attempt: sink.attempt, TokenCount: tokenCount, Pinned: pinned, Events: events}
	job.proposeFragment(fragment, sink.isFirstOutput)
	job.tokenCount.Add(int64(tokenCount))
	sink.isFirstOutput = false
	return true
}

// pin rules out preemption. It returns false if one has begun, which must not commit half a tool call.
func (job *job) pin() bool {
	job.mutex.Lock()
	canPin := !job.isPreemptRequested
	job.isPinned.Store(canPin)
	job.mutex.Unlock()
	if canPin {
		job.ticket.Pin()
	}
	return canPin
}
