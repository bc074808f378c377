package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestStopStringIsRemovedByGateway(t *testing.T) {
	const counted = `{"choices":[{"index":0,"delta":{"content":"%s"}}],"usage":{"prompt_tokens":3,"completion_tokens":%d}}`
	longStop := strings.Repeat("a b ", 20) + "!"
	testCases := []struct {
		name, stop, stream, expected string
		expectedTokenCount           uint32
		isInterrupted                bool
	}{
		{"in the finish chunk", "END", encodeTokens("go", " E") + encodeEvents(`{"choices":[{"delta":{"content":"ND"},"finish_reason":"stop","stop_reason":"END"}]}`) + doneEvent, "/go ", 3, false},
		{"before a cut", "END", encodeTokens("go", "END"), "/go", 2, false},
		{"that the server ignores", "END", encodeEvents(fmt.Sprintf(counted, "a", 1), fmt.Sprintf(counted, " b", 2), fmt.Sprintf(counted, "END", 3), fmt.Sprintf(counted, "c", 4)), "/a b", 3, true},
		{"of many tokens", longStop, encodeTokens("go") + encodeTokens(strings.Split(longStop, "")...) + ending, "/go", 82, false},
		{"at the end of reasoning", "END", encodeReasoning("hm", " E", "ND") + ending, "hm /", 3, false},
		{"in a chunk with logprobs", "END", encodeEvents(`{"choices":[{"delta":{"content":"goEND"},"logprobs":{"a":1}}]}`) + ending, "/go", 1, false},
		{"in a reasoning chunk", "END", encodeEvents(`{"choices":[{"delta":{"reasoning":"hmEND"},"logprobs":{"a":1}}]}`) + ending, "hm/", 1, false},
		{"after reasoning that has it", "END", encodeReasoning("END", " no") + encodeTokens("go", "END") + ending, "END no/go", 4, false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			state := newChatRequest(t, `,"stop":"`+testCase.stop+`"`)
			outcome := state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.SGLang}), startScriptedServer(t, sendStream(testCase.stream)).URL)
			result := requireSuccess(t, outcome)
			testutil.ExpectEqual(t, "reasoning and text", testCase.expected, state.getReasoning()+"/"+state.getText())
			testutil.ExpectEqual(t, "stop reason", testCase.stop, gjson.GetBytes(result.FinalChunk, "choices.0.stop_reason").Str)
			testutil.ExpectEqual(t, "completion tokens", testCase.expectedTokenCount, result.Usage.CompletionTokenCount)
			testutil.ExpectEqual(t, "interrupted", testCase.isInterrupted, outcome.Interrupted)
		})
	}
}

// A generic server may be vLLM behind a proxy.
func TestGatewayAloneMatchesStopStringsOnVLLM(t *testing.T) {
	for _, selected := range []*adapter.Adapter{adapter.VLLM, adapter.Generic} {
		t.Run(selected.Name, func(t *testing.T) { checkGatewayAloneMatchesStopStrings(t, selected) })
	}
}

func checkGatewayAloneMatchesStopStrings(t *testing.T, selected *adapter.Adapter) {
	testCases := []struct {
		name, stop, stream, expected string
		isSent, isInterrupted        bool
	}{
		{"in text", "END", encodeTokens("go", " E", "ND") + ending, "/go ", false, true},
		{"in reasoning", "END", encodeReasoning("hm", "END", " no") + encodeTokens("go") + ending, "hm/", false, true},
		{"in reasoning that shares a chunk with text", "END",
			encodeEvents(`{"choices":[{"delta":{"reasoning":"hmEND","content":"go"}}]}`) + ending, "hm/", false, true},
		{"at the token limit", "END", encodeEvents(`{"choices":[{"delta":{"content":"goEND"},"finish_reason":"length"}]}`) + doneEvent,
			"/go", false, false},
		{"that does not occur", "END", encodeTokens("go", " E") + ending, "/go E", false, false},
		{"that is a reasoning marker", "</think>", encodeReasoning("hm") + ending, "hm/", true, false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			server := startScriptedServer(t, sendStream(testCase.stream))
			state := newChatRequest(t, `,"stop":"`+testCase.stop+`"`)
			outcome := state.runAttempt(t, newTestPool(t, testOptions{Adapter: selected}), server.URL)
			testutil.ExpectEqual(t, "finish reason", "stop", requireSuccess(t, outcome).FinishReason)
			testutil.ExpectEqual(t, "reasoning and text", testCase.expected, state.getReasoning()+"/"+state.getText())
			testutil.ExpectEqual(t, "interrupted", testCase.isInterrupted, outcome.Interrupted)
			body := gjson.Parse(server.getLastBody())
			testutil.ExpectEqual(t, "stop is sent", testCase.isSent, body.Get("stop").Exists())
			testutil.ExpectEqual(t, "include_stop_str_in_output is sent", false, body.Get("include_stop_str_in_output").Exists())
		})
	}
}

func TestTokenThatStopStringMayHaveCutIsNotCommitted(t *testing.T) {
	state := newChatRequest(t, `,"stop":"een tea"`)
	state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.LlamaCpp}), startScriptedServer(t, sendAndDisconnect(encodeTokens("a", " Gr"))).URL)
	testutil.ExpectEqual(t, "committed text", "a", state.getText())
}

func TestLegacyContinuationKeepsGeneratedWhitespace(t *testing.T) {
	for _, tokens := range [][2][]string{{{"第一段", "。\n"}, {"\n", "第二段"}}, {{"```", "python\n"}, {"\n", "import"}}} {
		server := startScriptedServer(t, sendAndDisconnect(encodeTokens(tokens[0]...)), sendStream(encodeTokens(tokens[1]...)+ending))
		pool, state := newTestPool(t, testOptions{}), newRequest(t, request.Endpoint_COMPLETIONS, `{"model":"sim","prompt":"Hi"}`)
		requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
		requireSuccess(t, state.runAttempt(t, pool, server.URL))
		testutil.ExpectEqual(t, "text", strings.Join(tokens[0], "")+strings.Join(tokens[1], ""), state.getText())
	}
}
