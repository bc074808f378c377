package telemetry

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"lengthwise/internal/base/version"
	"lengthwise/internal/request"
)

const (
	traceparentHeader = "traceparent"
	tracestateHeader  = "tracestate"
	// flushTimeout keeps an unreachable collector from delaying a shutdown.
	flushTimeout = 250 * time.Millisecond
)

// tracer creates all spans of a request when it ends, from its replicated Summary. Their IDs derive from
// the request ID, so a trace is complete even if the leaders that ran its earlier attempts have crashed.
type tracer struct {
	provider *sdktrace.TracerProvider
	spans    trace.Tracer
}

// spanKey names a span: number 0 is the request, a positive number an attempt, and a negative number another phase.
type spanKey struct {
	id     request.ID
	number int
}

func (key spanKey) deriveIDs() (trace.TraceID, trace.SpanID) {
	digest := sha256.Sum256(binary.AppendVarint(key.id[:], int64(key.number)))
	return trace.TraceID(digest[:]), trace.SpanID(digest[len(trace.TraceID{}):])
}

// derivedIDGenerator reads a spanKey from the context, in which it is also the key.
type derivedIDGenerator struct{}

func (generator derivedIDGenerator) NewIDs(ctx context.Context) (trace.TraceID, trace.SpanID) {
	return ctx.Value(generator).(spanKey).deriveIDs()
}

func (generator derivedIDGenerator) NewSpanID(ctx context.Context, _ trace.TraceID) trace.SpanID {
	_, spanID := generator.NewIDs(ctx)
	return spanID
}

func startTracer(options Options) *tracer {
	service, err := resource.New(context.Background(), resource.WithAttributes(
		attribute.String("service.name", "lengthwise"),
		attribute.String("service.version", version.GetVersion()),
		attribute.String("service.instance.id", options.ReplicaName),
	), resource.WithFromEnv())
	if err != nil {
		options.Logger.Warn("ignoring a part of OTEL_RESOURCE_ATTRIBUTES", slog.Any("error", err))
	}
	provider := sdktrace.NewTracerProvider(
		sdktrace.WithResource(service),
		sdktrace.WithIDGenerator(derivedIDGenerator{}),
		sdktrace.WithBatcher(newLoggingExporter(options.SpanExporter, options.Logger)),
	)
	return &tracer{provider: provider, spans: provider.Tracer("lengthwise")}
}

func (tracer *tracer) close() error {
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	return tracer.provider.Shutdown(ctx)
}

func (tracer *tracer) startSpan(parent context.Context, key spanKey, name string, kind trace.SpanKind, start time.Time) (context.Context, trace.Span) {
	return tracer.spans.Start(context.WithValue(parent, derivedIDGenerator{}, key), name, trace.WithSpanKind(kind), trace.WithTimestamp(start))
}

func parseTraceContext(traceparent, tracestate string) context.Context {
	carrier := propagation.MapCarrier{traceparentHeader: traceparent, tracestateHeader: tracestate}
	return propagation.TraceContext{}.Extract(context.Background(), carrier)
}

func (tracer *tracer) buildTraceparent(id request.ID, attemptNumber int, clientTraceparent string) string {
	// This span only supplies the trace ID and the sampling decision. It never ends, so it is not exported.
	ctx, span := tracer.startSpan(parseTraceContext(clientTraceparent, ""), spanKey{id, 0}, "", trace.SpanKindServer, time.Time{})
	_, attemptID := spanKey{id, attemptNumber}.deriveIDs()
	carrier := propagation.MapCarrier{}
	propagation.TraceContext{}.Inject(trace.ContextWithSpanContext(ctx, span.SpanContext().WithSpanID(attemptID)), carrier)
	return carrier[traceparentHeader]
}

func (tracer *tracer) recordSpans(summary *request.Summary, tokenCount int) {
	id, spec, endTime := request.ID(summary.Id), summary.Spec, time.UnixMicro(max(summary.AcceptTime, summary.FinishTime))
	ctx, span := tracer.startSpan(parseTraceContext(spec.Traceparent, spec.Tracestate), spanKey{id, 0},
		getOperationName(spec)+" "+spec.Model, trace.SpanKindServer, GetReceiveTime(summary))
	if !span.IsRecording() {
		return
	}
	describeRequest(span, summary, tokenCount)
	for index, phase := range ListPhases(summary, endTime) {
		if phase.Kind == PhaseAttempt {
			tracer.recordAttempt(ctx, id, phase)
		} else {
			_, wait := tracer.startSpan(ctx, spanKey{id, -1 - index}, phase.Kind, trace.SpanKindInternal, phase.Start)
			wait.End(trace.WithTimestamp(phase.End))
		}
	}
	span.End(trace.WithTimestamp(endTime))
}

func (tracer *tracer) recordAttempt(parent context.Context, id request.ID, phase Phase) {
	_, span := tracer.startSpan(parent, spanKey{id, phase.AttemptNumber}, phase.Kind, trace.SpanKindClient, phase.Start)
	span.SetAttributes(
		attribute.Int("lengthwise.attempt.number", phase.AttemptNumber),
		attribute.String("lengthwise.attempt.server", phase.Server),
		attribute.String("lengthwise.attempt.stop_reason", phase.StopReason),
		attribute.Int("lengthwise.attempt.prefix_tokens", phase.PrefixTokenCount),
	)
	if phase.StopReason == FormatStopReason(request.StopReason_SERVER_FAILED) {
		span.SetStatus(codes.Error, phase.StopReason)
	}
	span.End(trace.WithTimestamp(phase.End))
}

func describeRequest(span trace.Span, summary *request.Summary, tokenCount int) {
	span.SetAttributes(
		attribute.String("gen_ai.operation.name", getOperationName(summary.Spec)),
		attribute.String("gen_ai.provider.name", providerName),
		attribute.String("gen_ai.request.model", summary.Spec.Model),
		attribute.String("gen_ai.response.id", request.ID(summary.Id).String()),
		attribute.Int("gen_ai.usage.input_tokens", int(summary.Result.GetUsage().GetPromptTokenCount())),
		attribute.Int("gen_ai.usage.output_tokens", tokenCount),
		attribute.String("lengthwise.caller", summary.Spec.Caller),
		attribute.Int("lengthwise.predicted_tokens", ComputePredictedLength(summary.Spec, 0.5)),
		attribute.Int("lengthwise.preemptions", int(summary.PreemptionCount)),
	)
	if summary.FirstTokenTime != 0 {
		span.AddEvent("first_token", trace.WithTimestamp(time.UnixMicro(summary.FirstTokenTime)))
	}
	if summary.Result.GetFailure() == nil {
		span.SetAttributes(attribute.StringSlice("gen_ai.response.finish_reasons", []string{summary.Result.GetFinishReason()}))
	} else {
		span.SetAttributes(attribute.String("error.type", getErrorType(summary)))
	}
	if classifyOutcome(summary) == outcomeFailed {
		span.SetStatus(codes.Error, summary.Result.Failure.Code)
	}
}
