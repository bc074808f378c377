package engine

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func buildPrefillBody(templateArguments, rawContent string) string {
	return fmt.Sprintf(`{"model":"sim","chat_template_kwargs":%s,"continue_final_message":true,"add_generation_prompt":false,`+
		`"messages":[{"role":"user","content":"Hi"},{"role":"assistant","content":%s,"reasoning_content":"r"}]}`,
		templateArguments, rawContent)
}

func TestMessagesPrefillFollowsClosedReasoningOnSGLang(t *testing.T) {
	const enabled, disabled, messagesTrait = openai.ThinkingEnabledArguments, openai.ThinkingDisabledArguments, openai.TraitLenientLimit
	for _, testCase := range []struct {
		name                                    string
		engine                                  *adapter.Adapter
		traits                                  openai.Traits
		encoding, templateArguments, rawContent string
		// expected lists the final message's content and enable_thinking.
		expected string
	}{
		{"markers", adapter.SGLang, messagesTrait, "markers", enabled, `"A"`, `["<think>r</think>A",true]`},
		{"closing marker", adapter.SGLang, messagesTrait, "closing_marker", enabled, `"A"`, `["r</think>A",true]`},
		{"parts", adapter.SGLang, messagesTrait, "markers", enabled, `[{"type":"text","text":"A"},{"type":"text","text":"B"}]`,
			`[[{"type":"text","text":"<think>r</think>A"},{"type":"text","text":"B"}],true]`},
		{"unknown markers", adapter.SGLang, messagesTrait, "none", enabled, `"A"`, `["A",false]`},
		{"thinking disabled", adapter.SGLang, messagesTrait, "markers", disabled, `"A"`, `["A",false]`},
		{"the client's markers", adapter.SGLang, messagesTrait, "markers", enabled, `"<think>A"`, `["<think>A",true]`},
		{"chat request", adapter.SGLang, 0, "markers", enabled, `"A"`, `["A",true]`},
		{"vLLM", adapter.VLLM, messagesTrait, "markers", enabled, `"A"`, `["A",true]`},
	} {
		server := startScriptedServer(t, sendStream(encodeTokens(" b")+ending))
		state := newRequest(t, request.Endpoint_CHAT, buildPrefillBody(testCase.templateArguments, testCase.rawContent))
		state.Spec.Traits |= uint32(testCase.traits)
		pool := newTestPool(t, testOptions{Adapter: testCase.engine, ReasoningContinuation: testCase.encoding})
		requireSuccess(t, state.runAttempt(t, pool, server.URL))
		const path = "[messages.1.content,chat_template_kwargs.enable_thinking]"
		testutil.ExpectEqual(t, testCase.name, fmt.Sprint(gjson.Parse(testCase.expected).Value()),
			fmt.Sprint(gjson.Get(server.getLastBody(), path).Value()))
	}
}

func TestPrefillIsCountedAsSentOnSGLang(t *testing.T) {
	server, pool := startScriptedServer(t, sendStream(`{"count":7}`)), newTestPool(t, sglangOptions)
	tokenCount, _ := pool.CountPromptTokens(t.Context(), server.URL, pool.profile, []byte(buildPrefillBody(openai.ThinkingEnabledArguments, `"A"`)))
	testutil.ExpectEqual(t, "token count", 7, tokenCount)
	body := gjson.Parse(server.getLastBody())
	testutil.ExpectEqual(t, "content", "<think>r</think>A", body.Get("messages.1.content").Str)
	testutil.ExpectEqual(t, "add_generation_prompt, which /tokenize rejects", "", body.Get("add_generation_prompt").Raw)
}

func runMessagesRequest(t *testing.T, body string, handler http.HandlerFunc) (*testRequest, gjson.Result) {
	server, state := startScriptedServer(t, handler), newRequest(t, request.Endpoint_CHAT, body)
	state.Spec.Traits |= uint32(openai.TraitLenientLimit)
	requireSuccess(t, state.runAttempt(t, newTestPool(t, sglangOptions), server.URL))
	return state, gjson.Parse(server.getLastBody())
}

