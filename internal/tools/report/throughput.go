package report

import (
	"cmp"
	"fmt"
	"time"
)

// Throughput says how much the pool served between the end of the warm-up and the last arrival.
type Throughput struct {
	// TokenRate is the number of tokens a second that clients received, over the requests that completed.
	TokenRate float64 `json:"tokens_per_second"`
	// CachedInputShare is the share of input tokens that the servers found in their prefix caches.
	CachedInputShare float64 `json:"cached_input_share"`
	// RepeatedPrefillShare is the share of the servers' time that they spent on input tokens which an earlier
	// request or attempt had contained. It is nil without the servers' evidence.
	RepeatedPrefillShare *float64 `json:"repeated_prefill_share,omitempty"`
}

// throughputMeter sums the samples of the period from start to end.
type throughputMeter struct {
	start, end                        time.Duration
	tokenCount                        float64
	inputTokenCount, cachedTokenCount int
	repeatedPrefill                   time.Duration
}

func newThroughputMeter(options *Options) throughputMeter {
	return throughputMeter{start: options.WarmUp, end: min(cmp.Or(options.End, options.ArrivalEnd), options.ArrivalEnd)}
}

func (meter *throughputMeter) addSample(sample *Sample) {
	if sample.Offset >= meter.start && sample.Offset < meter.end {
		meter.inputTokenCount += sample.InputTokenCount
		meter.cachedTokenCount += sample.CachedTokenCount
		meter.repeatedPrefill += sample.RepeatedPrefill
	}
	if sample.Outcome != Completed {
		return
	}
	// A reply that crosses a boundary of the period counts in proportion to its time within it.
	first := sample.Offset + sample.FirstToken
	last := max(first+1, sample.Offset+sample.Completion)
	overlap := max(0, min(last, meter.end)-max(first, meter.start))
	meter.tokenCount += float64(sample.OutputTokenCount) * float64(overlap) / float64(last-first)
}

func (meter *throughputMeter) buildThroughput(pool *PoolUsage) (throughput Throughput) {
	seconds := (meter.end - meter.start).Seconds()
	if seconds <= 0 {
		return throughput
	}
	throughput.TokenRate = meter.tokenCount / seconds
	throughput.CachedInputShare = float64(computeShare(meter.cachedTokenCount, meter.inputTokenCount))
	if pool != nil && pool.ServerCount > 0 {
		throughput.RepeatedPrefillShare = new(meter.repeatedPrefill.Seconds() / seconds / float64(pool.ServerCount))
	}
	return throughput
}

func (throughput Throughput) String() string {
	text := fmt.Sprintf("%.0f tokens a second, %s of input cached",
		throughput.TokenRate, UnitShare.Format(Figure(throughput.CachedInputShare)))
	if share := throughput.RepeatedPrefillShare; share != nil {
		text += ", " + UnitShare.Format(Figure(*share)) + " of server time in repeated prefill"
	}
	return text
}
