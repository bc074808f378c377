package engine

import (
	"fmt"
	"net/http"
	"testing"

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
	testutil.ExpectEqual(t, "text", "{", generateOneHiddenToken(t, adapter.Generic))
}
