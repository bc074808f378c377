package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"lengthwise/internal/base/descriptor"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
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
	// IsLast is set if a failure would end the request.
	IsLast bool
	// RemainingWait is the time left until the start deadline of a request without output.
	RemainingWait time.Duration
	// StallHistory is shared by a request's attempts. Evidence is the cell's knowledge of Server. Either may be nil.
	StallHistory *stall.History
	Evidence     stall.Evidence
	// PromptTokenCount is Outcome.PromptTokenCount of an earlier attempt, or 0.
	PromptTokenCount uint32
	// IsSinkFull, if set, suspends reading and stall detection while it is true.
	IsSinkFull *atomic.Bool
}

func (attempt *Attempt) isProbe() bool { return attempt.ID == request.ID{} }

// Sink receives an attempt's output. Its calls are sequential and end before
// Generate returns. They must not block, because one goroutine may serve many streams.
type Sink interface {
	// Append receives the new events of one read and their token count, and must
	// copy events. pinned means that the reply cannot be continued after these
	// events. A result of false ends the attempt as PREEMPTED.
	Append(events request.Output, tokenCount int, pinned bool) bool
}

// Outcome tells how an attempt ended.
type Outcome struct {
	// Reason is FINISHED, PREEMPTED, SERVER_FAILED or SERVER_BUSY.
	Reason request.StopReason
	// Result is the request's terminal result, a success or a failure, if Reason is FINISHED.
	Result *request.Result
	// Err describes SERVER_FAILED and SERVER_BUSY. It may quote the server's error message.
	Err error
	// Unreached marks a SERVER_FAILED attempt whose request was never sent, because no connection was established.
	Unreached bool
	// Interrupted marks a FINISHED attempt that the gateway ended before the server did, so its slot may be freed late.
	Interrupted bool
	// PromptTokenCount is the size of the client's prompt by the server's count, or 0 if it reported none.
	PromptTokenCount uint32
}

// Generate runs one attempt and blocks until it ends. Cancelling ctx closes the
// connection, after relaying what has arrived, which stops the generation; that is done when Generate returns.
func (pool *Pool) Generate(ctx context.Context, attempt Attempt, sink Sink) Outcome {
	if len(attempt.Output) == 0 {
		return pool.runAttempt(ctx, attempt, sink)
	}
	spec := attempt.Spec
	if spec.Continuable && spec.MaxTokenCount > 0 && attempt.TokenCount >= int(spec.MaxTokenCount) {
		usage := &request.Usage{PromptTokenCount: cmp.Or(attempt.PromptTokenCount, spec.PromptTokenCount), CompletionTokenCount: uint32(attempt.TokenCount)}
		return newFinishedOutcome(&request.Result{FinishReason: "length", Usage: usage})
	}
	isChat := spec.Endpoint == request.Endpoint_CHAT
	if spec.Continuable && isChat && pool.prober.shouldProbe() {
		// A failed probe is not the request's failure: the server may reject only the probe's prompt.
		if outcome := pool.prober.probeServer(ctx, attempt.Server, 0); outcome.Unreached || outcome.Reason == request.StopReason_SERVER_BUSY {
			return outcome
		}
	}
	switch mode := pool.prober.getMode(); {
	case !spec.Continuable || mode == ContinuationNone:
		return newUnsupportedOutcome(attempt.Server)
	case isChat && mode == ContinuationAuto:
		return pool.runGuardedAttempt(ctx, attempt, sink)
	default:
		return pool.runAttempt(ctx, attempt, sink)
	}
}

// runGuardedAttempt continues a reply on an engine that no probe has verified.
func (pool *Pool) runGuardedAttempt(ctx context.Context, attempt Attempt, sink Sink) Outcome {
	guard := &restartGuard{sink: sink, committed: attempt.Output}
	outcome := pool.runAttempt(ctx, attempt, guard)
	if outcome.Reason == request.StopReason_FINISHED && !guard.releaseHeld() {
		outcome = Outcome{Reason: request.StopReason_PREEMPTED}
	}
	if guard.hasRestarted {
		pool.prober.setMode(ContinuationNone, attempt.Server, "the server started a reply again")
		outcome = newUnsupportedOutcome(attempt.Server)
		outcome.Interrupted = true
	}
	return outcome
}

