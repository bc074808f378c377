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
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
)

const (
	jsonHeader      = "Content-Type: application/json\r\n"
	completionsPath = "/v1/completions"
)

// Attempt describes one run of a request on one server.
type Attempt struct {
	ID     request.ID
	Number int
	// Server is the server's base URL.
	Server string
	Spec   *request.Spec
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
	// IsReadSuspended, if set, suspends reading and stall detection while it returns true. It must not block.
	IsReadSuspended func() bool
	// WaitForLeader, if set, is httpstream.Request.WaitBeforeWrite of each generation request.
	WaitForLeader func(ctx context.Context)
	// HeldByteCount, if set, receives the size of the events that the sink has not been given yet.
	HeldByteCount *atomic.Int64
	// AlternativeCount is the number of the pool's other servers, if SetServers has not listed them.
	AlternativeCount int

	// requestCount counts the generation requests of all copies of this Attempt.
	requestCount *int
}

func (attempt *Attempt) isProbe() bool { return attempt.ID == request.ID{} }

// isLong reports whether the reply has passed CoalescingThreshold, or more likely than not will.
func (attempt *Attempt) isLong() bool {
	survival := attempt.Spec.Survival
	return attempt.TokenCount > CoalescingThreshold ||
		len(survival) == predictor.ThresholdCount && predictor.Distribution(survival).ComputeMedian() > CoalescingThreshold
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

// attemptPlan holds the decisions that precede an attempt.
type attemptPlan struct {
	adapter           *adapter.Adapter
	policy            cutPolicy
	prefix            adapter.Prefix
	ignoresTokenLimit bool
	// omitsTemplateArguments is set once the server has rejected openai.ThinkingDisabledArguments.
	omitsTemplateArguments bool
	// omitsStream and omitsCacheSalt are set once the server has rejected that field.
	omitsStream, omitsCacheSalt bool
	// sampleTokenCount is adapter.Request.SampleTokenCount.
	sampleTokenCount int
	// seed is adapter.Request.Seed.
	seed int
	// stopsAtMarker is adapter.Request.StopsAtMarker.
	stopsAtMarker bool
	startChecks
	// hasRepeatedProbe is set once errPossibleRestart has caused a probe.
	hasRepeatedProbe bool
}

// Generate runs one attempt and blocks until it ends. Cancelling ctx closes the
// connection, after relaying what has arrived, which stops the generation; that is done when Generate returns.
func (pool *Pool) Generate(ctx context.Context, attempt Attempt, sink Sink) (outcome Outcome) {
	plan := attemptPlan{adapter: pool.records.getAdapter(attempt.Server), policy: pool.getCutPolicy(attempt.Spec, false)}
	plan.prefix.Markers, attempt.requestCount = pool.options.ReasoningMarkers, new(int)
	if len(attempt.Output) == 0 {
		outcome = pool.runAttempt(ctx, attempt, plan, sink)
	} else {
		outcome = pool.continueReply(ctx, attempt, plan, sink)
		pool.addMissingReasoningCount(ctx, &attempt, outcome.Result)
	}
	needsProbe := outcome.hasReasoning || outcome.Result.GetFinishReason() != "" && pool.isProbeInconclusive()
	if needsProbe && outcome.Result != nil && !outcome.Interrupted {
		pool.prober.completePoolProfile(ctx, attempt.Server)
	}
	if outcome.Unreached && outcome.Err != nil { // Another engine may start at that address.
		pool.records.forgetServer(attempt.Server)
	}
	return outcome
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
		stream.cancel = func() { cancel(nil) }
		outcome = stream.run(ctx, pool.buildHTTPRequest(attempt, body.Data))
		progress.Close(parent.Err() != nil)
		if errors.Is(outcome.Err, errHiddenAnswer) && stream.outputBytes == len(attempt.Output) {
			plan.omitsStream = true // Nothing is committed, and the server's parser for whole replies hides no answer.
			return pool.runAttempt(parent, attempt, plan, sink)
		}
		stream.repairCalls(parent, &outcome)
		stream.countPromptAfterStop(parent, outcome.Result)
		stream.countPrefixReasoning(parent, outcome.Result)
		isFull, isCertain := stream.hasFilledContext(parent, outcome.Result)
		outcome.IsContextFull = isFull
		// Only the server's own count shows that the reply has ended below a limit that the server accepted.
		if isCertain && !plan.ignoresTokenLimit && stream.parser.reportedTokenCount > 0 {
			stream.markFilledContext()
			outcome.Result.FinalChunk = stream.parser.buildFinalChunk()
		}
	}
	if !attempt.isProbe() && pool.avoidRejection(parent, &attempt, &plan, &outcome) {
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

func (pool *Pool) buildBody(ctx context.Context, attempt *Attempt, plan *attemptPlan) (adapter.Body, error) {
	input := adapter.Request{
		Spec: pool.encodeClientPrefill(attempt.Spec, plan.adapter), Prefix: plan.prefix, IgnoresTokenLimit: plan.ignoresTokenLimit,
		MayBeCut: plan.policy.continuesText || plan.policy.continuesReasoning,
		// Without token IDs, only that count shows a hidden answer. Such a pool gets the option in its other requests too.
		NeedsRunningCount: plan.adapter == adapter.Generic && pool.CanContinue(),

		OmitsTemplateArguments: plan.omitsTemplateArguments,
		OmitsStream:            plan.omitsStream, SampleTokenCount: plan.sampleTokenCount,
		NeedsLogprobs: plan.omitsStream && plan.sampleTokenCount > 0, StopsAtMarker: plan.stopsAtMarker, Seed: plan.seed,
	}
	if !plan.omitsCacheSalt && attempt.Spec.Caller != request.AnonymousCaller {
		input.CacheOwner = attempt.Spec.Caller
	}
	if pool.options.StreamInterval > 1 && attempt.isLong() {
		input.StreamInterval = pool.options.StreamInterval
	}
	if pool.options.UsesNativePriority {
		if input.Priority = adapter.PriorityHigh; attempt.isLong() && !pool.CanPreempt(attempt.Spec) {
			input.Priority = adapter.PriorityLow
		}
	}
	if input.MayBeCut && !attempt.isProbe() {
		pool.prober.getSamplerProfile().applyTo(&input, plan.adapter)
	}
	return plan.adapter.BuildBody(input, func(path string, body []byte) ([]byte, error) {
		if path == adapter.ChatPath {
			return pool.fetchShortReply(ctx, attempt, *plan, body)
		}
		return pool.newPostFunc(ctx, attempt.Server)(path, body)
	})
}

func (pool *Pool) buildHTTPRequest(attempt Attempt, body []byte) httpstream.Request {
	path := adapter.ChatPath
	if attempt.Spec.Endpoint == request.Endpoint_COMPLETIONS {
		path = completionsPath
	}
	headers := jsonHeader + "Accept: text/event-stream\r\n"
	traceparent := attempt.Spec.Traceparent
	if !attempt.isProbe() {
		traceparent = pool.BuildTraceparent(attempt.ID, attempt.Number, attempt.Spec)
		headers += "X-Request-Id: " + attempt.ID.String() + "\r\nX-Lengthwise-Attempt: " + strconv.Itoa(attempt.Number) + "\r\n"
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
