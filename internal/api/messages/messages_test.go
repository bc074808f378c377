package messages

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

const greeting = `"messages":[{"role":"user","content":"Hi"}]`

var translationTestCases = []struct{ fields, path, expected string }{
	{
		`"system":[{"type":"text","text":"a","cache_control":{}},{"type":"text","text":"b"}],` + greeting,
		"messages", `[{"role":"system","content":"a\n\nb"},{"role":"user","content":"Hi"}]`,
	},
	{
		`"messages":[{"role":"user","content":"a"},{"role":"user","content":[{"type":"image","source":{"type":"base64","media_type":"image/png","data":"eA=="}}]}]`,
		"messages", `[{"role":"user","content":[{"type":"text","text":"a"},{"type":"image_url","image_url":{"url":"data:image/png;base64,eA=="}}]}]`,
	},
	{
		`"messages":[{"role":"assistant","content":[{"type":"thinking","thinking":"r","signature":""},{"type":"text","text":"t"},
		{"type":"tool_use","id":"1","name":"f","input":{"x":"y"}}]},{"role":"user","content":[{"type":"text","text":"next"},
		{"type":"tool_result","tool_use_id":"1","content":[{"type":"text","text":"ok"},{"type":"image","source":{"type":"url","url":"u"}}]}]}]`,
		"messages",
		`[{"role":"assistant","content":"t","reasoning_content":"r","tool_calls":[{"id":"1","type":"function","function":{"name":"f","arguments":"{\"x\":\"y\"}"}}]},` +
			`{"role":"tool","tool_call_id":"1","content":"ok"},{"role":"user","content":[{"type":"text","text":"next"},{"type":"image_url","image_url":{"url":"u"}}]}]`,
	},
	{
		`"messages":[{"role":"user","content":"Hi"},{"role":"assistant","content":"A"}]`,
		"[messages.1.content,continue_final_message,add_generation_prompt]", `["A",true,false]`,
	},
	{
		`"messages":[{"role":"user","content":"Hi"},{"role":"assistant","content":""}]`,
		"[messages.#.role,continue_final_message,add_generation_prompt]", `[["user"]]`,
	},
	{
		`"messages":[{"role":"user","content":"Hi"},{"role":"assistant","content":[{"type":"thinking","thinking":"r"},
		{"type":"text","text":""},{"type":"text","text":""}]}]`,
		"[messages.#.role,continue_final_message,add_generation_prompt]", `[["user"]]`,
	},
	{
		greeting + `,"tools":[{"name":"f","input_schema":{}}],"tool_choice":{"type":"any","disable_parallel_tool_use":true}`,
		"[tools,tool_choice,parallel_tool_calls]", `[[{"type":"function","function":{"name":"f","parameters":{}}}],"required",false]`,
	},
	{
		greeting + `,"stop_sequences":["E"],"metadata":{"user_id":"u"},"top_k":3,"thinking":{"type":"disabled"}`,
		"[stop,user,top_k,chat_template_kwargs.enable_thinking]", `[["E"],"u",3,false]`,
	},
	{
		greeting + `,"output_config":{"effort":"max","format":{"type":"json_schema","schema":{}}}`,
		"[reasoning_effort,response_format.json_schema]", `["high",{"name":"output","schema":{}}]`,
	},
	{greeting + `,"tools":[],"tool_choice":{"type":"auto"},"service_tier":"standard_only","context_management":{}`,
		"@keys", `["model","max_tokens","chat_template_kwargs","messages"]`},
	{greeting, "chat_template_kwargs", `{"enable_thinking":false,"thinking":false}`},
	{greeting + `,"chat_template_kwargs":{"a":1}`, "chat_template_kwargs", `{"a":1}`},
	{
		`"system":[{"type":"text","text":"x-anthropic-billing-header: cch=1a;"},{"type":"text","text":"a"}],` + greeting,
		"messages.0.content", `"a"`,
	},
	{
		`"messages":[{"role":"user","content":[{"type":"tool_result","tool_use_id":"1",
		"content":[{"type":"tool_reference","tool_name":"f"}]}]}]`,
		"messages", `[{"role":"tool","tool_call_id":"1","content":"This tool is now available: f"}]`,
	},
}

func wrapFields(fields string) []byte { return []byte(`{"model":"sim","max_tokens":9,` + fields + `}`) }

func TestParseRequestTranslatesToChat(t *testing.T) {
	for _, testCase := range translationTestCases {
		parsed, err := ParseRequest(wrapFields(testCase.fields))
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, testCase.fields, testCase.expected, gjson.GetBytes(parsed.Chat.Body, testCase.path).Raw)
	}
}

func TestParseRequestNamesInvalidParameter(t *testing.T) {
	for body, expectedParam := range map[string]string{
		`{"model":"sim",` + greeting + `}`:                                                                          "max_tokens",
		string(wrapFields(`"messages":[]`)):                                                                         "messages",
		string(wrapFields(`"messages":[{"role":"tool","content":"a"}]`)):                                            "messages[0].role",
		string(wrapFields(`"messages":[{"role":"user","content":[{"type":"image","source":{"type":"file"}}]}]`)):    "messages[0].content[0].source.type",
		string(wrapFields(`"messages":[{"role":"assistant","content":[{"type":"tool_use","id":"1","name":"f"}]}]`)): "messages[0].content[0].input",
		string(wrapFields(greeting + `,"tools":[{"type":"web_search_20250305","name":"web_search"}]`)):              "tools[0].type",
		string(wrapFields(greeting + `,"stop_sequences":[1]`)):                                                      "stop_sequences",
		string(wrapFields(greeting + `,"tool_choice":"auto"`)):                                                      "tool_choice",
	} {
		_, err := ParseRequest([]byte(body))
		if apiError, ok := errors.AsType[*openai.Error](err); !ok || apiError.Status != 400 || !strings.Contains(apiError.Message, "'"+expectedParam+"'") {
			t.Errorf("%s: expected status 400 naming %s, actual %#v", body, expectedParam, err)
		}
	}
}

