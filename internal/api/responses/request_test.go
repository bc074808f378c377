package responses

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/openai"
)

var translationTestCases = []struct{ fields, path, expected string }{
	{`"input":"Hi","instructions":"Be brief"`, "messages", `[{"role":"system","content":"Be brief"},{"role":"user","content":"Hi"}]`},
	{`"input":[{"role":"developer","content":"a"}]`, "messages", `[{"role":"system","content":"a"}]`},
	{
		`"input":[{"role":"user","content":[{"type":"input_text","text":"a"},{"type":"input_image","image_url":"data:x","detail":"low"},{"type":"input_file","file_data":"eA==","filename":"f"}]}]`,
		"messages.0.content",
		`[{"type":"text","text":"a"},{"type":"image_url","image_url":{"url":"data:x","detail":"low"}},{"type":"file","file":{"file_data":"eA==","filename":"f"}}]`,
	},
	{
		`"input":[{"type":"reasoning","content":[{"type":"reasoning_text","text":"r"}]},{"role":"assistant","content":"c"},
		{"type":"function_call","call_id":"1","name":"f","arguments":"{}"},{"type":"function_call","call_id":"2","name":"g","arguments":""},
		{"type":"function_call_output","call_id":"1","output":"ok"}]`,
		"messages",
		`[{"role":"assistant","content":"c","reasoning_content":"r","tool_calls":[{"id":"1","type":"function","function":{"name":"f","arguments":"{}"}},` +
			`{"id":"2","type":"function","function":{"name":"g","arguments":"{}"}}]},{"role":"tool","tool_call_id":"1","content":"ok"}]`,
	},
	{
		`"input":[{"type":"function_call","call_id":"1","name":"f","arguments":"{\"a\": \"b"},
		{"type":"function_call","call_id":"2","name":"f","arguments":"{\"a\": 1}"},{"role":"user","content":"u"}]`,
		"messages.0.tool_calls.#.function.arguments", `["{\"INVALID_JSON\":\"{\\\"a\\\": \\\"b\"}","{\"a\": 1}"]`,
	},
	{`"input":[{"role":"assistant","content":[{"type":"refusal","refusal":"No."}]}]`, "messages.0.content", `"No."`},
	{`"input":"a","tools":[{"type":"function","name":"f","parameters":{},"strict":true}]`, "tools", `[{"type":"function","function":{"name":"f","parameters":{},"strict":true}}]`},
	{`"input":"a","tools":[],"tool_choice":"auto","store":false,"previous_response_id":null,"truncation":"disabled"`, "@keys", `["model","messages"]`},
	{
		`"instructions":"i","input":[{"role":"developer","content":[{"type":"input_text","text":"d"}]},{"role":"user","content":"u"},{"role":"system","content":"s"}]`,
		"messages", `[{"role":"system","content":"i\n\nd"},` +
			`{"role":"user","content":[{"type":"text","text":"u"},{"type":"text","text":"<system>\ns\n</system>"}]}]`,
	},
	{
		`"input":"a","tools":[{"type":"namespace","name":"n","description":"N","tools":[{"type":"function","name":"f","description":"F"},
		{"type":"custom","name":"c","format":{"type":"grammar","syntax":"regex","definition":"x+"}}]}]`,
		"tools.#.function", `[{"name":"n__f","description":"N\n\nF"},{"name":"n__c","description":"The input must match this regex grammar:\nx+"` + customParameters + `}]`,
	},
	{
		`"input":[{"type":"custom_tool_call","call_id":"1","namespace":"n","name":"c","input":"a\"b"},{"type":"custom_tool_call_output","call_id":"1","output":"ok"}]`,
		"[messages.0.tool_calls.0.function,messages.1.content]", `[{"name":"n__c","arguments":"{\"input\":\"a\\\"b\"}"},"ok"]`,
	},
	{`"input":"a","tool_choice":{"type":"custom","name":"c"},"max_output_tokens":-1`, "[tool_choice.function.name,max_tokens]", `["c",-1]`},
	{`"input":"a","tool_choice":{"type":"function","name":"f"}`, "tool_choice", `{"type":"function","function":{"name":"f"}}`},
	{`"input":"a","text":{"format":{"type":"json_schema","name":"s","schema":{}}}`, "response_format", `{"type":"json_schema","json_schema":{"name":"s","schema":{}}}`},
	{`"input":"a","max_output_tokens":9,"reasoning":{"effort":"low"},"top_k":{"x": 1}`, "[max_tokens,reasoning_effort,top_k]", `[9,"low",{"x": 1}]`},
	{
		codexMetadata + `"input":"a","tools":[{"type":"web_search"},{"type":"function","name":"f"}]`,
		"[tools.#.function.name,client_metadata]", `[["f"]]`,
	},
	{`"input":"a","prompt_cache_key":"k"`, "prompt_cache_key", `"k"`},
	{`"input":"a","include":["message.output_text.logprobs"],"top_logprobs":2`, "[logprobs,top_logprobs]", `[true,2]`},
}

