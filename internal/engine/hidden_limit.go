package engine

import (
	"cmp"
	"context"
	"fmt"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// measurementMarginDivisor makes a measurement a quarter longer than its reply, so that few later replies need one.
const measurementMarginDivisor = 4

// getTokenLimits returns the server's limits that a continuation must reduce by its prefix.
func (attempt *Attempt) getTokenLimits() adapter.TokenLimits {
	limits := adapter.TokenLimits{Default: attempt.Profile.DefaultTokenLimit, Maximum: attempt.Profile.MaxTokenLimit}
	if attempt.TokenLimit.IsExact {
		limits.Maximum = cmp.Or(limits.Maximum, attempt.TokenLimit.Minimum)
	}
	return limits
}

// checkHiddenLimit lets a continued reply complete only if one request could have generated all of it, because a limit
// of the server applies to each attempt anew. See journal/hidden-token-limit.md.
func (pool *Pool) checkHiddenLimit(ctx context.Context, attempt *Attempt, outcome Outcome, sink Sink) Outcome {
	usage := outcome.Result.GetUsage()
	tokenCount := int(usage.GetCompletionTokenCount())
	switch {
	case outcome.Result.GetFinishReason() == "" || tokenCount <= attempt.TokenLimit.Minimum:
		return outcome
	case len(attempt.Output) == 0:
		if attempt.Spec.Continuable && !usage.IsOutputEstimated { // The count of another reply may cover several choices.
			outcome.TokenLimit.Minimum = tokenCount
		}
		return outcome
	}
	targetCount := tokenCount + tokenCount/measurementMarginDivisor
	if contextLength := attempt.Profile.ContextLength; contextLength > 0 {
		targetCount = max(tokenCount, min(targetCount, contextLength-int(usage.PromptTokenCount)))
	}
	measurement := pool.generateFiller(ctx, attempt, targetCount, sink)
	if measurement.Reason != request.StopReason_FINISHED { // The next attempt ends the reply, and measures again.
		measurement.Unreached, measurement.PromptTokenCount = false, outcome.PromptTokenCount
		return measurement
	}
	bound := profile.TokenLimitBound{Minimum: int(measurement.Result.GetUsage().GetCompletionTokenCount())}
	bound.IsExact = measurement.Result.FinishReason == "length" && bound.Minimum < targetCount &&
		!measurement.IsContextFull && !measurement.Result.Usage.IsOutputEstimated
	if bound.Minimum < tokenCount {
		outcome = newGatewayErrorOutcome("server_lost", "The reply was interrupted, and its continuation has reached "+
			"%d tokens, but the server has generated only %d for one request.", tokenCount, bound.Minimum)
	}
	outcome.TokenLimit = bound
	return outcome
}

// generateFiller asks the attempt's server, in the attempt's slot, for tokenCount tokens that no client receives.
func (pool *Pool) generateFiller(ctx context.Context, attempt *Attempt, tokenCount int, sink Sink) Outcome {
	filler := &fillerSink{reply: sink}
	filler.Append(nil, 1, false)
	prompt := `"prompt":"a"`
	if attempt.Spec.Endpoint == request.Endpoint_CHAT {
		prompt = `"messages":[{"role":"user","content":"a"}]`
	}
	parsed, err := openai.ParseRequest(attempt.Spec.Endpoint, fmt.Appendf(nil,
		`{"model":%s,%s,"max_tokens":%d,"ignore_eos":true,"stream":true}`,
		jsonwrite.Quote(pool.options.Model), prompt, tokenCount))
	if err != nil {
		return newFailedOutcome(fmt.Errorf("build the request that measures the token limit: %w", err))
	}
	if !pool.waitForSlotRelease(ctx) {
		return Outcome{Reason: request.StopReason_PREEMPTED}
	}
	parsed.AddTrait(openai.TraitLenientLimit)
	own := Attempt{
		Server: attempt.Server, Profile: attempt.Profile, DescribedPrefill: attempt.DescribedPrefill,
		Spec: parsed.BuildSpec(attempt.Spec.Caller), IsLast: attempt.IsLast, MaxAttemptCount: attempt.MaxAttemptCount,
		AlternativeCount: attempt.AlternativeCount, StallHistory: attempt.StallHistory, Evidence: attempt.Evidence,
		RemainingWait: shortReplyTimeout,
	}
	return pool.runAttempt(ctx, own, pool.newPlan(&own), filler)
}

// fillerSink reports the tokens of generateFiller as withheld ones of the reply. That prevents a preemption, and shows
// the scheduler that the server works.
type fillerSink struct {
	reply      Sink
	tokenCount int
}

func (sink *fillerSink) Append(_ request.Output, tokenCount int, _ bool) bool {
	sink.tokenCount += tokenCount
	sink.reply.SetWithheldTokenCount(sink.tokenCount)
	return true
}

func (sink *fillerSink) SetWithheldTokenCount(tokenCount int) {
	sink.reply.SetWithheldTokenCount(sink.tokenCount + tokenCount)
}
