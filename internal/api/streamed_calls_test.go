package api

import (
	"net/http"
	"testing"

	"lengthwise/internal/openai"
	"lengthwise/internal/testing/testutil"
)

func TestRequestSelectsStreamedToolCalls(t *testing.T) {
	const header = streamToolCallsHeader + ": "
	buildMessage := func(toolFields string) string {
		return `{"model":"sim","max_tokens":9,"messages":[{"role":"user","content":"Hi"}],` +
			`"tools":[{` + toolFields + `"name":"write","input_schema":{}}]}`
	}
	const eager, response = `"eager_input_streaming":true,`, `{"model":"sim","input":"Hi","tools":[{"type":"function","name":"f"}]}`
	testCases := []struct {
		name, path, body string
		headers          []string
		isExpected       bool
	}{
		{"default", "/v1/messages", buildMessage(""), nil, false},
		{"eager tool", "/v1/messages", buildMessage(eager), nil, true},
		{"overridden tool", "/v1/messages", buildMessage(eager), []string{header + "false"}, false},
		{"header", "/v1/responses", response, []string{header + "TRUE"}, true},
	}
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		for _, testCase := range testCases {
			f.sendPost(testCase.path, testCase.body, testCase.headers...).readBody(http.StatusOK)
			isStreamed := openai.HasTrait(f.backend.getLatest().spec, openai.TraitStreamedCalls)
			testutil.ExpectEqual(f, testCase.name, testCase.isExpected, isStreamed)
		}
		f.sendPost("/v1/responses", response, header+"always").assertError(http.StatusBadRequest, "invalid_value")
	})
}
