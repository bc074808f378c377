package engine

import (
	"fmt"

	"github.com/tidwall/gjson"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// addRunningUsage returns event as a chunk with the counts so far, for a client that has set continuous_usage_stats.
// It returns event unchanged if the server ignores that option.
func (stream *stream) addRunningUsage(event request.Event) request.Event {
	parser := &stream.parser
	if !parser.usage.Exists() {
		return event
	}
	var chunk []byte
	switch event.Kind {
	case request.ChunkEvent:
		chunk = append(chunk, event.Data...)
	case request.TextEvent:
		text := choice{text: gjson.Parse(string(gjson.AppendJSONString(nil, string(event.Data))))}
		chunk = encodeChunk(text.appendJSON(nil, parser.isChat), nil)
	default:
		chunk = openai.AppendReasoningChunk(nil, event)
	}
	promptCount := int(stream.resolvePromptTokenCount())
	completionCount := stream.attempt.TokenCount - stream.countRegeneratedTokens() + parser.latestTokenCount
	return request.Event{Kind: request.ChunkEvent, Data: fmt.Appendf(chunk[:len(chunk)-len("}")],
		`,"usage":{"prompt_tokens":%d,"completion_tokens":%d,"total_tokens":%d}}`,
		promptCount, completionCount, promptCount+completionCount)}
}
