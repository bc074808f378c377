package probe

import (
	"io"
	"net/http"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/testutil"
)

// The hybrid model passes the test of text with its reasoning switched off, and continues reasoning only in markers.
func TestConfiguredEncodingIsTestedOnHybridModel(t *testing.T) {
	respond := func(writer http.ResponseWriter, body gjson.Result) {
		field, tokens, promptTokenCount := "content", []string{"a", " b", " c", " d", " e", " f"}, 20
		if body.Get("chat_template_kwargs.enable_thinking").Bool() {
			field = "reasoning_content"
		}
		switch body.Get("messages.1.content").Str {
		case "a b c", "<think>a b c":
			tokens, promptTokenCount = tokens[3:], 23
		case "<think>a b c</think>" + probeAnswer:
			field, tokens, promptTokenCount = "content", []string{" end"}, 24
		}
		_, _ = io.WriteString(writer, encodeDeltas(field, tokens...)+encodeEnding(promptTokenCount))
	}
	for _, testCase := range []struct{ continuation, encoding, expected string }{
		{ContinuationProbed, "field", "cut: " + string(profile.ObstacleNewTurn)},
		{ContinuationProbed, "markers", "cut: markers"},
		{ContinuationPrefill, "field", "cut: field"},
	} {
		options := Options{Engine: "generic", Continuation: testCase.continuation, ReasoningContinuation: testCase.encoding}
		actual := summarizeContinuation(describeHandler(t, options, routes{adapter.ChatPath: respond}))
		testutil.ExpectEqual(t, testCase.continuation+" with "+testCase.encoding, testCase.expected, actual)
	}
}
