package engine

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestVLLMThatRejectsCacheSaltServesCallers(t *testing.T) {
	const rejection = `{"object":"error","message":"Parameter 'cache_salt' is not supported by engine V0.","code":400}`
	reject := respondWith(http.StatusBadRequest, rejection)
	server := startScriptedServer(t, reject, reject, sendStream(encodeTokens("a")+ending))
	state := newChatRequest(t, "")
	state.Spec.Caller = "first"
	requireSuccess(t, state.runAttempt(t, newTestPool(t, Options{Adapter: adapter.VLLM}), server.URL))
	testutil.ExpectEqual(t, "first request has cache_salt", true, gjson.Get(server.getBodies()[0], "cache_salt").Exists())
	testutil.ExpectEqual(t, "last request has cache_salt", false, gjson.Get(server.getLastBody(), "cache_salt").Exists())
}

func TestProvokedErrorKeepsCacheSalt(t *testing.T) {
	reject := respondWith(http.StatusBadRequest, `{"message":"invalid input: 'cache_salt'"}`)
	accept := sendStream(encodeTokens("a") + ending)
	for _, engine := range []*adapter.Adapter{adapter.VLLM, adapter.Generic} {
		for fields, second := range map[string]http.HandlerFunc{"": accept, `,"cache_salt":"chosen"`: reject} {
			server, state := startScriptedServer(t, reject, second, accept), newChatRequest(t, fields)
			state.Spec.Caller = "first"
			outcome := state.runAttempt(t, newTestPool(t, Options{Adapter: engine}), server.URL)
			testutil.ExpectEqual(t, engine.Name+fields+": status", 400, outcome.Result.GetFailure().GetHttpStatus())
			for _, body := range server.getBodies() {
				testutil.ExpectEqual(t, engine.Name+fields+": length of cache_salt", 64, len(gjson.Get(body, "cache_salt").Str))
			}
		}
	}
}

func TestFailedConfirmationOfSaltRejectionIsNoClientError(t *testing.T) {
	reject := respondWith(http.StatusBadRequest, `{"message":"Parameter 'cache_salt' is not supported by engine V0."}`)
	for status, expected := range map[int]request.StopReason{
		http.StatusTooManyRequests:     request.StopReason_SERVER_BUSY,
		http.StatusServiceUnavailable:  request.StopReason_SERVER_BUSY,
		http.StatusInternalServerError: request.StopReason_SERVER_FAILED,
	} {
		server, state := startScriptedServer(t, reject, respondWith(status, `{"message":"Try again."}`)), newChatRequest(t, "")
		state.Spec.Caller = "first"
		outcome := state.runAttempt(t, newTestPool(t, Options{Adapter: adapter.VLLM}), server.URL)
		testutil.ExpectEqual(t, "stop reason after "+http.StatusText(status), expected, outcome.Reason)
		testutil.ExpectEqual(t, "last request has cache_salt", true, gjson.Get(server.getLastBody(), "cache_salt").Exists())
	}
}

func TestUnansweredConfirmationOfSaltRejectionIsNoClientError(t *testing.T) {
	handler := http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		if body, _ := io.ReadAll(httpRequest.Body); gjson.GetBytes(body, "max_tokens").Int() == 1 {
			<-httpRequest.Context().Done()
			return
		}
		respondWith(http.StatusBadRequest, `{"message":"Parameter 'cache_salt' is not supported by engine V0."}`)(writer, httpRequest)
	})
	synctest.Test(t, func(t *testing.T) {
		state := newChatRequest(t, "")
		state.Spec.Caller = "first"
		outcome := state.runAttempt(t, startVirtualPool(t, Options{Adapter: adapter.VLLM}, handler), virtualServer)
		testutil.ExpectEqual(t, "stop reason", request.StopReason_SERVER_FAILED, outcome.Reason)
	})
}

func TestLlamaCppSeparatesCachesOfCallers(t *testing.T) {
	server := startScriptedServer(t, sendStream(encodeTokens("a")+ending))
	for caller, expected := range map[string]string{"first": "false", request.AnonymousCaller: "true"} {
		state := newChatRequest(t, `,"cache_prompt":true`)
		state.Spec.Caller = caller
		requireSuccess(t, state.runAttempt(t, newTestPool(t, Options{Adapter: adapter.LlamaCpp}), server.URL))
		body := server.getLastBody()
		testutil.ExpectEqual(t, "cache_prompt of "+caller, expected, gjson.Get(body, "cache_prompt").Raw)
		testutil.ExpectEqual(t, "occurrences of cache_prompt", 1, strings.Count(body, "cache_prompt"))
	}
}
