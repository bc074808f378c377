package engine

import (
	"context"

	"lengthwise/internal/request"
)

// contextMargin covers the last tokens of a context, which SGLang reserves.
const contextMargin = 32

// hasFilledContext tells the end of the server's context from a token limit, which the server may have by default.
// isFull is true in doubt, so that no reply is truncated. isCertain is true only if the context is known to be full.
func (stream *stream) hasFilledContext(ctx context.Context, result *request.Result) (isFull, isCertain bool) {
	reason := result.GetFinishReason()
	if reason == "" || reason != "length" && !stream.parser.hasOtherChoiceAtLength || stream.attempt.isProbe() {
		return false, false
	}
	// The count is that of all choices, so it bounds the longest.
	tokenCount := stream.attempt.TokenCount + max(stream.tokenCount, stream.parser.reportedTokenCount)
	if limit := stream.plan.adapter.GetTokenLimit(stream.attempt.Spec); limit > 0 {
		if tokenCount/max(1, int(stream.attempt.Spec.ChoiceCount)) >= limit {
			return false, false
		}
		tokenCount = min(tokenCount, limit)
	}
	if stream.plan.ignoresTokenLimit { // The server has rejected that limit for its context.
		return true, true
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), identifyTimeout)
	defer cancel()
	contextLength, hasFailed := stream.pool.checker.FetchContextLength(ctx, stream.attempt.Server)
	promptCount := int(stream.getPromptTokenCount())
	isFull = hasFailed || contextLength > 0 && ReachesContextEnd(promptCount, tokenCount, contextLength)
	return isFull, isFull && !hasFailed && promptCount > 0
}

// ReachesContextEnd reports whether a reply may have filled contextLength. promptTokenCount is 0 if it is unknown.
func ReachesContextEnd(promptTokenCount, outputTokenCount, contextLength int) bool {
	return promptTokenCount == 0 || promptTokenCount+outputTokenCount+contextMargin >= contextLength
}
