package engine

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestTruncationCountsWhatChatEndpointRenders(t *testing.T) {
	const history = `"messages":[{"role":"assistant","reasoning_content":"a"},{"role":"user","content":"Hi"}]`
	// The prompt has 100 tokens with its tools, 10 more for each message's reasoning, and 2 that close the last one.
	post := func(path string, body []byte) ([]byte, error) {
		switch reasonings := gjson.GetBytes(body, "messages.#.reasoning").Array(); {
		case path == adapter.ChatPath:
			return []byte(`{"usage":{"prompt_tokens":70}}`), nil
		case gjson.GetBytes(body, "messages.0.content").Str == "a":
			return fmt.Appendf(nil, `{"tokens":[1,%d,2]}`, len(reasonings[0].Str)), nil
		default:
			return fmt.Appendf(nil, `{"count":%d}`, 100+10*len(reasonings)), nil
		}
	}
	for fields, expected := range map[string]int64{"": 118, `,"tool_choice":"none"`: 68, `,"parallel_tool_calls":false`: 68} {
		body, err := adapter.VLLM.BuildBody(adapter.Request{
			Spec:   newRequest(t, request.Endpoint_CHAT, `{"model":"sim",`+history+fields+`}`).Spec,
			Prefix: adapter.Prefix{Reasoning: "b", TokenCount: 1, Encoding: adapter.EncodingField},
		}, post)
		testutil.ExpectEqual(t, "error", nil, err)
		testutil.ExpectEqual(t, "kept tokens"+fields, expected, gjson.GetBytes(body.Data, "truncate_prompt_tokens").Int())
	}
}

func TestOverflowAfterMetadataIsRejection(t *testing.T) {
	server := startScriptedServer(t, respondWith(http.StatusBadRequest, `{"message":"The prompt is too long."}`))
	state := newChatRequest(t, "")
	state.Append(request.Output{}.Append(request.ChunkEvent, []byte(`{"choices":[],"progress":1}`)), 0, false)
	failure := state.runAttempt(t, newTestPool(t, testOptions{}), server.URL).Result.GetFailure()
	testutil.ExpectEqual(t, "code", openai.CodeContextExceeded, failure.GetCode())
}

func TestChunkTemplateComparesIndexAfterArray(t *testing.T) {
	const chunk = `{"choices":[{"delta":{"content":"a","tool_calls":[]},"index":%d}],"usage":{"completion_tokens":1}}`
	server := startScriptedServer(t, sendAndDisconnect(encodeEvents(fmt.Sprintf(chunk, 0), fmt.Sprintf(chunk, 1))))
	state := newChatRequest(t, `,"n":2`)
	state.runAttempt(t, newTestPool(t, testOptions{}), server.URL)
	testutil.ExpectEqual(t, "text of choice 0", "a", state.getText())
}
