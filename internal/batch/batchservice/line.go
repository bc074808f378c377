package batchservice

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/overload"
	"lengthwise/internal/base/panics"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/batch"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const (
	// endingTimeout is how long an interrupted batch waits for a partition that may have a line's result.
	endingTimeout = time.Minute
	// backoffInterval is the mean delay before a line repeats a call, and the period in which a waiting one may age.
	backoffInterval = 2 * time.Second
)

// lineRun obtains the result of one line.
type lineRun struct {
	*run
	ticket *ticket
	// name has its CustomID once the line has been read.
	name       batch.LineName
	generation int
	// wasSubmitted reports that this driver has called Submit.
	wasSubmitted bool
}

// resolve returns false if ctx ends first.
func (line *lineRun) resolve(ctx context.Context) (result batch.Result, hasResult bool) {
	if err := panics.Catch(func() { result, hasResult = line.runGenerations(ctx) }); err != nil {
		line.service.options.Logger.Error("a line of a batch panicked", "line", line.name.Line.Number, "error", err)
		return line.name.NewFailure("", openai.ConvertFailure(openai.NewInternalFailure())), true
	}
	return result, hasResult
}

func (line *lineRun) runGenerations(ctx context.Context) (batch.Result, bool) {
	var id request.ID
	for {
		var view request.View
		var err error
		if id == (request.ID{}) {
			id, err = line.findOrSubmit(ctx)
		}
		if err == nil {
			view, err = line.follow(ctx, id)
		}
		reason, isInterrupted := errors.AsType[*batch.Interruption](err)
		switch rejection := findRejection(err); {
		case ctx.Err() != nil:
			return batch.Result{}, false
		case isInterrupted:
			return line.name.NewInterruption(reason), true
		case rejection != nil:
			return line.name.NewFailure("", rejection), true
		case err == nil && !batch.ShouldRepeat(view.Summary, line.generation):
			return line.buildResult(id, view), true
		case err == nil || hasNoResult(err):
			line.ticket.setPhase(phaseWaiting)
			id, line.generation = request.ID{}, line.generation+1
		case line.pacer.isInterrupted() && time.Since(line.pacer.interruptTime) > endingTimeout && line.name.CustomID != "":
			return line.name.NewInterruption(line.pacer.reason), true
		default:
			if id != (request.ID{}) {
				line.ticket.setPhase(phaseUncounted)
			}
			timing.Sleep(ctx, backoffInterval/2+rand.N(backoffInterval))
		}
	}
}

// hasNoResult reports whether a request has ended, and nobody can read its result any more.
func hasNoResult(err error) bool {
	return !errors.Is(err, request.ErrUnavailable) && slices.ContainsFunc([]error{
		request.ErrExpired, request.ErrNotFound, request.ErrLost, request.ErrResultLost, request.ErrKeyConflict,
	}, func(kind error) bool { return errors.Is(err, kind) })
}

// findRejection returns nil unless err says that no later submission of the line can succeed.
func findRejection(err error) *openai.Error {
	if apiError, ok := errors.AsType[*openai.Error](err); ok && apiError.Status < http.StatusTooManyRequests {
		return apiError
	}
	switch refusal, isRefused := errors.AsType[*request.RefusedError](err); {
	case isRefused && refusal.Cause == request.CauseChoiceCount:
		return openai.NewInvalidRequestError("n", "too_many_choices", "The request cannot run: %s.", refusal.Reason)
	case isRefused && refusal.Cause == request.CausePanic:
		return openai.ConvertFailure(openai.NewInternalFailure())
	default:
		return nil
	}
}

func (line *lineRun) buildResult(id request.ID, view request.View) batch.Result {
	if failure := view.Result.GetFailure(); failure != nil {
		return line.name.NewFailure(id.String(), openai.ConvertFailure(failure))
	}
	body := line.service.options.Translator.EncodeLineResult(line.parameters.Endpoint, id, view)
	return line.name.NewSuccess(id, body, view.Result.GetUsage())
}

