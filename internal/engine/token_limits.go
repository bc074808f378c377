package engine

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/request"
)

// resolveTokenLimits asks the server for its limits, in the attempt's slot, unless they are known.
func (pool *Pool) resolveTokenLimits(ctx context.Context, attempt *Attempt, plan attemptPlan) (adapter.TokenLimits, error) {
	if limits, isKnown := pool.records.getTokenLimits(attempt.Server); isKnown {
		return limits, nil
	}
	post := func(path string, body []byte) ([]byte, error) {
		httpRequest := pool.buildHTTPRequest(Attempt{Spec: new(request.Spec)}, body)
		httpRequest.Path = path
		return pool.fetchSupervisedBody(ctx, attempt, plan, httpRequest)
	}
	hasListingFailed := false
	limits, err := plan.adapter.FetchTokenLimits(pool.options.Model, post, func() (contextLength int) {
		ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
		defer cancel()
		contextLength, hasListingFailed = pool.checker.FetchContextLength(ctx, attempt.Server)
		return contextLength
	})
	if err == nil && !hasListingFailed {
		pool.records.setTokenLimits(attempt.Server, limits)
	}
	if errors.Is(err, stall.ErrStalled) {
		return limits, err
	}
	// A proxy may always fail these requests. If the server itself has failed, the continuation shows that.
	return limits, nil
}

// recountPrefix removes from the prefix's count the tokens whose text vLLM has withheld for a stop string. They would
// use up the token limit twice. The prefix's true size is the growth of the prompt.
func (pool *Pool) recountPrefix(ctx context.Context, attempt *Attempt, plan *attemptPlan) (err error) {
	// Only a running count includes such tokens, and only with one does a cut attempt report its prompt's size.
	hasRunningCount := plan.adapter.CountsTokens || attempt.PromptTokenCount > 0
	if !hasRunningCount || !plan.adapter.SplitsTokens(attempt.Spec, plan.prefix.Markers) {
		return nil
	}
	// A new leader lacks the original size, and another engine may have reported another.
	originalSize := attempt.PromptTokenCount
	if originalSize == 0 || !pool.records.getCommonAdapter().CountsTokens {
		if originalSize, err = pool.fetchOriginalPromptSize(ctx, *attempt, *plan); originalSize == 0 {
			return err
		}
		attempt.PromptTokenCount = cmp.Or(attempt.PromptTokenCount, originalSize)
	}
	prefix := plan.prefix
	if prefix.Encoding = plan.adapter.Encodings[0]; pool.prober.getProfile().continuesReasoning() {
		prefix.Encoding = adapter.Encoding(pool.prober.getProfile().Reasoning)
	}
	continuedSize, err := pool.fetchPromptSize(ctx, attempt, *plan, prefix)
	if continuedSize > originalSize {
		attempt.TokenCount = min(attempt.TokenCount, int(continuedSize-originalSize))
		plan.prefix.TokenCount = attempt.TokenCount
	}
	return err
}

func (pool *Pool) fetchOriginalPromptSize(ctx context.Context, attempt Attempt, plan attemptPlan) (uint32, error) {
	attempt.ID, attempt.RemainingWait = request.ID{}, 0 // With the ID, the server would log a second generation.
	return pool.fetchPromptSize(ctx, &attempt, plan, adapter.Prefix{Markers: plan.prefix.Markers})
}

// fetchPromptSize returns the prompt_tokens of a one-token reply after prefix, or 0. Its only error is a stall, because
// the continuation reports any other.
func (pool *Pool) fetchPromptSize(
	ctx context.Context, attempt *Attempt, plan attemptPlan, prefix adapter.Prefix,
) (uint32, error) {
	plan.prefix, plan.omitsStream, plan.sampleTokenCount = prefix, true, 1
	plan.ignoresTokenLimit = false // The server has rejected the client's limit, and not this one.
	_, response, err := pool.fetchSample(ctx, attempt, &plan)
	if errors.Is(err, stall.ErrStalled) {
		return 0, err
	}
	return uint32(max(0, min(gjson.GetBytes(response, "usage.prompt_tokens").Int(), maxTokenCount))), nil
}

func (records *serverRecords) getTokenLimits(server string) (limits adapter.TokenLimits, isKnown bool) {
	records.mutex.RLock()
	defer records.mutex.RUnlock()
	entry := records.tokenLimits[server]
	return entry.value, entry.isCurrent()
}

func (records *serverRecords) setTokenLimits(server string, limits adapter.TokenLimits) {
	records.mutex.Lock()
	defer records.mutex.Unlock()
	records.tokenLimits[server] = expiring[adapter.TokenLimits]{limits, time.Now().Add(MaxProbeResultAge)}
}
