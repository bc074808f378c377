//go:build external

package engine

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine"
	"lengthwise/internal/openai"
	"lengthwise/internal/testing/testutil"
)

const (
	// tinyModelName is served at ENGINE_URL by the engine ENGINE_NAME, with a context of 256 tokens.
	tinyModelName = "tiny"

	withoutThinking = `,"chat_template_kwargs":{"enable_thinking":false}`
	cityParameters  = `{"type":"object","properties":{"city":{"type":"string"}}}`
	withTools       = `,"tools":[{"type":"function","function":{"name":"get_weather","parameters":` + cityParameters + `}},` +
		`{"type":"function","function":{"name":"get_time","parameters":` + cityParameters + `}}]`
	withSchema = `,"response_format":{"type":"json_schema","json_schema":{"name":"record","schema":{"type":"object",` +
		`"properties":{"city":{"type":"string"},"bridges":{"type":"integer"}},"required":["city","bridges"],"additionalProperties":false}}}`
)

// trainedReply is an entry of replies.json, which the tiny model recites.
type trainedReply struct{ Prompt, Reasoning, Content string }

type tinyEngine struct {
	name, url string
	pool      *describedPool
	replies   map[string]trainedReply
}

func connectTinyEngine(t *testing.T, options engine.Options) *tinyEngine {
	tiny := &tinyEngine{name: os.Getenv("ENGINE_NAME"), url: os.Getenv("ENGINE_URL")}
	if tiny.url == "" {
		t.Fatal("ENGINE_URL is not set; run .ci/run llamacpp vllm sglang")
	}
	data, err := os.ReadFile(cmp.Or(os.Getenv("ENGINE_REPLIES"), "replies.json"))
	if err == nil {
		err = json.Unmarshal(data, &tiny.replies)
	}
	if err != nil {
		t.Fatal(err)
	}
	options.Model = tinyModelName
	tiny.pool = startPool(t, tiny.url, options)
	return tiny
}

// buildChatBody takes further fields, each with a leading comma.
func (tiny *tinyEngine) buildChatBody(replyName, fields string) []byte {
	return fmt.Appendf(nil, `{"model":%q,"temperature":0,"messages":[{"role":"user","content":%s}]%s}`,
		tinyModelName, gjson.AppendJSONString(nil, tiny.replies[replyName].Prompt), fields)
}

func (tiny *tinyEngine) generateReply(t *testing.T, body []byte, afterAppend func(*reply) bool) *reply {
	return newReply(t, tiny.url, body, afterAppend).complete(t, tiny.pool, nil)
}

func TestCutAtEveryEventGivesExactReply(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	text, tools, schema := tiny.replies["text"], tiny.replies["tools"], tiny.replies["schema"]
	cutBefore := func(text, stop string) string { return strings.Split(text, stop)[0] }
	chat := func(replyName, fields string) []byte { return tiny.buildChatBody(replyName, `,"stream":true`+fields) }
	const legacy = `{"model":"tiny","temperature":0,"stream":true,"prompt":"Passage:\n"`
	const calls = `get_weather {"city": "Lyon in France"}; get_time {"city": "Lyon"}`
	testCases := []struct {
		name string
		body []byte
		// An empty expected value leaves only the comparison with the uncut reply.
		expectedReasoning, expectedText, expectedCalls string
		// minAttemptCount allows for engines that merge tokens when the machine is busy.
		minAttemptCount int
	}{
		{"plain text", chat("text", withoutThinking), "", text.Content, "", 15},
		{"stop string", chat("text", withoutThinking+`,"stop":["\nObservation:"]`), "", cutBefore(text.Content, "\nObservation:"), "", 15},
		{"stop string inside a token", chat("text", withoutThinking+`,"stop":["een tea"]`), "", cutBefore(text.Content, "een tea"), "", 10},
		{"stop string that does not occur", chat("text", withoutThinking+`,"stop":["ZZZ"]`), "", text.Content, "", 15},
		{"legacy stop string that does not occur", []byte(legacy + `,"max_tokens":100,"stop":"ZZZ","skip_special_tokens":false}`), "", text.Content, "", 15},
		{"token limit", chat("probe", `,"max_tokens":22`), tiny.replies["probe"].Reasoning, "", "", 5},
		{"reasoning", chat("text", ""), text.Reasoning, text.Content, "", 25},
		{"stop string in reasoning", chat("text", `,"stop":"keep it"`), cutBefore(text.Reasoning, "keep it"), "", "", 5},
		{"tool calls", chat("tools", withTools+withoutThinking), "", "", calls, 4},
		{"tool calls after reasoning", chat("tools", withTools), tools.Reasoning, "", calls, 6},
		{"tool call after text", chat("text and tool", withTools), "", "Let me check that.", `get_weather {"city": "Lyon"}`, 6},
		{"streamed schema", chat("schema", withSchema), schema.Reasoning, schema.Content, "", 6},
		{"unstreamed schema", tiny.buildChatBody("schema", withSchema), schema.Reasoning, schema.Content, "", 8},
		{"legacy", []byte(legacy + `,"max_tokens":100}`), "", text.Content, "", 15},
		{"legacy without max_tokens", []byte(legacy + `}`), "", "", "", 8},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			uncut, cut := tiny.generateReply(t, testCase.body, keepRunning), newReply(t, tiny.url, testCase.body, preemptAlways)
			cut.withheldCutCount = 3
			cut.complete(t, tiny.pool, nil)
			t.Logf("%d attempts, %v", cut.Number, cut.result.Usage)
			testutil.ExpectEqual(t, "at least the expected number of attempts", true, cut.Number >= testCase.minAttemptCount)
			expectSameReply(t, uncut, cut)
			isPinned := testCase.name == "streamed schema" && tiny.name != "llamacpp"
			testutil.ExpectEqual(t, "the uncut reply is pinned", isPinned, uncut.isPinned)
			// On SGLang, a continuation of the reasoning withholds the answer instead.
			testutil.ExpectEqual(t, "the cut reply is pinned", isPinned && tiny.name != "sglang", cut.isPinned)
			uncutText, uncutReasoning := openai.ExtractChannels(uncut.Output)
			for expected, actual := range map[string]string{testCase.expectedText: uncutText, testCase.expectedReasoning: uncutReasoning} {
				if expected != "" { // Engines differ in the line feeds beside the markers.
					testutil.ExpectEqual(t, "uncut channel", expected, strings.Trim(actual, "\n"))
				}
			}
			testutil.ExpectEqual(t, "uncut tool calls", testCase.expectedCalls, uncut.formatToolCalls())
		})
	}
}

