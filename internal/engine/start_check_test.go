package engine

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// parsingEngine generates tokens from the end of the continued text, and passes them through a stateful parser.
type parsingEngine struct {
	tokens []string
	// selectField returns the delta field of the last token of output, or "" to remove that token.
	selectField func(prefix, output string) string
	hasLogprobs bool
	// hasMessage adds the text to an unstreamed reply. Without it, the parser has removed all of that text.
	hasMessage bool
	// mergesFirstTokens sends the first two tokens of a stream in one chunk, unless the parser removes one.
	mergesFirstTokens bool
}

func (engine *parsingEngine) ServeHTTP(writer http.ResponseWriter, call *http.Request) {
	data, _ := io.ReadAll(call.Body)
	body, tokens := gjson.ParseBytes(data), engine.tokens
	prefix := body.Get("messages.1.content").Str
	for prefix != "" && !strings.HasSuffix(strings.Join(engine.tokens[:len(engine.tokens)-len(tokens)], ""), prefix) {
		tokens = tokens[1:]
	}
	reason, output := "stop", ""
	if limit := int(body.Get("max_tokens").Int()); limit > 0 && limit <= len(tokens) {
		reason, tokens = "length", tokens[:limit]
	}
	var events, entries []string
	for index, token := range tokens {
		output, entries = output+token, append(entries, `{"token":`+jsonwrite.Quote(token)+`}`)
		if field := engine.selectField(prefix, output); field != "" {
			if engine.mergesFirstTokens && index == 1 && len(events) == 1 {
				events, token = nil, output
			}
			events = append(events, fmt.Sprintf(`{"choices":[{"delta":{%q:%q}}],"usage":{"completion_tokens":%d}}`, field, token, index+1))
		}
	}
	if reason == "stop" {
		entries = append(entries, `{"token":"EOS"}`)
	}
	switch {
	case body.Get("stream").Bool():
		finish := fmt.Sprintf(`{"choices":[{"finish_reason":%q}],"usage":{"completion_tokens":%d}}`, reason, len(entries))
		writeAndFlush(writer, encodeEvents(append(events, finish)...)+doneEvent)
	case engine.hasLogprobs:
		message := map[bool]string{true: output}[engine.hasMessage]
		writeAndFlush(writer, fmt.Sprintf(`{"choices":[{"finish_reason":%q,"message":{"content":%q},"logprobs":{"content":[%s]}}]}`,
			reason, message, strings.Join(entries, ",")))
	default:
		writer.WriteHeader(http.StatusBadRequest)
	}
}

func (engine *parsingEngine) continueText(t *testing.T, options testOptions, fields string, committed []string) (*testRequest, Outcome) {
	state := newChatRequest(t, fields)
	for _, token := range committed {
		state.Append(request.Output{}.Append(request.TextEvent, []byte(token)), 1, false)
	}
	return state, state.runAttempt(t, startVirtualPool(t, options, engine), virtualServer)
}

func TestCutBeforeTokenThatParserRemovesKeepsText(t *testing.T) {
	tokens := []string{"Half", " is", " frac", "{", "1", "}", "{", "{\n", "2", "}", "\n", "of", " items", "[", "[", "0", "]", "{"}
	for name, isRemoved := range map[string]func(output string) bool{
		"JSON call":   func(output string) bool { return output[0] == '{' && !strings.Contains(output[:len(output)-1], "}") },
		"Python call": func(output string) bool { return output[0] == '[' },
		"line feeds":  func(output string) bool { return strings.Trim(output, "\n") == "" },
	} {
		selectField := func(_, output string) string { return map[bool]string{false: "content"}[isRemoved(output)] }
		for cutIndex := 1; cutIndex < len(tokens); cutIndex++ {
			synctest.Test(t, func(t *testing.T) {
				engine := parsingEngine{tokens: tokens, selectField: selectField, hasLogprobs: true}
				state, outcome := engine.continueText(t, testOptions{Adapter: adapter.VLLM}, "", tokens[:cutIndex])
				label := fmt.Sprintf("%s, cutIndex=%d: ", name, cutIndex)
				testutil.ExpectEqual(t, label+"text", strings.Join(tokens, ""), state.getText())
				testutil.ExpectEqual(t, label+"tokens", len(tokens)+1, int(requireSuccess(t, outcome).Usage.CompletionTokenCount))
				testutil.ExpectEqual(t, label+"pinned", false, state.pinned)
			})
		}
		for fields, expected := range map[string]string{`,"max_tokens":4`: "Half is frac{/length", `,"stop":"{1"`: "Half is frac/stop"} {
			synctest.Test(t, func(t *testing.T) {
				engine := parsingEngine{tokens: tokens, selectField: selectField, hasLogprobs: true}
				state, outcome := engine.continueText(t, testOptions{Adapter: adapter.VLLM}, fields, tokens[:3])
				testutil.ExpectEqual(t, name+fields, expected, state.getText()+"/"+requireSuccess(t, outcome).FinishReason)
			})
		}
	}
}

