package engine

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

var sglangOptions = testOptions{Adapter: adapter.SGLang, ReasoningContinuation: string(adapter.EncodingMarkers)}

// serveLikeSGLang continues tokens with SGLang's stop strings, and its parser's removal of the first opening marker.
func serveLikeSGLang(tokens []string) http.HandlerFunc {
	return func(writer http.ResponseWriter, call *http.Request) {
		data, _ := io.ReadAll(call.Body)
		body, remaining, ending := gjson.ParseBytes(data), tokens, `"finish_reason":"stop"`
		prefix := body.Get("messages.1.content").Str
		for strings.Join(tokens[:len(tokens)-len(remaining)], "") != prefix {
			remaining = remaining[1:]
		}
		removesMarker := body.Get("separate_reasoning").Type != gjson.False
		isReasoning, count := removesMarker && !strings.Contains(prefix, "</think>"), 0
		writeChoice := func(fields string) {
			writeAndFlush(writer, encodeEvents(fmt.Sprintf(`{"choices":[{%s}],"usage":{"completion_tokens":%d}}`, fields, count)))
		}
		for _, token := range remaining {
			if count++; slices.ContainsFunc(body.Get("stop").Array(), func(stop gjson.Result) bool { return stop.Str == token }) {
				ending += fmt.Sprintf(`,"matched_stop":%q`, token)
				break
			}
			logprobs := ""
			if body.Get("logprobs").Bool() {
				logprobs = fmt.Sprintf(`,"logprobs":{"content":[{"token":%q}]}`, token)
			}
			switch {
			case token == "<think>" && removesMarker:
				isReasoning, removesMarker = true, false
			case token == "</think>" && isReasoning:
				isReasoning = false
			case isReasoning:
				writeChoice(fmt.Sprintf(`"delta":{"reasoning_content":%q}`, token) + logprobs)
			default:
				writeChoice(fmt.Sprintf(`"delta":{"content":%q}`, token) + logprobs)
			}
		}
		writeChoice(ending)
		writeAndFlush(writer, doneEvent)
	}
}

// expectSameAfterEveryCut takes the tokens of the reasoning and of the answer.
func expectSameAfterEveryCut(t *testing.T, reasoning, answer []string) {
	tokens := slices.Concat([]string{"<think>"}, reasoning, []string{"</think>"}, answer)
	for cutIndex := 1; cutIndex <= len(reasoning)+1; cutIndex++ {
		synctest.Test(t, func(t *testing.T) {
			state := newChatRequest(t, "")
			committed := reasoning[:min(cutIndex, len(reasoning))]
			state.Append(request.Output{}.Append(request.ReasoningContentEvent, []byte(strings.Join(committed, ""))), len(committed)+1, false)
			if cutIndex > len(reasoning) {
				state.Append(request.Output{}.Append(request.TextEvent, []byte(answer[0])), 2, false)
			}
			outcome := state.runAttempt(t, startVirtualPool(t, sglangOptions, serveLikeSGLang(tokens)), virtualServer)
			label := fmt.Sprint("cutIndex=", cutIndex)
			testutil.ExpectEqual(t, label+": tokens", len(tokens), int(requireSuccess(t, outcome).Usage.CompletionTokenCount))
			testutil.ExpectEqual(t, label+": reasoning", strings.Join(reasoning, ""), state.getReasoning())
			testutil.ExpectEqual(t, label+": text", strings.Join(answer, ""), state.getText())
		})
	}
}

func TestMarkerQuotedInReasoningSurvivesCut(t *testing.T) {
	expectSameAfterEveryCut(t, []string{"a", "<think>", " b", " ", "<think>", " c", "\n"}, []string{"Hello", " all"})
}

func TestEmptyBlockQuotedInAnswerSurvivesCut(t *testing.T) {
	expectSameAfterEveryCut(t, []string{"a", " b"}, []string{"Hello", " and", "<think>", "</think>", " bye"})
	expectSameAfterEveryCut(t, []string{"a", " b"}, []string{"Use", "<think>", " and", "</think>"})
	expectSameAfterEveryCut(t, []string{"a", " b"}, []string{"Use", "</think>", " after", "<think>"})
}

// continueUnderGrammar continues "<think>a" with the given tokens.
func continueUnderGrammar(t *testing.T, fields string, tokens ...string) (*testRequest, Outcome) {
	const format = `{"model":"sim",%s,"messages":[{"role":"user","content":"Hi"}],` +
		`"response_format":{"type":"json_object"}}`
	state := newRequest(t, request.Endpoint_CHAT, fmt.Sprintf(format, fields))
	state.Append(request.Output{}.Append(request.ReasoningContentEvent, []byte("a")), 2, false)
	pool := startVirtualPool(t, sglangOptions, serveLikeSGLang(append([]string{"<think>", "a"}, tokens...)))
	return state, state.runAttempt(t, pool, virtualServer)
}

