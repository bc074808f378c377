package engine

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// startBodyServer passes each request's body to respond.
func startBodyServer(t *testing.T, respond func(body gjson.Result) http.HandlerFunc) *scriptedServer {
	var server *scriptedServer
	server = startScriptedServer(t, func(writer http.ResponseWriter, httpRequest *http.Request) {
		respond(gjson.Parse(server.getLastBody()))(writer, httpRequest)
	})
	return server
}

// llama.cpp takes every final assistant message for a prefill.
func TestResponseStartsNewTurnOnLlamaCppAsGenericServer(t *testing.T) {
	server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
		if body.Get("messages.@reverse.0.role").Str == "assistant" {
			return sendStream(encodeTokens(" there") + ending)
		}
		return sendStream(encodeTokens("Next") + ending)
	})
	const body = `{"model":"sim","stream":true,"messages":[{"role":"user","content":"Hi"},{"role":"assistant","content":"Hello"}]}`
	generateText := func(engine *adapter.Adapter) string {
		state := newRequest(t, request.Endpoint_CHAT, body)
		state.Spec.Traits |= uint32(openai.TraitNoPrefill)
		requireSuccess(t, state.runAttempt(t, newTestPool(t, Options{Adapter: engine}), server.URL))
		return state.getText()
	}
	testutil.ExpectEqual(t, "text with engine: llamacpp", "Next", generateText(adapter.LlamaCpp))
	expectKnownDifference(t, "text", "Next", generateText(adapter.Generic))
}

// With thinking enabled, SGLang's parser starts in reasoning unless the final message has the closing marker.
func TestMessagesPrefillWithOwnTemplateArgumentsContinuesAsText(t *testing.T) {
	server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
		if body.Get("chat_template_kwargs.enable_thinking").Bool() && body.Get("separate_reasoning").Raw != "false" &&
			!strings.Contains(body.Get("messages.1.content").Str, "</think>") {
			return sendStream(encodeReasoning(" b") + ending)
		}
		return sendStream(encodeTokens(" b") + ending)
	})
	generateChannels := func(templateArguments string) string {
		state := newRequest(t, request.Endpoint_CHAT, buildPrefillBody(templateArguments, `"A"`))
		state.Spec.Traits |= uint32(openai.TraitLenientLimit)
		requireSuccess(t, state.runAttempt(t, newTestPool(t, sglangOptions), server.URL))
		return state.getReasoning() + "|" + state.getText()
	}
	testutil.ExpectEqual(t, "reasoning and text with the gateway's arguments", "| b", generateChannels(openai.ThinkingEnabledArguments))
	expectKnownDifference(t, "reasoning and text", "| b", generateChannels(`{"enable_thinking":true}`))
}

// SGLang generates up to the end of its context, but rejects a prompt that leaves fewer than 6 tokens of it.
func TestCutNearEndOfContextLosesNoTokenOnSGLang(t *testing.T) {
	const promptTokenCount, contextLength, maxInputLength = 10, 20, 20 - 6
	server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
		inputLength := promptTokenCount + strings.Count(body.Get("messages.1.content").Str, " a")
		if inputLength > maxInputLength {
			return respondWith(http.StatusBadRequest, fmt.Sprintf(`{"message":"Input length (%d tokens) exceeds the maximum allowed `+
				`length (%[2]d tokens). This model's maximum context length is %[2]d tokens on this server."}`, inputLength, maxInputLength))
		}
		return sendStream(strings.Repeat(encodeTokens(" a"), contextLength-inputLength) +
			encodeEvents(`{"choices":[{"finish_reason":"length"}]}`) + doneEvent)
	})
	countTokensAfterCut := func(prefixTokenCount int) int {
		state := newChatRequest(t, "")
		state.Append(request.Output{}.Append(request.TextEvent, []byte(strings.Repeat(" a", prefixTokenCount))), prefixTokenCount, false)
		result := requireSuccess(t, state.runAttempt(t, newTestPool(t, sglangOptions), server.URL))
		testutil.ExpectEqual(t, "finish reason", "length", result.FinishReason)
		return strings.Count(state.getText(), " a")
	}
	testutil.ExpectEqual(t, "tokens after an earlier cut", 10, countTokensAfterCut(4))
	expectKnownDifference(t, "tokens", 10, countTokensAfterCut(5))
}

// The engine V0 rejects cache_salt, so equal prompts share a cache entry.
func TestVLLMThatRejectsCacheSaltSeparatesCaches(t *testing.T) {
	var cachedPrompts sync.Map
	var hitCount atomic.Int32
	server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
		if body.Get("cache_salt").Exists() {
			return respondWith(http.StatusBadRequest, `{"message":"Parameter 'cache_salt' is not supported by engine V0."}`)
		}
		if _, isCached := cachedPrompts.LoadOrStore(body.Get("messages").Raw, true); isCached && body.Get("stream").Bool() {
			hitCount.Add(1)
		}
		return sendStream(encodeTokens("a") + ending)
	})
	pool := newTestPool(t, Options{Adapter: adapter.VLLM})
	for _, caller := range []string{"first", "second"} {
		state := newChatRequest(t, "")
		state.Spec.Caller = caller
		hitCount.Store(0)
		state.runAttempt(t, pool, server.URL) // A refusal separates the callers too.
	}
	expectKnownDifference(t, "cache hits of the second caller", 0, hitCount.Load())
}

// SGLang drops a line feed that shares a chunk with the start of a call, and a cut shifts the boundaries of its chunks.
func TestCutKeepsLineFeedsBeforeCallOnSGLang(t *testing.T) {
	generateText := func(prefix string, chunks ...string) string {
		stream := encodeTokens(chunks...) + encodeEvents(callEvent) + stopEvent + encodeEvents(`{"sglext":{"output_ids":[[1]]}}`) + doneEvent
		remainder := "Check that."[len(prefix):]
		server := startScriptedServer(t, sendStream(stream), sendStream(fmt.Sprintf(`{"text":%q}`, remainder+"\n<tool_call>")),
			sendStream(`{"tool_call_parser":"qwen"}`), sendStream(fmt.Sprintf(`{"normal_text":%q,"calls":[{}]}`, strings.TrimSpace(remainder))))
		state := newChatRequest(t, `,"tools":[{"type":"function"}]`)
		if prefix != "" {
			state.Append(request.Output{}.Append(request.TextEvent, []byte(prefix)), 1, false)
		}
		requireSuccess(t, state.runAttempt(t, newTestPool(t, sglangOptions), server.URL))
		testutil.ExpectEqual(t, "text without line feeds", "Check that.", strings.TrimSpace(state.getText()))
		return state.getText()
	}
	uncutText, cutText := generateText("", "Check that."), generateText("Check", " that.\n")
	expectKnownDifference(t, "text", fmt.Sprintf("%q", uncutText), fmt.Sprintf("%q", cutText))
}
