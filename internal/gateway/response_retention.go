package gateway

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/config"
)

// responseBudgetInterval is short beside the interval of the checkpoints, by which the stored size grows.
const responseBudgetInterval = 5 * time.Second

// monitorResponseBudget sets the retention of the Responses that end on this replica. A stored Response keeps the
// retention that it has been given, so every replica expires it at the same clock.
func (replica *replica) monitorResponseBudget(ctx context.Context) {
	gauge := promauto.With(replica.registry).NewGauge(prometheus.GaugeOpts{
		Name: "lengthwise_response_retention_seconds", Help: "The retention of a stored Response that ends now.",
	})
	configured, wasShortened := replica.config.Retention, false
	timing.RunNowAndPeriodically(ctx, responseBudgetInterval, func() {
		// The turns of a conversation share the chunks of large prompts, so only the body store knows their size.
		promptBytes := max(0, int64(replica.bodies.GetDiskBytes())-replica.store.SumObjectBytes())
		usedBytes := replica.store.SumResponseBytes() + promptBytes
		retention := computeResponseRetention(configured, usedBytes, replica.config.Limits.MaxStoredResponseBytes)
		replica.executor.SetResponseRetention(retention)
		gauge.Set(retention.Seconds())
		if isShortened := retention < configured.Responses; isShortened != wasShortened {
			wasShortened = isShortened
			replica.options.Logger.Warn("the stored Responses crossed half of limits.max_stored_response_bytes",
				"shortening_retention", isShortened)
		}
	})
}

// computeResponseRetention falls from Responses at half of maxBytes to Results at all of it. With a threshold instead,
// the Responses of one hour would fill the budget, and those of the rest of the day would get nothing of it.
func computeResponseRetention(configured config.Retention, usedBytes int64, maxBytes config.ByteSize) time.Duration {
	extension := configured.Responses - configured.Results
	if extension <= 0 {
		return configured.Responses
	}
	share := min(max(2-2*float64(usedBytes)/float64(maxBytes), 0), 1)
	return configured.Results + time.Duration(share*float64(extension))
}