func (pool *Pool) runAttempt(parent context.Context, attempt Attempt, sink Sink) Outcome {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	continuable := attempt.Spec.Continuable && pool.CanContinue()
	body := buildRequestBody(attempt, continuable, pool.isLlamaCpp.Load())
	progress := pool.superviseAttempt(&attempt, body.offersTools, cancel)
	defer func() { progress.Close(parent.Err() != nil) }()
	if !continuable {
		progress.Pin()
	}

	outcome := newStream(pool, attempt, body, continuable, progress, sink).run(ctx, pool.buildHTTPRequest(attempt, body.data))
	if outcome.Err == nil {
		return outcome
	}
	if parent.Err() != nil {
		return Outcome{Reason: request.StopReason_PREEMPTED, PromptTokenCount: outcome.PromptTokenCount}
	}
	if descriptor.IsExhaustionError(outcome.Err) { // The failure is local, so it counts against neither server nor request.
		time.Sleep(maintenanceInterval)
		return Outcome{Reason: request.StopReason_PREEMPTED, Unreached: true}
	}
	if cause := context.Cause(ctx); errors.Is(cause, stall.ErrStalled) {
		outcome.Err = cause
	}
	outcome.Err = fmt.Errorf("server %s: %w", attempt.Server, outcome.Err)
	return outcome
}

func (pool *Pool) buildHTTPRequest(attempt Attempt, body []byte) httpstream.Request {
	path := "/v1/chat/completions"
	if attempt.Spec.Endpoint == request.Endpoint_COMPLETIONS {
		path = "/v1/completions"
	}
	headers := "Content-Type: application/json\r\nAccept: text/event-stream\r\n"
	traceparent := attempt.Spec.Traceparent
	if !attempt.isProbe() {
		if build := pool.options.BuildTraceparent; build != nil {
			traceparent = build(attempt.ID, attempt.Number, traceparent)
		}
		headers += "X-Request-Id: " + attempt.ID.String() + "\r\nX-Lengthwise-Attempt: " + strconv.Itoa(attempt.Number) + "\r\n"
	}
	if traceparent != "" && httpguts.ValidHeaderFieldValue(traceparent) {
		headers += "Traceparent: " + traceparent + "\r\n"
	}
	return httpstream.Request{Method: http.MethodPost, Path: path, Headers: headers, Body: body}
}

// classifyServerError maps an error response or frame to an outcome. An error
// after output is never the request's fault: vLLM labels any exception in a stream 400.
func classifyServerError(serverError *openai.Error, afterOutput bool) Outcome {
	err := fmt.Errorf("status %d: %w", serverError.Status, serverError)
	switch status := serverError.Status; {
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable:
		return Outcome{Reason: request.StopReason_SERVER_BUSY, Err: err}
	case status == http.StatusUnauthorized, status == http.StatusForbidden: // The message may quote the key.
		return newGatewayErrorOutcome("upstream_authentication_failed",
			"The generation server refused the gateway's credentials with status %d.", status)
	case afterOutput, status/100 != 4, status == http.StatusRequestTimeout:
		return newFailedOutcome(err)
	default:
		return newFinishedOutcome(&request.Result{Failure: serverError.BuildFailure()})
	}
}

func newFinishedOutcome(result *request.Result) Outcome {
	return Outcome{Reason: request.StopReason_FINISHED, Result: result}
}

func newFailedOutcome(err error) Outcome {
	return Outcome{Reason: request.StopReason_SERVER_FAILED, Err: err, Unreached: errors.Is(err, httpstream.ErrUnreached)}
}

func newUnsupportedOutcome(server string) Outcome {
	return newGatewayErrorOutcome("continuation_unsupported", "The generation was interrupted, and server %s cannot continue it.", server)
}

func newGatewayErrorOutcome(code, format string, arguments ...any) Outcome {
	return newFinishedOutcome(&request.Result{Failure: &request.Failure{
		HttpStatus: http.StatusBadGateway, Type: openai.TypeServer, Code: code, Message: fmt.Sprintf(format, arguments...),
	}})
}