func TestMessagesPrefillDisablesReasoningParserOfSGLang(t *testing.T) {
	body := buildPrefillBody(openai.ThinkingEnabledArguments, `"A"`)
	_, sent := runMessagesRequest(t, body, sendStream(encodeTokens(" b")+ending))
	testutil.ExpectEqual(t, "separate_reasoning", "false", sent.Get("separate_reasoning").Raw)
}

func TestMessagesPrefillWithoutReasoningFollowsEmptyBlock(t *testing.T) {
	body := strings.Replace(buildPrefillBody(openai.ThinkingEnabledArguments, `"A"`), `,"reasoning_content":"r"`, "", 1)
	_, sent := runMessagesRequest(t, body, sendStream(encodeTokens(" b")+ending))
	testutil.ExpectEqual(t, "content", "<think>\n\n</think>\n\nA", sent.Get("messages.1.content").Str)
}

const bodyWithoutThinking = `{"model":"sim","messages":[{"role":"user","content":"Hi"}],"chat_template_kwargs":` +
	openai.ThinkingDisabledArguments + "}"

func TestMessagesWithoutThinkingKeepsQuotedMarker(t *testing.T) {
	for expected, events := range map[string]string{
		"|Use<think> now":           encodeTokens("Use") + encodeReasoning(" now"),
		"|Use<think> a b</think> c": encodeTokens("Use") + encodeReasoning(" a") + encodeReasoning(" b") + encodeTokens(" c"),
		"Hm|Hello":                  encodeReasoning("Hm") + encodeTokens("Hello"), // This model always reasons.
	} {
		state, _ := runMessagesRequest(t, bodyWithoutThinking, sendStream(events+ending))
		testutil.ExpectEqual(t, "reasoning and text", expected, state.getReasoning()+"|"+state.getText())
	}
}

// SGLang sends nothing for the two tokens of a quoted empty block, also to a direct call.
func TestMessagesWithoutThinkingKeepsQuotedEmptyBlock(t *testing.T) {
	events := encodeEvents(`{"choices":[{"delta":{"content":"Use"}}],"usage":{"completion_tokens":1}}`,
		`{"choices":[{"delta":{"content":" now"}}],"usage":{"completion_tokens":4}}`)
	state, _ := runMessagesRequest(t, bodyWithoutThinking, sendStream(events+ending))
	directText := fetchDirectText(t, startScriptedServer(t, sendStream(events+ending)).URL, state)
	testutil.ExpectEqual(t, "text", directText, state.getText())
}

// The template has already written an empty block, and SGLang labels the text after the quoted marker as reasoning.
func TestMessagesWithoutThinkingKeepsPromptAfterCutAtQuotedMarker(t *testing.T) {
	quoted := encodeEvents(`{"choices":[{"delta":{"reasoning_content":" now"}}],"usage":{"completion_tokens":2}}`)
	for _, options := range []testOptions{sglangOptions, {Adapter: adapter.SGLang}} {
		server := startScriptedServer(t, sendStream(quoted+ending))
		state := newRequest(t, request.Endpoint_CHAT, strings.Replace(bodyWithoutThinking, "{", `{"stream":true,`, 1))
		state.Spec.Traits |= uint32(openai.TraitLenientLimit)
		state.Append(request.Output{}.Append(request.TextEvent, []byte("Use")), 1, false)
		requireSuccess(t, state.runAttempt(t, newTestPool(t, options), server.URL))
		testutil.ExpectEqual(t, "prefix", "Use", gjson.Get(server.getLastBody(), "messages.1.content").Str)
		testutil.ExpectEqual(t, "text", "Use<think> now", state.getText())
		testutil.ExpectEqual(t, "pinned after the marker", true, state.pinned)
	}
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
	for _, arguments := range []string{`{"enable_thinking":true}`, `{"enable_thinking":true,"style":"brief"}`} {
		testutil.ExpectEqual(t, "reasoning and text with "+arguments, "| b", generateChannels(arguments))
	}
}
