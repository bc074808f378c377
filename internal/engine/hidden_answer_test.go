package engine

import (
	"fmt"
	"net/http"
	"testing"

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
		{adapter.VLLM, "", "", `{"a":1}`, false},
		{adapter.VLLM, "", `,"stop":":"`, `{"a"`, false},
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
	outcome := newChatRequest(t, "").runAttempt(t, pool, startHidingServer(t, "Hm").URL)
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
