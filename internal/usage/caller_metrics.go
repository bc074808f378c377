package usage

import (
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lengthwise/internal/request"
)

const (
	// maxCallerCount bounds the series even if the operator issues a key to each customer.
	maxCallerCount = 1000
	// otherCallers is no caller's name, because a colon ends the name in LENGTHWISE_API_KEYS.
	otherCallers = ":other"
)

// CallerMetrics counts tokens by caller. It is safe for concurrent use.
type CallerMetrics struct {
	tokens *prometheus.CounterVec

	mutex   sync.Mutex
	callers map[string]struct{}
}

// NewCallerMetrics registers the counters.
func NewCallerMetrics(registerer prometheus.Registerer) *CallerMetrics {
	return &CallerMetrics{callers: map[string]struct{}{}, tokens: promauto.With(registerer).NewCounterVec(
		prometheus.CounterOpts{Name: "lengthwise_caller_tokens_total", Help: "Tokens of the requests that ended."},
		[]string{"caller", "model", "type"},
	)}
}

// RecordResult counts a request that has just ended with tokenCount committed tokens.
func (metrics *CallerMetrics) RecordResult(summary *request.Summary, tokenCount int) {
	counts := countTokens(getBilledUsage(summary, tokenCount))
	caller, model := metrics.selectLabel(strings.ToValidUTF8(summary.Spec.Caller, "\uFFFD")), summary.Spec.Model
	metrics.tokens.WithLabelValues(caller, model, "input").Add(float64(counts.InputTokenCount))
	metrics.tokens.WithLabelValues(caller, model, "cached").Add(float64(counts.CachedTokenCount))
	metrics.tokens.WithLabelValues(caller, model, "output").Add(float64(counts.OutputTokenCount))
}

func (metrics *CallerMetrics) selectLabel(caller string) string {
	metrics.mutex.Lock()
	defer metrics.mutex.Unlock()
	if _, isKnown := metrics.callers[caller]; !isKnown && len(metrics.callers) == maxCallerCount {
		return otherCallers
	}
	metrics.callers[caller] = struct{}{}
	return caller
}
