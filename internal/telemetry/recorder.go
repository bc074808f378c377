// Package telemetry turns finished calls and requests into sliding-window
// statistics, Prometheus metrics, log lines and trace spans. It does constant
// work per request and none per token, and it never reads a prompt or a reply.
//
// A call is recorded by the replica that served it, and a request by its shard's
// leader, so sums over all replicas count each once.
package telemetry

import (
	"cmp"
	"log/slog"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"

	"lengthwise/internal/request"
)

// Values of the outcome label.
const (
	outcomeCompleted = "completed"
	// outcomeClientError covers cancellation, abandonment and a server's own 4xx response.
	outcomeClientError = "client_error"
	outcomeFailed      = "failed"
)

// providerName is the value of OpenTelemetry's gen_ai.provider.name: the service that the client called.
const providerName = "lengthwise"

// NoModel is the model of a call that was refused before its body was parsed, and of the replica's own figures.
const NoModel = ""

// Options configures a Recorder. Registerer is required.
type Options struct {
	ReplicaName string
	Registerer  prometheus.Registerer
	// SpanExporter turns tracing on. Close shuts it down.
	SpanExporter sdktrace.SpanExporter
	// Logger must not block.
	Logger *slog.Logger
}

// Recorder collects one replica's telemetry. It is safe for concurrent use, and recording never blocks.
type Recorder struct {
	// ringByModel is copy-on-write.
	ringByModel atomic.Pointer[map[string]*windowRing]
	metrics     *requestMetrics
	log         *eventLog
	deliveries  deliveryLog
	// tracer is nil if tracing is off.
	tracer *tracer
}

// NewRecorder registers the metrics.
func NewRecorder(options Options) *Recorder {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	recorder := &Recorder{
		metrics: newRequestMetrics(options.Registerer),
		log:     newEventLog(options.Logger),
	}
	if options.SpanExporter != nil {
		recorder.tracer = startTracer(options)
	}
	recorder.ringByModel.Store(&map[string]*windowRing{NoModel: {origin: time.Now()}})
	return recorder
}

// findRing returns nil for an unknown model.
func (recorder *Recorder) findRing(model string) *windowRing {
	return (*recorder.ringByModel.Load())[model]
}

// AddModel starts the statistics of a model, unless it has them. Its calls must not overlap.
func (recorder *Recorder) AddModel(model string) {
	if recorder.findRing(model) != nil {
		return
	}
	rings := maps.Clone(*recorder.ringByModel.Load())
	rings[model] = &windowRing{origin: time.Now()}
	recorder.metrics.addModel(model)
	recorder.ringByModel.Store(&rings)
}

// Close writes the pending spans.
func (recorder *Recorder) Close() error {
	if recorder.tracer == nil {
		return nil
	}
	return recorder.tracer.close()
}

// BuildTraceparent returns the trace context that an attempt sends to its server: that of the attempt's span, or with tracing off the client's.
func (recorder *Recorder) BuildTraceparent(id request.ID, attemptNumber int, clientTraceparent string) string {
	if recorder.tracer == nil {
		return clientTraceparent
	}
	return recorder.tracer.buildTraceparent(id, attemptNumber, clientTraceparent)
}

// GetActivity returns this replica's recent statistics by model.
func (recorder *Recorder) GetActivity() map[string]*Activity {
	activityByModel := map[string]*Activity{}
	for model, ring := range *recorder.ringByModel.Load() {
		activityByModel[model] = ring.getActivity()
	}
	return activityByModel
}

// RecordCall is the client API's Options.Observer.
func (recorder *Recorder) RecordCall(call Observation) {
	recorder.metrics.recordCall(&call)
	recorder.log.recordCall(&call)
	for _, overflow := range call.Overflows {
		if ring := recorder.findRing(overflow.Model); ring != nil {
			ring.recordRefusedWork(&call, overflow.Cause, overflow.Spec)
		}
	}
	ring := recorder.findRing(call.Model)
	switch {
	case ring == nil, call.RefusalCause == request.CauseNoSpareSlot:
	case call.Status == http.StatusTooManyRequests || call.RefusalCause != "":
		ring.recordRefusal(&call)
	case call.Status == http.StatusServiceUnavailable:
		ring.updateWindow(func(window *Window) { window.UnavailableCount++ })
	case call.TimeToFirstToken > 0 && isFirstSubmission(&call):
		recorder.deliveries.recordCall(&call)
		if !call.Summary.Spec.GetLowPriority() {
			recorder.recordFirstToken(ring, &call)
		}
	}
}

// isFirstSubmission excludes retries and resumptions, whose first token is already stored.
// The receiving replica creates the ID, so a first submission's ID is not older than the call.
func isFirstSubmission(call *Observation) bool {
	return !call.Resumed && strings.HasPrefix(call.Route, http.MethodPost) && call.ID.Time().UnixMilli() >= call.StartTime.UnixMilli()
}

