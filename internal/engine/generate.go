package engine

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"lengthwise/internal/base/descriptor"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
)

const jsonHeader = "Content-Type: application/json\r\n"

// Attempt describes one run of a request on one server.
type Attempt struct {
	ID     request.ID
	Number int
	// Server is the server's base URL.
	Server string
	// Profile describes that server.
	Profile profile.Profile
	// TokenLimit is what servers with that profile have shown of a limit that it lacks, or what the operator declares.
	TokenLimit profile.TokenLimitBound
	// DescribedPrefill is profile.Description.Prefill. Stall detection relies on it until it has observed a prefill.
	DescribedPrefill time.Duration
	Spec             *request.Spec
	// Output holds the committed events of earlier attempts, and TokenCount their tokens.
	Output     request.Output
	TokenCount int
	// MaxAttemptCount is the number of failures that end the request. IsLast is set if the next one would.
	MaxAttemptCount int
	IsLast          bool
	// RemainingWait is the time left until the start deadline of a request without output.
	RemainingWait time.Duration
	// StallHistory is shared by a request's attempts. Evidence is the cell's knowledge of Server. Either may be nil.
	StallHistory *stall.History
	Evidence     stall.Evidence
	// PromptTokenCount is Outcome.PromptTokenCount of an earlier attempt, or 0.
	PromptTokenCount uint32
	// PromptCache, if set, is shared by a request's attempts.
	PromptCache *PromptCache
	// IsReadSuspended, if set, suspends reading and stall detection while it returns true. It must not block.
	IsReadSuspended func() bool
	// GetBatchInterval, if set, returns the time for which output may wait for its batch. It must not block.
	GetBatchInterval func() time.Duration
	// WaitForLeader, if set, is httpstream.Request.WaitBeforeWrite of each generation request.
	WaitForLeader func(ctx context.Context)
	// CheckModel, if set, receives the first model name in each response, before its output. An error ends the attempt.
	CheckModel func(name string) error
	// Preemption, if set, lets the caller ask for a cut.
	Preemption *Preemption
	// HeldByteCount, if set, receives the size of the events that the sink has not been given yet.
	HeldByteCount *atomic.Int64
	// AlternativeCount is the number of the pool's other servers.
	AlternativeCount int

	// requestCount counts the generation requests of all copies of this Attempt.
	requestCount *int
}

// isLong reports whether the reply has passed EarlyTokenCount, or more likely than not will.
func (attempt *Attempt) isLong() bool {
	survival := attempt.Spec.Survival
	return attempt.TokenCount > EarlyTokenCount ||
		len(survival) == predictor.ThresholdCount &&
			predictor.Distribution(survival).ComputeMedian() > EarlyTokenCount
}

// Sink receives an attempt's output. Its calls are sequential and end before
// Generate returns. They must not block, because one goroutine may serve many streams.
type Sink interface {
	// Append receives the new events of one read and their token count, and must
	// copy events. pinned means that the reply cannot be continued after these
	// events. A result of false ends the attempt as PREEMPTED.
	Append(events request.Output, tokenCount int, pinned bool) bool
	// SetWithheldTokenCount receives the number of tokens that an interruption would discard, whenever it changes.
	SetWithheldTokenCount(tokenCount int)
}

// Generate runs one attempt and blocks until it ends. Cancelling ctx closes the
// connection, after relaying what has arrived, which stops the generation; that is done when Generate returns.
func (pool *Pool) Generate(ctx context.Context, attempt Attempt, sink Sink) Outcome {
	attempt.requestCount = new(int)
	ctx = httpstream.RequireFingerprint(ctx, attempt.Profile.Fingerprint)
	var outcome Outcome
	if len(attempt.Output) > 0 {
		outcome = pool.continueReply(ctx, attempt, pool.newPlan(&attempt), sink)
	} else {
		outcome = pool.startReply(ctx, attempt, pool.newPlan(&attempt), sink)
	}
	if attempt.Profile.HidesTokenLimit {
		return pool.checkHiddenLimit(ctx, &attempt, outcome, sink)
	}
	return outcome
}

// startReply runs an attempt without committed output.
func (pool *Pool) startReply(ctx context.Context, attempt Attempt, plan attemptPlan, sink Sink) Outcome {
	server, spec := attempt.Profile, attempt.Spec
	if !server.Engine.IsRecognized() && !server.IsOptedIn &&
		openai.HasTrait(spec, openai.TraitNoPrefill) && openai.HasTrait(spec, openai.TraitFinalAssistantMessage) {
		return newFinishedOutcome(&request.Result{Failure: openai.NewInvalidRequestError("input", "",
			"The input ends in an assistant message, which this model's server may continue instead of starting a new "+
				"turn. End the input with a user message.").BuildFailure()})
	}
	return pool.runAttempt(ctx, attempt, plan, sink)
}

