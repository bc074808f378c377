//go:build external

package engine

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func (reply *reply) formatLogprobTokens() (text string) {
	for event := range reply.Output.Append(request.ChunkEvent, reply.result.FinalChunk).Events() {
		for _, token := range gjson.GetBytes(event.Data, "choices.0.logprobs.content.#.token").ForEach {
			text += token.Raw
		}
	}
	return strings.TrimSuffix(text, `""`) // llama.cpp reports the final token, which is empty, only as an attempt's first.
}

func TestParserStateSurvivesCutAtEveryEvent(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	for _, testCase := range []struct {
		name, replyName, fields string
		expectedPinned          bool
	}{
		{"brackets", "brackets", withoutThinking, false},
		{"brackets with tools", "brackets with tools", withTools + withoutThinking, false},
		{"brackets after reasoning", "brackets with tools", withTools, false},
		{"stop string that resembles markup", "brackets with tools", withTools + withoutThinking + `,"stop":"</a>"`, false},
		{"empty reasoning block", "empty reasoning", "", false},
		{"closing marker", "closing marker", withoutThinking, true},
		{"opening marker", "opening marker", "", true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			body := tiny.buildChatBody(testCase.replyName, `,"stream":true`+testCase.fields)
			uncut, cut := tiny.generateReply(t, body, keepRunning), tiny.generateReply(t, body, preemptAlways)
			t.Logf("%d attempts, %v", cut.Number, cut.result.Usage)
			testutil.ExpectEqual(t, "uncut text", tiny.replies[testCase.replyName].Content, strings.TrimLeft(uncut.getText(), "\n"))
			expectSameContent(t, uncut, cut)
			testutil.ExpectEqual(t, "pinned", testCase.expectedPinned, cut.isPinned)
		})
	}
}

func TestCutRepeatsNoLogprobs(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	body := tiny.buildChatBody("text", `,"stream":true,"logprobs":true`+withoutThinking)
	uncut, cut := tiny.generateReply(t, body, keepRunning), tiny.generateReply(t, body, preemptAlways)
	expectSameContent(t, uncut, cut)
	testutil.ExpectEqual(t, "logprob entries", uncut.formatLogprobTokens(), cut.formatLogprobTokens())
}

func TestParameterThatNeedsNoStreamIsServed(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	fields := map[string]string{"vllm": `,"prompt_logprobs":1`, "sglang": `,"return_token_ids":true`, "llamacpp": `,"logprobs":true`}
	actual := tiny.generateReply(t, tiny.buildChatBody("text and tool", withTools+fields[tiny.name]), keepRunning)
	testutil.ExpectEqual(t, "failure", "", actual.result.GetFailure().GetMessage())
	testutil.ExpectEqual(t, "text", "Let me check that.", strings.TrimSpace(actual.getText()))
	testutil.ExpectEqual(t, "calls", `get_weather {"city": "Lyon"}`, actual.formatToolCalls())
}

// SGLang merges the tokens with which a stop string begins, as it merges any tokens under load.
func TestTextInChunkWithCallIsRelayed(t *testing.T) {
	for _, streamsToolCalls := range []bool{false, true} {
		tiny := connectTinyEngine(t, engine.Options{StreamsToolCalls: streamsToolCalls})
		variants := []string{`,"stop":" that.\n<tool_call>Z"`, `,"stop":" that.\n<tool_call>Z"` + withoutThinking}
		if tiny.name == "sglang" {
			variants = append(variants, `,"stop":"Let me check that.\n<tool_call>Z"`)
		}
		for _, fields := range variants {
			body := tiny.buildChatBody("text and tool", withTools+`,"stream":true`+fields)
			actual := tiny.generateReply(t, body, keepRunning)
			testutil.ExpectEqual(t, "text", "Let me check that.", strings.TrimSpace(actual.getText()))
			testutil.ExpectEqual(t, "calls", `get_weather {"city": "Lyon"}`, actual.formatToolCalls())
			stored := string(actual.Output) + string(actual.result.FinalChunk)
			testutil.ExpectEqual(t, "the reply has token IDs", false, strings.Contains(stored, `_ids"`))
		}
		if tiny.name == "sglang" {
			body := tiny.buildChatBody("text and tool", withTools+`,"stream":true,"n":2`+variants[0])
			actual, secondText := tiny.generateReply(t, body, keepRunning), ""
			for event := range actual.Output.Events() {
				secondText += gjson.GetBytes(event.Data, "choices.#(index=1).delta.content").Str
			}
			for _, text := range []string{actual.getText(), secondText} {
				testutil.ExpectEqual(t, "text of one of two choices", "Let me check that.", strings.TrimSpace(text))
			}
		}
	}
}

