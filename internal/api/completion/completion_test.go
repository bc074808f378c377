package completion

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// buildView treats each event that starts with a brace as a ChunkEvent.
func buildView(endpoint request.Endpoint, result *request.Result, events ...string) request.View {
	view := request.View{Summary: &request.Summary{Spec: &request.Spec{Model: "sim", Endpoint: endpoint}, Result: result}}
	for _, event := range events {
		kind := request.TextEvent
		if strings.HasPrefix(event, "{") {
			kind = request.ChunkEvent
		}
		view.Output = view.Output.Append(kind, []byte(event))
	}
	return view
}

func wrapDelta(delta string) string {
	return `{"choices":[{"index":0,"delta":` + delta + `,"finish_reason":null}]}`
}

var resultTestCases = []struct {
	name           string
	view           request.View
	expectedByPath map[string]string
}{
	{
		"empty reply", buildView(request.Endpoint_CHAT, &request.Result{FinishReason: "stop"}),
		map[string]string{"choices": `[{"index":0,"message":{"content":"","role":"assistant"},"finish_reason":"stop","logprobs":null}]`},
	},
	{
		"interleaved tool calls", buildView(request.Endpoint_CHAT, &request.Result{FinishReason: "tool_calls"},
			wrapDelta(`{"tool_calls":[{"index":0,"id":"a","type":"function","function":{"name":"get","arguments":"{\"x\""}}]}`),
			wrapDelta(`{"tool_calls":[{"index":1,"id":"b","type":"function","function":{"name":"se"}}]}`),
			wrapDelta(`{"tool_calls":[{"index":0,"id":"a","type":"function","function":{"name":"get","arguments":":1}"}},{"index":1,"id":"","function":{"name":"t","arguments":"{}"}}]}`)),
		map[string]string{
			"choices.0.message.content":      "null",
			"choices.0.message.tool_calls.0": `{"id":"a","type":"function","function":{"name":"get","arguments":"{\"x\":1}"}}`,
			"choices.0.message.tool_calls.1": `{"id":"b","type":"function","function":{"name":"set","arguments":"{}"}}`,
		},
	},
	{
		"two tool calls at index 0", buildView(request.Endpoint_CHAT, &request.Result{FinishReason: "tool_calls"},
			wrapDelta(`{"tool_calls":[{"index":0,"id":"a","function":{"name":"get_weather","arguments":"{}"}}]}`),
			wrapDelta(`{"tool_calls":[{"index":0,"id":"b","function":{"name":"get_time","arguments":"["}}]}`),
			wrapDelta(`{"tool_calls":[{"index":0,"function":{"arguments":"]"}}]}`)),
		map[string]string{"choices.0.message.tool_calls.#.function": `[{"name":"get_weather","arguments":"{}"},{"name":"get_time","arguments":"[]"}]`},
	},
	{
		"tool calls without an index", buildView(request.Endpoint_CHAT, &request.Result{FinishReason: "tool_calls"},
			wrapDelta(`{"tool_calls":[{"id":"a","function":{"name":"f","arguments":"{"}}]}`),
			wrapDelta(`{"tool_calls":[{"function":{"arguments":"}"}},{"id":"b","function":{"name":"f","arguments":"[]"}}]}`)),
		map[string]string{"choices.0.message.tool_calls.#.function.arguments": `["{}","[]"]`},
	},
	{
		"reasoning, logprobs and mixed event kinds", buildView(request.Endpoint_CHAT, &request.Result{FinishReason: "length"},
			wrapDelta(`{"reasoning_content":"ha"}`), wrapDelta(`{"reasoning_content":"ha"}`), "a\n",
			`{"choices":[{"index":0,"delta":{"content":"b"},"logprobs":{"content":[{"token":"b"}]},"token_ids":[5]}]}`, "c",
			`{"choices":[{"index":0,"delta":{"content":"d"},"logprobs":{"content":[{"token":"d"}]},"token_ids":[6]}]}`),
		map[string]string{
			"choices.0.message.content": `"a\nbcd"`, "choices.0.message.reasoning_content": `"haha"`,
			"choices.0.logprobs.content": `[{"token":"b"},{"token":"d"}]`, "choices.0.token_ids": "[5,6]", "choices.0.finish_reason": `"length"`,
		},
	},
	{
		"several legacy choices", buildView(request.Endpoint_COMPLETIONS, &request.Result{FinishReason: "stop"},
			`{"choices":[{"index":10,"text":"x","finish_reason":null},{"index":2,"text":"y","finish_reason":"stop"}]}`, "z",
			`{"choices":[{"index":10,"text":"x","finish_reason":"length"}]}`),
		map[string]string{"choices.#.text": `["z","y","xx"]`, "choices.#.finish_reason": `["stop","stop","length"]`},
	},
	{
		"unknown fields", buildView(request.Endpoint_CHAT, &request.Result{
			FinishReason: "stop",
			FinalChunk:   []byte(`{"choices":[{"index":0,"delta":{},"stop_reason":"END","finish_reason":"stop"}],"system_fingerprint":"b1","timings":{"n":2}}`),
			Usage:        &request.Usage{PromptTokenCount: 3, CompletionTokenCount: 2, Details: []byte(`{"cost":1}`)},
		}, `{"choices":[],"system_fingerprint":"b1","timings":{"n":1}}`, "a"),
		map[string]string{
			"choices.0.stop_reason": `"END"`, "system_fingerprint": `"b1"`, "timings": `{"n":2}`,
			"usage": `{"prompt_tokens":3,"completion_tokens":2,"total_tokens":5,"cost":1}`,
		},
	},
}

