//go:build external

package engine

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/engine"
	"lengthwise/internal/openai"
	"lengthwise/internal/testing/testutil"
)

func TestPromptCountEqualsUsage(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	for _, fields := range []string{"", withTools + withoutThinking} {
		body := tiny.buildChatBody("tools", fields+`,"stream":true,"max_tokens":2`)
		actual, _ := tiny.pool.CountPromptTokens(t.Context(), tiny.url, tiny.pool.profile, body)
		expected := tiny.generateReply(t, body, keepRunning).result.GetUsage().GetPromptTokenCount()
		testutil.ExpectEqual(t, "prompt tokens with "+fields, int(expected), actual)
	}
}

func TestOnlyPromptCanExceedContextUnderLenientLimit(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	tiny.replies["too long"] = trainedReply{Prompt: strings.Repeat(tiny.replies["long prompt"].Prompt, 2)}
	for name, expectedCode := range map[string]string{"text": "", "too long": openai.CodeContextExceeded} {
		reply := newReply(t, tiny.url, tiny.buildChatBody(name, `,"stream":true,"max_tokens":128000`), keepRunning)
		reply.Spec.Traits |= uint32(openai.TraitLenientLimit)
		testutil.ExpectEqual(t, name, expectedCode, reply.complete(t, tiny.pool, nil).result.GetFailure().GetCode())
	}
}

func TestEngineSpecificEndings(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	generate := func(name, fields string) *reply {
		return tiny.generateReply(t, tiny.buildChatBody(name, `,"stream":true`+fields), keepRunning)
	}
	finalChoice := gjson.GetBytes(generate("text", withoutThinking+`,"stop":"Menu"`).result.FinalChunk, "choices.0")
	testutil.ExpectEqual(t, "matched stop string", "Menu",
		cmp.Or(finalChoice.Get("stop_reason").Str, finalChoice.Get("matched_stop").Str))

	callTokenCount := int(generate("text and tool", withTools).result.GetUsage().GetCompletionTokenCount())
	truncated := generate("text and tool", withTools+fmt.Sprintf(`,"max_tokens":%d`, callTokenCount-6))
	testutil.ExpectEqual(t, "finish reason of "+truncated.formatToolCalls(), "length", truncated.result.FinishReason)

	if tiny.name == "llamacpp" {
		body := tiny.buildChatBody("text", `,"stream":true,"reasoning_format":"none"`)
		expectSameReply(t, tiny.generateReply(t, body, keepRunning), tiny.generateReply(t, body, preemptAlways))
	}
}

func TestMessagesPrefillWithThinkingContinuesAsText(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	trained := tiny.replies["text"]
	prefillText, remainder, _ := strings.Cut(trained.Content, " opens")
	body := fmt.Appendf(nil, `{"model":"tiny","temperature":0,"stream":true,"chat_template_kwargs":%s,`+
		`"continue_final_message":true,"add_generation_prompt":false,"messages":[{"role":"user","content":%s},`+
		`{"role":"assistant","reasoning_content":%s,"content":%s}]}`, openai.ThinkingEnabledArguments,
		jsonwrite.Quote(trained.Prompt), jsonwrite.Quote("\n"+trained.Reasoning+"\n"), jsonwrite.Quote(prefillText))
	promptTokenCount, _ := tiny.pool.CountPromptTokens(t.Context(), tiny.url, tiny.pool.profile, body)
	for _, afterAppend := range []func(*reply) bool{keepRunning, preemptOnce} {
		actual := newReply(t, tiny.url, body, afterAppend)
		actual.Spec.Traits |= uint32(openai.TraitLenientLimit)
		actual.complete(t, tiny.pool, nil)
		testutil.ExpectEqual(t, "text", " opens"+remainder, actual.getText())
		testutil.ExpectEqual(t, "prompt tokens", promptTokenCount, int(actual.result.GetUsage().GetPromptTokenCount()))
	}
}
