package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

func encodeCall(arguments string) string {
	return encodeEvents(strings.Replace(callEvent, `"{}"`, fmt.Sprintf("%q", arguments), 1))
}

func (state *testRequest) getArguments() (arguments string) {
	for event := range state.Output.Events() {
		arguments += gjson.GetBytes(event.Data, "choices.0.delta.tool_calls.0.function.arguments").Str
	}
	return arguments
}

// runParsedCall takes SGLang's stream, its detokenized output, and the fields that its parser for whole replies returns.
func runParsedCall(t *testing.T, streamsCalls bool, stream, output, parsedFields string) (*testRequest, *scriptedServer, string) {
	server := startScriptedServer(t, sendStream(stream+stopEvent+encodeEvents(`{"sglext":{"output_ids":[[5,1]]}}`)+doneEvent),
		sendStream(fmt.Sprintf(`{"text":%q,"tool_call_parser":"qwen",%s}`, output, parsedFields)))
	options := sglangOptions
	options.StreamsToolCalls = streamsCalls
	state := newChatRequest(t, `,"tools":[{"type":"function","function":{"name":"f","parameters":{"required":["a"]}}}]`)
	return state, server, requireSuccess(t, state.runAttempt(t, newTestPool(t, options), server.URL)).FinishReason
}

func TestClosingMarkerInCallEndsNoReasoning(t *testing.T) {
	const output = `<tool_call>{"a":"</think>"}</tool_call>`
	_, server, _ := runParsedCall(t, false, encodeCall(`{"a":"</think>"}`), output, `"calls":[{}]`)
	testutil.ExpectEqual(t, "parsed answer", output, gjson.Get(server.getLastBody(), "text").Str)
}

func TestOpeningMarkerInCallKeepsItsArguments(t *testing.T) {
	truncatedCall := encodeCall(`{"a":"x"}`) + encodeReasoning(`y"}`)
	for arguments, stream := range map[string]string{
		`{"a":"x<think>y"}`: truncatedCall, `{"a":"<think></think>"}`: encodeCall(`{"a":""}`),
	} {
		parsedFields := fmt.Sprintf(`"calls":[{"name":"f","parameters":%q},{"name":"f","parameters":"{}"}]`, arguments)
		state, _, finishReason := runParsedCall(t, false, stream, "<tool_call>"+arguments, parsedFields)
		testutil.ExpectEqual(t, "arguments of both calls", arguments+"{}", state.getArguments())
		testutil.ExpectEqual(t, "reasoning and finish reason", "tool_calls", state.getReasoning()+finishReason)
	}
	_, _, finishReason := runParsedCall(t, true, truncatedCall, "<tool_call><think>", `"calls":[{}]`)
	testutil.ExpectEqual(t, "finish reason of a relayed call", "length", finishReason)
}

func TestMalformedCallThatSGLangCompletesEndsWithLength(t *testing.T) {
	for parsedCalls, expected := range map[string]string{"[]": "length", "[{}]": "tool_calls"} {
		_, _, finishReason := runParsedCall(t, false, encodeCall("{}"), "<tool_call>", `"calls":`+parsedCalls)
		testutil.ExpectEqual(t, "finish reason with parsed calls "+parsedCalls, expected, finishReason)
	}
}
