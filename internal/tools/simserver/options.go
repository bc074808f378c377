package simserver

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"time"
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
	// BatchSlowdown is the relative increase of the time per token when every slot
	// is busy. The increase is linear in the number of other running generations.
	BatchSlowdown float64
	// PrefixCacheTokenCount is the capacity of the prefix cache. Cached tokens cost no prefill time.
	PrefixCacheTokenCount int
	// MaxInputTokenCount, if positive, is the context limit. Longer inputs get status 400.
	MaxInputTokenCount int
	// APIKey, if set, is the bearer key of every endpoint except /health.
	APIKey string
	Quirks Quirks
	// Faults is the initial value of SetFaults.
	Faults Faults
	// Log, if set, receives a record at the start and at the end of each attempt.
	Log *AttemptLog
}

// ContinuationMode is a server's reaction to continue_final_message.
type ContinuationMode string

const (
	// ContinuationHonor continues the final assistant message. It is the default.
	ContinuationHonor ContinuationMode = "honor"
	// ContinuationReject answers with status 400.
	ContinuationReject ContinuationMode = "reject"
	// ContinuationIgnore silently starts a new turn.
	ContinuationIgnore ContinuationMode = "ignore"
)

// Quirks are behaviors in which real engines differ.
type Quirks struct {
	Continuation ContinuationMode
	// RequireBothFlags rejects continue_final_message unless add_generation_prompt is false.
	RequireBothFlags bool
	// TrimPrefix drops the prefix's trailing whitespace, as many chat templates do.
	TrimPrefix bool
	// TrailingSpaces ends each token with a space instead of starting the next one with it.
	TrailingSpaces bool
	// TokensPerChunk merges that many tokens into each chunk after the first.
	TokensPerChunk int
	// EarlyHeaders sends a stream's headers before the request has a slot.
	EarlyHeaders bool
	// RefusalStatus is the status of RefuseWhenFull. The default is 429.
	RefusalStatus int
	// RefuseInStream reports the refusal as an error frame in a stream with status 200.
	RefuseInStream bool
	// FlatErrors omits the enclosing "error" object from error responses.
	FlatErrors bool
	// ReleaseDelay is how long a slot stays busy after a disconnect. By default
	// it stays busy until the next token is due, for at most one token's time.
	ReleaseDelay time.Duration
	// IdleTimeout, if positive, closes idle keep-alive connections.
	IdleTimeout time.Duration
}

// GetEngineQuirks returns the documented behavior of engine: plain, vllm or sglang.
func GetEngineQuirks(engine string) (Quirks, error) {
	switch engine {
	case "plain":
		return Quirks{}, nil
	case "vllm":
		return Quirks{
			RequireBothFlags: true, TrimPrefix: true, EarlyHeaders: true,
			RefusalStatus: http.StatusServiceUnavailable, IdleTimeout: 5 * time.Second,
		}, nil
	case "sglang":
		return Quirks{
			RefusalStatus: http.StatusServiceUnavailable, RefuseInStream: true, FlatErrors: true,
			ReleaseDelay: 2 * time.Second, IdleTimeout: 5 * time.Second,
		}, nil
	}
	return Quirks{}, fmt.Errorf("engine=%q, expected plain, vllm or sglang", engine)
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
	switch {
	case options.SlotCount < 0:
		return options, fmt.Errorf("slots=%d, expected at least 1", options.SlotCount)
	case options.TimeScale < 0 || math.IsNaN(options.TimeScale):
		return options, fmt.Errorf("time_scale=%g, expected a positive number", options.TimeScale)
	case options.BatchSlowdown < 0:
		return options, fmt.Errorf("batch_slowdown=%g, expected at least 0", options.BatchSlowdown)
	case min(cost.Fixed, cost.PerInputToken, cost.PerOutputToken) < 0:
		return options, fmt.Errorf("cost=%+v, expected no negative duration", cost)
	case quirks.Continuation != ContinuationHonor && quirks.Continuation != ContinuationReject && quirks.Continuation != ContinuationIgnore:
		return options, fmt.Errorf("continuation=%q, expected honor, reject or ignore", quirks.Continuation)
	}
	options.Cost = cost.ApplyTimeScale(options.TimeScale)
	quirks.ReleaseDelay = divideDuration(quirks.ReleaseDelay, options.TimeScale)
	return options, nil
}
