//go:build external

package engine

import (
	"fmt"
	"testing"

	"lengthwise/internal/engine"
	"lengthwise/internal/testing/testutil"
)

// vLLM withholds the text of the last tokens for a stop string that it matches itself, and counts those tokens.
func TestTokenLimitOfCompletionIsExactWithWithheldText(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	body := []byte(`{"model":"tiny","temperature":0,"stream":true,"prompt":"Passage:\n",` +
		`"max_tokens":20,"stop":["[none]"]}`)
	uncut := tiny.generateReply(t, body, keepRunning)
	for eventCount := 1; eventCount <= 10; eventCount++ {
		t.Run(fmt.Sprint(eventCount), func(t *testing.T) {
			appendCount := 0
			cut := tiny.generateReply(t, body, func(*reply) bool { appendCount++; return appendCount%eventCount != 0 })
			expectSameContent(t, uncut, cut)
			testutil.ExpectEqual(t, "completion tokens", 20, cut.result.Usage.CompletionTokenCount)
		})
	}
}

// SGLang merges the tokens with which a stop string begins, as it merges any tokens under load.
func TestLineFeedsBesideCallsDoNotDependOnChunks(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	for replyName, stops := range map[string][]string{
		"text and tool": {" that.\n<tool_call>Z", "\n<tool_call>Z"},
		"tools":         {"\n\n<tool_call>Z", "</tool_call>\n<tool_call>Z", "\n<tool_call>Z"},
	} {
		const fields = withTools + `,"stream":true`
		expected := tiny.generateReply(t, tiny.buildChatBody(replyName, fields), keepRunning).getText()
		for _, stop := range stops {
			body := tiny.buildChatBody(replyName, fields+fmt.Sprintf(`,"stop":%q`, stop))
			if tiny.name != "sglang" { // The stop string changes these engines' own line feeds.
				expected = tiny.generateReply(t, body, keepRunning).getText()
			}
			for _, afterAppend := range []func(*reply) bool{keepRunning, preemptOnce, preemptAlways} {
				actual := tiny.generateReply(t, body, afterAppend).getText()
				testutil.ExpectEqual(t, fmt.Sprintf("text with stop=%q", stop), fmt.Sprintf("%q", expected),
					fmt.Sprintf("%q", actual))
			}
		}
	}
}

// vLLM's llama3_json parser removes a leading object from its stream, and sends the text after it.
func TestParserStateHidesNoStartOfUnstreamedAnswer(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	if tiny.name != "vllm" {
		t.Skip("only vLLM has that parser")
	}
	const prefill = `Half is \frac`
	trained := tiny.replies["brackets"]
	for _, fields := range []string{"", `,"stop":"ZZZ"`, `,"stop":"[none]"`} {
		body := fmt.Appendf(nil, `{"model":"tiny","temperature":0,"continue_final_message":true,`+
			`"add_generation_prompt":false,"messages":[{"role":"user","content":%q},`+
			`{"role":"assistant","content":%q}]%s}`,
			trained.Prompt, prefill, withoutThinking+fields)
		testutil.ExpectEqual(t, "text"+fields, trained.Content,
			prefill+tiny.generateReply(t, body, keepRunning).getText())
	}
}
