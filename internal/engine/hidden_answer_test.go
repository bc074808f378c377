package engine

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// startHidingServer streams no answer, as vLLM's llama3_json parser does. reasoning is one token, or empty.
// The request's user field selects a variation.
func startHidingServer(t *testing.T, reasoning string) (server *scriptedServer) {
	tokens := []string{`{"a"`, `:1`, `}`, "<|eot_id|>"}
	if reasoning != "" {
		tokens = append([]string{reasoning, "</think>"}, tokens...)
	}
	server = startScriptedServer(t, func(writer http.ResponseWriter, call *http.Request) {
		body, stream := gjson.Parse(server.getLastBody()), ""
		if call.URL.Path == "/detokenize" {
			text := ""
			for _, tokenID := range body.Get("tokens").ForEach {
				text += tokens[tokenID.Int()]
			}
			fmt.Fprintf(writer, `{"prompt":%q}`, text)
			return
		}
		if !body.Get("stream").Bool() {
			writeAndFlush(writer, `{"choices":[{"message":{"content":"{\"a\":1}"},"finish_reason":"stop"}],`+
				`"usage":{"completion_tokens":4}}`)
			return
		}
		choiceCount, tokenCount, reason := max(1, int(body.Get("n").Int())), len(tokens), "stop"
		if limit := int(body.Get("max_tokens").Int()); limit > 0 {
			tokenCount, reason = limit, "length"
		}
		for count := range choiceCount * tokenCount {
			tokenID, usage := count%tokenCount, ""
			fields := fmt.Sprintf(`"index":%d`, count/tokenCount)
			if body.Get("return_token_ids").Bool() && body.Get("user").Str != "no token IDs" {
				fields += fmt.Sprintf(`,"token_ids":[%d]`, tokenID)
			}
			if body.Get("logprobs").Bool() {
				fields += fmt.Sprintf(`,"logprobs":{"content":[{"token":%q}]}`, tokens[tokenID])
			}
			switch {
			case tokens[tokenID] == reasoning:
				fields += fmt.Sprintf(`,"delta":{"reasoning":%q}`, reasoning)
			case tokenID == tokenCount-1:
				fields += fmt.Sprintf(`,"finish_reason":%q`, reason)
			case count == 0 && body.Get("user").Str == "visible first choice":
				fields += `,"delta":{"content":"Hi"}`
			case !strings.Contains(fields, ","):
				continue
			}
			if body.Get("stream_options.continuous_usage_stats").Bool() && body.Get("user").Str != "no running count" {
				usage = fmt.Sprintf(`,"usage":{"completion_tokens":%d}`, count+1)
			}
			stream += encodeEvents(fmt.Sprintf(`{"choices":[{%s}]%s}`, fields, usage))
		}
		writeAndFlush(writer, stream+encodeEvents(fmt.Sprintf(`{"usage":{"completion_tokens":%d}}`, choiceCount*tokenCount))+doneEvent)
	})
	return server
}

func TestAnswerThatToolParserHidesIsRestored(t *testing.T) {
	const withSchema, withTools = `,"response_format":{"type":"json_object"}`, `,"tools":[{"type":"function"}]`
	for _, testCase := range []struct {
		engine                      *adapter.Adapter
		reasoning, fields, expected string
		usesTokenIDs                bool
	}{
		{adapter.VLLM, "", "", `{"a":1}`, true},
		{adapter.VLLM, "Hm", "", `Hm|{"a":1}`, true},
		{adapter.VLLM, "", `,"stop":":"`, `{"a"`, true},
		{adapter.VLLM, "", `,"user":"no token IDs"`, `{"a":1}`, false},
		{adapter.VLLM, "", withSchema, `{"a":1}`, true},
		{adapter.VLLM, "[Hm", withSchema, `[Hm|{"a":1}`, true},
		{adapter.VLLM, "", withTools + `,"stop":":"`, `{"a"`, true},
		{adapter.VLLM, "", `,"n":2`, `{"choices":[{"index":1,"delta":{"content":"{\"a\":1}"},"finish_reason":null}]}|` +
			`{"choices":[{"index":1,"delta":{},"finish_reason":"stop"}]}|{"a":1}`, true},
	} {
		server, state := startHidingServer(t, testCase.reasoning), newChatRequest(t, testCase.fields)
		requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: testCase.engine}), server.URL))
		label := testCase.engine.Name + testCase.fields
		testutil.ExpectEqual(t, label+": events", testCase.expected, state.formatEvents())
		searchCount := 2 * strings.Count(testCase.fields, `"stop"`) // These requests locate the stop string's token.
		testutil.ExpectEqual(t, label+": requests", 1+max(1, int(state.Spec.ChoiceCount))+searchCount, len(server.getBodies()))
		testutil.ExpectEqual(t, label+": detokenized", testCase.usesTokenIDs, gjson.Get(server.getLastBody(), "tokens").Exists())
	}
}

