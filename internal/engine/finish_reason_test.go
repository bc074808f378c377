package engine

import (
	"fmt"
	"net/http"
	"testing"

	"lengthwise/internal/openai"
	"lengthwise/internal/testing/testutil"
)

func TestFinishReasonAgreesWithReply(t *testing.T) {
	encodeCall := func(fragments ...string) (stream string) {
		for _, fragment := range fragments {
			stream += encodeEvents(fmt.Sprintf(
				`{"choices":[{"index":0,"delta":{"tool_calls":[{"function":{"name":"f","arguments":%q}}]}}]}`, fragment))
		}
		return stream
	}
	const namedChoice = `,"tool_choice":{"type":"function","function":{"name":"f"}}`
	for _, testCase := range []struct{ name, fields, output, reported, expected string }{
		{"complete call", "", encodeCall(`{"a":"{\`, `"["}`), "tool_calls", "tool_calls"},
		{"call without arguments", "", encodeCall(""), "tool_calls", "tool_calls"},
		{"complete call reported as text", "", encodeCall(`{}`), "stop", "tool_calls"},
		{"named call", namedChoice, encodeCall(`{}`), "stop", "stop"},
		{"truncated call", "", encodeCall(`{"a":`, `"}`), "tool_calls", "length"},
		{"call that a stop string ends", "", encodeCall(`{"a":`), "stop", "length"},
		{"token limit after a call", "", encodeCall(`{}`), "length", "length"},
		{"text reported as a call", "", encodeTokens("a"), "tool_calls", "stop"},
	} {
		finish := encodeEvents(`{"choices":[{"index":0,"delta":{},"finish_reason":"` + testCase.reported + `"}]}`)
		server := startScriptedServer(t, sendStream(testCase.output+finish+doneEvent))
		outcome := newChatRequest(t, testCase.fields).runAttempt(t, newTestPool(t, testOptions{}), server.URL)
		testutil.ExpectEqual(t, testCase.name, testCase.expected, requireSuccess(t, outcome).FinishReason)
	}
}

func TestContextOverflowHasOneCodeOnEveryEngine(t *testing.T) {
	for body, expectedCode := range map[string]string{
		`{"error":{"message":"The maximum context length is 256 tokens.","code":400}}`:  openai.CodeContextExceeded,
		`{"object":"error","message":"The input is longer than the context length."}`:   openai.CodeContextExceeded,
		`{"error":{"code":400,"message":"exceeds","type":"exceed_context_size_error"}}`: openai.CodeContextExceeded,
		`{"error":{"message":"top_k must be positive","code":"invalid_value"}}`:         "invalid_value",
	} {
		server := startScriptedServer(t, respondWith(http.StatusBadRequest, body))
		outcome := newChatRequest(t, "").runAttempt(t, newTestPool(t, testOptions{}), server.URL)
		testutil.ExpectEqual(t, body, expectedCode, outcome.Result.GetFailure().GetCode())
	}
}
