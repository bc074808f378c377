package adapter

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func buildSpec(t *testing.T, endpoint request.Endpoint, fields string) *request.Spec {
	t.Helper()
	parsed, err := openai.ParseRequest(endpoint, []byte(`{"model":"sim",`+fields+`}`))
	if err != nil {
		t.Fatal(err)
	}
	return parsed.BuildSpec("caller")
}

func TestBuildBodyContinuesPrefix(t *testing.T) {
	const (
		user      = `{"role":"user","content":"Hi"}`
		flags     = `,"continue_final_message":true,"add_generation_prompt":false`
		streaming = `,"stream":true,"stream_options":{"include_usage":true,"continuous_usage_stats":true}`
	)
	testCases := []struct {
		name             string
		endpoint         request.Endpoint
		adapter          *Adapter
		fields, expected string
	}{
		{
			name:     "limits shrink and unknown fields keep their bytes",
			fields:   `"stream":false,"messages":[` + user + `],"max_completion_tokens":9,"max_tokens":7,"min_tokens":1,"seed":12345678901234567890,"x":{"a": 1.0}`,
			expected: `"messages":[` + user + `,{"role":"assistant","content":"a\"b"}],"max_completion_tokens":7,"max_tokens":5,"min_tokens":0,"seed":12345678901234567890,"x":{"a": 1.0}` + flags + streaming,
		},
		{
			name:     "client prefill is extended",
			fields:   `"messages":[` + user + `,{"content":"Sure: ","role":"assistant","name":"n"}]` + flags,
			expected: `"messages":[` + user + `,{"role":"assistant","name":"n","content":"Sure: a\"b"}]` + flags + streaming,
		},
		{
			name:     "client prefill in content parts is extended",
			fields:   `"messages":[{"role":"assistant","content":[{"type":"text","text":"1"},{"type":"text","text":"2"}]}]` + flags,
			expected: `"messages":[{"role":"assistant","content":[{"type":"text","text":"1"},{"type":"text","text":"2a\"b"}]}]` + flags + streaming,
		},
		{
			name:     "final assistant message without the flag is a complete turn",
			fields:   `"messages":[{"role":"assistant","content":"Old"}]`,
			expected: `"messages":[{"role":"assistant","content":"Old"},{"role":"assistant","content":"a\"b"}]` + flags + streaming,
		},
		{
			name: "llama.cpp prefills without the flag", adapter: LlamaCpp,
			fields:   `"messages":[{"role":"assistant","content":"Old"}]`,
			expected: `"messages":[{"role":"assistant","content":"Olda\"b"}]` + flags + `,"timings_per_token":true` + streaming,
		},
		{
			name: "legacy prompt is extended", endpoint: request.Endpoint_COMPLETIONS,
			fields:   `"prompt":["Once "],"stream_options":{"include_usage":false,"other":1}`,
			expected: `"prompt":"Once a\"b"` + strings.TrimSuffix(streaming, "}") + `,"other":1}`,
		},
		{
			name: "vLLM gets no stop string, and keeps its default legacy limit", endpoint: request.Endpoint_COMPLETIONS, adapter: VLLM,
			fields:   `"prompt":"x","stop":"END","include_stop_str_in_output":false`,
			expected: `"prompt":"xa\"b","include_stop_str_in_output":false,"max_tokens":14` + streaming,
		},
		{
			name: "vLLM matches a stop string that its tool parser may remove", endpoint: request.Endpoint_COMPLETIONS, adapter: VLLM,
			fields:   `"prompt":"x","stop":["END","</tool_call>"],"tools":[{}],"max_tokens":null`,
			expected: `"prompt":"xa\"b","tools":[{}],"max_tokens":null,"stop":["END","</tool_call>"]` + streaming,
		},
		{
			name: "client's treatment of stop tokens is kept", endpoint: request.Endpoint_COMPLETIONS,
			fields:   `"prompt":"x","stop_token_ids":[7],"include_stop_str_in_output":true`,
			expected: `"prompt":"xa\"b","stop_token_ids":[7],"include_stop_str_in_output":true` + streaming,
		},
		{
			name: "SGLang gets the stop string, and the gateway hides reasoning", endpoint: request.Endpoint_COMPLETIONS, adapter: SGLang,
			fields:   `"prompt":"x","stop":"END","max_tokens":null,"include_reasoning":false`,
			expected: `"prompt":"xa\"b","stop":"END","max_tokens":null` + streaming,
		},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			input := Request{Spec: buildSpec(t, testCase.endpoint, testCase.fields), Prefix: Prefix{Text: `a"b`, TokenCount: 2}, MayBeCut: true}
			actual, err := cmp.Or(testCase.adapter, Generic).BuildBody(input, nil)
			testutil.ExpectEqual(t, "error", nil, err)
			testutil.ExpectEqual(t, "body", `{"model":"sim",`+testCase.expected+`}`, string(actual.Data))
		})
	}
}

const userMessage = `"messages":[{"role":"user","content":"Hi"}]`