func TestHiddenAnswerAfterCommittedReasoningFailsAttempt(t *testing.T) {
	pool := newTestPool(t, testOptions{Adapter: adapter.VLLM})
	stream := encodeReasoning("Hm") + stopEvent + encodeEvents(`{"usage":{"completion_tokens":6}}`) + doneEvent // No token IDs.
	outcome := newChatRequest(t, "").runAttempt(t, pool, startScriptedServer(t, sendStream(stream)).URL)
	requireReason(t, request.StopReason_SERVER_FAILED, outcome)
}

func TestEmptyAnswerIsGeneratedOnce(t *testing.T) {
	for _, stream := range []string{
		stopEvent + encodeEvents(`{"usage":{"completion_tokens":1}}`),
		encodeReasoning("Hm") + stopEvent + encodeEvents(`{"usage":{"completion_tokens":4}}`),
		stopEvent + encodeEvents(`{"usage":{"completion_tokens":50,"completion_tokens_details":{"reasoning_tokens":49}}}`),
	} {
		for _, engine := range []*adapter.Adapter{adapter.VLLM, adapter.Generic} {
			server := startScriptedServer(t, sendStream(stream+doneEvent))
			requireSuccess(t, newChatRequest(t, "").runAttempt(t, newTestPool(t, testOptions{Adapter: engine}), server.URL))
			testutil.ExpectEqual(t, "requests", 1, len(server.getBodies()))
		}
	}
}

func TestEmptyChoiceIsNoHiddenAnswer(t *testing.T) {
	const stop, stopped = `,"stop":"a b c d e f"`, `"finish_reason":"stop","stop_reason":"a b c d e f"`
	const withIDs, finished = `"token_ids":[1,2,3,4,5,6],` + stopped, `"finish_reason":"stop"`
	const reasoning = `{"choices":[{"delta":{"reasoning":"Hm"}}],"usage":{"completion_tokens":1}}`
	const logprobs = `{"choices":[{"logprobs":{"content":[{"token":"a"}]}}]}`
	for name, testCase := range map[string]struct {
		fields, firstEvent, rawOutput string
		choices                       []string
		tokenCount                    int
	}{
		"stop with token IDs":       {stop + `,"n":2`, "", "a b c d e f", []string{withIDs, withIDs}, 12},
		"stop in all choices":       {stop + `,"n":2`, "", "", []string{stopped, stopped}, 12},
		"unnamed stop":              {stop + `,"n":2`, "", "", []string{finished, finished}, 12},
		"stop after reasoning":      {stop + `,"min_tokens":1`, reasoning, "", []string{stopped}, 8},
		"stop after logprobs":       {stop + `,"min_tokens":1,"logprobs":true`, logprobs, "", []string{stopped}, 6},
		"only final tokens":         {`,"n":4`, "", "", []string{finished, finished, finished, finished}, 8},
		"beside merged chunks":      {`,"n":2`, "", "", []string{finished, `"delta":{"content":"Hi all"},` + finished}, 20},
		"incomplete character":      {"", "", "\uFFFD", []string{`"token_ids":[1],"finish_reason":"length"`}, 1},
		"IDs, stop after reasoning": {stop + `,"min_tokens":1`, reasoning, "Hm</think>a b c d e f", []string{withIDs}, 8},
	} {
		t.Run(name, func(t *testing.T) {
			events := encodeEvents(cmp.Or(testCase.firstEvent, "{}"))
			for index, fields := range testCase.choices {
				events += encodeEvents(fmt.Sprintf(`{"choices":[{"index":%d,%s}]}`, index, fields))
			}
			events += encodeEvents(fmt.Sprintf(`{"usage":{"completion_tokens":%d}}`, testCase.tokenCount)) + doneEvent
			for _, engine := range []*adapter.Adapter{adapter.VLLM, adapter.Generic} {
				if engine == adapter.Generic && testCase.rawOutput != "" {
					continue
				}
				server := startScriptedServer(t, sendStream(events), sendStream(fmt.Sprintf(`{"prompt":%q}`, testCase.rawOutput)))
				pool := newTestPool(t, testOptions{Adapter: engine})
				requireSuccess(t, newChatRequest(t, testCase.fields).runAttempt(t, pool, server.URL))
				testutil.ExpectEqual(t, engine.Name+": generations", 1, strings.Count(strings.Join(server.getBodies(), ""), `"messages"`))
			}
		})
	}
}

