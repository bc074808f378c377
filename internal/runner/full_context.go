package runner

import (
	"lengthwise/internal/engine"
	"lengthwise/internal/request"
)

// MayHaveFilledContext derives IsContextFull from the usage, for an End without IsContextChecked.
// summary is that of the attempt's request, and contextLength that of its server. It is true in doubt.
func (end *End) MayHaveFilledContext(summary *request.Summary, contextLength int) bool {
	spec, completionCount := summary.Spec, end.Result.GetUsage().GetCompletionTokenCount()
	tokenCount := completionCount / max(1, spec.ChoiceCount)
	if end.Result.GetFinishReason() != "length" || spec.MaxTokenCount > 0 && tokenCount >= spec.MaxTokenCount {
		return false
	}
	// A rejected continuation adds no token, and its input can have more tokens than the usage shows.
	return completionCount == summary.GetLastAttempt().PrefixTokenCount ||
		engine.ReachesContextEnd(int(end.History.GetPromptTokenCount()), int(tokenCount), contextLength)
}
