package completion

import (
	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
)

// CountFirstChoiceTokens returns the size of choice 0. It is exact only if the server has reported it for a completed
// reply with one choice. The log counts the tokens of all choices together, and one for a chunk without a count.
func CountFirstChoiceTokens(view request.View) (tokenCount int, isExact bool) {
	usage, totalCount := view.Result.GetUsage(), view.TokenCount
	isCompleted := usage != nil && view.Result.Failure == nil
	if isCompleted {
		totalCount = int(usage.CompletionTokenCount)
	}
	if view.Spec.GetChoiceCount() <= 1 {
		return totalCount, isCompleted && !usage.IsOutputEstimated || !isCompleted && totalCount == 0
	}
	firstCount, allCount := countDeltas(view.Output)
	return totalCount * firstCount / max(1, allCount), totalCount == 0
}

// countDeltas counts the additions to the output of choice 0, and to that of any choice.
func countDeltas(output request.Output) (firstCount, allCount int) {
	for event := range output.Events() {
		if event.Kind != request.ChunkEvent {
			firstCount, allCount = firstCount+1, allCount+1
			continue
		}
		for _, choice := range gjson.GetBytes(event.Data, "choices").ForEach {
			hasOutput := choice.Get("text").Str != ""
			for key := range choice.Get("delta").ForEach {
				hasOutput = hasOutput || key.Str != "role"
			}
			if hasOutput {
				allCount++
			}
			if hasOutput && choice.Get("index").Int() == 0 {
				firstCount++
			}
		}
	}
	return firstCount, allCount
}
