package engine

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/testutil"
)

func TestStopStringEndsReplyInsideMixedChunk(t *testing.T) {
	const call = `"tool_calls":[{"function":{"name":"f","arguments":"{}"}}]`
	for fields, expected := range map[string]string{
		`"delta":{"content":"Ok. END",` + call + `}`:                              "Ok. ",
		`"delta":{"content":"Ok. END",` + call + `},"finish_reason":"tool_calls"`: "Ok. ",
		`"delta":{"reasoning":"Hm END",` + call + `}`:                             "Hm ",
		`"delta":{"reasoning":"Hm","content":"END"},"logprobs":{"a":1}`:           "Hm",
		`"delta":{"reasoning":"Hm END no","content":"Ok."},"logprobs":{"a":1}`:    "Hm ",
	} {
		server := startScriptedServer(t, sendStream(encodeEvents(`{"choices":[{`+fields+`}]}`)+ending))
		state := newChatRequest(t, `,"stop":"END"`)
		result := requireSuccess(t, state.runAttempt(t, newTestPool(t, Options{Adapter: adapter.VLLM}), server.URL))
		testutil.ExpectEqual(t, fields, expected+"/stop", state.formatEvents()+"/"+result.FinishReason)
	}
}

func TestVLLMReceivesStopStringThatMayBeMarkup(t *testing.T) {
	server := startScriptedServer(t, sendStream(encodeTokens("a")+ending))
	for _, stop := range []string{"<|im_start|>", "[INST]", ">\n\n"} {
		state := newChatRequest(t, fmt.Sprintf(`,"stop":%q`, stop))
		requireSuccess(t, state.runAttempt(t, newTestPool(t, Options{Adapter: adapter.VLLM}), server.URL))
		testutil.ExpectEqual(t, "stop", stop, gjson.Get(server.getLastBody(), "stop").Str)
	}
}

func TestMergedChunkThatEndsInSpaceIsNotCommitted(t *testing.T) {
	for _, count := range []int{1, 2 * maxHeldEventCount} {
		stream := encodeTokens("1")
		for index := range count {
			stream += encodeEvents(fmt.Sprintf(`{"choices":[{"delta":{"content":", "}}],"usage":{"completion_tokens":%d}}`, 3+2*index))
		}
		for _, engine := range []*adapter.Adapter{adapter.VLLM, adapter.Generic} {
			state, server := newChatRequest(t, ""), startScriptedServer(t, sendAndDisconnect(stream))
			state.runAttempt(t, newTestPool(t, Options{Adapter: engine}), server.URL)
			testutil.ExpectEqual(t, engine.Name+": committed text", "1", state.getText())
		}
	}
}

func TestCutShortlyBeforeBracketKeepsText(t *testing.T) {
	tokens := []string{"a", "b", "c", "d", "[", "1", "]", "e", "f", "\n\n", "[", "2", "]", "g", "h"}
	for _, mergesFirstTokens := range []bool{false, true} {
		for cutIndex := 1; cutIndex < len(tokens)-1; cutIndex++ {
			if tokens[cutIndex-1] == "\n\n" {
				continue
			}
			synctest.Test(t, func(t *testing.T) {
				engine := parsingEngine{tokens: tokens, hasLogprobs: true, mergesFirstTokens: mergesFirstTokens}
				engine.selectField = func(_, output string) string {
					return map[bool]string{false: "content"}[strings.HasPrefix(strings.TrimSpace(output), "[")]
				}
				state, outcome := engine.continueText(t, Options{Adapter: adapter.VLLM}, "", tokens[:cutIndex])
				requireSuccess(t, outcome)
				label := fmt.Sprintf("mergesFirstTokens=%t, cutIndex=%d", mergesFirstTokens, cutIndex)
				testutil.ExpectEqual(t, label, strings.Join(tokens, ""), state.getText())
			})
		}
	}
}
