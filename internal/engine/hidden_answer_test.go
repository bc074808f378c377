package engine

import (
	"fmt"
	"io"
	"net/http"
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
		choiceCount := max(1, int(body.Get("n").Int()))
		for count := range choiceCount * len(tokens) {
			tokenID := count % len(tokens)
			fields := fmt.Sprintf(`"index":%d`, count/len(tokens))
			if body.Get("return_token_ids").Bool() {
				fields += fmt.Sprintf(`,"token_ids":[%d]`, tokenID)
			}
			if tokens[tokenID] == reasoning {
				fields += fmt.Sprintf(`,"delta":{"reasoning":%q}`, reasoning)
			} else if tokenID == len(tokens)-1 {
				fields += `,"finish_reason":"stop"`
			}
			stream += encodeEvents(fmt.Sprintf(`{"choices":[{%s}],"usage":{"completion_tokens":%d}}`, fields, count+1))
		}
		writeAndFlush(writer, stream+doneEvent)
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
		{adapter.Generic, "", withSchema, `{"a":1}`, false},
		{adapter.VLLM, "", withSchema, `{"a":1}`, true},
		{adapter.VLLM, "[Hm", withSchema, `[Hm|{"a":1}`, true},
		{adapter.VLLM, "", withTools + `,"stop":":"`, `{"a"`, true},
		{adapter.VLLM, "", `,"n":2`, `{"choices":[{"index":1,"delta":{"content":"{\"a\":1}"},"finish_reason":null}]}|` +
			`{"choices":[{"index":1,"delta":{},"finish_reason":"stop"}]}|{"a":1}`, true},
	} {
		server, state := startHidingServer(t, testCase.reasoning), newChatRequest(t, testCase.fields)
		requireSuccess(t, state.runAttempt(t, newTestPool(t, Options{Adapter: testCase.engine}), server.URL))
		label := testCase.engine.Name + testCase.fields
		testutil.ExpectEqual(t, label+": events", testCase.expected, state.formatEvents())
		testutil.ExpectEqual(t, label+": requests", 1+max(1, int(state.Spec.ChoiceCount)), len(server.getBodies()))
		testutil.ExpectEqual(t, label+": detokenized", testCase.usesTokenIDs, gjson.Get(server.getLastBody(), "tokens").Exists())
	}
}

func TestHiddenAnswerAfterCommittedReasoningFailsAttempt(t *testing.T) {
	pool := newTestPool(t, Options{Adapter: adapter.VLLM})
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
			requireSuccess(t, newChatRequest(t, "").runAttempt(t, newTestPool(t, Options{Adapter: engine}), server.URL))
			testutil.ExpectEqual(t, "requests", 1, len(server.getBodies()))
		}
	}
}

func TestHiddenAnswerAfterReasoningIsNotEmptyOnGenericServer(t *testing.T) {
	state := newChatRequest(t, "")
	outcome := state.runAttempt(t, newTestPool(t, Options{}), startHidingServer(t, "Hm").URL)
	var violation error
	if outcome.Result.GetFinishReason() != "" && state.getText() != `{"a":1}` {
		violation = fmt.Errorf("expected the answer or a failed attempt, actual text %q", state.getText())
	}
	testutil.ExpectKnownBug(t, violation)
}

func TestMergedReasoningIsNoHiddenAnswer(t *testing.T) {
	stream := encodeReasoning("One two three four five six") + stopEvent + encodeEvents(`{"usage":{"completion_tokens":8}}`)
	server := startScriptedServer(t, sendStream(stream+doneEvent))
	requireSuccess(t, newChatRequest(t, "").runAttempt(t, newTestPool(t, Options{}), server.URL))
}

func TestHiddenAnswerOfPlainChatIsGeneratedOnce(t *testing.T) {
	server := startHidingServer(t, "")
	requireSuccess(t, newChatRequest(t, "").runAttempt(t, newTestPool(t, Options{Adapter: adapter.VLLM}), server.URL))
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

func runLongHiddenAnswer(t *testing.T, engine *adapter.Adapter) (text string, outcome Outcome) {
	synctest.Test(t, func(t *testing.T) {
		pool := startVirtualPool(t, Options{Adapter: engine}, http.HandlerFunc(serveLongHiddenAnswer))
		var neighbor sync.WaitGroup
		defer neighbor.Wait()
		neighbor.Go(func() { newChatRequest(t, `,"user":"neighbor"`).runAttempt(t, pool, virtualServer) })
		time.Sleep(time.Second) // The neighbor provides a prefill sample.
		state := newChatRequest(t, "")
		state.AlternativeCount, state.MaxAttemptCount, state.RemainingWait = 1, 3, 10*time.Second
		outcome = state.runAttempt(t, pool, virtualServer)
		text = state.getText()
	})
	return text, outcome
}

func TestLongHiddenAnswerOfPlainChatIsNoStall(t *testing.T) {
	text, outcome := runLongHiddenAnswer(t, adapter.VLLM)
	requireSuccess(t, outcome)
	testutil.ExpectEqual(t, "text", "{}", text)
}

func TestLongHiddenAnswerOnGenericServerIsNoStall(t *testing.T) {
	_, outcome := runLongHiddenAnswer(t, adapter.Generic)
	testutil.ExpectKnownBug(t, outcome.Err)
}

func TestHiddenAnswerOnGenericServerIsGeneratedOnce(t *testing.T) {
	server := startHidingServer(t, "")
	requireSuccess(t, newChatRequest(t, "").runAttempt(t, newTestPool(t, Options{}), server.URL))
	var violation error
	if requestCount := len(server.getBodies()); requestCount != 1 {
		violation = fmt.Errorf("expected 1 request, actual %d", requestCount)
	}
	testutil.ExpectKnownBug(t, violation)
}
