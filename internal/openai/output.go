// Package openai parses and validates OpenAI-format requests and defines the
// stored form of a reply. It performs no I/O and starts no goroutines.
//
// # Stored form of a reply
//
// A request.TextEvent is reply text of choice 0: choices[0].delta.content for
// chat, choices[0].text for legacy completions. It is valid UTF-8.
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
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
)

// ExtractText returns the reply text of choice 0, from both kinds of event.
func ExtractText(output request.Output) string {
	var text strings.Builder
	text.Grow(len(output))
	for event := range output.Events() {
		if event.Kind == request.TextEvent {
			text.Write(event.Data)
			continue
		}
		for _, choice := range gjson.GetBytes(event.Data, "choices").ForEach {
			if choice.Get("index").Int() == 0 {
				text.WriteString(getChoiceText(choice))
			}
		}
	}
	return text.String()
}

func getChoiceText(choice gjson.Result) string {
	if delta := choice.Get("delta"); delta.Exists() {
		return delta.Get("content").Str
	}
	return choice.Get("text").Str
}
