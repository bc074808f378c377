// Package responses implements the Responses API on top of chat completions: it
// translates a request to a chat request, and renders the committed chat output
// as Responses events or as a Response object. It performs no I/O.
package responses

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/translation"
	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const (
	historyAdvice = "Use 'previous_response_id', or send the whole conversation in 'input'."
	limitAdvice   = "Use 'max_output_tokens'."
)

// unsupportedParameters maps each refused parameter to the advice in its error.
var unsupportedParameters = map[string]string{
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

// echoedParameters lists the parameters that a Response object repeats besides the tools, with their
// defaults. Instructions are part of the prompt, which only previous_response_id reads.
var echoedParameters = []struct{ name, defaultValue string }{
	{"background", "false"}, {"max_output_tokens", "null"}, {"metadata", "{}"}, {"parallel_tool_calls", "true"},
	{"reasoning", "null"}, {"temperature", "null"}, {"text", `{"format":{"type":"text"}}`},
	{"tool_choice", `"auto"`}, {"top_p", "null"}, {"previous_response_id", "null"}, {"store", "true"},
}

// Request is a validated Responses request.
type Request struct {
	// Document is the client's JSON.
	Document openai.Document
	// Missing lists the responses to add to Options.Histories. Unless it is empty, no other field is set.
	Missing      []Reference
	Chat         *openai.Request
	Presentation Presentation
	Background   bool
}

// Options supplies what a request refers to.
type Options struct {
	Histories map[Reference]History
	// MaxBytes bounds the messages once references are expanded.
	MaxBytes int
}

type translator struct {
	translation.Builder
	options       Options
	missing       map[Reference]struct{}
	needsLogprobs bool
	// isAliasedByName holds every function name. Duplicates of plain functions are the server's to judge.
	isAliasedByName map[string]bool
	// echoedTools is the bare list of the tools and the additional tools.
	echoedTools     []byte
	echoedToolCount uint32
	isCodex         bool
	// ancestors becomes Presentation.Ancestors.
	ancestors      map[request.ID]struct{}
	inheritedTools string
	// referencedByteCount is the total size of the items that references have repeated, dropped reasoning included.
	referencedByteCount int
}

// ParseRequest translates the body of POST /v1/responses. Parameters that it does
// not know pass to the chat request unchanged. Its errors are of type *openai.Error.
func ParseRequest(body []byte, options Options) (*Request, error) {
	document, err := openai.ValidateJSON(body)
	if err != nil {
		return nil, err
	}
	translator := translator{options: options, isAliasedByName: map[string]bool{}, ancestors: map[request.ID]struct{}{}}
	translator.InputSize = len(document.Body)
	for _, history := range options.Histories {
		translator.InputSize += history.GetSize()
	}
	parameters := translator.ReadObject(document.GetRootField())
	translator.isCodex = isCodexRequest(parameters)
	for _, value := range parameters.Members {
		if value.IsSet() {
			translator.translateParameter(value)
		}
	}
	if translator.needsLogprobs {
		translator.AddParameter("logprobs", "true")
		translator.CopyParameter("top_logprobs", parameters.GetMember("top_logprobs"))
	}
	parameterToolCount := translator.echoedToolCount
	instructionSize := translator.translateInput(parameters)
	if len(translator.missing) == 0 {
		translator.finishTools()
	}
	if len(options.Histories) > 0 {
		translator.checkExpandedSize(parameters.GetMember("input"))
	}
	if len(translator.missing) > 0 && translator.GetError() == nil {
		return &Request{Missing: slices.Collect(maps.Keys(translator.missing))}, nil
	}
	chat, err := translator.Build()
	if err != nil {
		return nil, renameChatParameter(err)
	}
	chat.Transient = parameters.GetMember("store").Type == gjson.False
	chat.AddTrait(openai.TraitTextLogprobs | openai.TraitNoPrefill)
	if translator.needsLogprobs { // A whole response has those of the text and of the calls in one list.
		chat.AddTrait(openai.TraitNeedsStream)
	}
	return &Request{
		Document: document, Chat: chat, Background: parameters.GetMember("background").Bool(),
		Presentation: Presentation{
			InstructionSize: instructionSize, Settings: translator.encodeSettings(parameters),
			AdditionalToolCount: translator.echoedToolCount - parameterToolCount,
			Ancestors:           slices.Collect(maps.Keys(translator.ancestors)),
		},
	}, nil
}

// renameChatParameter makes an error about the translated request name the client's parameter.
func renameChatParameter(err error) error {
	if chatError, ok := errors.AsType[*openai.Error](err); ok && chatError.Code != "unsupported_parameter" {
		if name := map[string]string{"max_tokens": "max_output_tokens", "messages": "input"}[chatError.Param]; name != "" {
			chatError.Message, chatError.Param = strings.Replace(chatError.Message, chatError.Param, name, 1), name
		}
	}
	return err
}

func (translator *translator) translateParameter(value openai.Field) {
	switch value.Name {
	case "input", "instructions", "previous_response_id", "stream_options", "client_metadata":
	case "background", "store":
		translator.GetBool(value)
	case "metadata":
		translator.CheckObject(value)
	case "max_output_tokens":
		translator.CopyParameter("max_tokens", value)
	case "top_logprobs":
		translator.Check(value, value.Type == gjson.Number, "an integer")
		translator.needsLogprobs = translator.needsLogprobs || value.Num != 0
	case "include":
		translator.VisitElements(value, translator.translateInclude)
	case "reasoning":
		translator.CheckObject(value)
		translator.CopyParameter("reasoning_effort", value.GetMember("effort"))
	case "text":
		translator.CheckObject(value)
		translator.CopyParameter("verbosity", value.GetMember("verbosity"))
		translator.translateFormat(value.GetMember("format"))
	case "tools":
		translator.translateTools(value)
	case "tool_choice":
		translator.translateToolChoice(value)
	case "truncation":
		if value.Str != "disabled" {
			translator.RejectUnsupported(value, "The gateway never shortens the input; use 'disabled'.")
		}
	default:
		if advice, isUnsupported := unsupportedParameters[value.Name]; isUnsupported {
			translator.RejectUnsupported(value, advice)
		}
		translator.CopyParameter(value.Name, value)
	}
}

func (translator *translator) translateInclude(element openai.Field) {
	switch element.Str {
	case "message.output_text.logprobs":
		translator.needsLogprobs = true
	case "reasoning.encrypted_content": // Reasoning items hold plain text, which a client can send back in the same way.
	default:
		translator.RejectUnsupported(element, "Expected 'message.output_text.logprobs' or 'reasoning.encrypted_content'.")
	}
}

func (translator *translator) translateFormat(format openai.Field) {
	if !format.IsSet() || !translator.CheckObject(format) {
		return
	}
	switch formatType := format.GetMember("type"); formatType.Str {
	case "text":
	case "json_object":
		translator.AddParameter("response_format", `{"type":"json_object"}`)
	case "json_schema":
		translator.AddSchemaFormat(format)
	default:
		translator.Check(formatType, false, "'text', 'json_object' or 'json_schema'")
	}
}

func (translator *translator) encodeSettings(parameters *openai.Object) []byte {
	settings := make(map[string]json.RawMessage, len(echoedParameters))
	for _, parameter := range echoedParameters {
		text := parameter.defaultValue
		if value := parameters.GetMember(parameter.name); value.IsSet() {
			text = value.Raw
		}
		settings[parameter.name] = json.RawMessage(text)
	}
	settings["tools"] = slices.Concat([]byte("["), translator.echoedTools, []byte("]"))
	return jsonwrite.EncodeCompact(settings)
}
