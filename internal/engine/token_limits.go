package engine

import (
	"context"
	"errors"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// recountPrefix measures the prefix by the growth of the prompt. While vLLM withholds text for a stop string, its
// running count is not that of the committed text.
func (pool *Pool) recountPrefix(ctx context.Context, attempt *Attempt, plan *attemptPlan) (err error) {
	if !plan.adapter.CountsTokens || !plan.adapter.SplitsTokens(attempt.Spec, plan.prefix.Markers) {
		return nil
	}
	originalSize := attempt.PromptTokenCount
	if originalSize == 0 { // A new leader lacks it.
		if originalSize, err = pool.fetchOriginalPromptSize(ctx, *attempt, *plan); originalSize == 0 {
			return err
		}
		attempt.PromptTokenCount = originalSize
	}
	continuedSize, err := pool.fetchPromptSize(ctx, attempt, *plan, plan.prefix)
	if continuedSize > originalSize {
		attempt.TokenCount = int(continuedSize - originalSize)
		plan.prefix.TokenCount = attempt.TokenCount
	}
	return err
}

func (pool *Pool) fetchOriginalPromptSize(ctx context.Context, attempt Attempt, plan attemptPlan) (uint32, error) {
	attempt.ID, attempt.RemainingWait = request.ID{}, 0 // With the ID, the server would log a second generation.
	return pool.fetchPromptSize(ctx, &attempt, plan, adapter.Prefix{Markers: plan.prefix.Markers})
}

// fetchPromptSize returns the prompt_tokens of a one-token reply after prefix, or 0 if the prefix fills the context,
// which the continuation then shows.
func (pool *Pool) fetchPromptSize(
	ctx context.Context, attempt *Attempt, plan attemptPlan, prefix adapter.Prefix,
) (uint32, error) {
	plan.prefix, plan.omitsStream, plan.sampleTokenCount = prefix, true, 1
	plan.ignoresTokenLimit = false // The server has rejected the client's limit, and not this one.
	_, response, err := pool.fetchSample(ctx, attempt, &plan)
	if rejection, isRejected := errors.AsType[*openai.Error](err); isRejected && adapter.IsContextError(rejection) {
		return 0, nil
	}
	return uint32(max(0, min(gjson.GetBytes(response, "usage.prompt_tokens").Int(), maxTokenCount))), err
}
