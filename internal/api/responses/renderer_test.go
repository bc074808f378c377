package responses

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/request"
)

const (
	openingEvents = "output_item.added content_part.added "
	closingEvents = " content_part.done output_item.done "
)

var rendererTestCases = []struct {
	name string
	// choices are the fields of choice 0 in successive chunks.
	choices        []string
	result         *request.Result
	expectedTypes  string
	expectedByPath map[string]string
}{
	{
		"empty reply", nil, &request.Result{FinishReason: "stop"},
		"created in_progress " + openingEvents + "output_text.done" + closingEvents + "completed",
		map[string]string{"output.0.content": `[{"type":"output_text","text":"","annotations":[],"logprobs":[]}]`},
	},
	{
		"reasoning, then text with logprobs",
		[]string{`"delta":{"reasoning":"r"}`, `"delta":{"content":"t"},"logprobs":{"content":[{"token":"t"}]}`},
		&request.Result{FinishReason: "length", Usage: &request.Usage{PromptTokenCount: 3, CompletionTokenCount: 2, Details: []byte(`{"completion_tokens_details":{"reasoning_tokens":1}}`)}},
		"created in_progress " + openingEvents + "reasoning_text.delta reasoning_text.done" + closingEvents +
			openingEvents + "output_text.delta output_text.done" + closingEvents + "incomplete",
		map[string]string{
			"output.#.content.0.text": `["r","t"]`, "output.#.status": `["completed","incomplete"]`, "output.1.content.0.logprobs": `[{"token":"t"}]`,
			"incomplete_details.reason": `"max_output_tokens"`, "usage.total_tokens": "5", "usage.output_tokens_details.reasoning_tokens": "1",
		},
	},
	{
		"interleaved function calls",
		[]string{
			`"delta":{"tool_calls":[{"index":0,"id":"a","function":{"name":"f","arguments":"{"}},{"index":1,"id":"b","function":{"name":"g"}}]}`,
			`"delta":{"tool_calls":[{"index":0,"function":{"arguments":"}"}}]}`,
		},
		&request.Result{FinishReason: "tool_calls"},
		"created in_progress " + strings.Repeat("output_item.added function_call_arguments.delta ", 2) +
			strings.Repeat("function_call_arguments.done output_item.done ", 2) + "completed",
		map[string]string{"output.#.call_id": `["a","b"]`, "output.#.name": `["f","g"]`, "output.#.arguments": `["{}",""]`},
	},
	{
		"two calls at index 0",
		[]string{
			`"delta":{"tool_calls":[{"index":0,"id":"a","function":{"name":"get_weather","arguments":"{}"}}]}`,
			`"delta":{"tool_calls":[{"index":0,"id":"b","function":{"name":"get_time","arguments":"[]"}}]}`,
		},
		&request.Result{FinishReason: "tool_calls"},
		"created in_progress " + strings.Repeat("output_item.added function_call_arguments.delta ", 2) +
			strings.Repeat("function_call_arguments.done output_item.done ", 2) + "completed",
		map[string]string{"output.#.call_id": `["a","b"]`, "output.#.name": `["get_weather","get_time"]`, "output.#.arguments": `["{}","[]"]`},
	},
	{
		"whitespace around a call",
		[]string{
			`"delta":{"reasoning":"r"}`, `"delta":{"content":"\n\n"}`,
			`"delta":{"tool_calls":[{"index":0,"id":"a","function":{"name":"f","arguments":"{}"}}]}`, `"delta":{"content":"\n"}`,
		},
		&request.Result{FinishReason: "tool_calls"},
		"created in_progress " + openingEvents + "reasoning_text.delta reasoning_text.done" + closingEvents +
			"output_item.added function_call_arguments.delta function_call_arguments.done output_item.done completed",
		map[string]string{"output.#.type": `["reasoning","function_call"]`},
	},
	{
		"leading whitespace, ended by repetition", []string{`"delta":{"content":"\n"}`, `"delta":{"content":"a"}`}, &request.Result{FinishReason: "repetition"},
		"created in_progress " + openingEvents + "output_text.delta output_text.delta output_text.done" + closingEvents + "incomplete",
		map[string]string{"output.0.content.0.text": `"\na"`, "incomplete_details.reason": `"max_output_tokens"`},
	},
	{
		"custom tool and split name in a namespace",
		[]string{
			`"delta":{"tool_calls":[{"index":0,"id":"a","function":{"name":"patch","arguments":"{\"input\":"}}]}`,
			`"delta":{"tool_calls":[{"index":0,"function":{"arguments":"\"x\\ny\"}"}},{"index":1,"id":"b","function":{"name":"n_"}}]}`,
			`"delta":{"tool_calls":[{"index":1,"function":{"name":"_f","arguments":"{}"}}]}`,
		},
		&request.Result{FinishReason: "tool_calls"},
		"created in_progress output_item.added output_item.added function_call_arguments.delta custom_tool_call_input.delta " +
			"custom_tool_call_input.done output_item.done function_call_arguments.done output_item.done completed",
		map[string]string{"output.0.[type,name,input]": `["custom_tool_call","patch","x\ny"]`, "output.1.[namespace,name]": `["n","f"]`},
	},
	{
		"rejection by the server", nil, &request.Result{Failure: &request.Failure{HttpStatus: 400, Type: "BadRequestError"}},
		"created failed", map[string]string{"error.code": `"invalid_prompt"`, "error.type": `"BadRequestError"`},
	},
	{
		"failure after output", []string{`"delta":{"refusal":"No"}`}, &request.Result{Failure: &request.Failure{Code: "server_lost", Message: "Lost."}},
		"created in_progress " + openingEvents + "refusal.delta failed",
		map[string]string{"status": `"failed"`, "error": `{"code":"server_error","type":"server_lost","message":"Lost."}`, "output.0.content": `[{"type":"refusal","refusal":"No"}]`},
	},
}

