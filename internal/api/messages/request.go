// Package messages implements Anthropic's Messages API on top of chat completions: it translates
// a request to a chat request, and renders the committed chat output as events or as a Message. It performs no I/O.
package messages

import (
	"errors"
	"math"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/translation"
	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
)

const toolAdvice = "Only client tools, with an input_schema, are supported."

// unsupportedParameters maps each refused parameter to the advice in its error.
var unsupportedParameters = map[string]string{
	"container":   toolAdvice,
	"mcp_servers": toolAdvice,
	"n":           "A message has one choice.",
	"stop":        "Use 'stop_sequences'.",
}

// Request is a validated Messages request.
type Request struct {
	// Body is the client's JSON without a byte order mark and surrounding whitespace.
	Body     []byte
	Chat     *openai.Request
	Thinking ThinkingDisplay
}

type translator struct {
	translation.Builder
	parameters openai.Object
	thinking   ThinkingDisplay
}

// ParseRequest translates the body of POST /v1/messages. Parameters that it does
// not know pass to the chat request unchanged. Its errors are of type *openai.Error.
func ParseRequest(body []byte) (*Request, error) { return translateBody(body, true) }

// ParseCountRequest translates the body of POST /v1/messages/count_tokens, which has no max_tokens.
func ParseCountRequest(body []byte) (*Request, error) { return translateBody(body, false) }

func translateBody(body []byte, needsLimit bool) (*Request, error) {
	body, err := openai.ValidateJSON(body)
	if err != nil {
		return nil, err
	}
	translator := translator{Builder: translation.Builder{InputSize: len(body)}}
	translator.parameters = translator.ReadObject(openai.ParseBody(body))
	limit := translator.parameters.GetMember("max_tokens")
	translator.Check(limit, translator.GetInteger(limit, 1, math.MaxInt32) > 0 || !needsLimit, "a positive integer")
	for _, value := range translator.parameters.Members {
		if value.IsSet() {
			translator.translateParameter(value)
		}
	}
	translator.translateThinking(translator.parameters.GetMember("thinking"))
	translator.translateMessages(translator.parameters.GetMember("messages"))
	chat, err := translator.Build()
	if chatError, ok := errors.AsType[*openai.Error](err); ok && chatError.Param == "stop" && chatError.Code == "invalid_value" {
		chatError.Param, chatError.Message = "stop_sequences", strings.Replace(chatError.Message, "stop", "stop_sequences", 1)
	}
	if err != nil {
		return nil, err
	}
	chat.AddTrait(openai.TraitLenientLimit)
	return &Request{Body: body, Chat: chat, Thinking: translator.thinking}, nil
}

func (translator *translator) translateParameter(value openai.Field) {
	switch value.Name {
	case "messages", "thinking":
	case "cache_control", "context_management", "diagnostics", "inference_geo", "speed": // Hints that change no reply.
	case "service_tier":
		if value.Str == "flex" { // Anthropic's own values mean nothing to a chat server.
			translator.CopyParameter(value.Name, value)
		}
	case "system":
		translator.translateSystem(value)
	case "stop_sequences":
		translator.CopyParameter("stop", value)
	case "metadata":
		translator.CheckObject(value)
		translator.CopyParameter("user", value.GetMember("user_id"))
	case "output_config":
		translator.translateOutputConfig(value)
	case "output_format":
		translator.AddSchemaFormat(value)
	case "tools":
		translator.VisitElements(value, translator.translateTool)
	case "tool_choice":
		translator.translateToolChoice(value)
	default:
		if advice, isUnsupported := unsupportedParameters[value.Name]; isUnsupported {
			translator.RejectUnsupported(value, advice)
		}
		translator.CopyParameter(value.Name, value)
	}
}

// translateThinking sets both names by which chat templates switch reasoning, unless the client sets the template's
// arguments itself. An absent thinking means disabled: hidden reasoning would use up max_tokens and match stop strings.
func (translator *translator) translateThinking(thinking openai.Field) {
	arguments := openai.ThinkingDisabledArguments
	if thinkingType := thinking.GetMember("type"); thinking.IsSet() && translator.CheckObject(thinking) {
		if translator.RequireRawString(thinkingType); thinkingType.Str != "disabled" {
			arguments, translator.thinking = openai.ThinkingEnabledArguments, ThinkingShown
			if thinking.Get("display").Str == "omitted" {
				translator.thinking = ThinkingOmitted
			}
		}
	}
	if !translator.parameters.GetMember("chat_template_kwargs").IsSet() {
		translator.AddParameter("chat_template_kwargs", arguments)
	}
}

func (translator *translator) translateOutputConfig(config openai.Field) {
	translator.CheckObject(config)
	if effort := config.GetMember("effort"); effort.Str == "xhigh" || effort.Str == "max" {
		translator.AddParameter("reasoning_effort", `"high"`)
	} else {
		translator.CopyParameter("reasoning_effort", effort)
	}
	if format := config.GetMember("format"); format.IsSet() {
		translator.AddSchemaFormat(format)
	}
}

func (translator *translator) translateTool(tool openai.Field) {
	translator.CheckObject(tool)
	if toolType := tool.GetMember("type"); toolType.IsSet() && toolType.Str != "custom" {
		translator.RejectUnsupported(toolType, toolAdvice)
	}
	name, schema := translator.RequireRawString(tool.GetMember("name")), tool.GetMember("input_schema")
	translator.CheckObject(schema)
	translator.AddTool(name, translator.describeTool(tool),
		translation.FormatMember("parameters", schema), translation.FormatMember("strict", tool.GetMember("strict")))
}

// describeTool includes input_examples, for which a chat function has no field.
func (translator *translator) describeTool(tool openai.Field) string {
	description, examples := tool.GetMember("description"), tool.GetMember("input_examples")
	translator.Check(examples, !examples.IsSet() || examples.IsArray(), "an array of objects")
	if !examples.Get("0").Exists() {
		return translation.FormatMember("description", description)
	}
	text := description.Str + "\n\nExample inputs: " + examples.Raw
	return `,"description":` + jsonwrite.QuoteCompact(strings.TrimLeft(text, "\n"))
}

func (translator *translator) translateToolChoice(choice openai.Field) {
	translator.CheckObject(choice)
	switch choiceType := choice.GetMember("type"); choiceType.Str {
	case "auto": // It is the default, and some engines refuse it without tools.
	case "any":
		translator.AddParameter("tool_choice", `"required"`)
	case "none":
		translator.AddParameter("tool_choice", `"none"`)
	case "tool":
		translator.ForceTool(translator.RequireRawString(choice.GetMember("name")))
	default:
		translator.Check(choiceType, false, "'auto', 'any', 'tool' or 'none'")
	}
	if choice.Get("disable_parallel_tool_use").Type == gjson.True {
		translator.AddParameter("parallel_tool_calls", "false")
	}
}