func (recorder *Recorder) recordFirstToken(ring *windowRing, call *Observation) {
	class := findLengthClass(call.TokenCount)
	if call.Summary.Status != request.Status_COMPLETED && class != lengthClassCount-1 {
		return // The true length class is unknown.
	}
	recorder.metrics.recordFirstToken(call, LengthClasses[class])
	slotWait := measureInterval(call.Summary.GetQueueTime(), call.Summary.StartTime)
	// The diagnosis must not blame a healthy pool for the length of its tool calls.
	firstTokenTime := call.TimeToFirstToken - measureWithholding(call)
	ring.updateWindow(func(window *Window) {
		window.FirstToken[class].recordDuration(firstTokenTime)
		window.SlotWait[class].recordDuration(slotWait)
		window.Overhead.recordDuration(
			firstTokenTime - measureInterval(call.Summary.GetQueueTime(), call.Summary.FirstTokenTime))
		if firstToken := ConvertToMilliseconds(firstTokenTime); window.isAmongSlowest(firstToken) {
			window.insertSlowRequest(SlowRequest{
				ID: call.ID.String(), LengthClass: LengthClasses[class], FirstToken: firstToken,
				SlotWait: ConvertToMilliseconds(slotWait), TokenCount: call.TokenCount,
			})
		}
	})
}

// RecordAcceptance records a new request. pinCause is empty if it can be preempted.
func (recorder *Recorder) RecordAcceptance(spec *request.Spec, pinCause string) {
	if ring := recorder.findRing(spec.Model); ring != nil && !spec.LowPriority {
		ring.recordArrival(time.Duration(spec.AcceptanceDelay)*time.Microsecond, computeMeanLength(spec))
		recorder.RecordPin(spec.Model, pinCause)
	}
}

// RecordPin counts a request that cannot be preempted, unless cause is empty.
func (recorder *Recorder) RecordPin(model, cause string) {
	if ring := recorder.findRing(model); ring != nil && cause != "" {
		recorder.metrics.pins.WithLabelValues(model, cause).Inc()
		ring.updateWindow(func(window *Window) { window.Pins.addCount(cause, 1) })
	}
}

// RecordResult records a request that has just ended with tokenCount output tokens.
func (recorder *Recorder) RecordResult(summary *request.Summary, tokenCount int) {
	outcome := classifyOutcome(summary)
	if outcome == outcomeFailed {
		recorder.log.recordFailure(summary, tokenCount)
	}
	if recorder.tracer != nil {
		recorder.tracer.recordSpans(summary, tokenCount)
	}
	ring := recorder.findRing(summary.Spec.Model)
	if ring == nil {
		return
	}
	recorder.metrics.recordResult(summary, outcome, tokenCount)
	ring.updateWindow(func(window *Window) {
		window.TokenCount += uint64(tokenCount)
		switch outcome {
		case outcomeCompleted:
			window.CompletedCount++
			if tokenCount > 1 && !summary.Spec.LowPriority {
				window.TokenTime[findLengthClass(tokenCount)].recordDuration(measureTokenTime(summary, tokenCount))
			}
			row := findBucket(PredictionBounds[:], ComputePredictedLength(summary.Spec, 0.5))
			window.Predictions[row][findBucket(PredictionBounds[:], tokenCount)]++
		case outcomeFailed:
			window.FailedCount++
		}
	})
	if outcome == outcomeCompleted {
		recorder.recordGeneration(ring, summary, tokenCount)
	}
}

func (recorder *Recorder) recordGeneration(ring *windowRing, summary *request.Summary, tokenCount int) {
	model, usage := summary.Spec.Model, summary.Result.GetUsage()
	cachedCount := countCachedTokens(usage)
	recorder.metrics.cachedTokens.WithLabelValues(model).Add(float64(cachedCount))
	prefill, tokenInterval, isKnown := measureGeneration(summary, tokenCount)
	if isKnown {
		recorder.metrics.prefill.WithLabelValues(model).Observe(prefill.Seconds())
		recorder.metrics.tokenInterval.WithLabelValues(model).Observe(tokenInterval.Seconds())
	}
	ring.updateTrend(func(trend *Trend) {
		trend.PromptTokenCount += uint64(usage.GetPromptTokenCount())
		trend.CachedTokenCount += cachedCount
		if isKnown {
			trend.Prefill.recordDuration(prefill)
			trend.TokenInterval.recordDuration(tokenInterval)
		}
	})
}

func classifyOutcome(summary *request.Summary) string {
	switch failure := summary.Result.GetFailure(); {
	case failure == nil:
		return outcomeCompleted
	case failure.HttpStatus < http.StatusInternalServerError:
		return outcomeClientError
	default:
		return outcomeFailed
	}
}

// getOperationName returns the value of OpenTelemetry's gen_ai.operation.name.
func getOperationName(spec *request.Spec) string {
	switch spec.GetEndpoint() {
	case request.Endpoint_COMPLETIONS:
		return "text_completion"
	case request.Endpoint_EMBEDDINGS:
		return "embeddings"
	case request.Endpoint_RERANK:
		return "rerank"
	default:
		return "chat"
	}
}

// ConvertToMilliseconds converts with a resolution of one microsecond.
func ConvertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
