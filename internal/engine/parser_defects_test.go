package engine

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func generateOneHiddenToken(t *testing.T) string {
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
	requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
	return state.getText()
}

func TestHiddenAnswerOfOneTokenIsRestored(t *testing.T) {
	testutil.ExpectEqual(t, "text", "{", generateOneHiddenToken(t))
}

func TestUnstreamedCallHasNoDefectOfStreamingParser(t *testing.T) {
	var server *scriptedServer
	server = startScriptedServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		if gjson.Get(server.getLastBody(), "stream").Bool() { // The model has written the name after the arguments.
			writeAndFlush(writer, encodeCall(`{}, "name": "f"`)+ending)
		} else {
			writeAndFlush(writer, strings.Replace(callEvent, `"delta"`, `"finish_reason":"tool_calls","message"`, 1))
		}
	})
	const body = `{"model":"sim","messages":[{"role":"user","content":"Hi"}],"tools":[{"type":"function"}]}`
	state := newRequest(t, request.Endpoint_CHAT, body)
	requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
	testutil.ExpectEqual(t, "arguments", "{}", state.getArguments())
}
