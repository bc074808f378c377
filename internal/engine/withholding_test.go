package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/engine/probe"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

const (
	withSchema      = `,"response_format":{"type":"json_schema"}`
	toolCallsEnding = `data: {"choices":[{"index":0,"delta":{},"finish_reason":"tool_calls"}]}` + "\n\n" + doneEvent
)

func encodeToolCalls(calls ...string) (stream string) {
	for _, call := range calls {
		stream += encodeEvents(`{"choices":[{"index":0,"delta":{"tool_calls":[` + call + `]}}]}`)
	}
	return stream
}

// formatToolCalls returns the index and the text of each delta.
func (state *testRequest) formatToolCalls() string {
	var deltas []string
	for event := range state.Output.Events() {
		if call := gjson.GetBytes(event.Data, "choices.0.delta.tool_calls.0"); event.Kind == request.ChunkEvent && call.Exists() {
			deltas = append(deltas, call.Get("index").Raw+":"+call.Get("function.name").Str+call.Get("function.arguments").Str)
		}
	}
	return strings.Join(deltas, " ")
}

func TestToolCallIsGeneratedAgainAfterCut(t *testing.T) {
	server := startScriptedServer(t,
		sendAndDisconnect(encodeTokens("Let", " me", ".\n")+encodeToolCalls(`{"index":0,"id":"lost","function":{"name":"old"}}`)),
		sendStream(encodeTokens(".\n")+encodeToolCalls(`{"index":0,"id":"a","function":{"name":"new"}}`, `{"index":0,"function":{"arguments":"{}"}}`)+toolCallsEnding))
	pool, state := newTestPool(t, testOptions{}), newChatRequest(t, "")
	requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "committed events", "Let| me", state.formatEvents())
	testutil.ExpectEqual(t, "withheld tokens", 2, state.withheldCounts[len(state.withheldCounts)-1])
	outcome := state.runAttempt(t, pool, server.URL)
	testutil.ExpectEqual(t, "finish reason", "tool_calls", requireSuccess(t, outcome).FinishReason)
	testutil.ExpectEqual(t, "tokens that commit with the result", 3, outcome.FinalTokenCount)
	testutil.ExpectEqual(t, "text and calls", "Let me.\n/0:new 0:{}", state.getText()+"/"+state.formatToolCalls())
	testutil.ExpectEqual(t, "pinned", false, state.pinned)
}

func TestNewToolCallIDStartsNewCall(t *testing.T) {
	for _, index := range []string{`"index":0,`, ""} {
		stream := encodeToolCalls(
			`{`+index+`"id":"a","function":{"name":"get_weather"}}`, `{`+index+`"function":{"arguments":"{1}"}}`,
			`{`+index+`"id":"b","function":{"name":"get_time"}}`, `{`+index+`"function":{"arguments":"{2}"}}`)
		state := newChatRequest(t, "")
		requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{}), startScriptedServer(t, sendStream(stream+toolCallsEnding)).URL))
		testutil.ExpectEqual(t, "calls with "+index, "0:get_weather 0:{1} 1:get_time 1:{2}", state.formatToolCalls())
	}
}

func TestUnstreamedReplyThatCannotContinueRestarts(t *testing.T) {
	for fields, continuation := range map[string]string{withSchema: probe.ContinuationPrefill, `,"grammar":"g"`: probe.ContinuationPrefill, "": probe.ContinuationNone} {
		server := startScriptedServer(t, sendAndDisconnect(encodeTokens(`{"a":`, `1`)), sendStream(encodeTokens(`{"b":`, `2}`)+ending))
		pool := newTestPool(t, testOptions{Continuation: continuation, Adapter: adapter.VLLM})
		state := newRequest(t, request.Endpoint_CHAT, `{"model":"sim","messages":[{"role":"user","content":"Hi"}]`+fields+`}`)
		requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
		requireSuccess(t, state.runAttempt(t, pool, server.URL))
		testutil.ExpectEqual(t, "text with "+fields, `{"b":2}`, state.getText())
		testutil.ExpectEqual(t, "second request", server.getBodies()[0], server.getBodies()[1])
		testutil.ExpectEqual(t, "policy", interruption.Regenerate, interruption.DecideForRequest(pool.profile, state.Spec))
	}
}

