package batchservice

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/batch"
	"lengthwise/internal/request"
)

// run is one replica's work on one batch.
type run struct {
	service          *Service
	client           Client
	shard            Shard
	id               request.ID
	initialRemaining time.Duration

	// The fields below are set before the first line starts.
	parameters batch.Parameters
	encoding   batch.Encoding
	// isResumed reports that an earlier driver may have submitted lines.
	isResumed bool
	pacer     *pacer
}

func newRun(service *Service, object *request.Object) *run {
	id := request.ID(object.Id)
	shard := service.options.Shards[id.Shard()]
	return &run{
		service: service, client: Client{Objects: service.options.Objects, Caller: object.Caller}, shard: shard, id: id,
		initialRemaining: computeRemaining(object, shard.GetRetentionClock()),
	}
}

// findInterruption returns the reason for which the batch must end now, or nil.
func (run *run) findInterruption() *batch.Interruption {
	object := run.shard.FindObject(run.id)
	switch {
	case object == nil || batch.IsCancelling(object):
		return batch.ErrCancelled
	case computeRemaining(object, run.shard.GetRetentionClock()) <= 0:
		return batch.ErrExpired
	default:
		return nil
	}
}

// execute returns nil once the batch has ended.
func (run *run) execute(ctx context.Context) error {
	plan, state, err := run.validate(ctx)
	if err != nil || state.IsEnded() {
		return err
	}
	run.parameters, run.encoding, run.pacer = state.Parameters, plan.Encoding, newPacer(state.CountFinished())
	run.updatePace(state.LineCount)
	ctx, stop := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	results := make(chan batch.Result)
	workers.Go(func() { timing.RunPeriodically(ctx, pollInterval, func() { run.updatePace(state.LineCount) }) })
	workers.Go(func() {
		run.dispatchLines(ctx, plan, state, results)
		close(results)
	})
	return run.collectResults(ctx, results)
}

// validate reads the whole input. Each driver does that again, so no index has to be stored.
func (run *run) validate(ctx context.Context) (plan *batch.Plan, state *batch.Batch, err error) {
	stored, err := run.client.Get(ctx, run.id, BatchKinds...)
	if err == nil {
		state, err = batch.DecodeState[batch.Batch](stored)
	}
	if err != nil || state.IsEnded() {
		return nil, state, err
	}
	run.isResumed = state.LineCount > 0
	plan, err = run.buildPlan(ctx, state)
	if errors.Is(err, request.ErrLost) {
		failure := batch.InputError{Code: batch.ErrInputLost.Code, Message: batch.ErrInputLost.Message}
		state, err = run.updateBatch(ctx, func(state *batch.Batch) (_, _ []byte) {
			state.Fail([]batch.InputError{failure}, time.Now())
			return nil, nil
		})
		return nil, state, err
	} else if err != nil {
		return nil, nil, err
	}
	state, err = run.updateBatch(ctx, func(state *batch.Batch) (_, _ []byte) {
		state.ApplyPlan(plan, time.Now())
		return nil, nil
	})
	if err == nil && !state.IsEnded() && state.LineCount != len(plan.Lines) {
		err = fmt.Errorf("the input has %d lines, expected %d as at its validation", len(plan.Lines), state.LineCount)
	}
	return plan, state, err
}

func (run *run) buildPlan(ctx context.Context, state *batch.Batch) (*batch.Plan, error) {
	if err := run.service.planPermit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer run.service.planPermit.Release(1)
	input, err := run.client.Get(ctx, state.InputID, batch.KindInputFile, batch.KindHiddenFile)
	if err != nil {
		return nil, err
	}
	return batch.BuildPlan(&contentReader{ctx: ctx, client: run.client, file: input}, batch.PlanOptions{
		Endpoint: state.Endpoint, IsValidated: state.LineCount > 0,
		BuildSpec: func(body []byte) (*request.Spec, error) {
			return run.service.options.Translator.InspectLine(ctx, run.client.Caller, state.Endpoint, body)
		},
	})
}

func (run *run) updatePace(lineCount int) {
	remaining := computeRemaining(run.shard.FindObject(run.id), run.shard.GetRetentionClock())
	run.pacer.setDueCount(batch.CountDueLines(lineCount, run.parameters.Window, remaining))
	if reason := run.findInterruption(); reason != nil {
		run.pacer.interrupt(reason)
	}
}

