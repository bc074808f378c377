package engine

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// startLimitedServer answers the gateway's queries as vLLM and llama.cpp do, with a context of 100 tokens.
func startLimitedServer(t *testing.T, limits adapter.TokenLimits) (server *scriptedServer) {
	server = startScriptedServer(t, func(writer http.ResponseWriter, call *http.Request) {
		switch body := gjson.Parse(server.getLastBody()); {
		case call.URL.Path == adapter.ModelsPath:
			writeAndFlush(writer, `{"data":[{"max_model_len":100}]}`)
		case call.URL.Path == "/completion":
			fmt.Fprintf(writer, `{"generation_settings/n_predict":%d}`, cmp.Or(limits.Default, -1))
		case body.Get("min_tokens").Exists():
			room := 99 - len(body.Get("messages.0.content").Str)
			limit := min(room, cmp.Or(int(body.Get("max_tokens").Int()), limits.Default, room), cmp.Or(limits.Maximum, room))
			writer.WriteHeader(http.StatusBadRequest)
			fmt.Fprintf(writer, `{"error":{"message":"min_tokens must be less than or equal to max_tokens=%d, got 9."}}`, limit)
		default:
			writeAndFlush(writer, encodeTokens(" c")+ending)
		}
	})
	return server
}

func TestDefaultTokenLimitCoversAllAttempts(t *testing.T) {
	for _, testCase := range []struct {
		engine *adapter.Adapter
		limits adapter.TokenLimits
		// expected is the max_tokens after a prefix of 2 tokens.
		fields, expected string
	}{
		{adapter.LlamaCpp, adapter.TokenLimits{Default: 5}, "", "3"},
		{adapter.LlamaCpp, adapter.TokenLimits{Default: 5}, `,"max_tokens":-1`, "3"},
		{adapter.LlamaCpp, adapter.TokenLimits{}, "", ""},
		{adapter.VLLM, adapter.TokenLimits{}, "", ""},
		{adapter.VLLM, adapter.TokenLimits{Default: 5}, "", "3"},
		{adapter.VLLM, adapter.TokenLimits{Default: 5}, `,"max_tokens":9`, "7"},
		{adapter.VLLM, adapter.TokenLimits{Default: 5, Maximum: 5}, `,"max_completion_tokens":9`, "3"},
		{adapter.VLLM, adapter.TokenLimits{Default: 1}, "", ""},
	} {
		server, pool := startLimitedServer(t, testCase.limits), newTestPool(t, Options{Adapter: testCase.engine})
		continueReply := func() (requestCount int) {
			state := newChatRequest(t, testCase.fields)
			state.asksForTokenLimits = true
			state.Append(request.Output{}.Append(request.TextEvent, []byte("a b")), 2, false)
			requireSuccess(t, state.runAttempt(t, pool, server.URL))
			label := fmt.Sprint(testCase.engine.Name, testCase.limits, testCase.fields)
			testutil.ExpectEqual(t, label, testCase.expected, gjson.Get(server.getLastBody(), "max_tokens").Raw)
			return len(server.getBodies())
		}
		testutil.ExpectEqual(t, "requests after a second continuation", continueReply()+1, continueReply())
	}
}

func TestFailedQueryForTokenLimitFailsNoContinuation(t *testing.T) {
	for _, answerQuery := range []http.HandlerFunc{
		respondWith(http.StatusBadGateway, ""), func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		server := startScriptedServer(t, answerQuery, sendStream(encodeTokens(" b")+ending))
		pool, state := newTestPool(t, Options{Adapter: adapter.LlamaCpp}), newChatRequest(t, "")
		state.asksForTokenLimits = true
		state.Append(request.Output{}.Append(request.TextEvent, []byte("a")), 1, false)
		requireSuccess(t, state.runAttempt(t, pool, server.URL))
		_, isKnown := pool.records.getTokenLimits(server.URL)
		testutil.ExpectEqual(t, "the limits count as known", false, isKnown)
	}
}

func TestTokenLimitExcludesTokensThatStopStringWithheld(t *testing.T) {
	// The committed text has 2 tokens, and the count includes those that the server has withheld.
	for _, committedCount := range []int{8, 10} {
		server := startScriptedServer(t, sendStream(`{"usage":{"prompt_tokens":32}}`), sendStream(encodeTokens(" c")+ending))
		state := newChatRequest(t, `,"max_tokens":10,"stop":"<|endoftext|>"`)
		state.PromptTokenCount = 30
		state.Append(request.Output{}.Append(request.TextEvent, []byte("a b")), committedCount, false)
		result := requireSuccess(t, state.runAttempt(t, newTestPool(t, Options{Adapter: adapter.VLLM}), server.URL))
		testutil.ExpectEqual(t, "completion tokens", 3, result.Usage.CompletionTokenCount)
		testutil.ExpectEqual(t, "max_tokens", 8, gjson.Get(server.getLastBody(), "max_tokens").Int())
	}
}

func TestUsageExcludesWithheldTokensBeyondPromptSize(t *testing.T) {
	server := startScriptedServer(t, sendStream(`{"usage":{"prompt_tokens":7}}`), sendStream(encodeTokens(" c")+ending))
	state := newChatRequest(t, `,"stop":"<|endoftext|>"`)
	state.PromptTokenCount = 5
	state.Append(request.Output{}.Append(request.TextEvent, []byte("a b")), 10, false)
	result := requireSuccess(t, state.runAttempt(t, newTestPool(t, Options{Adapter: adapter.VLLM}), server.URL))
	testutil.ExpectEqual(t, "completion tokens", 3, result.Usage.CompletionTokenCount)
}

func TestTokenLimitExcludesWithheldTokensWithoutOriginalPromptSize(t *testing.T) {
	var server *scriptedServer
	server = startScriptedServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		if body := gjson.Parse(server.getLastBody()); body.Get("stream").Bool() {
			writeAndFlush(writer, encodeTokens(" c")+ending)
		} else {
			fmt.Fprintf(writer, `{"usage":{"prompt_tokens":%d}}`, 30+len(strings.Fields(body.Get("messages.1.content").Str)))
		}
	})
	// A new leader has no PromptTokenCount, and that of a generic server may be another engine's.
	for engine, promptTokenCount := range map[*adapter.Adapter]uint32{adapter.VLLM: 0, adapter.Generic: 27} {
		state := newChatRequest(t, `,"max_tokens":10,"stop":"</think>"`)
		state.PromptTokenCount = promptTokenCount
		state.Append(request.Output{}.Append(request.TextEvent, []byte("a b")), 8, false)
		usage := requireSuccess(t, state.runAttempt(t, newTestPool(t, Options{Adapter: engine}), server.URL)).Usage
		testutil.ExpectEqual(t, engine.Name+": max_tokens", 8, gjson.Get(server.getLastBody(), "max_tokens").Int())
		testutil.ExpectEqual(t, engine.Name+": prompt tokens", cmp.Or(promptTokenCount, 30), usage.PromptTokenCount)
		testutil.ExpectEqual(t, engine.Name+": completion tokens", 3, usage.CompletionTokenCount)
	}
}
