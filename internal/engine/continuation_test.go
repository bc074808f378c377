package engine

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
	"pgregory.net/rapid"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestInterruptedStreamContinuesAtNextToken(t *testing.T) {
	tokens := make([]string, 60)
	for index := range tokens {
		tokens[index] = fmt.Sprintf(" w%d", index+1)
	}
	start := roleEvent + encodeTokens(tokens[:40]...)
	testCases := map[string]http.HandlerFunc{
		"closed connection":    sendAndDisconnect(start),
		"cut inside an event":  sendAndDisconnect(start + strings.TrimSuffix(encodeTokens(" lost"), "\n\n")),
		"end of body":          sendStream(start),
		"DONE without finish":  sendStream(start + doneEvent),
		"error frame and DONE": sendStream(start + encodeEvents(`{"error":{"message":"engine died","code":500}}`) + doneEvent),
		"error frame with 400": sendStream(start + encodeEvents(`{"error":{"message":"engine died","code":400}}`) + doneEvent),
		"flat error frame":     sendStream(start + encodeEvents(`{"object":"error","message":"engine died"}`) + ending),
		"error line":           sendStream(start + "error: {\"message\":\"engine died\"}\n\n" + ending),
		"finish_reason abort":  sendStream(start + strings.Replace(ending, "stop", "abort", 1)),
		"malformed event":      sendStream(start + encodeEvents(`{"choices":[`) + encodeTokens(" gap") + ending),
	}
	for name, firstHandler := range testCases {
		t.Run(name, func(t *testing.T) {
			usage := encodeEvents(`{"choices":[],"usage":{"prompt_tokens":47,"completion_tokens":20,"total_tokens":67,"prompt_tokens_details":{"cached_tokens":46}}}`)
			server := startScriptedServer(t, firstHandler, sendStream(roleEvent+encodeTokens(tokens[40:]...)+stopEvent+usage+doneEvent))
			pool, state := newTestPool(t, testOptions{}), newChatRequest(t, `,"max_tokens":100`)
			requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
			result := requireSuccess(t, state.runAttempt(t, pool, server.URL))

			testutil.ExpectEqual(t, "events", strings.Join(tokens, "|"), state.formatEvents())
			continuation := gjson.Parse(server.getBodies()[1])
			testutil.ExpectEqual(t, "prefix", strings.Join(tokens[:40], ""), continuation.Get("messages.1.content").Str)
			testutil.ExpectEqual(t, "max_tokens", 60, continuation.Get("max_tokens").Int())
			testutil.ExpectEqual(t, "prompt tokens", 7, result.Usage.PromptTokenCount)
			testutil.ExpectEqual(t, "completion tokens", 60, result.Usage.CompletionTokenCount)
			testutil.ExpectEqual(t, "usage details without the request's own cache entry",
				`{"prompt_tokens_details":{"cached_tokens":0}}`, string(result.Usage.Details))
			testutil.ExpectEqual(t, "cached_tokens is estimated", true, result.Usage.IsCachedEstimated)
		})
	}
}