func TestBuildBodyEncodesReasoning(t *testing.T) {
	testCases := []struct {
		encoding       Encoding
		text, expected string
	}{
		{EncodingField, "", `{"role":"assistant","reasoning_content":"hm\n","reasoning":"hm\n","content":""}`},
		{EncodingField, "\n\nYes", `{"role":"assistant","reasoning_content":"hm","reasoning":"hm","content":"Yes"}`},
		{EncodingMarkers, "", `{"role":"assistant","content":"[t]\nhm\n"}`},
		{EncodingMarkers, "\n\nYes", `{"role":"assistant","content":"[t]\nhm\n[/t]\n\nYes"}`},
		{EncodingClosingMarker, "Yes", `{"role":"assistant","content":"\nhm\n[/t]Yes"}`},
	}
	for _, testCase := range testCases {
		prefix := Prefix{Reasoning: "\nhm\n", Text: testCase.text, Encoding: testCase.encoding, Markers: Markers{"[t]", "[/t]"}}
		body, _ := Generic.BuildBody(Request{Spec: buildSpec(t, request.Endpoint_CHAT, userMessage), Prefix: prefix}, nil)
		testutil.ExpectEqual(t, fmt.Sprintf("%s with text %q", testCase.encoding, testCase.text), testCase.expected, gjson.GetBytes(body.Data, "messages.1").Raw)
	}
}

func TestVLLMTruncatesPromptAfterOpenReasoning(t *testing.T) {
	// One token is one byte of the reasoning, and the template adds 10 tokens before it and 3 after it.
	tokenize := func(_ string, body []byte) ([]byte, error) {
		tokens := fmt.Sprintf("%d", []byte("0123456789"+gjson.GetBytes(body, "messages.1.reasoning").Str+"end"))
		return fmt.Appendf(nil, `{"count":%d,"tokens":%s}`, len(strings.Fields(tokens)), strings.ReplaceAll(tokens, " ", ",")), nil
	}
	input := Request{Spec: buildSpec(t, request.Endpoint_CHAT, userMessage), Prefix: Prefix{Reasoning: "think", Encoding: EncodingField}}
	const selector = "[messages.1.reasoning,truncate_prompt_tokens,truncation_side]"
	body, _ := VLLM.BuildBody(input, tokenize)
	testutil.ExpectEqual(t, "fields", `["think x",15,"right"]`, gjson.GetBytes(body.Data, selector).Raw)
	body, _ = VLLM.BuildBody(input, func(string, []byte) ([]byte, error) { return nil, &openai.Error{Status: http.StatusNotFound} })
	testutil.ExpectEqual(t, "fields without /tokenize", `["think"]`, gjson.GetBytes(body.Data, selector).Raw)
}

func TestReasoningIsNotContinuedAfterPrefillOrWithMedia(t *testing.T) {
	const image = `"messages":[{"role":"user","content":[{"type":"text","text":"a"},{"type":"image_url"}]}]`
	const assistant = `"messages":[{"role":"assistant","content":"a"}]`
	for fields, expected := range map[string]string{
		userMessage: "true true true", image: "false true true", assistant: "true true false",
		assistant + `,"continue_final_message":true`: "false false false",
	} {
		spec := buildSpec(t, request.Endpoint_CHAT, fields)
		actual := fmt.Sprint(VLLM.CanContinueReasoning(spec), SGLang.CanContinueReasoning(spec), LlamaCpp.CanContinueReasoning(spec))
		testutil.ExpectEqual(t, "vLLM, SGLang and llama.cpp with "+fields, expected, actual)
	}
}

// FuzzBuildBody checks that every continuable request yields a valid continuation.
func FuzzBuildBody(f *testing.F) {
	f.Add(`{"model":"m","messages":[{"role":"assistant","content":[{"type":"text","text":"a"}]}],"continue_final_message":true,"max_tokens":5}`, "\x00\"é", false)
	f.Add(`{"stream":true,"model":"m","prompt":["a"],"stream_options":null,"stop":"x","priority":3}`, " b", true)
	f.Fuzz(func(t *testing.T, body, text string, isLegacy bool) {
		endpoint := request.Endpoint_CHAT
		if isLegacy {
			endpoint = request.Endpoint_COMPLETIONS
		}
		parsed, err := openai.ParseRequest(endpoint, []byte(body))
		if err != nil || !parsed.Continuable || !utf8.ValidString(text) {
			return
		}
		for _, adapter := range adapters {
			input := Request{Spec: parsed.BuildSpec(""), Prefix: Prefix{Text: text, TokenCount: 1}, MayBeCut: true, Priority: PriorityHigh}
			data := adapter.encodeBody(input).Data
			if continuation, err := openai.ParseRequest(endpoint, data); err != nil || !continuation.Stream {
				t.Errorf("%s: expected a valid streaming request, actual %s with error %v", adapter.Name, data, err)
			}
		}
	})
}

func TestRequestWithoutPrefillStartsNewTurn(t *testing.T) {
	for _, testCase := range []struct {
		adapter          *Adapter
		trait            openai.Traits
		prefix, expected string
	}{
		{LlamaCpp, openai.TraitNoPrefill, "", `["q","a",""]`},
		{LlamaCpp, openai.TraitNoPrefill, "b", `["q","a","","b"]`},
		{LlamaCpp, 0, "", `["q","a"]`},
		{VLLM, openai.TraitNoPrefill, "", `["q","a"]`},
	} {
		spec := buildSpec(t, request.Endpoint_CHAT, `"messages":[{"role":"user","content":"q"},{"role":"assistant","content":"a"}]`)
		spec.Traits |= uint32(testCase.trait)
		body := testCase.adapter.encodeBody(Request{Spec: spec, Prefix: Prefix{Text: testCase.prefix}})
		testutil.ExpectEqual(t, "messages for "+testCase.adapter.Name, testCase.expected, gjson.GetBytes(body.Data, "messages.#.content").Raw)
	}
}