func TestMarkerQuotedUnderGrammarSurvivesCut(t *testing.T) {
	for _, fields := range []string{`"stream":true`, `"stream":false`} {
		for _, answer := range [][]string{{"{", "}"}, {`{"`, "<think>", "</think>", `":1}`}} {
			synctest.Test(t, func(t *testing.T) {
				state, outcome := continueUnderGrammar(t, fields, append([]string{"<think>", " b", "</think>"}, answer...)...)
				testutil.ExpectEqual(t, fields+": tokens", 5+len(answer), int(requireSuccess(t, outcome).Usage.CompletionTokenCount))
				testutil.ExpectEqual(t, fields+": reasoning", "a<think> b", state.getReasoning())
				testutil.ExpectEqual(t, fields+": text", strings.Join(answer, ""), state.getText())
			})
		}
	}
}

func TestMarkerQuotedUnderGrammarKeepsLogprobs(t *testing.T) {
	tokens := []string{" b", "\n", "</think>", `{"`, "<think>", "</think>", `":1}`}
	synctest.Test(t, func(t *testing.T) {
		state, outcome := continueUnderGrammar(t, `"logprobs":true,"stream":true`, tokens...)
		requireSuccess(t, outcome)
		testutil.ExpectEqual(t, "reasoning", "a b\n", state.getReasoning())
		testutil.ExpectEqual(t, "text", `{"<think></think>":1}`, state.getText())
		logprobTokens := ""
		for event := range state.Output.Events() {
			logprobTokens += gjson.GetBytes(event.Data, "choices.0.logprobs.content.0.token").Str
		}
		testutil.ExpectEqual(t, "tokens with logprobs", strings.Join(tokens, ""), logprobTokens)
	})
}

func TestSeparatedReasoningEndsAtMarkerThatSpansEvents(t *testing.T) {
	var outcome Outcome
	for _, text := range []string{"a", " b</", "thi", "nk>{", "</think>}"} {
		outcome.FinalOutput = outcome.FinalOutput.Append(request.TextEvent, []byte(text))
	}
	text, reasoning := openai.ExtractChannels(separateReasoning(outcome, "</think>").FinalOutput)
	testutil.ExpectEqual(t, "reasoning", "a b", reasoning)
	testutil.ExpectEqual(t, "text", "{</think>}", text)
	testutil.ExpectEqual(t, "error without the marker", "server_lost", separateReasoning(outcome, "[END]").Result.GetFailure().GetCode())
}

func TestCallThatQuotesMarkerIsNotStreamedAfterCut(t *testing.T) {
	const markerStop = `{"choices":[{"finish_reason":"stop","matched_stop":"<think>"}]}`
	var server *scriptedServer
	server = startScriptedServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		switch body := gjson.Parse(server.getLastBody()); {
		case body.Get("stop").Exists():
			writeAndFlush(writer, encodeCall(`["`)+encodeEvents(markerStop)+doneEvent)
		case body.Get("separate_reasoning").Exists():
			writeAndFlush(writer, encodeCall(`["<think>"]`)+ending)
		default:
			writeAndFlush(writer, encodeCall(`["`)+encodeReasoning(`"]`)+ending)
		}
	})
	options, state := sglangOptions, newChatRequest(t, `,"tools":[{"type":"function"}]`)
	options.StreamsToolCalls = true
	state.Append(request.Output{}.Append(request.ReasoningContentEvent, []byte("a")), 2, false)
	requireSuccess(t, state.runAttempt(t, newTestPool(t, options), server.URL))
	testutil.ExpectEqual(t, "arguments", `["<think>"]`, state.getArguments())
}

func TestReasoningWithLogprobsSurvivesCutUnderGrammar(t *testing.T) {
	var events []string
	for _, token := range []string{"<think>", "a", " b", "</think>"} {
		delta := ""
		if token[0] != '<' {
			delta = fmt.Sprintf(`"reasoning_content":%q`, token)
		}
		events = append(events, fmt.Sprintf(`{"choices":[{"delta":{%s},"logprobs":{"content":[{"token":%q}]}}]}`, delta, token))
	}
	for eventCount, expected := range []string{"", "", "<think>a", "<think>a b", "<think>a b"} {
		synctest.Test(t, func(t *testing.T) {
			state := newChatRequest(t, `,"logprobs":true,"response_format":{"type":"json_object"}`)
			state.runAttempt(t, startVirtualPool(t, sglangOptions, sendStream(encodeEvents(events[:eventCount]...))), virtualServer)
			label, logprobTokens := fmt.Sprint("eventCount=", eventCount), ""
			for event := range state.Output.Events() {
				logprobTokens += gjson.GetBytes(event.Data, "choices.0.logprobs.content.0.token").Str
			}
			testutil.ExpectEqual(t, label+": committed logprobs", expected, logprobTokens)
			testutil.ExpectEqual(t, label+": pinned", false, state.pinned)
		})
	}
}
