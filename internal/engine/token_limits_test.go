package engine

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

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
		{adapter.SGLang, adapter.TokenLimits{Maximum: 5}, "", "3"},
		{adapter.VLLM, adapter.TokenLimits{Default: 1}, "", ""},
	} {
		server, state := startScriptedServer(t, sendStream(encodeTokens(" c")+ending)), newChatRequest(t, testCase.fields)
		state.editProfile = func(server *profile.Profile) {
			server.DefaultTokenLimit, server.MaxTokenLimit = testCase.limits.Default, testCase.limits.Maximum
		}
		state.Append(request.Output{}.Append(request.TextEvent, []byte("a b")), 2, false)
		requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: testCase.engine}), server.URL))
		label := fmt.Sprint(testCase.engine.Name, testCase.limits, testCase.fields)
		testutil.ExpectEqual(t, label, testCase.expected, gjson.Get(server.getLastBody(), "max_tokens").Raw)
	}
}

func TestTokenLimitExcludesTokensThatStopStringWithheld(t *testing.T) {
	// The committed text has 2 tokens. The count includes withheld ones, or lacks those of a chunk that was divided.
	for _, committedCount := range []int{1, 8, 10} {
		server := startScriptedServer(t, sendStream(`{"usage":{"prompt_tokens":32}}`), sendStream(encodeTokens(" c")+ending))
		state := newChatRequest(t, `,"max_tokens":10,"stop":"<|endoftext|>"`)
		state.PromptTokenCount = 30
		state.Append(request.Output{}.Append(request.TextEvent, []byte("a b")), committedCount, false)
		result := requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
		testutil.ExpectEqual(t, "completion tokens", 3, result.Usage.CompletionTokenCount)
		testutil.ExpectEqual(t, "max_tokens", 8, gjson.Get(server.getLastBody(), "max_tokens").Int())
	}
}

func TestUsageExcludesWithheldTokensBeyondPromptSize(t *testing.T) {
	server := startScriptedServer(t, sendStream(`{"usage":{"prompt_tokens":7}}`), sendStream(encodeTokens(" c")+ending))
	state := newChatRequest(t, `,"stop":"<|endoftext|>"`)
	state.PromptTokenCount = 5
	state.Append(request.Output{}.Append(request.TextEvent, []byte("a b")), 10, false)
	result := requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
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
	state := newChatRequest(t, `,"max_tokens":10,"stop":"</think>"`) // A new leader has no PromptTokenCount.
	state.Append(request.Output{}.Append(request.TextEvent, []byte("a b")), 8, false)
	usage := requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL)).Usage
	testutil.ExpectEqual(t, "max_tokens", 8, gjson.Get(server.getLastBody(), "max_tokens").Int())
	testutil.ExpectEqual(t, "prompt tokens", 30, usage.PromptTokenCount)
	testutil.ExpectEqual(t, "completion tokens", 3, usage.CompletionTokenCount)
}

// Without the size of the prefix, the reply could end before its token limit.
func TestContinuationFailsIfPrefixCannotBeCounted(t *testing.T) {
	server := startScriptedServer(t, respondWith(http.StatusBadRequest, `{"message":"no"}`), sendStream(encodeTokens(" c")+ending))
	state := newChatRequest(t, `,"max_tokens":10,"stop":"<|endoftext|>"`)
	state.PromptTokenCount = 30
	state.Append(request.Output{}.Append(request.TextEvent, []byte("a b")), 8, false)
	requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
}