func TestRestoredAnswerEndsAtStopString(t *testing.T) {
	for reasoning, reasoningTokenCount := range map[string]int{"": 0, "Hm": 2} {
		for stop, tokenCount := range map[string]int{"a": 1, ":": 2, `":1`: 2, "}": 3} {
			for _, limit := range []string{"", fmt.Sprintf(`,"max_tokens":%d`, reasoningTokenCount+3)} {
				fields := fmt.Sprintf(`,"logprobs":true,"stop":%q%s`, stop, limit)
				state, label := newChatRequest(t, fields), reasoning+fields+": "
				pool := newTestPool(t, testOptions{Adapter: adapter.VLLM})
				result := requireSuccess(t, state.runAttempt(t, pool, startHidingServer(t, reasoning).URL))
				text, _, _ := strings.Cut(`{"a":1}`, stop)
				testutil.ExpectEqual(t, label+"text and finish reason", text+"/stop", state.getText()+"/"+result.FinishReason)
				testutil.ExpectEqual(t, label+"tokens", reasoningTokenCount+tokenCount, int(result.Usage.CompletionTokenCount))
				logprobCount := strings.Count(state.formatEvents()+string(result.FinalChunk), `"token":`)
				testutil.ExpectEqual(t, label+"logprobs", reasoningTokenCount+tokenCount, logprobCount)
			}
		}
	}
}

func TestUnstreamedRepetitionHasStopStrings(t *testing.T) {
	server, state := startHidingServer(t, ""), newChatRequest(t, `,"stop":"END","user":"no token IDs"`)
	requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
	body := gjson.Parse(server.getLastBody())
	testutil.ExpectEqual(t, "stream and stop", "END", body.Get("stream").Raw+body.Get("stop").Str)
}

func TestHiddenAnswerIsRestoredWithClientsTokenIDParameter(t *testing.T) {
	for value, expectedIDCount := range map[string]int{"true": 6, "false": 0, "null": 0} {
		state, server := newChatRequest(t, `,"return_token_ids":`+value), startHidingServer(t, "Hm")
		result := requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
		testutil.ExpectEqual(t, value+": text", `{"a":1}`, state.getText())
		idCount := strings.Count(state.formatEvents()+string(result.FinalChunk), "token_ids")
		testutil.ExpectEqual(t, value+": token IDs", expectedIDCount, idCount)
		testutil.ExpectEqual(t, value+": parameters", 1, strings.Count(server.getBodies()[0], "return_token_ids"))
	}
}

func TestHiddenMarkupOfPlainChatIsNoEmptyAnswer(t *testing.T) {
	stream := encodeEvents(`{"choices":[{"token_ids":[1,2,3],"finish_reason":"stop"}],"usage":{"completion_tokens":3}}`)
	server := startScriptedServer(t, sendStream(stream+doneEvent), sendStream(`{"prompt":"<tool_call>a"}`),
		sendStream(`{"choices":[{"message":{"content":"<tool_call>a"},"finish_reason":"stop"}]}`))
	state := newChatRequest(t, "")
	requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
	testutil.ExpectEqual(t, "text", "<tool_call>a", state.getText())
}