// dispatchLines returns once each line that has no result in state has sent one, or ctx has ended.
func (run *run) dispatchLines(ctx context.Context, plan *batch.Plan, state *batch.Batch, results chan<- batch.Result) {
	var lines sync.WaitGroup
	defer lines.Wait()
	for _, location := range plan.Lines {
		if state.IsLineFinished(int(location.Index)) {
			continue
		}
		ticket := run.pacer.waitForTurn(ctx)
		if ticket == nil {
			return
		}
		line := &lineRun{run: run, ticket: ticket, name: batch.LineName{BatchID: run.id, Line: location}}
		lines.Go(func() {
			defer ticket.release()
			if result, hasResult := line.resolve(ctx); hasResult {
				ticket.setPhase(phaseWaiting) // A batch whose results cannot be stored submits no more.
				select {
				case results <- result:
				case <-ctx.Done():
				}
			}
		})
	}
}

// collectResults stores results in groups, until the batch has ended.
func (run *run) collectResults(ctx context.Context, results <-chan batch.Result) error {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var pending []batch.Result
	for byteCount, isOpen := 0, true; isOpen; {
		var result batch.Result
		select {
		case result, isOpen = <-results:
			if isOpen {
				if pending, byteCount = append(pending, result), byteCount+result.GetSize(); byteCount < PartBytes {
					continue
				}
			}
		case <-ticker.C:
			if len(pending) == 0 {
				continue
			}
		}
		state, err := run.updateBatch(ctx, func(state *batch.Batch) (output, errorOutput []byte) {
			return state.AddResults(pending, time.Now())
		})
		if err != nil || state.IsEnded() {
			return err
		}
		pending, byteCount = nil, 0
	}
	return errors.New("some lines have no result")
}

// updateBatch stores the effect of change on the current state, unless the batch has ended. change returns what to
// append to the output and error files, and is called again after a conflict or an unknown outcome.
func (run *run) updateBatch(ctx context.Context, change func(*batch.Batch) (output, errorOutput []byte)) (*batch.Batch, error) {
	for {
		state, err := run.tryUpdate(ctx, change)
		isTransient := errors.Is(err, request.ErrObjectChanged) || errors.Is(err, request.ErrUnavailable)
		if !isTransient || !timing.Sleep(ctx, retryInterval) {
			return state, err
		}
	}
}

func (run *run) tryUpdate(ctx context.Context, change func(*batch.Batch) (output, errorOutput []byte)) (*batch.Batch, error) {
	stored, err := run.client.Get(ctx, run.id, BatchKinds...)
	if err != nil {
		return nil, err
	}
	state, err := batch.DecodeState[batch.Batch](stored)
	if err != nil || state.IsEnded() {
		return state, err
	}
	output, errorOutput := change(state)
	write := newUpdate(stored)
	if write.State = batch.EncodeState(state); state.IsEnded() {
		write.Kind, write.Retention = batch.KindEndedBatch, run.service.options.Retention.Microseconds()
	}
	writes := run.appendFileWrite([]*request.ObjectWrite{write}, state, state.OutputID, "output", output)
	writes = run.appendFileWrite(writes, state, state.ErrorID, "error", errorOutput)
	return state, run.client.Objects.WriteObjects(ctx, &request.ObjectTransaction{Caller: run.client.Caller, Writes: writes})
}

// appendFileWrite adds the write that extends a file of the batch, or publishes it at the batch's end. The file
// changes only together with the batch, so the batch's version vouches for the local copy.
func (run *run) appendFileWrite(
	writes []*request.ObjectWrite, state *batch.Batch, id request.ID, role string, content []byte,
) []*request.ObjectWrite {
	stored := run.shard.FindObject(id)
	if len(content) == 0 && (stored == nil || !state.IsEnded()) {
		return writes
	}
	write := &request.ObjectWrite{
		Id: id[:], ExpectedVersion: stored.GetVersion(), Version: drawVersion(), Kind: batch.KindHiddenFile, Content: content,
		Retention: state.Window.Microseconds(),
	}
	if state.IsEnded() {
		name := batch.FormatID(batch.BatchPrefix, run.id) + "_" + role + ".jsonl"
		write.Kind, write.Retention = batch.KindOutputFile, state.Retention.Microseconds()
		write.State = batch.EncodeState(batch.NewFile(name, state.Retention, time.Now()))
	}
	return append(writes, write)
}
