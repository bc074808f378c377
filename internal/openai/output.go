// Package openai parses and validates OpenAI-format requests and defines the
// stored form of a reply. It performs no I/O and starts no goroutines.
//
// # Stored form of a reply
//
// A request.TextEvent is reply text of choice 0: choices[0].delta.content for
// chat, choices[0].text for legacy completions. It is valid UTF-8.
//
// A request.ReasoningContentEvent or ReasoningEvent is reasoning text of choice 0, from
// the delta field that GetReasoningField names. Reasoning can also be part of a ChunkEvent.
//
// A request.ChunkEvent is the server's chunk without id, object, created, model
// and usage. It is one line of JSON that starts with `{"choices":[`, so a
// renderer writes its own envelope and a comma, and then data[1:]. Every choice
// has index, delta (chat) or text (legacy), and finish_reason. Choice 0 never has
// a role, and its finish_reason is null; other choices keep both. Other fields
// are kept unless they are null or empty. The choices array may be empty.
//
//	{"choices":[{"index":0,"delta":{"tool_calls":[{"index":0,"function":{"arguments":"{"}}]},"finish_reason":null}]}
//	{"choices":[{"index":0,"delta":{"content":"Hi"},"logprobs":{"content":[]},"finish_reason":null}],"vendor":1}
//	{"choices":[{"index":1,"text":"","finish_reason":"stop"}]}
//
// Result.FinalChunk is empty unless the server's last chunks had further fields.
// Otherwise it is choice 0's complete finish chunk in the form of a ChunkEvent,
// with an empty delta or text, and replaces the default finish chunk:
//
//	{"choices":[{"index":0,"delta":{},"stop_reason":"END","finish_reason":"stop"}],"system_fingerprint":"b1"}
//
// Result.Usage is set on every success. Usage.Details is empty or a JSON object
// with the usage fields other than prompt_tokens, completion_tokens and total_tokens.
package openai

import (
	"cmp"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
)

// ContextFilledField is true in the choice of Result.FinalChunk if the context ended a reply with TraitLenientLimit.
const ContextFilledField = "context_filled"

// GetReasoningField returns the delta field of a reasoning event, or "" for another kind.
func GetReasoningField(kind request.EventKind) string {
	switch kind {
	case request.ReasoningContentEvent:
		return "reasoning_content"
	case request.ReasoningEvent:
		return "reasoning"
	default:
		return ""
	}
}

// AppendReasoningChunk appends the data of the ChunkEvent that is equivalent to a reasoning event.
func AppendReasoningChunk(buffer []byte, event request.Event) []byte {
	buffer = append(append(buffer, `{"choices":[{"index":0,"delta":{"`...), GetReasoningField(event.Kind)...)
	buffer = gjson.AppendJSONString(append(buffer, `":`...), string(event.Data))
	return append(buffer, `},"finish_reason":null}]}`...)
}

// ExtractText returns the reply text of choice 0.
func ExtractText(output request.Output) string {
	text, _ := ExtractChannels(output)
	return text
}

// ExtractChannels returns the reply text and the reasoning of choice 0, from every kind of event.
func ExtractChannels(output request.Output) (text, reasoning string) {
	var textBuilder, reasoningBuilder strings.Builder
	for event := range output.Events() {
		switch event.Kind {
		case request.TextEvent:
			textBuilder.Write(event.Data)
		case request.ChunkEvent:
			for _, choice := range gjson.GetBytes(event.Data, "choices").ForEach {
				if delta := choice.Get("delta"); choice.Get("index").Int() == 0 {
					textBuilder.WriteString(cmp.Or(delta.Get("content").Str, choice.Get("text").Str))
					reasoningBuilder.WriteString(cmp.Or(delta.Get("reasoning_content").Str, delta.Get("reasoning").Str))
				}
			}
		default:
			reasoningBuilder.Write(event.Data)
		}
	}
	return textBuilder.String(), reasoningBuilder.String()
}