func TestMergedReasoningOfSeveralChoicesIsNoHiddenAnswer(t *testing.T) {
	const format = `{"choices":[{"index":%d,"delta":{"reasoning":"a b c d"},"token_ids":[1,2,3,4],"finish_reason":"length"}]}`
	stream := encodeEvents(fmt.Sprintf(format, 0), fmt.Sprintf(format, 1), `{"usage":{"completion_tokens":8}}`)
	server := startScriptedServer(t, sendStream(stream+doneEvent))
	for _, engine := range []*adapter.Adapter{adapter.VLLM, adapter.Generic} {
		requireSuccess(t, newChatRequest(t, `,"n":2`).runAttempt(t, newTestPool(t, testOptions{Adapter: engine}), server.URL))
	}
}

func TestMergedReasoningIsNoHiddenAnswer(t *testing.T) {
	stream := encodeReasoning("One two three four five six") + stopEvent + encodeEvents(`{"usage":{"completion_tokens":8}}`)
	server := startScriptedServer(t, sendStream(stream+doneEvent))
	requireSuccess(t, newChatRequest(t, "").runAttempt(t, newTestPool(t, testOptions{}), server.URL))
}

func TestHiddenAnswerOfPlainChatIsGeneratedOnce(t *testing.T) {
	server := startHidingServer(t, "")
	requireSuccess(t, newChatRequest(t, "").runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
	for _, body := range server.getBodies()[1:] {
		testutil.ExpectEqual(t, "messages of a later request", "", gjson.Get(body, "messages").Raw)
	}
}

// serveLongHiddenAnswer generates for 5 minutes. Only a request with a user field has a visible answer.
func serveLongHiddenAnswer(writer http.ResponseWriter, call *http.Request) {
	const tokenCount = 3000
	data, _ := io.ReadAll(call.Body)
	body := gjson.ParseBytes(data)
	if call.URL.Path == "/detokenize" {
		writeAndFlush(writer, `{"prompt":"{}"}`)
		return
	}
	if body.Get("stream").Bool() {
		writeAndFlush(writer, roleEvent)
	}
	for count := 1; count <= tokenCount && call.Context().Err() == nil; count++ {
		if time.Sleep(100 * time.Millisecond); body.Get("user").Exists() {
			writeAndFlush(writer, encodeTokens(" a"))
		} else if body.Get("return_token_ids").Bool() {
			writeAndFlush(writer, encodeEvents(fmt.Sprintf(`{"choices":[{"token_ids":[1]}],"usage":{"completion_tokens":%d}}`, count)))
		}
	}
	if usage := fmt.Sprintf(`"usage":{"completion_tokens":%d}`, tokenCount); body.Get("stream").Bool() {
		writeAndFlush(writer, stopEvent+encodeEvents("{"+usage+"}")+doneEvent)
	} else {
		writeAndFlush(writer, `{"choices":[{"message":{"content":"{}"},"finish_reason":"stop"}],`+usage+"}")
	}
}

func runLongHiddenAnswer(t *testing.T, options testOptions, state *testRequest) (text string, outcome Outcome) {
	synctest.Test(t, func(t *testing.T) {
		pool := startVirtualPool(t, options, http.HandlerFunc(serveLongHiddenAnswer))
		var neighbor sync.WaitGroup
		defer neighbor.Wait()
		neighbor.Go(func() { newChatRequest(t, `,"user":"neighbor"`).runAttempt(t, pool, virtualServer) })
		time.Sleep(time.Second) // The neighbor provides a prefill sample.
		state.AlternativeCount, state.MaxAttemptCount, state.RemainingWait = 1, 3, 10*time.Second
		outcome = state.runAttempt(t, pool, virtualServer)
		text = state.getText()
	})
	return text, outcome
}

func TestLongHiddenAnswerOfPlainChatIsNoStall(t *testing.T) {
	text, outcome := runLongHiddenAnswer(t, testOptions{Adapter: adapter.VLLM}, newChatRequest(t, ""))
	requireSuccess(t, outcome)
	testutil.ExpectEqual(t, "text", "{}", text)
}

// startServerWithHiddenStart streams the tokens of hiddenText without output, and then "{2}".
func startServerWithHiddenStart(t *testing.T, hiddenText string) *scriptedServer {
	events := strings.Repeat(encodeEvents(`{"choices":[{"token_ids":[1]}]}`), 3) +
		encodeEvents(`{"choices":[{"delta":{"content":"{"},"token_ids":[2]}]}`) + encodeTokens("2", "}")
	return startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
		switch {
		case body.Get("tokens").Exists():
			return sendStream(fmt.Sprintf(`{"prompt":%q}`, hiddenText+"{"))
		case body.Get("stream").Bool():
			return sendStream(events + ending)
		default:
			return sendStream(encodeResponse(hiddenText+"{2}", ""))
		}
	})
}