func TestUsageIsExactAfterOneCutInReasoning(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	body := tiny.buildChatBody("probe", `,"stream":true`)
	expectSameReply(t, tiny.generateReply(t, body, keepRunning), tiny.generateReply(t, body, preemptOnce))
}

// TestServerTokenLimitCoversAllAttempts also runs against a server with a limit, with ENGINE_HAS_TOKEN_LIMIT set.
func TestServerTokenLimitCoversAllAttempts(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	for _, fields := range []string{"", `,"max_tokens":30`} {
		body := tiny.buildChatBody("probe", `,"stream":true`+fields)
		uncut, cut := tiny.generateReply(t, body, keepRunning), tiny.generateReply(t, body, preemptAlways)
		if expectSameReply(t, uncut, cut); fields == "" {
			isLimited := uncut.result.FinishReason == "length"
			testutil.ExpectEqual(t, "a limit ends the reply", os.Getenv("ENGINE_HAS_TOKEN_LIMIT") != "", isLimited)
		}
	}
}

func TestTokenLimitIsExactAfterLeaderChange(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	body := tiny.buildChatBody("text", `,"stream":true,"max_tokens":20,"stop":"<|endoftext|>"`+withoutThinking)
	cut := newReply(t, tiny.url, body, preemptOnce)
	cut.Number = 1
	tiny.pool.Generate(t.Context(), cut.Attempt, cut) // Its PromptTokenCount is lost with the leader.
	uncut := tiny.generateReply(t, body, keepRunning)
	expectSameReply(t, uncut, cut.complete(t, tiny.pool, nil))
}

func expectSameContent(t *testing.T, expected, actual *reply) {
	t.Helper()
	expectedText, expectedReasoning := openai.ExtractChannels(expected.Output)
	actualText, actualReasoning := openai.ExtractChannels(actual.Output)
	testutil.ExpectEqual(t, "reasoning", expectedReasoning, actualReasoning)
	testutil.ExpectEqual(t, "text", expectedText, actualText)
	testutil.ExpectEqual(t, "tool calls", expected.formatToolCalls(), actual.formatToolCalls())
	testutil.ExpectEqual(t, "failure", "", expected.result.GetFailure().GetMessage()+actual.result.GetFailure().GetMessage())
	testutil.ExpectEqual(t, "finish reason", expected.result.FinishReason, actual.result.FinishReason)
}

