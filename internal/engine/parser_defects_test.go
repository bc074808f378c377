package engine

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/testutil"
)

func generateOneHiddenToken(t *testing.T, engine *adapter.Adapter) string {
	var server *scriptedServer
	server = startScriptedServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		tokenIDs := "null"
		if gjson.Get(server.getLastBody(), "return_token_ids").Bool() {
			tokenIDs = "[1]"
		}
		const format = `{"choices":[{"token_ids":%s,"finish_reason":"length"}],"usage":{"completion_tokens":1}}`
		writeAndFlush(writer, encodeEvents(fmt.Sprintf(format, tokenIDs))+doneEvent)
	}, func(writer http.ResponseWriter, call *http.Request) {
		if call.URL.Path == "/detokenize" {
			writeAndFlush(writer, `{"prompt":"{"}`)
		} else {
			writeAndFlush(writer, `{"choices":[{"message":{"content":"{"},"finish_reason":"length"}]}`)
		}
	})
	state := newChatRequest(t, `,"max_tokens":1`)
	requireSuccess(t, state.runAttempt(t, newTestPool(t, Options{Adapter: engine}), server.URL))
	return state.getText()
}

func TestHiddenAnswerOfOneTokenIsRestored(t *testing.T) {
	testutil.ExpectEqual(t, "text", "{", generateOneHiddenToken(t, adapter.VLLM))
}

func TestHiddenAnswerOfOneTokenIsRestoredOnGenericServer(t *testing.T) {
	expectKnownDifference(t, "text", "{", generateOneHiddenToken(t, adapter.Generic))
}

func TestStopTokenInsideForcedCallEndsWithLength(t *testing.T) {
	stream := encodeEvents(`{"choices":[{"delta":{"tool_calls":[{"function":{"name":"f","arguments":"{\"a\":\"Lyon in\"}"}}]}}]}`,
		`{"choices":[{"finish_reason":"tool_calls","matched_stop":680}]}`, `{"sglext":{"output_ids":[[1,680]]}}`)
	server := startScriptedServer(t, sendStream(stream+doneEvent),
		sendStream(`{"text":"[{\"name\":\"f\",\"parameters\":{\"a\":\"Lyon in","tool_call_parser":"qwen","calls":[]}`))
	state := newChatRequest(t, `,"tools":[{"type":"function"}],"tool_choice":"required","stop_token_ids":[680]`)
	result := requireSuccess(t, state.runAttempt(t, newTestPool(t, sglangOptions), server.URL))
	expectKnownDifference(t, "finish reason", "length", result.FinishReason)
}

func TestOpeningMarkerInCallOfSeveralChoicesKeepsItsArguments(t *testing.T) {
	stream := encodeEvents(`{"choices":[{"delta":{"tool_calls":[{"function":{"name":"f","arguments":"{\"a\":\"a c\"}"}}]}}]}`) +
		stopEvent + encodeEvents(`{"choices":[{"index":1,"finish_reason":"stop"}]}`, `{"sglext":{"output_ids":[[1],[2]]}}`)
	const arguments = `{\"a\":\"a<think> b</think> c\"}`
	server := startScriptedServer(t, sendStream(stream+doneEvent), sendStream(`{"text":"<tool_call>`+arguments+
		`</tool_call>","tool_call_parser":"qwen","calls":[{"name":"f","parameters":"`+arguments+`"}]}`))
	state := newChatRequest(t, `,"tools":[{"type":"function"}],"n":2`)
	result := requireSuccess(t, state.runAttempt(t, newTestPool(t, sglangOptions), server.URL))
	isSafe := result.FinishReason == "length" || strings.Contains(state.formatEvents(), " b")
	expectKnownDifference(t, "the call is complete or not runnable", true, isSafe)
}

func TestMarkerQuotedInStreamedJSONSurvivesCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state, _ := continueUnderGrammar(t, true, "</think>", `{"`, "<think>", "</think>", `":1}`)
		expectKnownDifference(t, "text", `{"<think></think>":1}`, state.getText())
	})
}
