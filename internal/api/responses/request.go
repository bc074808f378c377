// Package responses implements the Responses API on top of chat completions: it
// translates a request to a chat request, and renders the committed chat output
// as Responses events or as a Response object. It performs no I/O.
package responses

import (
	"encoding/json"
	"errors"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const (
	historyAdvice = "The gateway drops prompts when a request ends; send the whole conversation in 'input'."
	limitAdvice   = "Use 'max_output_tokens'."
	toolAdvice    = "Only tools of type 'function' are supported."
)

// unsupportedParameters maps each refused parameter to the advice in its error.
var unsupportedParameters = map[string]string{
	"previous_response_id":  historyAdvice,
	"conversation":          historyAdvice,
	"context_management":    historyAdvice,
	"prompt":                "Prompt templates are not supported; use 'instructions' and 'input'.",
	"max_tool_calls":        toolAdvice,
	"messages":              "Use 'input'.",
	"max_tokens":            limitAdvice,
	"max_completion_tokens": limitAdvice,
	"n":                     "A response has one choice.",
	"logprobs":              "Add 'message.output_text.logprobs' to 'include'.",
	"reasoning_effort":      "Use 'reasoning.effort'.",
	"response_format":       "Use 'text.format'.",
	"verbosity":             "Use 'text.verbosity'.",
}

// echoedParameters lists the parameters that a Response object repeats, with their
// defaults. Instructions are part of the prompt, which is not retained.
var echoedParameters = []struct{ name, defaultValue string }{
	{"background", "false"}, {"max_output_tokens", "null"}, {"metadata", "{}"}, {"parallel_tool_calls", "true"},
	{"reasoning", "null"}, {"temperature", "null"}, {"text", `{"format":{"type":"text"}}`},
	{"tool_choice", `"auto"`}, {"tools", "[]"}, {"top_p", "null"},
}

// Request is a validated Responses request.
type Request struct {
	// Body is the client's JSON without a byte order mark and surrounding whitespace.
	Body       []byte
	Chat       *openai.Request
	Background bool
	// Settings is the argument of NewRenderer: a one-line JSON object of the parameters that a Response repeats.
	Settings []byte
}

type translator struct {
	bodyBuilder
	parameters    map[string]field
	needsLogprobs bool
}

// ParseRequest translates the body of POST /v1/responses. Parameters that it does
// not know pass to the chat request unchanged. Its errors are of type *openai.Error.
func ParseRequest(body []byte) (*Request, error) {
	body, err := openai.ValidateJSON(body)
	if err != nil {
		return nil, err
	}
	translator := translator{bodyBuilder: bodyBuilder{body: make([]byte, 0, len(body)+256)}, parameters: map[string]field{}}
	if translator.translateBody(gjson.ParseBytes(body)); translator.err != nil {
		return nil, translator.err
	}
	chat, err := openai.ParseRequest(request.Endpoint_CHAT, translator.body)
	if chatError, ok := errors.AsType[*openai.Error](err); ok && chatError.Param == "max_tokens" {
		chatError.Param = "max_output_tokens"
		chatError.Message = strings.Replace(chatError.Message, "max_tokens", chatError.Param, 1)
	}
	if err != nil {
		return nil, err
	}
	return &Request{Body: body, Chat: chat, Background: translator.parameters["background"].Bool(), Settings: translator.encodeSettings()}, nil
}

func (translator *translator) translateBody(object gjson.Result) {
	translator.appendRaw("{")
	for name, member := range object.ForEach {
		value := field{Result: member, name: name.Str}
		_, isDuplicate := translator.parameters[name.Str]
		translator.checkValue(value, !isDuplicate, "one occurrence of the parameter")
		translator.checkValue(value, len(translator.parameters) < openai.MaxFieldCount, "fewer parameters before it")
		if translator.err != nil {
			return
		}
		translator.parameters[name.Str] = value
		if value.isSet() && translator.translateParameter(value) {
			translator.appendItem(name.Raw, ":", value.Raw)
		}
	}
	if translator.needsLogprobs {
		translator.appendItem(`"logprobs":true`)
		translator.appendMember("top_logprobs", translator.parameters["top_logprobs"])
	}
	input := field{Result: translator.parameters["input"].Result, name: "input"}
	translator.translateInput(translator.parameters["instructions"], input)
	translator.appendRaw("}")
}

// translateParameter reports whether the parameter is the same in a chat request.
func (translator *translator) translateParameter(value field) (isUnchanged bool) {
	switch value.name {
	case "input", "instructions", "stream_options":
	case "background", "store":
		translator.checkValue(value, value.IsBool(), "a boolean")
	case "metadata":
		translator.checkObject(value)
	case "max_output_tokens":
		translator.appendMember("max_tokens", value)
	case "top_logprobs":
		translator.checkValue(value, value.Type == gjson.Number, "an integer")
		translator.needsLogprobs = translator.needsLogprobs || value.Num != 0
	case "include":
		translator.visitElements(value, translator.translateInclude)
	case "reasoning":
		translator.checkObject(value)
		translator.appendMember("reasoning_effort", value.getMember("effort"))
	case "text":
		translator.checkObject(value)
		translator.appendMember("verbosity", value.getMember("verbosity"))
		translator.translateFormat(value.getMember("format"))
	case "tools":
		translator.translateTools(value)
	case "tool_choice":
		translator.translateToolChoice(value)
	case "truncation":
		if value.Str != "disabled" {
			translator.rejectUnsupported(value, "The gateway never shortens the input; use 'disabled'.")
		}
	default:
		advice, isUnsupported := unsupportedParameters[value.name]
		if !isUnsupported {
			return true
		}
		translator.rejectUnsupported(value, advice)
	}
	return false
}

func (translator *translator) translateInclude(element field) {
	switch element.Str {
	case "message.output_text.logprobs":
		translator.needsLogprobs = true
	case "reasoning.encrypted_content": // Reasoning items hold plain text, which a client can send back in the same way.
	default:
		translator.rejectUnsupported(element, "Expected 'message.output_text.logprobs' or 'reasoning.encrypted_content'.")
	}
}

func (builder *bodyBuilder) translateFormat(format field) {
	if !format.isSet() || !builder.checkObject(format) {
		return
	}
	switch formatType := format.getMember("type"); formatType.Str {
	case "text":
	case "json_object":
		builder.appendItem(`"response_format":{"type":"json_object"}`)
	case "json_schema":
		builder.checkObject(format.getMember("schema"))
		builder.appendItem(`"response_format":{"type":"json_schema","json_schema":{`)
		builder.copyMembers(format, "name", "description", "schema", "strict")
		builder.appendRaw("}}")
	default:
		builder.checkValue(formatType, false, "'text', 'json_object' or 'json_schema'")
	}
}

func (builder *bodyBuilder) translateTools(tools field) {
	if tools.IsArray() && !tools.Get("0").Exists() { // Some engines refuse an empty array.
		return
	}
	builder.appendItem(`"tools":[`)
	builder.visitElements(tools, func(tool field) {
		builder.appendItem()
		builder.translateFunction(tool)
	})
	builder.appendRaw("]")
}

func (builder *bodyBuilder) translateToolChoice(choice field) {
	if choice.Type != gjson.String {
		builder.appendItem(`"tool_choice":`)
		builder.translateFunction(choice)
	} else if choice.Str != "auto" { // It is the default, and some engines refuse it without tools.
		builder.appendMember("tool_choice", choice)
	}
}

func (builder *bodyBuilder) translateFunction(function field) {
	builder.checkObject(function)
	if functionType := function.getMember("type"); functionType.Str != "function" {
		builder.requireString(functionType)
		builder.rejectUnsupported(functionType, toolAdvice)
	}
	builder.appendRaw(`{"type":"function","function":{"name":`, builder.requireString(function.getMember("name")))
	builder.copyMembers(function, "description", "parameters", "strict")
	builder.appendRaw("}}")
}

func (translator *translator) encodeSettings() []byte {
	settings := make(map[string]json.RawMessage, len(echoedParameters))
	for _, parameter := range echoedParameters {
		text := parameter.defaultValue
		if value := translator.parameters[parameter.name]; value.isSet() {
			text = value.Raw
		}
		settings[parameter.name] = json.RawMessage(text)
	}
	return encodeJSON(settings)
}
