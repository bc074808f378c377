package simserver

import (
	"fmt"
	"strings"
	"time"

	"lengthwise/internal/tools/workload"
)

// The server models.
const (
	// ModelPlain is the reference server, whose generations do not delay each other.
	ModelPlain = "plain"
	// ModelPlainCached is the reference server with a prefix cache, whose tokens cost no prefill time.
	ModelPlainCached = "plain-cached"
	// ModelCaching is the server that Batch describes.
	ModelCaching = "caching"
)

// DefaultPrefixCacheTokenCount is the default capacity of a caching server's prefix cache.
const DefaultPrefixCacheTokenCount = 500_000

// CostModel gives the service time of a generation on an idle server. Its methods are pure.
type CostModel struct {
	// Fixed is paid once per attempt. A caching server has no such cost.
	Fixed time.Duration `json:"fixed_ns"`
	// PerInputToken is paid for each token of the prompt and of a continuation's prefix that is not cached.
	PerInputToken time.Duration `json:"per_input_token_ns"`
	// PerOutputToken is paid for each generated token, including the first. On a caching server it is paid per step.
	PerOutputToken time.Duration `json:"per_output_token_ns"`
	// PerStream is what each generation adds to a step of a caching server.
	PerStream time.Duration `json:"per_stream_ns,omitempty"`
	// PrefillChunkTokenCount, if positive, selects the caching server and limits the input tokens of one step.
	PrefillChunkTokenCount int `json:"prefill_chunk_tokens,omitempty"`
	// SkipsCachedTokens selects ModelPlainCached.
	SkipsCachedTokens bool `json:"skips_cached_tokens,omitempty"`
}

// GetDefaultCostModel returns the costs of the reference server.
func GetDefaultCostModel() CostModel {
	return CostModel{
		Fixed:          100 * time.Millisecond,
		PerInputToken:  50 * time.Microsecond,
		PerOutputToken: 30 * time.Millisecond,
	}
}

// GetCachingCostModel returns the costs of the caching server.
func GetCachingCostModel() CostModel {
	return CostModel{
		PerInputToken: 100 * time.Microsecond, PerOutputToken: 15 * time.Millisecond,
		PerStream: 500 * time.Microsecond, PrefillChunkTokenCount: 2048,
	}
}

// ParseCostModel returns the costs of one of the server models.
func ParseCostModel(name string) (CostModel, error) {
	switch strings.ToLower(name) {
	case ModelPlain:
		return GetDefaultCostModel(), nil
	case ModelPlainCached:
		model := GetDefaultCostModel()
		model.SkipsCachedTokens = true
		return model, nil
	case ModelCaching:
		return GetCachingCostModel(), nil
	}
	return CostModel{}, fmt.Errorf("server model=%q, expected %s, %s or %s",
		name, ModelPlain, ModelPlainCached, ModelCaching)
}

// SelectWorkloadModel returns the server model for which the named workload is defined.
func SelectWorkloadModel(workloadName string) string {
	switch {
	case workload.IsClosedLoop(workloadName):
		return ModelCaching
	case strings.EqualFold(workloadName, workload.Production):
		return ModelPlainCached
	}
	return ModelPlain
}

// GetWorkloadCostModel returns the costs of the model that SelectWorkloadModel selects.
func GetWorkloadCostModel(workloadName string) CostModel {
	model, _ := ParseCostModel(SelectWorkloadModel(workloadName)) // It selects only valid names.
	return model
}

// HasPrefixCache reports whether the server model includes a prefix cache.
func (model CostModel) HasPrefixCache() bool { return model.IsCaching() || model.SkipsCachedTokens }

// getCacheBlockBytes returns the unit of the prefix cache. ModelPlainCached serves prompts of up to 200,000 tokens in
// thousands of servers on one machine, where small blocks would take most of the memory and the CPU time.
func (model CostModel) getCacheBlockBytes() int {
	if model.SkipsCachedTokens {
		return largeCacheBlockBytes
	}
	return cacheBlockBytes
}

// IsCaching reports whether the costs are those of a caching server.
func (model CostModel) IsCaching() bool { return model.PrefillChunkTokenCount > 0 }

// ApplyTimeScale returns the model with every duration divided by timeScale, which must be positive.
func (model CostModel) ApplyTimeScale(timeScale float64) CostModel {
	durations := []*time.Duration{&model.Fixed, &model.PerInputToken, &model.PerOutputToken, &model.PerStream}
	for _, duration := range durations {
		*duration = divideDuration(*duration, timeScale)
	}
	return model
}

func (model CostModel) computeStepTime(streamCount, prefillTokenCount int) time.Duration {
	return model.PerOutputToken + time.Duration(streamCount)*model.PerStream +
		time.Duration(prefillTokenCount)*model.PerInputToken
}

// ComputePrefillTime returns the time from slot acquisition to the start of decoding.
func (model CostModel) ComputePrefillTime(inputTokenCount int) time.Duration {
	duration := time.Duration(inputTokenCount) * model.PerInputToken
	if !model.IsCaching() {
		return model.Fixed + duration
	}
	// The step of the last chunk is that of the first token.
	return duration + time.Duration(max(0, inputTokenCount-1)/model.PrefillChunkTokenCount)*model.computeStepTime(1, 0)
}

// ComputeFirstTokenTime returns the time from slot acquisition to the first token.
func (model CostModel) ComputeFirstTokenTime(inputTokenCount int) time.Duration {
	return model.ComputeTotalTime(inputTokenCount, 1)
}

// ComputeTotalTime returns the time from slot acquisition to the last of outputTokenCount tokens.
func (model CostModel) ComputeTotalTime(inputTokenCount, outputTokenCount int) time.Duration {
	return model.ComputePrefillTime(inputTokenCount) + time.Duration(outputTokenCount)*model.computeStepTime(1, 0)
}

// CountIdlePrefillTokens returns the input tokens that an idle server computes, which is the baseline of the added
// wait. An idle server with a prefix cache has the reusableTokenCount tokens that earlier requests contained.
func (model CostModel) CountIdlePrefillTokens(inputTokenCount, reusableTokenCount int) int {
	if model.HasPrefixCache() {
		return inputTokenCount - reusableTokenCount
	}
	return inputTokenCount
}

const bytesPerPromptToken = 4

// CountPromptTokens returns the token count of a prompt whose message contents
// total byteCount bytes after JSON decoding.
func CountPromptTokens(byteCount int) int {
	return (byteCount + bytesPerPromptToken - 1) / bytesPerPromptToken
}

func divideDuration(duration time.Duration, divisor float64) time.Duration {
	return time.Duration(float64(duration) / divisor)
}