func TestCutNearWhitespaceOrStopString(t *testing.T) {
	longRun := slices.Repeat([]string{"E"}, maxHeldEventCount+1)
	testCases := []struct {
		name                         string
		first, second                []string
		expectedPrefix, expectedText string
	}{
		{"space is regenerated", []string{"one", " "}, []string{" two"}, "one", "one two"},
		{"token that ends in line feeds is regenerated", []string{"a", " b", ".\n\n"}, []string{".\n\n", "C"}, "a b", "a b.\n\nC"},
		{"final whitespace is kept", []string{"one"}, []string{" two", "\n"}, "one", "one two\n"},
		{"trailing spaces with a trimming template", []string{"one ", "two "}, []string{" three "}, "one two ", "one two three "},
		{"trailing spaces with a separate space", []string{"one "}, []string{" ", "two"}, "one ", "one two"},
		{"trailing spaces with an exact template", []string{"one ", "two "}, []string{"three "}, "one two ", "one two three "},
		{"partial stop is regenerated and matches", []string{"go", " E"}, []string{" E", "ND", " more"}, "go", "go "},
		{"partial stop is regenerated and does not match", []string{"go", " E"}, []string{" E", "ast"}, "go", "go East"},
		{"partial stop ends the reply", []string{"go"}, []string{" EN"}, "go", "go EN"},
		{"stop starts in committed text", longRun, []string{"N", "D", "x"}, strings.Join(longRun[1:], ""), strings.Join(longRun[1:], "")},
		{"line feed is withheld in text without spaces", []string{"第一段", "。\n"}, []string{"。\n", "\n", "第二段"}, "第一段", "第一段。\n\n第二段"},
		{"long whitespace is never committed", slices.Concat([]string{"a"}, slices.Repeat([]string{"\n"}, 40)), []string{"\n", "b"}, "a", "a\nb"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			server := startScriptedServer(t, sendAndDisconnect(encodeTokens(testCase.first...)), sendStream(encodeTokens(testCase.second...)+ending))
			pool, state := newTestPool(t, testOptions{}), newChatRequest(t, `,"stop":["END"]`)
			requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
			testutil.ExpectEqual(t, "committed text", testCase.expectedPrefix, state.getText())
			testutil.ExpectEqual(t, "finish reason", "stop", requireSuccess(t, state.runAttempt(t, pool, server.URL)).FinishReason)
			testutil.ExpectEqual(t, "text", testCase.expectedText, state.getText())
		})
	}
}

func TestOutputBufferReleasesOnlyExactPrefixes(t *testing.T) {
	vocabulary := rapid.SampledFrom([]string{" a", "b", " ", "\n", ".\n", "E", "N", " EN", "é"})
	rapid.Check(t, func(t *rapid.T) {
		tokens := append([]string{" start"}, rapid.SliceOfN(vocabulary, 0, maxHeldEventCount).Draw(t, "tokens")...)
		buffer := newOutputBuffer(&attemptPlan{adapter: adapter.Generic}, []string{"END"}, true)
		for _, token := range tokens {
			buffer.addEvent(outputEvent{Event: request.Event{Data: []byte(token)}, text: []byte(token), tokenCount: 1})
			events, tokenCount := buffer.getReleased()
			text := openai.ExtractText(events)
			if text != strings.Join(tokens[:tokenCount], "") || strings.ContainsAny(text[len(text)-1:], " \nE") || strings.HasSuffix(text, "EN") {
				t.Fatalf("released %q as %d tokens, expected whole tokens that end in neither whitespace nor a partial stop", text, tokenCount)
			}
		}
		buffer.releaseAll()
		if events, tokenCount := buffer.getReleased(); openai.ExtractText(events) != strings.Join(tokens, "") || tokenCount != len(tokens) {
			t.Fatalf("after releaseAll: expected %q, actual %q as %d tokens", tokens, openai.ExtractText(events), tokenCount)
		}
	})
}

func TestRunningCountEndsContinuationLocally(t *testing.T) {
	const chunk = `{"choices":[{"index":0,"delta":{"content":"%s"}}],"usage":{"prompt_tokens":3,"completion_tokens":%d}}`
	server := startScriptedServer(t, sendAndDisconnect(encodeEvents(fmt.Sprintf(chunk, "a b c", 3), fmt.Sprintf(chunk, " d e f g h i j", 10))))
	pool, state := newTestPool(t, testOptions{}), newChatRequest(t, `,"max_tokens":10`)
	requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
	result := requireSuccess(t, state.runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "finish reason", "length", result.FinishReason)
	testutil.ExpectEqual(t, "completion tokens", 10, result.Usage.CompletionTokenCount)
	testutil.ExpectEqual(t, "server requests", 1, len(server.getBodies()))
}

func TestStructuredReplyIsNeverContinued(t *testing.T) {
	server := startScriptedServer(t, sendAndDisconnect(encodeTokens(`{"name":`, `"Al`)))
	pool, state := newTestPool(t, testOptions{}), newChatRequest(t, `,"response_format":{"type":"json_schema"}`)
	requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "error code", "continuation_unsupported", state.runAttempt(t, pool, server.URL).Result.GetFailure().GetCode())
	testutil.ExpectEqual(t, "text", `{"name":"Al`, state.getText())
}
