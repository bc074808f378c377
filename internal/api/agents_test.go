package api

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/openai"
	"lengthwise/internal/testing/testutil"
)

const streamingResponseBody = `{"model":"sim","input":"Hi","stream":true}`

func TestContextOverflowHasItsCodeBeforeAndAfterHeaders(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = func(stored *fakeRequest) { stored.setFailure(400, openai.CodeContextExceeded) }
		f.sendPost(responsesPath, streamingResponseBody).assertError(400, openai.CodeContextExceeded)

		f.backend.onSubmit = func(*fakeRequest) {} // A queued request gets its headers at once.
		response := f.sendPost(responsesPath, streamingResponseBody)
		f.backend.getLatest().setFailure(400, openai.CodeContextExceeded)
		events := splitEvents(response.readBody(http.StatusOK))
		assertFields(f, getEventData(events[len(events)-1]),
			map[string]string{"type": `"response.failed"`, "response.error.code": `"context_length_exceeded"`})
	})
}

func TestOnlyLongIdleResponseStreamGetsKeepAliveEvents(t *testing.T) {
	const event = "id: 0\nevent: keepalive\ndata: {\"type\":\"keepalive\",\"sequence_number\":0}\n\n"
	for _, testCase := range []struct {
		path, body    string
		silence       time.Duration
		expectedCount int
	}{
		{responsesPath, streamingResponseBody, eventstream.IdleEventInterval * 5 / 2, 2},
		{responsesPath, streamingResponseBody, eventstream.IdleEventInterval / 2, 0},
		{chatPath, streamingChatBody, eventstream.IdleEventInterval * 5 / 2, 0},
	} {
		runWithFixture(t, Options{}, func(f *fixture) {
			response := f.sendPost(testCase.path, testCase.body)
			time.AfterFunc(testCase.silence, func() { completeImmediately(f.backend.getLatest()) })
			stream := response.readBody(http.StatusOK)
			testutil.ExpectEqual(f, "keep-alive events", testCase.expectedCount, strings.Count(stream, event))
			testutil.ExpectEqual(f, "replay", strings.NewReplacer(event, "", eventstream.KeepAlive, "").Replace(stream),
				f.sendGet(f.getRequestPath()+"/stream").readBody(http.StatusOK))
		})
	}
}

func TestAdditionalToolsAreOfferedAndRepeated(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		response := f.sendPost(responsesPath, `{"model":"sim","tools":[{"type":"function","name":"f"}],"input":[
			{"type":"additional_tools","tools":[{"type":"custom","name":"c"}]},{"role":"user","content":"Hi"}]}`)
		assertFields(f, response.readBody(http.StatusOK), map[string]string{"tools.#.type": `["function","custom"]`})
		assertFields(f, string(f.backend.getLatest().spec.Body), map[string]string{"tools.#.function.name": `["f","c"]`})
	})
}

func TestCountTokensAsksServerOrEstimates(t *testing.T) {
	countTokens := func(_ context.Context, _ string, chatBody []byte) (int, bool) {
		return 42, strings.Contains(string(chatBody), "known")
	}
	runWithFixture(t, Options{CountPromptTokens: countTokens}, func(f *fixture) {
		const path = messagesPath + "/count_tokens"
		for text, expected := range map[string]string{"known": "[42]", "four more tokens": `[8,["input_tokens"]]`} {
			body := f.sendPost(path, `{"model":"sim","messages":[{"role":"user","content":"`+text+`"}]}`).readBody(200)
			assertFields(f, body, map[string]string{"[input_tokens,estimated]": expected})
		}
		body := f.sendPost(path, strings.Replace(messagesBody, "sim", "other", 1)).readBody(http.StatusNotFound)
		assertFields(f, body, map[string]string{"error.type": `"not_found_error"`})
		testutil.ExpectEqual(f, "stored requests", 0, len(f.backend.requests))
	})
}

func TestModelsHaveAnthropicFields(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		assertFields(f, f.sendGet("/v1/models").readBody(http.StatusOK), map[string]string{
			"data.0.[type,display_name,created_at]": `["model","sim","1970-01-01T00:00:00Z"]`,
			"[has_more,first_id,last_id]":           `[false,"sim","vendor/large"]`,
		})
	})
}
