package openai

import (
	"strings"
	"testing"

	"lengthwise/internal/request"
)

func TestPromptEstimateCountsCallsAndReasoning(t *testing.T) {
	const tokenCount, maxOverhead = 1000, 40
	text := `"` + strings.Repeat("word", tokenCount) + `"`
	for name, fields := range map[string]string{
		"tool call":            `"tool_calls":[{"id":"1","function":{"name":"f","arguments":` + text + `}}]`,
		"function call":        `"function_call":{"name":"f","arguments":` + text + `}`,
		"reasoning":            `"reasoning":` + text,
		"both reasoning names": `"reasoning":` + text + `,"reasoning_content":` + text,
	} {
		body := `{"model":"m","messages":[{"role":"assistant",` + fields + `}]}`
		parsed, err := ParseRequest(request.Endpoint_CHAT, []byte(body))
		if err != nil {
			t.Fatal(err)
		}
		if actual := parsed.BuildSpec("").PromptTokenCount; actual < tokenCount || actual > tokenCount+maxOverhead {
			t.Errorf("%s: expected about %d prompt tokens, actual %d", name, tokenCount, actual)
		}
	}
}