// expectSameReply also compares the prompt sizes, which differ if a template adds to a continuation's prompt.
func expectSameReply(t *testing.T, expected, actual *reply) {
	t.Helper()
	expectSameContent(t, expected, actual)
	countTokens := func(reply *reply) uint32 {
		return reply.PromptTokenCount + reply.result.GetUsage().GetCompletionTokenCount()
	}
	testutil.ExpectEqual(t, "total tokens", countTokens(expected), countTokens(actual))
	countReasoningTokens := func(reply *reply) int64 {
		return gjson.GetBytes(reply.result.GetUsage().GetDetails(), "completion_tokens_details.reasoning_tokens").Int()
	}
	// In a stream, vLLM counts the tokens of one character as one.
	if _, reasoning := openai.ExtractChannels(expected.Output); os.Getenv("ENGINE_NAME") != "vllm" ||
		utf8.RuneCountInString(reasoning) == len(reasoning) {
		testutil.ExpectEqual(t, "reasoning tokens", countReasoningTokens(expected), countReasoningTokens(actual))
	}
	testutil.ExpectEqual(t, "largest prompt without its prefix", expected.PromptTokenCount, slices.Max(actual.promptTokenCounts))
}

func TestHiddenReasoningIsRemovedByGateway(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	hidden := newReply(t, tiny.url, tiny.buildChatBody("text", `,"stream":true,"include_reasoning":false`), preemptAlways)
	hidden.withheldCutCount = 2
	text, reasoning := openai.ExtractChannels(hidden.complete(t, tiny.pool, nil).Output)
	testutil.ExpectEqual(t, "text", tiny.replies["text"].Content, strings.TrimLeft(text, "\n"))
	testutil.ExpectEqual(t, "reasoning", "", reasoning)
	testutil.ExpectEqual(t, "attempts", 3, hidden.Number)
}

func TestCutNearEndOfContextEndsWithLength(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	cut := tiny.generateReply(t, tiny.buildChatBody("long prompt", `,"stream":true`+withoutThinking), preemptAlways)
	t.Logf("%d attempts, %v", cut.Number, cut.result.Usage)
	testutil.ExpectEqual(t, "failure", "", cut.result.GetFailure().GetMessage())
	testutil.ExpectEqual(t, "finish reason", "length", cut.result.FinishReason)
	isPrefix := strings.HasPrefix(tiny.replies["long prompt"].Content, cut.getText())
	testutil.ExpectEqual(t, "a prefix of the reply", true, isPrefix)
	if tiny.name == "sglang" { // It would reject a continuation there, so the reply is not cut.
		expectSameReply(t, tiny.generateReply(t, cut.Spec.Body, keepRunning), cut)
	} else {
		testutil.ExpectEqual(t, "over 5 attempts", true, cut.Number > 5)
	}
}

func TestStreamIntervalMergesTokensOfLongReply(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{StreamInterval: 8})
	if tiny.name != "vllm" {
		t.Skip("only vLLM has stream_interval")
	}
	body := tiny.buildChatBody("text", `,"stream":true`)
	short, long := tiny.generateReply(t, body, keepRunning), newReply(t, tiny.url, body, preemptAlways)
	predictLongReply(long)
	long.complete(t, tiny.pool, nil)
	expectSameReply(t, short, long)
	merged := newReply(t, tiny.url, body, keepRunning)
	predictLongReply(merged)
	eventCount := len(slices.Collect(merged.complete(t, tiny.pool, nil).Output.Events()))
	if tokenCount := int(merged.result.Usage.CompletionTokenCount); eventCount > tokenCount/6 {
		t.Errorf("events for %d tokens: expected about one in 8, actual %d", tokenCount, eventCount)
	}
}

func TestNativePriorityPausesPinnedReply(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{UsesNativePriority: true})
	if tiny.name != "sglang" {
		t.Skip("only SGLang preempts by priority")
	}
	// The server runs one request at a time, so the short one can finish first only by pausing the long one.
	var shortRequest sync.WaitGroup
	finishOrder := make(chan string, 2)
	startShortRequest := sync.OnceFunc(func() {
		shortRequest.Go(func() {
			tiny.generateReply(t, tiny.buildChatBody("probe", `,"max_tokens":3`), keepRunning)
			finishOrder <- "short"
		})
	})
	long := newReply(t, tiny.url, tiny.buildChatBody("text", `,"stream":true,"presence_penalty":0.01,"ignore_eos":true`), func(*reply) bool {
		startShortRequest()
		return true
	})
	predictLongReply(long)
	long.complete(t, tiny.pool, nil)
	finishOrder <- "long"
	shortRequest.Wait()
	testutil.ExpectEqual(t, "first finished request", "short", <-finishOrder)
	testutil.ExpectEqual(t, "long reply starts with the trained text", true, strings.Contains(long.getText(), tiny.replies["text"].Content))
}