func TestRendererEmitsEventSequence(t *testing.T) {
	settings := Presentation{Settings: []byte(`{"tools":[{"type":"custom","name":"patch"},{"type":"namespace","name":"n","tools":[{"type":"function","name":"f"}]}]}`)}
	for _, testCase := range rendererTestCases {
		t.Run(testCase.name, func(t *testing.T) {
			view := request.View{Summary: &request.Summary{Status: request.Status_COMPLETED, Result: testCase.result}}
			for _, choice := range testCase.choices {
				view.Output = view.Output.Append(request.ChunkEvent, []byte(`{"choices":[{"index":0,`+choice+`}]}`))
			}
			stream, _ := eventstream.NewCursor(NewRenderer(request.ID{}, nil, settings), eventstream.FromStart).Advance(nil, view)
			var types []string
			var data string
			for index, event := range strings.Split(strings.TrimSpace(string(stream)), "\n\n") {
				var fields string
				fields, data, _ = strings.Cut(event, "\ndata: ")
				eventType := gjson.Get(data, "type").Str
				if !gjson.Valid(data) || fields != fmt.Sprintf("id: %d\nevent: %s", index, eventType) || gjson.Get(data, "sequence_number").Int() != int64(index) {
					t.Errorf("event %d is malformed: %s", index, event)
				}
				types = append(types, strings.TrimPrefix(eventType, "response."))
			}
			if actual := strings.Join(types, " "); actual != testCase.expectedTypes {
				t.Errorf("event types: expected %s, actual %s", testCase.expectedTypes, actual)
			}
			response := string(BuildResponse(request.ID{}, view, settings))
			if streamed := gjson.Get(data, "response").Raw; streamed != response {
				t.Errorf("last event: expected response %s, actual %s", response, streamed)
			}
			for path, expected := range testCase.expectedByPath {
				if actual := gjson.Get(response, path).Raw; actual != expected {
					t.Errorf("%s: expected %s, actual %s", path, expected, actual)
				}
			}
		})
	}
}

func TestLargeLogprobsAreRenderedOneEventAtATime(t *testing.T) {
	const tokenCount = 200
	logprob := `{"token":"` + strings.Repeat("x", 1000) + `"}`
	view := request.View{Summary: &request.Summary{Result: &request.Result{FinishReason: "stop"}}}
	view.Output = view.Output.Append(request.TextEvent, []byte(`"logprobs":[`)).Append(request.ReasoningEvent, []byte("r"))
	for range tokenCount {
		view.Output = view.Output.Append(request.ChunkEvent, []byte(`{"choices":[{"delta":{"content":"t"},"logprobs":{"content":[`+logprob+`]}}]}`))
	}
	cursor := eventstream.NewCursor(NewRenderer(request.ID{}, nil, Presentation{Settings: []byte(`{"tools":[]}`)}), eventstream.FromStart)
	var batch []byte
	for !cursor.HasEnded() {
		if batch, _ = cursor.Advance(nil, view); len(batch) > 2*tokenCount*len(logprob) {
			t.Errorf("batch size: expected less than two copies of the logprobs, actual %d bytes", len(batch))
		}
	}
	_, data, _ := strings.Cut(string(batch), "data: ")
	if actual := gjson.Get(data, "response.output.[0.content.0.logprobs.#,2.content.0.logprobs.#]").Raw; actual != "[0,200]" || !gjson.Valid(data) {
		t.Errorf("logprob counts of the two messages: expected [0,200], actual %s", actual)
	}
}
