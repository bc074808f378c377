package telemetry

import (
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
)

// Trend holds the figures that have no universal limit, so that a diagnosis compares them with the last hour's.
type Trend struct {
	// TokenInterval and Prefill are the servers' own times. See measureGeneration.
	TokenInterval Histogram `json:"token_interval"`
	Prefill       Histogram `json:"prefill"`
	// ArrivalCount counts the accepted requests and those refused for capacity. ArrivalTokenCount sums their
	// predicted mean lengths.
	ArrivalCount      uint64  `json:"arrival_count"`
	ArrivalTokenCount float64 `json:"arrival_token_count"`
	// PromptTokenCount and CachedTokenCount sum what the servers reported for completed requests.
	PromptTokenCount uint64 `json:"prompt_token_count"`
	CachedTokenCount uint64 `json:"cached_token_count"`
}

func (trend *Trend) mergeTrend(other *Trend) {
	trend.TokenInterval.mergeCounts(other.TokenInterval)
	trend.Prefill.mergeCounts(other.Prefill)
	trend.ArrivalCount += other.ArrivalCount
	trend.ArrivalTokenCount += other.ArrivalTokenCount
	trend.PromptTokenCount += other.PromptTokenCount
	trend.CachedTokenCount += other.CachedTokenCount
}

// measureGeneration returns the server's time to the first token and per later token, in the first attempt of a
// completed request. In an overloaded pool no request ends in that attempt. A failure or a tool call does not show the
// times, because some engines send nothing of the latter until it is complete.
func measureGeneration(summary *request.Summary, tokenCount int) (prefill, tokenInterval time.Duration, isKnown bool) {
	if summary.AttemptCount == 0 || int(summary.AttemptCount) != len(summary.Attempts) || endsInToolCall(summary) {
		return 0, 0, false
	}
	first := summary.Attempts[0]
	if len(summary.Attempts) > 1 {
		if tokenCount = int(summary.Attempts[1].PrefixTokenCount); first.StopReason != request.StopReason_PREEMPTED {
			return 0, 0, false
		}
	}
	intervalCount := tokenCount/max(1, int(summary.Spec.ChoiceCount)) - 1
	if intervalCount < 1 || first.StopTime <= summary.FirstTokenTime {
		return 0, 0, false
	}
	return measureInterval(first.StartTime, summary.FirstTokenTime),
		measureInterval(summary.FirstTokenTime, first.StopTime) / time.Duration(intervalCount), true
}

// measureTokenTime returns the mean time per token of one choice after its first, pauses included.
func measureTokenTime(summary *request.Summary, tokenCount int) time.Duration {
	intervalCount := max(1, tokenCount/max(1, int(summary.Spec.ChoiceCount))-1)
	return measureInterval(summary.FirstTokenTime, summary.FinishTime) / time.Duration(intervalCount)
}

func endsInToolCall(summary *request.Summary) bool {
	return summary.Result.GetFinishReason() == "tool_calls"
}

func countCachedTokens(usage *request.Usage) uint64 {
	count := gjson.GetBytes(usage.GetDetails(), "prompt_tokens_details.cached_tokens").Int()
	return uint64(min(max(0, count), int64(usage.GetPromptTokenCount())))
}