func TestBuildResultMergesChunks(t *testing.T) {
	for _, testCase := range resultTestCases {
		result := BuildResult(request.ID{}, testCase.view)
		for path, expected := range testCase.expectedByPath {
			if actual := gjson.GetBytes(result, path).Raw; actual != expected || !json.Valid(result) {
				t.Errorf("%s: %s: expected %s, actual %s in %s", testCase.name, path, expected, actual, result)
			}
		}
	}
}

func TestStreamKeepsChunkEventsVerbatim(t *testing.T) {
	for _, testCase := range resultTestCases {
		view := testCase.view
		stream, _ := eventstream.NewCursor(NewRenderer(request.ID{}, view.Spec, false), eventstream.FromStart).Advance(nil, view)
		for event := range view.Output.Events() {
			if event.Kind == request.ChunkEvent && !strings.Contains(string(stream), `"model":"sim",`+string(event.Data[1:])+"\n\n") {
				t.Errorf("%s: expected chunk %s in stream %s", testCase.name, event.Data, stream)
			}
		}
	}
}

func TestRenderingTokenDoesNotAllocate(t *testing.T) {
	view := buildView(request.Endpoint_CHAT, nil)
	view.Output = make(request.Output, 0, 4096)
	cursor := eventstream.NewCursor(NewRenderer(request.ID{}, view.Spec, false), eventstream.FromStart)
	buffer := make([]byte, 0, 1024)
	allocationCount := testing.AllocsPerRun(100, func() {
		view.Output = view.Output.Append(request.TextEvent, []byte(" \"é\"\n"))
		buffer, _ = cursor.Advance(buffer[:0], view)
	})
	if allocationCount != 0 || len(buffer) == 0 {
		t.Errorf("expected an event and no allocation, actual %q and %v allocations", buffer, allocationCount)
	}
}

func FuzzBuildResult(f *testing.F) {
	f.Add(`{"content":"a","tool_calls":[{"index":0,"function":{"name":"f"}}]}`, `{"content":[1],"tool_calls":"x","role":{}}`)
	f.Fuzz(func(t *testing.T, firstDelta, secondDelta string) {
		for _, delta := range []string{firstDelta, secondDelta} {
			if _, err := openai.ValidateJSON([]byte(wrapDelta(delta))); err != nil {
				return
			}
		}
		view := buildView(request.Endpoint_CHAT, &request.Result{FinishReason: "stop"}, wrapDelta(firstDelta), "text", wrapDelta(secondDelta))
		if result := BuildResult(request.ID{}, view); !json.Valid(result) {
			t.Errorf("expected valid JSON, actual %s", result)
		}
	})
}

func TestReasoningEventsRenderLikeTheirChunks(t *testing.T) {
	plain := buildView(request.Endpoint_CHAT, &request.Result{FinishReason: "stop"})
	chunked := plain
	for _, kind := range []request.EventKind{request.ReasoningEvent, request.ReasoningContentEvent, request.ReasoningContentEvent} {
		event := request.Event{Kind: kind, Data: []byte("a\"\n")}
		plain.Output = plain.Output.Append(kind, event.Data)
		chunked.Output = chunked.Output.Append(request.ChunkEvent, []byte(wrapDelta(`{"`+openai.GetReasoningField(kind)+`":"a\"\n"}`)))
	}
	renderAll := func(view request.View) string {
		stream, _ := eventstream.NewCursor(NewRenderer(request.ID{}, view.Spec, false), eventstream.FromStart).Advance(nil, view)
		return string(stream) + string(BuildResult(request.ID{}, view))
	}
	if expected, actual := renderAll(chunked), renderAll(plain); expected != actual {
		t.Errorf("expected %s, actual %s", expected, actual)
	}
}