func FuzzParseRequest(f *testing.F) {
	for _, testCase := range translationTestCases {
		f.Add(wrapFields(testCase.fields))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		_, err := ParseRequest(body)
		if _, validationError := openai.ValidateJSON(body); validationError == nil && err != nil && strings.HasPrefix(err.Error(), "The request body is not valid") {
			t.Errorf("translation of %s produced invalid JSON: %v", body, err)
		}
	})
}

// summarizeEvents returns each event's type without "content_block_", followed by its index if it has one.
func summarizeEvents(t *testing.T, stream []byte) string {
	var summaries []string
	for event := range strings.SplitSeq(strings.TrimSpace(string(stream)), "\n\n") {
		fields, data, _ := strings.Cut(event, "\ndata: ")
		eventType := gjson.Get(data, "type").Str
		if !json.Valid([]byte(data)) || !strings.HasSuffix(fields, "\nevent: "+eventType) {
			t.Errorf("malformed event: %s", event)
		}
		summaries = append(summaries, strings.TrimPrefix(eventType, "content_block_")+gjson.Get(data, "index").Raw)
	}
	return strings.Join(summaries, " ")
}

func TestRendererEmitsSequentialBlocks(t *testing.T) {
	const ending = " message_delta message_stop"
	testCases := []struct {
		name                                       string
		deltas                                     []string
		result                                     *request.Result
		showsThinking                              bool
		expectedEvents, path, expectedMessageValue string
	}{
		{
			"thinking and text", []string{`{"reasoning":"r"}`, `{"content":"a"}`, `{"content":"b"}`},
			&request.Result{FinishReason: "length", Usage: &request.Usage{
				PromptTokenCount: 5, CompletionTokenCount: 3, Details: []byte(`{"prompt_tokens_details":{"cached_tokens":4}}`),
			}},
			true, "start0 delta0 stop0 start1 delta1 delta1 stop1" + ending, "[content,stop_reason,usage]",
			`[[{"type":"thinking","thinking":"r","signature":""},{"type":"text","text":"ab"}],"max_tokens",` +
				`{"input_tokens":1,"cache_read_input_tokens":4,"output_tokens":3}]`,
		},
		{
			"thinking not requested", []string{`{"reasoning":"r"}`, `{"content":"a"}`},
			&request.Result{FinishReason: "stop", FinalChunk: []byte(`{"choices":[{"stop_reason":"END"}]}`)},
			false, "start0 delta0 stop0" + ending, "[content.#.type,stop_reason,stop_sequence]", `[["text"],"stop_sequence","END"]`,
		},
		{
			"consecutive calls at index 0", []string{
				`{"tool_calls":[{"index":0,"id":"a","function":{"name":"f","arguments":"{}"}}]}`,
				`{"tool_calls":[{"index":0,"id":"b","function":{"name":"g","arguments":"{"}}]}`, `{"tool_calls":[{"index":0,"function":{"arguments":"x"}}]}`,
			},
			&request.Result{FinishReason: "stop"},
			false, "start0 delta0 stop0 start1 delta1 delta1 stop1" + ending, "[content.#.input,stop_reason]", `[[{},{"INVALID_JSON":"{x"}],"tool_use"]`,
		},
		{
			"interleaved calls", []string{
				`{"tool_calls":[{"index":0,"id":"a","function":{"name":"f","arguments":"{\"x\":"}},{"index":1,"id":"b","function":{"name":"g","arguments":"{"}}]}`,
				`{"tool_calls":[{"index":1,"function":{"arguments":"}"}},{"index":0,"function":{"arguments":"1}"}}]}`,
			},
			&request.Result{FinishReason: "tool_calls"},
			false, "start0 delta0 delta0 stop0 start1 delta1 stop1" + ending, "content.#.[id,name,input]", `[["a","f",{"x":1}],["b","g",{}]]`,
		},
		{"empty reply", nil, &request.Result{FinishReason: "stop"}, false, ending[1:], "[content,stop_reason]", `[[],"end_turn"]`},
		{"failure", []string{`{"content":"a"}`}, &request.Result{Failure: &request.Failure{HttpStatus: 502}}, false, "start0 delta0 error", "role", `"assistant"`},
	}
	for _, testCase := range testCases {
		view := request.View{Summary: &request.Summary{Result: testCase.result}}
		for _, delta := range testCase.deltas {
			view.Output = view.Output.Append(request.ChunkEvent, []byte(`{"choices":[{"index":0,"delta":`+delta+`}]}`))
		}
		presentation := Presentation{Version: 2}
		if testCase.showsThinking {
			presentation.Thinking = ThinkingShown
		}
		renderer := NewRenderer(request.ID{}, nil, presentation)
		stream, _ := eventstream.NewCursor(renderer, eventstream.FromStart).Advance(nil, view)
		testutil.ExpectEqual(t, testCase.name+": events", "message_start "+testCase.expectedEvents, summarizeEvents(t, stream))
		message := BuildMessage(request.ID{}, view, presentation)
		testutil.ExpectEqual(t, testCase.name+": "+testCase.path, testCase.expectedMessageValue, gjson.GetBytes(message, testCase.path).Raw)
	}
}
