package engine

import (
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/request"
)

// hasFilledContext tells the end of the server's context from a token limit, which the server may have by default.
// isFull is true in doubt, so that no reply is truncated. isCertain is true only if the context is known to be full.
func (stream *stream) hasFilledContext(result *request.Result) (isFull, isCertain bool) {
	reason := result.GetFinishReason()
	if reason == "" || reason != "length" && !stream.parser.hasOtherChoiceAtLength {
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
	contextLength, promptCount := stream.attempt.Profile.ContextLength, int(stream.getPromptTokenCount())
	isFull = contextLength > 0 && ReachesContextEnd(promptCount, tokenCount, contextLength)
	return isFull, isFull && promptCount > 0
}

// ReachesContextEnd reports whether a reply may have filled contextLength. promptTokenCount is 0 if it is unknown.
func ReachesContextEnd(promptTokenCount, outputTokenCount, contextLength int) bool {
	return promptTokenCount == 0 || promptTokenCount+outputTokenCount+interruption.ContextMargin >= contextLength
}
