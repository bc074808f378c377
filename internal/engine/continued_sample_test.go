package engine

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func continueBeforeSampledCall(t *testing.T, engine *adapter.Adapter, fields string) (finishReason string, seeds []int64) {
	const callChunk = `{"choices":[{"delta":{"tool_calls":[{"function":{"name":"f","arguments":"{}"}}]}}],` +
		`"usage":{"completion_tokens":9}}`
	// The first draw is a call, and every independent draw after it ends the reply.
	pool := startVirtualPool(t, testOptions{Adapter: engine}, http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
		body, _ := io.ReadAll(call.Body)
		seed := cmp.Or(max(0, gjson.GetBytes(body, "seed").Int()), -int64(len(seeds)))
		switch seeds = append(seeds, seed); {
		case !gjson.GetBytes(body, "stream").Bool():
			writeAndFlush(writer, `{"choices":[{"finish_reason":"length","logprobs":{"content":[{"token":"<tool_call>"}]}}]}`)
		case seed == seeds[0]:
			writeAndFlush(writer, encodeEvents(callChunk)+ending)
		default:
			writeAndFlush(writer, ending)
		}
	}))
	state := newChatRequest(t, `,"tools":[{"type":"function"}]`+fields)
	state.Append(request.Output{}.Append(request.TextEvent, []byte("Let me check.")), 4, false)
	finishReason = requireSuccess(t, state.runAttempt(t, pool, virtualServer)).FinishReason
	return finishReason, seeds
}

func TestStartCheckKeepsProbabilityOfCall(t *testing.T) {
	for _, fields := range []string{"", `,"seed":null`, `,"seed":-1`, `,"seed":7`} {
		synctest.Test(t, func(t *testing.T) {
			finishReason, seeds := continueBeforeSampledCall(t, adapter.VLLM, fields)
			testutil.ExpectEqual(t, "finish reason"+fields, "tool_calls", finishReason)
			testutil.ExpectEqual(t, "the client's seed is kept", true, !strings.HasSuffix(fields, "7") || seeds[0] == 7)
		})
	}
}

func TestNewTurnAfterAssistantMessageIsPinned(t *testing.T) {
	const start = `{"model":"sim","stream":true,"messages":[{"role":"user","content":"Hi"},{"role":"assistant","content":"A"}]`
	server := startScriptedServer(t, sendStream(encodeTokens("a", " b")+ending))
	for _, engine := range []*adapter.Adapter{adapter.VLLM, adapter.SGLang, adapter.Generic, adapter.LlamaCpp} {
		for _, fields := range []string{"", `,"continue_final_message":true`} {
			pool, state := newTestPool(t, testOptions{Adapter: engine}), newRequest(t, request.Endpoint_CHAT, start+fields+"}")
			requireSuccess(t, state.runAttempt(t, pool, server.URL))
			isPinned := fields == "" && engine != adapter.LlamaCpp
			testutil.ExpectEqual(t, engine.Name+fields+": pinned", isPinned, state.pinned)
			testutil.ExpectEqual(t, engine.Name+fields+": pinned by its parameters", isPinned,
				interruption.NewRules(pool.profile, state.Spec).GetObstacle() == request.PinCauseParameters)
		}
	}
}

func TestCutBeforeBracketKeepsTextOnStrictServer(t *testing.T) {
	tokens := []string{"fox", "[", "1", "]", " jumps"}
	for _, field := range []string{"seed", "logprobs", "cache_salt"} {
		for _, hasLogprobs := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				engine := parsingEngine{tokens: tokens, hasLogprobs: hasLogprobs, selectField: hideLeadingBracket}
				rejection := fmt.Sprintf(`{"error":{"message":"Extra inputs","param":%q}}`, field)
				handler := func(writer http.ResponseWriter, call *http.Request) {
					body, _ := io.ReadAll(call.Body)
					if call.Body = io.NopCloser(strings.NewReader(string(body))); gjson.GetBytes(body, field).Exists() {
						respondWith(http.StatusBadRequest, rejection)(writer, call)
					} else {
						engine.ServeHTTP(writer, call)
					}
				}
				pool := startVirtualPool(t, testOptions{Adapter: adapter.VLLM}, http.HandlerFunc(handler))
				if field == "cache_salt" { // The probe finds that out.
					pool.profile.CacheIsolation = profile.IsolationNone
				}
				state := newChatRequest(t, "")
				state.Append(request.Output{}.Append(request.TextEvent, []byte(tokens[0])), 1, false)
				requireSuccess(t, state.runAttempt(t, pool, virtualServer))
				testutil.ExpectEqual(t, "text without "+field, strings.Join(tokens, ""), state.getText())
			})
		}
	}
}