// findOrSubmit returns the request of the current generation, or the zero ID and an error. It submits none for an
// interrupted batch.
func (line *lineRun) findOrSubmit(ctx context.Context) (request.ID, error) {
	byteCount := min(int64(line.name.Line.Size), maxSubmittedBytes)
	if err := line.service.submissionBytes.Acquire(ctx, byteCount); err != nil {
		return request.ID{}, err
	}
	defer line.service.submissionBytes.Release(byteCount)
	body, err := line.readBody(ctx)
	if err != nil {
		return request.ID{}, err
	}
	requests, key := line.service.options.Requests, line.name.FormatKey(line.generation)
	var spec *request.Spec
	if line.pacer.isInterrupted() {
		err = line.pacer.reason
	} else if spec, err = line.buildSpec(ctx, body); err == nil {
		line.wasSubmitted = true
		id, err := requests.Submit(ctx, spec, key)
		if err != nil {
			return request.ID{}, err
		}
		return id, nil
	}
	// A line that was valid earlier may have a request.
	if isFinal := line.pacer.isInterrupted() || findRejection(err) != nil; isFinal && (line.isResumed || line.wasSubmitted) {
		if id, isFound, lookupError := requests.FindKey(ctx, line.client.Caller, key); isFound || lookupError != nil {
			return id, lookupError
		}
	}
	return request.ID{}, err
}

func (line *lineRun) readBody(ctx context.Context) ([]byte, error) {
	location := line.name.Line
	stored, err := line.client.readContent(ctx, line.parameters.InputID, int(location.Offset), int(location.Size), true)
	if errors.Is(err, request.ErrLost) {
		return nil, batch.ErrInputLost
	} else if err != nil {
		return nil, err
	}
	call, failure := batch.ParseCall(line.encoding.DecodeLine(stored), line.parameters.Endpoint)
	if failure != nil { // Another release has validated it.
		return nil, openai.NewInvalidRequestError(failure.Param, failure.Code, "%s", failure.Message)
	}
	line.name.CustomID = call.CustomID
	return call.Body, nil
}

// buildSpec returns a transient request, so that the output file soon holds the only copy of its reply.
func (line *lineRun) buildSpec(ctx context.Context, body []byte) (*request.Spec, error) {
	options := &line.service.options
	isPromoted := line.ticket.tryPromote()
	if !isPromoted && options.IsSaturated() {
		return nil, overload.ErrSaturated
	}
	spec, err := options.Translator.BuildLineSpec(ctx, line.client.Caller, line.parameters.Endpoint, body)
	if err != nil {
		return nil, err
	}
	spec.Background, spec.Transient, spec.KeepsBody = true, true, false
	spec.LowPriority, spec.BatchId = !isPromoted, line.id[:]
	return spec, nil
}

// follow returns the terminal view of a request. It cancels one whose batch is interrupted, and one of low priority
// that waits while its batch is late.
func (line *lineRun) follow(ctx context.Context, id request.ID) (request.View, error) {
	requests, caller := line.service.options.Requests, line.client.Caller
	subscription, err := requests.Subscribe(ctx, caller, id)
	if err != nil {
		return request.View{}, err
	}
	defer subscription.Close()
	var seenStatus atomic.Int32
	seenStatus.Store(-1)
	subscription.SetInlineReader(func() bool { // Tokens do not need this goroutine.
		view, err := subscription.Read()
		return err == nil && int32(view.Status) == seenStatus.Load()
	})
	ticker := time.NewTicker(backoffInterval)
	defer ticker.Stop()
	for interrupted, mayAge := line.pacer.interrupted, false; ; {
		view, err := subscription.Read()
		if err != nil || view.IsFinished() {
			return view, err
		}
		seenStatus.Store(int32(view.Status))
		isRunning := view.Status == request.Status_RUNNING
		if isRunning {
			line.ticket.setPhase(phaseRunning)
		} else {
			line.ticket.setPhase(phaseWaiting)
		}
		if interrupted == nil || mayAge && !isRunning && view.Spec.LowPriority && line.ticket.tryPromote() {
			if err := requests.Cancel(ctx, caller, id); err != nil {
				return view, err
			}
		}
		select {
		case <-subscription.Updates():
			mayAge = false
		case <-ticker.C:
			mayAge = true
		case <-interrupted:
			interrupted = nil
		case <-ctx.Done():
			return view, ctx.Err()
		}
	}
}