func TestTextAfterHiddenStartIsStreamed(t *testing.T) {
	server, state := startServerWithHiddenStart(t, "{1}"), newChatRequest(t, "")
	outcome := state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL)
	testutil.ExpectEqual(t, "text, and bytes that waited for the result", "{2} 0", fmt.Sprint(state.getText(), " ", len(outcome.FinalOutput)))
	testutil.ExpectEqual(t, "requests", 1, len(server.getBodies()))
}

// The server's stream lacks the start, and its unstreamed response has it.
func TestHiddenStartOfAnswerIsRestored(t *testing.T) {
	for expected, state := range map[string]*testRequest{"{2}": newChatRequest(t, ""), "{1}{2}": newUnstreamedRequest(t, "")} {
		server := startServerWithHiddenStart(t, "{1}")
		requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
		testutil.ExpectEqual(t, "generations", 1, strings.Count(strings.Join(server.getBodies(), ""), `"messages"`))
		testutil.ExpectEqual(t, "direct text", expected, fetchDirectText(t, server.URL, state))
		testutil.ExpectEqual(t, "text", expected, state.getText())
	}
}

func TestStopStringMayBeginInHiddenStart(t *testing.T) {
	server, state := startServerWithHiddenStart(t, "{1}"), newUnstreamedRequest(t, `,"stop":"END"`)
	requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
	testutil.ExpectEqual(t, "text", "{1}{2}", state.getText())
	testutil.ExpectEqual(t, "stop of the last request", "END", gjson.Get(server.getLastBody(), "stop").Str)
}

func TestLateTextIsNoHiddenStart(t *testing.T) {
	for name, testCase := range map[string]struct{ fields, generated, firstText, laterText string }{
		"incomplete character":    {"", "é", "é", " a"},
		"parser that delays text": {"", "[1] a", "[1] a", " b"},
		"lag for a stop string":   {`,"stop":"[none]"`, `{"city"`, `{"`, `city":1}`},
		"stop within the lag":     {`,"stop":"[none]"`, `{"a[none`, `{"`, `a`},
	} {
		first := fmt.Sprintf(`{"choices":[{"delta":{"content":%q},"token_ids":[2]}]}`, testCase.firstText)
		events := encodeEvents(`{"choices":[{"token_ids":[1,1]}]}`, first) + encodeTokens(testCase.laterText) + ending
		server := startScriptedServer(t, sendStream(events), sendStream(fmt.Sprintf(`{"prompt":%q}`, testCase.generated)))
		state := newUnstreamedRequest(t, testCase.fields)
		requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
		testutil.ExpectEqual(t, name, testCase.firstText+testCase.laterText, state.getText())
	}
}

func TestHiddenAnswerIsRestoredWithoutOpeningMarker(t *testing.T) {
	options, state := testOptions{Adapter: adapter.VLLM, ReasoningMarkers: adapter.Markers{Closing: "</think>"}}, newChatRequest(t, "")
	requireSuccess(t, state.runAttempt(t, newTestPool(t, options), startHidingServer(t, "").URL))
	testutil.ExpectEqual(t, "text", `{"a":1}`, state.getText())
}