// TestQuotedMarkerSurvivesCut needs SGLang with the model of quoting_replies.json.
func TestQuotedMarkerSurvivesCut(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	for name, fields := range map[string]string{"marker in reasoning": "", "quoted block": "", "marker in call": withTools} {
		t.Run(name, func(t *testing.T) {
			for _, stream := range []string{`,"stream":true`, "", `,"stream":true,"stop":"ZZZ"`} {
				body := tiny.buildChatBody(name, fields+stream)
				uncut := tiny.generateReply(t, body, keepRunning)
				testutil.ExpectEqual(t, "the uncut reply has the marker", true, strings.Contains(string(uncut.Output), "<think>"))
				expectSameReply(t, uncut, tiny.generateReply(t, body, preemptAlways))
				expectSameReply(t, uncut, tiny.generateReply(t, body, preemptOnce))
			}
		})
	}
}

// TestQuotedMarkerSurvivesCutBeforePinnedOutput needs the same model.
func TestQuotedMarkerSurvivesCutBeforePinnedOutput(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{StreamsToolCalls: true})
	buildSchema := func(value string) string {
		return `,"response_format":{"type":"json_schema","json_schema":{"name":"tag","schema":{"enum":["` + value + `"]}}}`
	}
	for _, testCase := range []struct{ name, replyName, fields string }{
		{"reasoning before a schema", "marker in reasoning", `,"stream":true` + buildSchema("a")},
		{"answer under a schema", "quoted block", buildSchema("a<think></think>b")},
		{"streamed answer under a schema", "quoted block", `,"stream":true,"logprobs":true` + buildSchema("a<think></think>b")},
		{"streamed call", "marker in call", `,"stream":true` + withTools},
		{"forced call", "marker in call", `,"stream":true,"tool_choice":"required"` +
			strings.ReplaceAll(withTools, cityParameters,
				`{"type":"object","properties":{"city":{"enum":["Lyon<think>"]}},"required":["city"]},"strict":true`)},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			body := tiny.buildChatBody(testCase.replyName, testCase.fields)
			uncut := tiny.generateReply(t, body, keepRunning)
			output := string(uncut.Output) + uncut.getText()
			testutil.ExpectEqual(t, "the uncut reply has the marker", true, strings.Contains(output, "<think>"))
			expectSameReply(t, uncut, tiny.generateReply(t, body, preemptAlways))
			expectSameReply(t, uncut, tiny.generateReply(t, body, preemptOnce))
		})
	}
}

// vLLM's llama3_json parser streams nothing of an answer that starts with a brace.
func TestParserStateHidesNoAnswer(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	for _, fields := range []string{withoutThinking, withoutThinking + withSchema, withSchema, withoutThinking + `,"logprobs":true`,
		withoutThinking + `,"stop":"[none]"`, `,"stop":"[none]"`} {
		for _, stream := range []string{"", `,"stream":true`} {
			actual := tiny.generateReply(t, tiny.buildChatBody("schema", fields+stream), keepRunning)
			testutil.ExpectEqual(t, "text"+fields+stream, tiny.replies["schema"].Content, strings.TrimSpace(actual.getText()))
		}
	}
}

func TestStopStringInsideCallLeavesItNotRunnable(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	body := tiny.buildChatBody("tools", withTools+`,"stream":true,"stop":["France","<ZZZ>"]`)
	testutil.ExpectEqual(t, "finish reason", "length", tiny.generateReply(t, body, keepRunning).result.FinishReason)
	if tiny.name == "sglang" {
		body = tiny.buildChatBody("tools", withTools+`,"stream":true,"stop":"get_time"`)
		testutil.ExpectEqual(t, "after a whole call", "tool_calls", tiny.generateReply(t, body, keepRunning).result.FinishReason)
	}
}
