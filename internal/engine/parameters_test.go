package engine

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestEngineSpecificParametersPreventPreemption(t *testing.T) {
	pool := newTestPool(t, testOptions{})
	for _, field := range []string{
		`"input_ids":[1,2]`, `"prompt_embeds":"AA=="`, `"return_prompt_token_ids":true`, `"n_cmpl":2`,
		`"repeat_penalty":1.1`, `"dry_multiplier":0.8`, `"reasoning_budget_tokens":9`, `"adaptive_target":0.5`,
	} {
		testutil.ExpectEqual(t, "CanPreempt with "+field, false, pool.canPreempt(newChatRequest(t, ","+field).Spec))
	}
}

func TestTokenLimitAliasCoversAllAttempts(t *testing.T) {
	server := startScriptedServer(t, sendAndDisconnect(encodeTokens("a", " b")))
	pool, state := newTestPool(t, testOptions{Adapter: adapter.LlamaCpp}), newChatRequest(t, `,"n_predict":2`)
	requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "finish reason", "length", requireSuccess(t, state.runAttempt(t, pool, server.URL)).FinishReason)
	testutil.ExpectEqual(t, "text", "a b", state.getText())
}

func TestParameterThatNeedsNoStreamIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := startVirtualPool(t, testOptions{}, http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
			if body, _ := io.ReadAll(call.Body); strings.Contains(string(body), `"stream`) {
				respondWith(http.StatusBadRequest, `{"message":"logprobs is not supported with tools + stream"}`)(writer, call)
				return
			}
			time.Sleep(5 * time.Minute)
			writeAndFlush(writer, `{"choices":[{"message":{"role":"assistant","content":"a b"},"logprobs":{"content":[{}]},`+
				`"finish_reason":"stop"}],"usage":{"prompt_tokens":3,"completion_tokens":2},"prompt_logprobs":[1]}`)
		}))
		state := newRequest(t, request.Endpoint_CHAT, `{"model":"sim","messages":[{"role":"user","content":"Hi"}]}`)
		result := requireSuccess(t, state.runAttempt(t, pool, virtualServer))
		testutil.ExpectEqual(t, "completion tokens", 2, result.Usage.CompletionTokenCount)
		testutil.ExpectEqual(t, "counts as started", true, state.withheldCounts[0] > 0)
		const expected = `{"choices":[{"index":0,"delta":{"content":"a b"},"logprobs":{"content":[{}]},"finish_reason":null}],` +
			`"prompt_logprobs":[1]}`
		testutil.ExpectEqual(t, "events", expected, state.formatEvents())
		testutil.ExpectEqual(t, "a stream is rejected", true, newChatRequest(t, "").runAttempt(t, pool, virtualServer).IsRejected)
	})
}

func TestCacheSaltSeparatesCallers(t *testing.T) {
	server := startScriptedServer(t, sendStream(encodeTokens("a")+ending))
	pool := newTestPool(t, testOptions{Adapter: adapter.VLLM})
	getSalt := func(caller, fields string) string {
		state := newChatRequest(t, fields)
		state.Spec.Caller = caller
		requireSuccess(t, state.runAttempt(t, pool, server.URL))
		return gjson.Get(server.getLastBody(), "cache_salt").Str
	}
	salt := getSalt("first", "")
	testutil.ExpectEqual(t, "salt of the same caller", salt, getSalt("first", ""))
	salts := map[string]bool{"": true, salt: true}
	for _, other := range []string{getSalt("first", `,"cache_salt":"a"`), getSalt("second", ""), getSalt("second", `,"cache_salt":"`+salt+`"`)} {
		salts[other] = true
	}
	testutil.ExpectEqual(t, "distinct salts", 5, len(salts))
	testutil.ExpectEqual(t, "salt without API keys", "a", getSalt(request.AnonymousCaller, `,"cache_salt":"a"`))
}

func TestCountedMessagesHaveBothReasoningFields(t *testing.T) {
	const body = `{"messages":[{"role":"assistant","reasoning_content":"a" },{"role":"user","content":"b"}]}`
	_, err := adapter.VLLM.CountPromptTokens([]byte(body), func(_ string, sent []byte) ([]byte, error) {
		testutil.ExpectEqual(t, "is valid JSON", true, gjson.ValidBytes(sent))
		testutil.ExpectEqual(t, "reasoning", `["a"]`, gjson.GetBytes(sent, "messages.#.reasoning").Raw)
		return []byte(`{"count":1}`), nil
	})
	testutil.ExpectEqual(t, "error", nil, err)
}
