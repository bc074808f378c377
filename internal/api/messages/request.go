// Package messages implements Anthropic's Messages API on top of chat completions: it translates
// a request to a chat request, and renders the committed chat output as events or as a Message. It performs no I/O.
package messages

import (
	"errors"
	"math"
	"strings"

	"lengthwise/internal/api/translation"
	"lengthwise/internal/openai"
)

// unsupportedParameters maps each refused parameter to the advice in its error.
var unsupportedParameters = map[string]string{
	"container":   toolAdvice,
	"mcp_servers": toolAdvice,
	"n":           "A message has one choice.",
	"stop":        "Use 'stop_sequences'.",
	"thread":      "The gateway keeps no threads; send the whole conversation in 'messages'.",
}

// Request is a validated Messages request.
type Request struct {
	// Document is the client's JSON.
	Document openai.Document
	Chat     *openai.Request
	Thinking ThinkingDisplay
}

type translator struct {
	translation.Builder
	parameters *openai.Object
	thinking   ThinkingDisplay
	tools      toolSet
	// effort is that of output_config, or of the last system message that has one.
	effort openai.Field
	// isCount is set for a request that is only counted.
	isCount    bool
	hasPrefill bool
}

// ParseRequest translates the body of POST /v1/messages. Parameters that it does
// not know pass to the chat request unchanged. Its errors are of type *openai.Error.
func ParseRequest(body []byte) (*Request, error) { return translateBody(body, false) }

// ParseCountRequest translates the body of POST /v1/messages/count_tokens, which has no max_tokens.
func ParseCountRequest(body []byte) (*Request, error) { return translateBody(body, true) }

func translateBody(body []byte, isCount bool) (*Request, error) {
	document, err := openai.ValidateJSON(body)
	if err != nil {
		return nil, err
	}
	translator := translator{Builder: translation.Builder{InputSize: len(document.Body)}, isCount: isCount}
	translator.parameters = translator.ReadObject(document.GetRootField())
	limit := translator.parameters.GetMember("max_tokens")
	translator.GetInteger(limit, 0, math.MaxInt32)
	translator.Check(limit, limit.IsSet() || isCount, "an integer")
	for _, value := range translator.parameters.Members {
		if value.IsSet() {
			translator.translateParameter(value)
		}
	}
	translator.translateThinking(translator.parameters.GetMember("thinking"))
	translator.translateMessages(translator.parameters.GetMember("messages"))
	translator.translateEffort()
	translator.offerTools()
	chat, err := translator.Build()
	if chatError, ok := errors.AsType[*openai.Error](err); ok && chatError.Param == "stop" && chatError.Code == "invalid_value" {
		chatError.Param, chatError.Message = "stop_sequences", strings.Replace(chatError.Message, "stop", "stop_sequences", 1)
	}
	if err != nil {
		return nil, err
	}
	chat.AddTrait(openai.TraitLenientLimit)
	if translator.parameters.GetMember("stop_sequences").Get("0").Exists() {
		chat.AddTrait(openai.TraitAnswerStops)
	}
	if translator.hasPrefill { // The unstreamed response of llama.cpp repeats it.
		chat.AddTrait(openai.TraitNeedsStream)
	}
	if translator.tools.isEager {
		chat.AddTrait(openai.TraitStreamedCalls)
	}
	if limit.Num == 0 {
		chat.AddTrait(openai.TraitNoOutput)
	}
	return &Request{Document: document, Chat: chat, Thinking: translator.thinking}, nil
}

func (translator *translator) translateParameter(value openai.Field) {
	switch value.Name {
	case "messages", "thinking":
	case "cache_control", "context_management", "diagnostics", "inference_geo", "speed": // Hints that change no reply.
	case "billing_policy", "fallback_credit_token", "fallbacks", "server_timeout_minutes": // For Anthropic's service.
	case "max_tokens":
		if value.Num == 0 { // vLLM processes no prompt without generating a token.
			value.Raw = "1"
		}
		translator.CopyParameter(value.Name, value)
	case "compaction":
		if !translator.isCount {
			translator.RejectUnsupported(value, "The gateway writes no summaries; ask the model for one in a message.")
		}
	case "resumption":
		if value.Get("type").Str != "disabled" {
			translator.RejectUnsupported(value, "To continue a reply, send its text as a final assistant message.")
		}
	case "service_tier":
		if value.Str != "auto" && value.Str != "standard_only" { // Anthropic's own values mean nothing to a chat server.
			translator.CopyParameter(value.Name, value)
		}
	case "system":
		translator.translateSystem(value, false)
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
		translator.VisitElements(value, translator.defineTool)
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
	translator.effort = config.GetMember("effort")
	if format := config.GetMember("format"); format.IsSet() {
		translator.AddSchemaFormat(format)
	}
}

func (translator *translator) translateEffort() {
	if effort := translator.effort; effort.Str == "xhigh" || effort.Str == "max" {
		translator.AddParameter("reasoning_effort", `"high"`)
	} else {
		translator.CopyParameter("reasoning_effort", effort)
	}
}
