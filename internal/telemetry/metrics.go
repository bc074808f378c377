package telemetry

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lengthwise/internal/request"
)

// requestMetrics holds the metrics that events update. No label takes a value that a client or a server chooses freely.
type requestMetrics struct {
	firstToken, duration, tokenTime, slotWait                          *prometheus.HistogramVec
	calls, abortedCalls, refusals, results, tokens, stops, predictions *prometheus.CounterVec
	prefill, tokenInterval                                             *prometheus.HistogramVec
	pins, cachedTokens, overflows                                      *prometheus.CounterVec
	suspension                                                         prometheus.Counter
}

func newRequestMetrics(registerer prometheus.Registerer) *requestMetrics {
	const operation, requestModel = "gen_ai_operation_name", "gen_ai_request_model"
	factory := promauto.With(registerer)
	newCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	newHistogram := func(name, help string, buckets []float64, labels ...string) *prometheus.HistogramVec {
		options := prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets}
		if strings.HasPrefix(name, "gen_ai_") {
			options.ConstLabels = prometheus.Labels{"gen_ai_provider_name": providerName}
		}
		return factory.NewHistogramVec(options, labels)
	}
	latencyBuckets := []float64{0.001, 0.005, 0.01, 0.02, 0.04, 0.06, 0.08, 0.1, 0.125, 0.15, 0.2, 0.25, 0.35, 0.5, 0.75, 1, 2.5, 5, 7.5, 10, 30, 60, 300}
	metrics := &requestMetrics{
		firstToken: newHistogram("gen_ai_server_time_to_first_token_seconds", "Time from receiving a request to its first committed token, by true reply length.",
			latencyBuckets, operation, requestModel, "length_class"),
		duration: newHistogram("gen_ai_server_request_duration_seconds", "Time from acceptance to the terminal result.",
			prometheus.ExponentialBuckets(0.01, 2, 18), operation, requestModel, "error_type"),
		tokenTime: newHistogram("gen_ai_server_time_per_output_token_seconds", "Mean time per token after the first of a completed request, pauses included.",
			[]float64{0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.75, 1, 2.5}, operation, requestModel, "length_class"),
		slotWait:     newHistogram("lengthwise_slot_wait_seconds", "Wait for the first slot, before and after the acceptance.", latencyBuckets, "model", "length_class"),
		calls:        newCounter("lengthwise_http_requests_total", "Finished calls of the client API.", "route", "status"),
		abortedCalls: newCounter("lengthwise_http_aborted_total", "Calls whose response did not reach its end.", "route"),
		refusals:     newCounter("lengthwise_refusals_total", "Calls refused for load or for a budget.", "model", "cause"),
		results:      newCounter("lengthwise_requests_total", "Accepted requests that ended.", "model", "outcome"),
		tokens:       newCounter("lengthwise_tokens_total", "Tokens of the requests that ended.", "model", "type"),
		stops:        newCounter("lengthwise_interrupted_attempts_total", "Interrupted attempts of the requests that ended.", "model", "reason"),
		predictions:  newCounter("lengthwise_predictions_total", "Completed requests by predicted median and actual length class.", "model", "predicted", "actual"),
		prefill: newHistogram("lengthwise_prefill_seconds",
			"A server's time to the first token of an uninterrupted reply.", latencyBuckets, "model"),
		tokenInterval: newHistogram("lengthwise_token_interval_seconds",
			"A server's mean time per token of an uninterrupted reply.",
			prometheus.ExponentialBuckets(0.002, math.Sqrt2, 20), "model"),
		pins: newCounter("lengthwise_pinned_requests_total", "Requests that could not be preempted.", "model", "cause"),
		overflows: newCounter("lengthwise_overflows_total",
			"Requests that went from a pool to a fallback.", "model", "cause"),
		cachedTokens: newCounter("lengthwise_cached_tokens_total",
			"Input tokens of completed requests that a server reported as cached.", "model"),
		suspension: factory.NewCounter(prometheus.CounterOpts{
			Name: "lengthwise_suspended_seconds_total", Help: "Time for which the process could not run.",
		}),
	}
	metrics.addRefusalCauses(NoModel, ReplicaCauses)
	return metrics
}

// addModel creates the series of model: one that first appears with a positive value is invisible to rate and increase.
func (metrics *requestMetrics) addModel(model string) {
	metrics.addRefusalCauses(model, slices.Concat(CapacityCauses, ReplicaCauses))
	metrics.cachedTokens.WithLabelValues(model)
	for _, outcome := range []string{outcomeCompleted, outcomeClientError, outcomeFailed} {
		metrics.results.WithLabelValues(model, outcome)
	}
}

func (metrics *requestMetrics) addRefusalCauses(model string, causes []string) {
	for _, cause := range causes {
		metrics.refusals.WithLabelValues(model, cause)
	}
}

func (metrics *requestMetrics) recordCall(call *Observation) {
	metrics.calls.WithLabelValues(call.Route, strconv.Itoa(call.Status)).Inc()
	if call.RefusalCause != "" {
		metrics.refusals.WithLabelValues(call.Model, call.RefusalCause).Inc()
	}
	for _, overflow := range call.Overflows {
		metrics.overflows.WithLabelValues(overflow.Model, overflow.Cause).Inc()
	}
	if call.Aborted {
		metrics.abortedCalls.WithLabelValues(call.Route).Inc()
	}
}

func (metrics *requestMetrics) recordFirstToken(call *Observation, lengthClass string) {
	metrics.firstToken.WithLabelValues(getOperationName(call.Summary.Spec), call.Model, lengthClass).Observe(call.TimeToFirstToken.Seconds())
}

func (metrics *requestMetrics) recordResult(summary *request.Summary, outcome string, tokenCount int) {
	model, operation := summary.Spec.Model, getOperationName(summary.Spec)
	metrics.results.WithLabelValues(model, outcome).Inc()
	metrics.tokens.WithLabelValues(model, "input").Add(float64(summary.Result.GetUsage().GetPromptTokenCount()))
	metrics.tokens.WithLabelValues(model, "output").Add(float64(tokenCount))
	metrics.stops.WithLabelValues(model, "preempted").Add(float64(summary.PreemptionCount))
	metrics.stops.WithLabelValues(model, "server_failed").Add(float64(summary.FailureCount))
	metrics.duration.WithLabelValues(operation, model, getErrorType(summary)).Observe(measureInterval(summary.AcceptTime, summary.FinishTime).Seconds())
	if outcome != outcomeCompleted || summary.Spec.LowPriority { // Its waits would raise alerts.
		return
	}
	lengthClass := LengthClasses[findLengthClass(tokenCount)]
	metrics.slotWait.WithLabelValues(model, lengthClass).Observe(measureInterval(summary.GetQueueTime(), summary.StartTime).Seconds())
	metrics.predictions.WithLabelValues(model, LengthClasses[findLengthClass(ComputePredictedLength(summary.Spec, 0.5))], lengthClass).Inc()
	if tokenCount > 1 {
		tokenTime := measureTokenTime(summary, tokenCount)
		metrics.tokenTime.WithLabelValues(operation, model, lengthClass).Observe(tokenTime.Seconds())
	}
}

// getErrorType returns the HTTP status of a failed request, because a server may choose any error code.
func getErrorType(summary *request.Summary) string {
	if failure := summary.Result.GetFailure(); failure != nil {
		return strconv.Itoa(int(failure.HttpStatus))
	}
	return ""
}
