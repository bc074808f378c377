package engine

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestProvokedErrorKeepsCacheSalt(t *testing.T) {
	reject := respondWith(http.StatusBadRequest, `{"message":"invalid input: 'cache_salt'"}`)
	accept := sendStream(encodeTokens("a") + ending)
	for _, engine := range []*adapter.Adapter{adapter.VLLM, adapter.SGLang} {
		for fields, second := range map[string]http.HandlerFunc{"": accept, `,"cache_salt":"chosen"`: reject} {
			server, state := startScriptedServer(t, reject, second, accept), newChatRequest(t, fields)
			state.Spec.Caller = "first"
			outcome := state.runAttempt(t, newTestPool(t, testOptions{Adapter: engine}), server.URL)
			testutil.ExpectEqual(t, engine.Name+fields+": status", 400, outcome.Result.GetFailure().GetHttpStatus())
			for _, body := range server.getBodies() {
				testutil.ExpectEqual(t, engine.Name+fields+": length of cache_salt", 64, len(gjson.Get(body, "cache_salt").Str))
			}
		}
	}
}

func TestLlamaCppSeparatesCachesOfCallers(t *testing.T) {
	server := startScriptedServer(t, sendStream(encodeTokens("a")+ending))
	for caller, expected := range map[string]string{"first": "false", request.AnonymousCaller: "true"} {
		state := newChatRequest(t, `,"cache_prompt":true`)
		state.Spec.Caller = caller
		requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.LlamaCpp}), server.URL))
		body := server.getLastBody()
		testutil.ExpectEqual(t, "cache_prompt of "+caller, expected, gjson.Get(body, "cache_prompt").Raw)
		testutil.ExpectEqual(t, "occurrences of cache_prompt", 1, strings.Count(body, "cache_prompt"))
	}
}
