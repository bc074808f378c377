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

func TestRelayedCallThatLostMarkerEndsWithLength(t *testing.T) {
	const arguments = `{"a":"x<think></think>"}`
	for _, testCase := range []struct{ name, stream, output, textBeforeCall, expected string }{
		{"empty block", encodeCall(`{"a":"x"}`), arguments, "", "length"},
		{"text after the call", encodeCall(`{"a":"x"}`) + encodeTokens("Done."), arguments + "Done.", "", "length"},
		{"second marker", encodeCall(`{"a":"x<think>"}`), `{"a":"x<think></think><think>"}`, "", "length"},
		{"marker after empty reasoning", encodeCall(arguments), "<think></think>" + arguments, "", "tool_calls"},
		{"marker before the call", encodeTokens("Use") + encodeCall(arguments), "Use<think></think>" + arguments,
			"Use<think></think>", "tool_calls"},
	} {
		parsedFields := fmt.Sprintf(`"normal_text":%q,"calls":[{}]`, testCase.textBeforeCall)
		_, _, finishReason := runParsedCall(t, true, testCase.stream, testCase.output, parsedFields)
		testutil.ExpectEqual(t, testCase.name+": finish reason", testCase.expected, finishReason)
	}
}

// Choices 0 and 1 have no reasoning and have lost a marker. Choice 2 starts with reasoning, so its call is intact.
func TestCallThatLostMarkerEndsWithLengthAmongSeveralChoices(t *testing.T) {
	const arguments = `{"a":"x<think></think>"}`
	moveToChoice := func(index int, events string) string {
		start := fmt.Sprintf(`[{"index":%d,"delta"`, index)
		return strings.NewReplacer(`[{"delta"`, start, `[{"index":0,"delta"`, start).Replace(events)
	}
	stream := moveToChoice(2, encodeReasoning("a")+encodeReasoning(" b")+encodeCall(arguments)) +
		encodeCall(`{"a":"x"}`) + moveToChoice(1, encodeCall(`{"a":"x"}`)) + stopEvent +
		encodeEvents(`{"choices":[{"index":1,"finish_reason":"stop"}]}`, `{"choices":[{"index":2,"finish_reason":"stop"}]}`,
			`{"sglext":{"output_ids":[[1],[1],[2]]}}`) + doneEvent
	for _, fields := range []string{"", `,"include_reasoning":false`} {
		server := startScriptedServer(t, sendStream(stream),
			sendStream(fmt.Sprintf(`{"text":%q,"tool_call_parser":"qwen","calls":[{}]}`, "<tool_call>"+arguments)))
		state := newChatRequest(t, `,"n":3,"tools":[{"type":"function"}]`+fields)
		finishReasons := requireSuccess(t, state.runAttempt(t, newTestPool(t, sglangOptions), server.URL)).FinishReason
		for event := range state.Output.Events() {
			if reason := gjson.GetBytes(event.Data, "choices.0.finish_reason").Str; reason != "" {
				finishReasons += " " + reason
			}
		}
		testutil.ExpectEqual(t, "finish reasons"+fields, "length length tool_calls", finishReasons)
	}
}

func TestEmptyOpeningMarkerIsNotLostInCall(t *testing.T) {
	stream := encodeCall("{}") + stopEvent + encodeEvents(`{"sglext":{"output_ids":[[5,1]]}}`) + doneEvent
	server := startScriptedServer(t, sendStream(stream),
		sendStream(`{"text":"</think><tool_call>{}</tool_call>","tool_call_parser":"qwen","calls":[{}]}`))
	options := sglangOptions
	options.StreamsToolCalls, options.ReasoningMarkers.Closing = true, "</think>"
	outcome := newChatRequest(t, `,"tools":[{"type":"function"}]`).runAttempt(t, newTestPool(t, options), server.URL)
	testutil.ExpectEqual(t, "finish reason", "tool_calls", requireSuccess(t, outcome).FinishReason)
}
