package engine

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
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
		result := requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
		testutil.ExpectEqual(t, fields, expected+"/stop", state.formatEvents()+"/"+result.FinishReason)
	}
}

func TestVLLMReceivesStopStringThatMayBeMarkup(t *testing.T) {
	server := startScriptedServer(t, sendStream(encodeTokens("a")+ending))
	for _, stop := range []string{"<|im_start|>", "[INST]", ">\n\n"} {
		state := newChatRequest(t, fmt.Sprintf(`,"stop":%q`, stop))
		requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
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
			state.runAttempt(t, newTestPool(t, testOptions{Adapter: engine}), server.URL)
			testutil.ExpectEqual(t, engine.Name+": committed text", "1", state.getText())
		}
	}
}

// drawingEngine has a choice between "[" and "x" after "abc". Each draw differs from the last, unless they share a seed.
type drawingEngine struct {
	lastSeed  int64
	drawCount int
}

func (engine *drawingEngine) serveChat(writer http.ResponseWriter, call *http.Request, body gjson.Result) {
	if body.Get("messages.1.content").Str == "abc" {
		if seed := body.Get("seed").Int(); seed == 0 || seed != engine.lastSeed {
			engine.lastSeed, engine.drawCount = seed, engine.drawCount+1
		}
	}
	tokens := []string{"a", "b", "c", "x", "1", "]", "d"}
	if engine.drawCount%2 == 1 && engine.drawCount > 1 || strings.Contains(body.Get("messages.1.content").Str, "[") {
		tokens[3] = "["
	}
	parser := parsingEngine{tokens: tokens, hasLogprobs: true, hasMessage: true, mergesFirstTokens: true, selectField: hideLeadingBracket}
	parser.ServeHTTP(writer, call)
}

func hideLeadingBracket(_, output string) string {
	return map[bool]string{false: "content"}[strings.HasPrefix(strings.TrimSpace(output), "[")]
}

func TestUncheckedContinuationRepeatsItsSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var engine drawingEngine
		handler := func(writer http.ResponseWriter, call *http.Request) {
			body, _ := io.ReadAll(call.Body)
			call.Body = io.NopCloser(bytes.NewReader(body))
			engine.serveChat(writer, call, gjson.ParseBytes(body))
		}
		pool, state := startVirtualPool(t, testOptions{Adapter: adapter.VLLM}, http.HandlerFunc(handler)), newChatRequest(t, "")
		state.Append(request.Output{}.Append(request.TextEvent, []byte("abc")), 3, false)
		requireSuccess(t, state.runAttempt(t, pool, virtualServer))
		testutil.ExpectEqual(t, "text", "abcx1]d", state.getText())
	})
}

func TestCutShortlyBeforeBracketKeepsText(t *testing.T) {
	tokens := []string{"a", "b", "c", "d", "[", "1", "]", "e", "f", "\n\n", "[", "2", "]", "g", " ", "3", " ", "4", "[", "5", "]", "h", "i"}
	for _, testCase := range []struct {
		engine                        *adapter.Adapter
		mergesFirstTokens, hasMessage bool
	}{
		{adapter.VLLM, false, false}, {adapter.VLLM, true, false}, {adapter.VLLM, true, true},
	} {
		for cutIndex := 1; cutIndex < len(tokens)-1; cutIndex++ {
			if isBlank([]byte(tokens[cutIndex-1])) {
				continue
			}
			synctest.Test(t, func(t *testing.T) {
				engine := parsingEngine{
					tokens: tokens, selectField: hideLeadingBracket, mergesFirstTokens: testCase.mergesFirstTokens,
					hasLogprobs: true, hasMessage: testCase.hasMessage,
				}
				state, outcome := engine.continueText(t, testOptions{Adapter: testCase.engine}, "", tokens[:cutIndex])
				requireSuccess(t, outcome)
				label := fmt.Sprintf("%s, mergesFirstTokens=%t, hasMessage=%t, cutIndex=%d",
					testCase.engine.Name, testCase.mergesFirstTokens, testCase.hasMessage, cutIndex)
				testutil.ExpectEqual(t, label, strings.Join(tokens, ""), state.getText())
			})
		}
	}
}
