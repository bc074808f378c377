package executor

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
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
	job.endAttempt()
	job.promptTokenCount = cmp.Or(job.promptTokenCount, outcome.PromptTokenCount)
	switch {
	case outcome.Reason == request.StopReason_FINISHED:
		return job.finishAttempt(outcome)
	case job.ctx.Err() != nil:
		return nil
	case errors.Is(outcome.Err, stall.ErrUnresponsive) && job.GetTokenCount() == 0:
		return job.finish(&request.Result{Failure: newUnresponsiveFailure(job.view.Spec.Model, outcome.Err)}, classifyAttemptEnd(outcome))
	case outcome.IsMisconfigured:
		job.misconfiguredCount++
	}
	job.attemptError = cmp.Or(outcome.Err, errPreempted)
	// The cell learns of a failed server before the commit, so that it stops granting its slots.
	if errors.Is(outcome.Err, errHandoverFailed) {
		job.reservation.AbandonAttempt()
	} else {
		job.reservation.EndAttempt(classifyAttemptEnd(outcome))
	}
	if errors.Is(outcome.Err, stall.ErrRelocated) { // The server may have been prefilling, so this is a start and no failure.
		return job.commitStop(request.StopReason_SERVER_BUSY, false)
	}
	isUnserved := outcome.Unreached || outcome.IsMisconfigured || outcome.Reason == request.StopReason_SERVER_BUSY
	return job.commitStop(outcome.Reason, isUnserved)
}

func (job *job) finishAttempt(outcome engine.Outcome) error {
	if len(outcome.FinalOutput) > 0 {
		job.finalFragment = &request.Fragment{
			Attempt: job.view.AttemptCount, TokenCount: outcome.FinalTokenCount, Events: outcome.FinalOutput,
		}
		job.tokenCount.Add(int64(outcome.FinalTokenCount))
	}
	if outcome.Interrupted { // The server frees the slot as late as after a preemption.
		return job.finish(outcome.Result, cell.EndDisconnected)
	}
	return job.finish(outcome.Result, classifyAttemptEnd(outcome))
}

// listFinalRecords returns the records that commit in one entry with the result.
func (job *job) listFinalRecords() []*request.Record {
	if job.finalFragment == nil {
		return nil
	}
	job.finalFragment.Serial = job.view.Serial
	outputs := &request.Outputs{}
	outputs.Append(*job.finalFragment)
	return []*request.Record{{Operation: &request.Record_Outputs{Outputs: outputs}}}
}

func classifyAttemptEnd(outcome engine.Outcome) cell.AttemptEnd {
	switch {
	case outcome.CannotContinue:
		return cell.EndCannotContinue
	case outcome.Reason == request.StopReason_PREEMPTED && outcome.Unreached:
		return cell.EndUnused
	default:
		return cell.ConvertStopReason(outcome.Reason)
	}
}

func (job *job) generate() (outcome engine.Outcome) {
	ctx, stop := context.WithCancel(job.ctx)
	defer stop()
	job.startPreemptibleAttempt(stop)
	sink := job.openSink()
	defer func() { sink.close(outcome) }()
	if adopted := job.adopted; adopted != nil {
		job.adopted = nil
		return adopted.relay(ctx, sink)
	}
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
	return job.pool.EnginePool.Generate(ctx, engine.Attempt{
		ID:                 job.id,
		Number:             int(view.AttemptCount),
		Server:             view.GetLastAttempt().Server,
		Spec:               view.Spec,
		Output:             view.Output,
		TokenCount:         view.TokenCount,
		MaxAttemptCount:    job.pool.MaxAttempts,
		IsLast:             view.CountSuspectFailures()+1 >= job.pool.MaxAttempts,
		MisconfiguredCount: job.misconfiguredCount,
		RemainingWait:      remainingWait,
		StallHistory:       &job.stallHistory,
		Evidence:           job.reservation,
		PromptTokenCount:   job.promptTokenCount,
		IsSinkFull:         &job.leader.proposer.isFull,
	}, sink)
}

// canResume reports whether another attempt can follow the committed output.
func (job *job) canResume() bool {
	return len(job.view.Output) == 0 || !job.view.Pinned && job.pool.EnginePool.CanResume(job.spec, job.view.Output)
}

// canRecover reports whether the request would survive a change of leader.
func (job *job) canRecover() bool {
	return job.pool != nil && !job.isPinned.Load() && job.pool.EnginePool.CanRecover(job.spec)
}

// attemptSink proposes one attempt's output.
type attemptSink struct {
	job     *job
	attempt uint32
	// isFirstOutput is set until the request has an event, and hasStarted once it has a FirstTokenTime.
	isFirstOutput, hasStarted bool
	hasReported               bool
	// byteOffset and tokenOffset are the size of the request's output so far.
	byteOffset, tokenOffset uint64

	// isKept is set if the attempt outlives the term. outcome is valid once hasEnded is set.
	isKept, hasEnded atomic.Bool
	outcome          engine.Outcome
}

func (job *job) openSink() *attemptSink {
	view := &job.view
	sink := &attemptSink{
		job: job, attempt: view.AttemptCount, isFirstOutput: len(view.Output) == 0, hasStarted: view.FirstTokenTime != 0,
		byteOffset: uint64(len(view.Output)), tokenOffset: uint64(view.TokenCount),
	}
	job.sink.Store(sink)
	return sink
}

func (sink *attemptSink) close(outcome engine.Outcome) {
	sink.outcome = outcome
	sink.hasEnded.Store(true)
	if handover := sink.job.leader.handover.Load(); handover != nil {
		handover.recordEnd(sink)
	}
}

// Append implements engine.Sink.
func (sink *attemptSink) Append(events request.Output, tokenCount int, pinned bool) bool {
	job := sink.job
	if pinned && !job.isPinned.Load() && !job.pin() {
		return false
	}
	fragment := request.Fragment{Attempt: sink.attempt, TokenCount: tokenCount, Pinned: pinned, Events: events}
	if !sink.isKept.Load() {
		job.proposeFragment(fragment, sink.isFirstOutput)
	}
	job.tokenCount.Add(int64(tokenCount))
	if handover := job.leader.handover.Load(); handover != nil {
		handover.recordUpdate(sink, &AttemptUpdate{Events: slices.Clone(events), TokenCount: uint32(tokenCount), Pinned: pinned})
		if sink.isKept.Load() && !job.isInFirstQuantum() && job.canPreempt() {
			job.Preempt() // The successor runs the rest of a long reply.
		}
	}
	sink.byteOffset, sink.tokenOffset = sink.byteOffset+uint64(len(events)), sink.tokenOffset+uint64(tokenCount)
	sink.isFirstOutput, sink.hasStarted = false, true
	sink.reportFirstToken()
	return true
}

func (sink *attemptSink) reportFirstToken() {
	if !sink.hasReported {
		sink.hasReported = true
		sink.job.reservation.ReportProgress()
	}
}

// SetWithheldTokenCount implements engine.Sink. An empty fragment records that the reply has started.
func (sink *attemptSink) SetWithheldTokenCount(tokenCount int) {
	sink.job.withheldTokenCount.Store(int64(tokenCount))
	if !sink.hasStarted {
		sink.job.proposeFragment(request.Fragment{Attempt: sink.attempt}, false)
		sink.hasStarted = true
	}
	if handover := sink.job.leader.handover.Load(); handover != nil {
		handover.recordUpdate(sink, &AttemptUpdate{WithheldTokenCount: new(uint32(tokenCount))})
	}
	sink.reportFirstToken()
}