func (pool *Pool) runAttempt(parent context.Context, attempt Attempt, plan attemptPlan, sink Sink) Outcome {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	body, err := pool.buildBody(ctx, &attempt, &plan)
	var outcome Outcome
	if err != nil {
		outcome = pool.classifyError(&attempt, err, false)
	} else {
		progress := pool.superviseAttempt(&attempt, &plan, body.OffersTools, cancel)
		stream := newStream(pool, attempt, plan, body, progress, sink)
		stream.cancel, stream.parser.checkModel = func() { cancel(nil) }, attempt.CheckModel
		outcome = stream.run(ctx, pool.buildHTTPRequest(attempt, body.Data))
		progress.Close(parent.Err() != nil)
		if errors.Is(outcome.Err, errHiddenAnswer) && stream.outputBytes == len(attempt.Output) {
			plan.omitStream(attempt.Spec) // The server's parser for whole replies hides no answer.
			return pool.runAttempt(parent, attempt, plan, sink)
		}
		stream.calls.repairCalls(&outcome, stream.cuts.policy, pool.newFinalPostFunc(parent, attempt.Server))
		stream.countPromptAfterStop(parent, outcome.Result)
		stream.countPrefixReasoning(parent, outcome.Result)
		stream.addWeightMetadata(parent, outcome.Result)
		isFull, isCertain := stream.hasFilledContext(outcome.Result)
		outcome.IsContextFull = isFull
		// Only the server's own count shows that the reply has ended below a limit that the server accepted.
		if isCertain && !plan.ignoresTokenLimit && stream.parser.reportedTokenCount > 0 {
			stream.markFilledContext()
			outcome.Result.FinalChunk = stream.parser.buildFinalChunk()
		}
	}
	if plan.avoidRejection(&attempt, &outcome) {
		return pool.runAttempt(parent, attempt, plan, sink)
	}
	if cause := context.Cause(ctx); outcome.Err != nil && errors.Is(cause, stall.ErrStalled) {
		outcome.Err = cause
	}
	return attributeFailure(parent, attempt.Server, outcome)
}

// attributeFailure turns a failure into a preemption unless server has caused it.
func attributeFailure(ctx context.Context, server string, outcome Outcome) Outcome {
	switch {
	case outcome.Err == nil:
		return outcome
	case ctx.Err() != nil:
		return Outcome{Reason: request.StopReason_PREEMPTED, PromptTokenCount: outcome.PromptTokenCount}
	case descriptor.IsExhaustionError(outcome.Err): // The failure is local, so it counts against neither server nor request.
		time.Sleep(maintenanceInterval)
		return Outcome{Reason: request.StopReason_PREEMPTED, Unreached: true}
	}
	outcome.Err = fmt.Errorf("server %s: %w", server, outcome.Err)
	return outcome
}

func (pool *Pool) buildHTTPRequest(attempt Attempt, body []byte) httpstream.Request {
	path, headers := attempt.Spec.Endpoint.GetPath(), jsonHeader+"Accept: text/event-stream\r\n"
	if attempt.Spec.Endpoint.IsForwarded() {
		headers = jsonHeader
	}
	traceparent := attempt.Spec.Traceparent
	if attempt.ID != (request.ID{}) { // The gateway's own requests have no ID.
		traceparent = pool.BuildTraceparent(attempt.ID, attempt.Number, attempt.Spec)
		headers += "X-Request-Id: " + attempt.ID.String() + "\r\nX-Lengthwise-Attempt: " + strconv.Itoa(
			attempt.Number,
		) + "\r\n"
		if *attempt.requestCount > 0 {
			headers += "X-Lengthwise-Step: " + strconv.Itoa(*attempt.requestCount) + "\r\n"
		}
		*attempt.requestCount++
	}
	if traceparent != "" && httpguts.ValidHeaderFieldValue(traceparent) {
		headers += "Traceparent: " + traceparent + "\r\n"
		if tracestate := attempt.Spec.Tracestate; tracestate != "" && httpguts.ValidHeaderFieldValue(tracestate) {
			headers += "Tracestate: " + tracestate + "\r\n"
		}
	}
	return httpstream.Request{
		Method: http.MethodPost, Path: path, Headers: headers, Body: body, WaitBeforeWrite: attempt.WaitForLeader,
	}
}