func wrapFields(fields string) []byte { return []byte(`{"model":"sim",` + fields + `}`) }

func TestParseRequestTranslatesToChat(t *testing.T) {
	for _, testCase := range translationTestCases {
		parsed, err := ParseRequest(wrapFields(testCase.fields), Options{})
		if err != nil {
			t.Errorf("%s: %v", testCase.fields, err)
		} else if actual := gjson.GetBytes(parsed.Chat.Body, testCase.path).Raw; actual != testCase.expected {
			t.Errorf("%s: expected %s, actual %s", testCase.fields, testCase.expected, actual)
		}
	}
}

func TestParseRequestNamesInvalidParameter(t *testing.T) {
	for fields, expectedParam := range map[string]string{
		`"instructions":"a"`:      "input",
		`"input":[]`:              "input",
		`"input":[7]`:             "input[0]",
		`"input":"a","input":"b"`: "input",
		`"input":[{"role":"robot","content":"a"}]`:     "input[0].role",
		`"input":[{"role":"assistant"}]`:               "input[0].content",
		`"input":[{"type":"item_reference","id":"a"}]`: "input[0].id",
		`"input":[{"type":"web_search_call"}]`:         "input[0].type",
		`"input":[{"role":"user","content":[]}]`:       "input",
		`"input":"a","tools":[{"type":"function","name":"a__b"},{"type":"namespace","name":"a","tools":[{"type":"function","name":"b"}]}]`: "tools[1].tools[0].name",
		`"input":[{"type":"function_call","name":"f"}]`:                              "input[0].call_id",
		`"input":[{"role":"user","content":[{"type":"input_image","file_id":"f"}]}]`: "input[0].content[0].file_id",
		`"input":"a","previous_response_id":"r"`:                                     "previous_response_id",
		`"input":"a","tools":[{"type":"file_search"}]`:                               "tools[0].type",
		`"input":"a","tool_choice":{"type":"web_search"}`:                            "tool_choice.type",
		`"input":"a","text":{"format":{"type":"json_schema"}}`:                       "text.format.schema",
		`"input":"a","max_output_tokens":0`:                                          "max_output_tokens",
		`"input":"a","background":"yes"`:                                             "background",
		`"input":"a","truncation":"auto"`:                                            "truncation",
		`"input":"a","include":["file_search_call.results"]`:                         "include[0]",
		`"input":"a","temperature":-1`:                                               "temperature",
	} {
		_, err := ParseRequest(wrapFields(fields), Options{})
		apiError, ok := errors.AsType[*openai.Error](err)
		if !ok || apiError.Status != 400 || apiError.Param != expectedParam || !strings.Contains(apiError.Message, expectedParam) {
			t.Errorf("%s: expected status 400 naming %s, actual %#v", fields, expectedParam, err)
		}
	}
}

func FuzzParseRequest(f *testing.F) {
	for _, testCase := range translationTestCases {
		f.Add(wrapFields(testCase.fields))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		parsed, err := ParseRequest(body, Options{})
		if _, validationError := openai.ValidateJSON(body); validationError == nil && err != nil && strings.HasPrefix(err.Error(), "The request body is not valid") {
			t.Errorf("translation of %s produced invalid JSON: %v", body, err)
		}
		if err != nil || len(parsed.Missing) > 0 {
			return
		}
		if settings := parsed.Presentation.Settings; !json.Valid(settings) || strings.ContainsAny(string(settings), "\r\n") {
			t.Errorf("expected one line of JSON settings, actual %q", settings)
		}
	})
}