func TestCutBeforeBracketKeepsTextWithoutLogprobs(t *testing.T) {
	tokens := []string{"Half", " of", " items", "[", "[", "0", "]"}
	for _, lastToken := range []string{" items", " others"} {
		synctest.Test(t, func(t *testing.T) {
			engine := parsingEngine{tokens: tokens, selectField: hideLeadingBracket}
			state := newChatRequest(t, "")
			for _, token := range []string{"Half", " of", lastToken} {
				state.Append(request.Output{}.Append(request.TextEvent, []byte(token)), 1, false)
			}
			// The server continues either prefix with the bracket, but repeats only the first.
			handler := http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
				body, _ := io.ReadAll(call.Body)
				call.Body = io.NopCloser(strings.NewReader(strings.ReplaceAll(string(body), " others", " items")))
				engine.ServeHTTP(writer, call)
			})
			outcome := state.runAttempt(t, startVirtualPool(t, testOptions{Adapter: adapter.VLLM}, handler), virtualServer)
			if lastToken == " items" {
				testutil.ExpectEqual(t, "tokens", len(tokens)+1, int(requireSuccess(t, outcome).Usage.CompletionTokenCount))
				testutil.ExpectEqual(t, "text", strings.Join(tokens, ""), state.getText())
			} else {
				requireReason(t, request.StopReason_SERVER_FAILED, outcome)
				testutil.ExpectEqual(t, "text", "Half of others", state.getText())
			}
		})
	}
}

// selectSGLangField treats output as reasoning until a closing marker, and again after the attempt's first opening one.
func selectSGLangField(prefix, output string) string {
	_, block, hasOpening := strings.Cut(output, "<think>")
	switch {
	case strings.HasSuffix(output, "think>"):
		return ""
	case hasOpening && !strings.Contains(block, "</think>"), !strings.Contains(prefix+output, "</think>"):
		return "reasoning_content"
	default:
		return "content"
	}
}

func TestContinuedAnswerIsNeverReasoning(t *testing.T) {
	tokens := []string{"<think>", "</think>", "Hello", " and", "<think>", " is", "</think>", " markup"}
	options := testOptions{Adapter: adapter.SGLang, ReasoningContinuation: string(adapter.EncodingMarkers)}
	synctest.Test(t, func(t *testing.T) {
		engine := parsingEngine{tokens: tokens, selectField: selectSGLangField}
		state, outcome := engine.continueText(t, options, "", tokens[2:3])
		requireSuccess(t, outcome)
		testutil.ExpectEqual(t, "reasoning and text", "/"+strings.Join(tokens[2:], ""), state.getReasoning()+"/"+state.getText())
	})
	synctest.Test(t, func(t *testing.T) {
		engine := parsingEngine{tokens: tokens, selectField: func(string, string) string { return "reasoning_content" }}
		state, outcome := engine.continueText(t, options, "", tokens[2:3])
		requireReason(t, request.StopReason_SERVER_FAILED, outcome)
		testutil.ExpectEqual(t, "events after a parser that never leaves the reasoning", "Hello", state.formatEvents())
	})
}

func TestHungSampleStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := startVirtualPool(t, testOptions{Adapter: adapter.VLLM}, http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
			if body, _ := io.ReadAll(call.Body); gjson.GetBytes(body, "logprobs").Bool() {
				<-call.Context().Done()
			}
			writeAndFlush(writer, encodeEvents(`{"choices":[{"delta":{"content":"é"}}],"usage":{"completion_tokens":2}}`)+ending)
		}))
		state := newChatRequest(t, "")
		state.Spec.PromptTokenCount, state.AlternativeCount = 10_000, 1
		requireSuccess(t, state.runAttempt(t, pool, virtualServer))
		startTime := time.Now()
		requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, virtualServer))
		testutil.ExpectEqual(t, "ends within a minute", true, time.Since(startTime) < time.Minute)
	})
}
