package engine

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/messages"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/testutil"
)

const messagesTool = `,"tools":[{"name":"f","input_schema":{}}]`

// newMessagesRequest takes further top-level fields, each with a leading comma.
func newMessagesRequest(t *testing.T, fields string) *testRequest {
	parsed, err := messages.ParseRequest([]byte(`{"model":"sim","max_tokens":99,"thinking":{"type":"adaptive"},` +
		`"messages":[{"role":"user","content":"Hi"}]` + fields + `}`))
	testutil.RequireNoError(t, err)
	state := newChatRequest(t, "")
	state.Spec = parsed.Chat.BuildSpec("caller")
	return state
}

func TestStopStringThatLlamaCppMatchesIsNamed(t *testing.T) {
	server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
		if body.Get("stop").Exists() {
			return sendStream(encodeTokens("a") + ending)
		}
		return sendStream(encodeTokens("a", "[3]", " b") + ending)
	})
	for _, fields := range []string{messagesTool, `,"mirostat":2`} { // The second pins the reply from its start.
		state := newMessagesRequest(t, `,"stream":true,"stop_sequences":["[3]"]`+fields)
		result := requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.LlamaCpp}), server.URL))
		testutil.ExpectEqual(t, "stop_reason", "[3]", gjson.GetBytes(result.FinalChunk, "choices.0.stop_reason").Str)
	}
}

func TestStopSequencesEndOnlyTheAnswer(t *testing.T) {
	const response = `{"choices":[{"message":{"reasoning_content":"a\n\nEND b","content":"\n\nc\n\nd",` +
		`"tool_calls":[{"function":{"name":"f","arguments":"{}"}}]},"finish_reason":"tool_calls"}],` +
		`"usage":{"prompt_tokens":9,"completion_tokens":8}}`
	server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
		switch {
		case body.Get("stop").Exists():
			return sendStream(encodeReasoning("a") + ending)
		case body.Get("stream").Bool():
			return sendStream(encodeReasoning("a", "\n\n", "END", " b") + encodeTokens("\n", "\n", "c", "\n\n", "d") + ending)
		default:
			return sendStream(response)
		}
	})
	for _, options := range []testOptions{
		{Adapter: adapter.VLLM}, {Adapter: adapter.SGLang}, {Adapter: adapter.LlamaCpp}, {}, unrecognizedOptions,
	} {
		for _, fields := range []string{`,"stream":true`, "", messagesTool} {
			state, pool := newMessagesRequest(t, `,"stop_sequences":["END","\n\n"]`+fields), newTestPool(t, options)
			result := requireSuccess(t, state.runAttempt(t, pool, server.URL))
			name := string(pool.profile.Engine) + fields
			testutil.ExpectEqual(t, name+": reasoning", "a\n\nEND b", state.getReasoning())
			testutil.ExpectEqual(t, name+": answer", "c", strings.TrimLeft(state.getText(), "\n"))
			testutil.ExpectEqual(t, name+": ending", `["stop","\n\n"]`,
				gjson.GetBytes(result.FinalChunk, "choices.0.[finish_reason,stop_reason]").Raw)
		}
	}
}
