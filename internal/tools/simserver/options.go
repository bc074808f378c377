package simserver

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
)

// Defaults of Options.
const (
	DefaultModel     = "sim"
	DefaultSlotCount = 16
)

// Options configures a Server. Zero values select the defaults.
type Options struct {
	// Name identifies the server in the attempt log. The default is the request's local address.
	Name  string
	Model string
	// SlotCount is the number of concurrent generations.
	SlotCount int
	// RefuseWhenFull refuses a request that finds no free slot, instead of queueing it.
	RefuseWhenFull bool
	// Cost defaults to GetDefaultCostModel.
	Cost CostModel
	// TimeScale divides the durations of Cost and Quirks.ReleaseDelay.
	TimeScale float64
	// TokensPerWrite is the number of tokens, after the first, whose chunks share one write. Above 1 it is a shortcut
	// that divides the CPU time of a token by about that number, and delays each token until the last of its write is due.
	TokensPerWrite int
	// LateTokensPerWrite replaces TokensPerWrite after the first 256 tokens of a reply, where a gateway batches more too.
	LateTokensPerWrite int
	// BatchSlowdown is the relative increase of the time per token when every slot
	// is busy. The increase is linear in the number of other running generations.
	BatchSlowdown float64
	// PrefixCacheTokenCount is the capacity of the prefix cache. Cached tokens cost no prefill time.
	// The default is none on a plain server, and DefaultPrefixCacheTokenCount on the others.
	PrefixCacheTokenCount int
	// MaxInputTokenCount, if positive, is the context limit. Longer inputs get status 400.
	MaxInputTokenCount int
	// ContextLength, if positive, is listed in /v1/models, and limits the sum of a reply's input and output tokens.
	ContextLength int
	// Revision is listed in /v1/models as the model's root.
	Revision string
	// KVTokenCount, if positive, is the number of prompt and output tokens that fit in memory at once.
	// Beyond it the youngest generations pause silently, and pay for their prefill again.
	KVTokenCount int
	// APIKey, if set, is the bearer key of every endpoint except /health.
	APIKey string
	Quirks Quirks
	// Faults is the initial value of SetFaults.
	Faults Faults
	// Log, if set, receives a record at the start and at the end of each attempt.
	Log *AttemptLog
}

// resolveOptions validates options, fills in the defaults and applies the time scale.
func resolveOptions(options Options) (Options, error) {
	options.Model = cmp.Or(options.Model, DefaultModel)
	options.SlotCount = cmp.Or(options.SlotCount, DefaultSlotCount)
	options.TimeScale = cmp.Or(options.TimeScale, 1)
	cost := cmp.Or(options.Cost, GetDefaultCostModel())
	quirks := &options.Quirks
	quirks.Continuation = cmp.Or(quirks.Continuation, ContinuationHonor)
	quirks.RefusalStatus = cmp.Or(quirks.RefusalStatus, http.StatusTooManyRequests)
	quirks.TokensPerChunk = max(quirks.TokensPerChunk, 1)
	options.TokensPerWrite = max(options.TokensPerWrite, 1)
	options.LateTokensPerWrite = max(options.LateTokensPerWrite, options.TokensPerWrite)
	switch {
	case options.SlotCount < 0:
		return options, fmt.Errorf("slots=%d, expected at least 1", options.SlotCount)
	case options.TimeScale < 0 || math.IsNaN(options.TimeScale):
		return options, fmt.Errorf("time_scale=%g, expected a positive number", options.TimeScale)
	case options.KVTokenCount < 0:
		return options, fmt.Errorf("kv_tokens=%d, expected at least 0", options.KVTokenCount)
	case options.PrefixCacheTokenCount < 0:
		return options, fmt.Errorf("prefix_cache_tokens=%d, expected at least 0", options.PrefixCacheTokenCount)
	case cost.IsCaching() && (options.KVTokenCount > 0 || options.BatchSlowdown > 0 || cost.Fixed > 0):
		return options, fmt.Errorf("kv_tokens=%d, batch_slowdown=%g and fixed_cost=%s, expected 0 on a caching server",
			options.KVTokenCount, options.BatchSlowdown, cost.Fixed)
	case options.BatchSlowdown < 0:
		return options, fmt.Errorf("batch_slowdown=%g, expected at least 0", options.BatchSlowdown)
	case min(cost.Fixed, cost.PerInputToken, cost.PerOutputToken, cost.PerStream) < 0:
		return options, fmt.Errorf("cost=%+v, expected no negative duration", cost)
	case quirks.Continuation != ContinuationHonor && quirks.Continuation != ContinuationReject && quirks.Continuation != ContinuationIgnore:
		return options, fmt.Errorf("continuation=%q, expected honor, reject or ignore", quirks.Continuation)
	}
	if cost.HasPrefixCache() {
		options.PrefixCacheTokenCount = cmp.Or(options.PrefixCacheTokenCount, DefaultPrefixCacheTokenCount)
	}
	options.Cost = cost.ApplyTimeScale(options.TimeScale)
	quirks.ReleaseDelay = divideDuration(quirks.ReleaseDelay, options.TimeScale)
	return options, nil
}
