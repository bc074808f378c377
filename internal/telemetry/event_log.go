package telemetry

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"

	"golang.org/x/time/rate"

	"lengthwise/internal/request"
)

// Each kind of event has its own limit, so that refusals cannot hide failures.
const (
	linesPerSecond = 1
	lineBurst      = 10
)

// eventLog writes rate-limited lines.
// It omits error messages, in which a server may quote the prompt.
type eventLog struct {
	failures, refusals, callErrors *eventKind
	logger                         *slog.Logger
}

type eventKind struct {
	message         string
	limiter         *rate.Limiter
	suppressedCount atomic.Uint64
}

func newEventLog(logger *slog.Logger) *eventLog {
	newKind := func(message string) *eventKind {
		return &eventKind{message: message, limiter: rate.NewLimiter(linesPerSecond, lineBurst)}
	}
	return &eventLog{failures: newKind("request failed"), refusals: newKind("request refused"), callErrors: newKind("call failed"), logger: logger}
}

func (log *eventLog) writeLine(kind *eventKind, attributes ...slog.Attr) {
	if !kind.limiter.Allow() {
		kind.suppressedCount.Add(1)
		return
	}
	attributes = append(attributes, slog.Uint64("suppressed_count", kind.suppressedCount.Swap(0)))
	log.logger.LogAttrs(context.Background(), slog.LevelWarn, kind.message, attributes...)
}

func (log *eventLog) recordCall(call *Observation) {
	var kind *eventKind
	switch {
	case call.RefusalCause == request.CauseNoSpareSlot:
		return
	case call.Status == http.StatusTooManyRequests || call.RefusalCause != "":
		kind = log.refusals
	case call.Status >= http.StatusInternalServerError && call.Summary.GetResult() == nil && strings.Contains(call.Route, "/v1/"):
		kind = log.callErrors // Neither a failed request, which its leader logs, nor a readiness probe.
	default:
		return
	}
	log.writeLine(kind, slog.String("route", call.Route), slog.Int("status", call.Status), slog.String("code", call.ErrorCode),
		slog.String("cause", call.RefusalCause),
		slog.String("model", call.Model), slog.String("caller", call.Caller), describeTrace(call.Traceparent))
}

func (log *eventLog) recordFailure(summary *request.Summary, tokenCount int) {
	log.writeLine(log.failures, slog.String("request_id", request.ID(summary.Id).String()), slog.String("code", summary.Result.Failure.Code),
		slog.String("model", summary.Spec.Model), slog.String("caller", summary.Spec.Caller),
		slog.String("server", summary.GetLastAttempt().GetServer()), slog.Int("attempt_count", int(summary.AttemptCount)),
		slog.Int("token_count", tokenCount), describeTrace(summary.Spec.Traceparent))
}

// describeTrace returns the empty attribute, which handlers omit, for a call without a trace context.
func describeTrace(traceparent string) slog.Attr {
	if traceparent == "" {
		return slog.Attr{}
	}
	return slog.String("traceparent", traceparent)
}