func TestWithheldOutputIsBounded(t *testing.T) {
	server := startScriptedServer(t, sendStream(strings.Repeat(encodeToolCalls(`{"function":{"arguments":"0123456789"}}`), 100)))
	outcome := newChatRequest(t, "").runAttempt(t, newTestPool(t, testOptions{MaxOutputBytes: 1000}), server.URL)
	testutil.ExpectEqual(t, "error code", "output_too_large", outcome.Result.GetFailure().GetCode())
}

func TestHiddenReasoningIsProgressButNoOutput(t *testing.T) {
	const withLogprobs = `{"choices":[{"index":0,"delta":{"reasoning":"secret"},"logprobs":{"content":[{"token":"secret"}]}}]}`
	server := startScriptedServer(t, sendAndDisconnect(encodeReasoning("a", " b")),
		sendStream(encodeReasoning("c", " d")+encodeEvents(withLogprobs, `{"choices":[{"delta":{"reasoning":"e","content":"Yes"}}]}`)+ending))
	pool, state := newTestPool(t, testOptions{ReasoningContinuation: "field"}), newChatRequest(t, `,"include_reasoning":false`)
	requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "withheld tokens", 2, state.withheldCounts[len(state.withheldCounts)-1])
	testutil.ExpectEqual(t, "completion tokens", 4, requireSuccess(t, state.runAttempt(t, pool, server.URL)).Usage.CompletionTokenCount)
	testutil.ExpectEqual(t, "events", "Yes", state.formatEvents())
	testutil.ExpectEqual(t, "pinned", true, state.pinned)
	testutil.ExpectEqual(t, "the server is asked to hide it", false, strings.Contains(server.getBodies()[0], "include_reasoning"))
}

func TestOutputThatPinsReply(t *testing.T) {
	testCases := []struct {
		name, fields, stream string
		options              testOptions
		expectedPinned       bool
	}{
		{name: "reasoning and text", stream: encodeReasoning("a") + encodeTokens("b")},
		{name: "reasoning after text", stream: encodeTokens("b") + encodeReasoning("a"), expectedPinned: true},
		{name: "reasoning under a schema", fields: withSchema, stream: encodeReasoning("a") + encodeTokens("\n\n")},
		{name: "text under a schema", fields: withSchema, stream: encodeReasoning("a") + encodeTokens("{"), expectedPinned: true},
		{name: "text under a schema on llama.cpp", fields: withSchema, stream: encodeTokens("{"), options: testOptions{Adapter: adapter.LlamaCpp}},
		{name: "whitespace before a forced call", fields: `,"tool_choice":"required"`, stream: encodeTokens("\n") + encodeToolCalls(`{"id":"a"}`)},
		{name: "call with several choices", fields: `,"n":2`, stream: encodeToolCalls(`{"id":"a"}`), expectedPinned: true},
		{name: "unknown delta", stream: encodeDeltas("refusal", "No"), expectedPinned: true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			testCase.options.ReasoningContinuation = "field"
			pool, state := newTestPool(t, testCase.options), newChatRequest(t, testCase.fields)
			state.runAttempt(t, pool, startScriptedServer(t, sendAndDisconnect(testCase.stream)).URL)
			testutil.ExpectEqual(t, "pinned", testCase.expectedPinned, state.pinned)
			testutil.ExpectEqual(t, "resumable", true, state.pinned || pool.canResume(state.Spec, state.Output))
		})
	}
}

func TestHistoryDependentSamplingIsNotPreempted(t *testing.T) {
	for fields, expected := range map[string]string{
		`,"frequency_penalty":0,"presence_penalty":0.0,"repetition_penalty":1,"bad_words":[],"mirostat":null`: "true true true true",
		`,"frequency_penalty":1`: "false false false true", `,"presence_penalty":-0.5`: "false false false true",
		`,"repetition_penalty":1.1`: "false true false true", `,"thinking_token_budget":50`: "false false false false",
		`,"repetition_detection":{"min_count":3}`: "false false false false", withSchema: "false false false true",
	} {
		var actual []any
		for _, engine := range []*adapter.Adapter{adapter.Generic, adapter.VLLM, adapter.SGLang, adapter.LlamaCpp} {
			actual = append(actual, newTestPool(t, testOptions{Adapter: engine}).canPreempt(newChatRequest(t, fields).Spec))
		}
		testutil.ExpectEqual(t, "CanPreempt on generic, vLLM, SGLang and llama.cpp with "+fields, expected, fmt.Sprint(actual...))
	}
}
