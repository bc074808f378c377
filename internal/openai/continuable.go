package openai

import (
	"slices"

	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
)

// Traits is the bit set in Spec.Traits: the parameters that affect how a reply can be interrupted.
// Whether they prevent a continuation depends on the engine. The values are part of the disk format.
type Traits uint32

const (
	// TraitUnstreamed means that the client waits for the whole reply.
	TraitUnstreamed Traits = 1 << iota
	// TraitConstrained means that only the grammar of response_format or of a forced call rules out Spec.Continuable.
	TraitConstrained
	// TraitOutputPenalty is a presence or frequency penalty, and TraitRepetitionPenalty a repetition penalty.
	TraitOutputPenalty
	TraitRepetitionPenalty
	// TraitSamplerState is any other parameter whose effect depends on the output so far.
	TraitSamplerState
	// TraitOnlyFrequencyPenalty accompanies TraitOutputPenalty if frequency_penalty is the only parameter
	// that depends on the output, and the client has left logit_bias free to restore it.
	TraitOnlyFrequencyPenalty
	// TraitLenientLimit means that a token limit which does not fit into the context ends the reply there.
	// Anthropic's API works that way, while OpenAI's, vLLM and SGLang reject the request.
	TraitLenientLimit
	// TraitUnstreamedBackground replaces TraitUnstreamed in a background request. Its output can be withheld too, but its
	// client has received a response, which the retries without a key must know.
	TraitUnstreamedBackground
	// TraitTextLogprobs means that the client's API has logprobs only for text, and not for tool calls.
	TraitTextLogprobs
	// TraitFinalAssistantMessage means that the messages end in the assistant's, without continue_final_message. Most
	// engines then start a new turn, and a prefix would be a second assistant message in a row.
	TraitFinalAssistantMessage
	// TraitNoPrefill means that the client's API never continues a final assistant message.
	TraitNoPrefill
	// TraitSeed means that the client has fixed the random sequence of a reply that is not greedy.
	TraitSeed
	// TraitUnknownField means that the body has a field whose effect on a continuation is not known.
	TraitUnknownField
	// TraitWholeResponse means that only the server's response without a stream has what the client asks for.
	TraitWholeResponse
	// TraitAnswerStops means that the stop strings apply only to the answer's text, and not to reasoning or calls.
	TraitAnswerStops
	// TraitNoOutput means that the client has asked for no token. The one that the server generates is not shown.
	TraitNoOutput
	// TraitNeedsStream means that a whole response may mix what the client's API must show with what it must not.
	TraitNeedsStream
	// TraitIsolated means that only a server which separates the prefix caches of callers may get the request.
	TraitIsolated
	// TraitStreamedCalls means that the client has asked for the arguments of tool calls as they are generated.
	TraitStreamedCalls

	// HistoryTraits are the traits with which a continuation can sample differently from the uninterrupted reply.
	HistoryTraits = TraitOutputPenalty | TraitRepetitionPenalty | TraitSamplerState | TraitSeed
)

// HasTrait reports whether spec has any of traits.
func HasTrait(spec *request.Spec, traits Traits) bool { return Traits(spec.GetTraits())&traits != 0 }

// AddTrait adds a trait that the body does not show.
func (parsed *Request) AddTrait(trait Traits) { parsed.traits |= trait }

// ThinkingDisabledArguments is the chat_template_kwargs with which the gateway itself switches reasoning off.
const ThinkingDisabledArguments = `{"enable_thinking":false,"thinking":false}`

// ThinkingEnabledArguments is the chat_template_kwargs with which the gateway itself switches reasoning on.
const ThinkingEnabledArguments = `{"enable_thinking":true,"thinking":true}`

// stopModifiers change how the server matches stop strings, which the gateway must reproduce across a cut.
var stopModifiers = []string{"include_stop_str_in_output", "no_stop_trim", "min_tokens"}

// historyParameters lists the sampling parameters that depend on earlier output, with their neutral values.
var historyParameters = []struct {
	name          string
	neutralNumber float64
	trait         Traits
}{
	{"frequency_penalty", 0, TraitOutputPenalty}, {"presence_penalty", 0, TraitOutputPenalty},
	{"repetition_penalty", 1, TraitRepetitionPenalty}, {"repeat_penalty", 1, TraitRepetitionPenalty},
	{"dry_multiplier", 0, TraitRepetitionPenalty}, {"adaptive_target", -1, TraitSamplerState},
	{"reasoning_budget_tokens", -1, TraitSamplerState}, {"n_indent", 0, TraitSamplerState},
	{"thinking_token_budget", -1, TraitSamplerState}, {"thinking_budget_tokens", -1, TraitSamplerState},
	{"repetition_detection", 0, TraitSamplerState}, {"mirostat", 0, TraitSamplerState}, {"bad_words", 0, TraitSamplerState},
	{"logits_processors", 0, TraitSamplerState}, {"custom_logit_processor", 0, TraitSamplerState},
}

// classifyParameters reports whether a second generation on any engine, given the first one's text, produces
// a valid remainder. Offering tools does not prevent that. isExtensible tells whether the prompt allows it.
func classifyParameters(endpoint request.Endpoint, object *objectReader, isExtensible bool) (isContinuable bool, traits Traits) {
	isConstrained := hasResponseFormat(object) || forcesCall(object.getValue("tool_choice")) || forcesCall(object.getValue("function_call"))
	isRepeatable, traits := classifyRepeatedFields(object)
	isContinuable = isExtensible && isRepeatable && allowsPrefix(endpoint, object)
	if isContinuable && isConstrained {
		isContinuable, traits = false, traits|TraitConstrained
	}
	if !object.getBool("stream") {
		traits |= TraitUnstreamed
	}
	var activeNames []string
	for _, parameter := range historyParameters {
		value := object.getValue(parameter.name)
		if value.Exists() && value.Raw != "[]" && (value.Type != gjson.Number || value.Num != parameter.neutralNumber) {
			traits, activeNames = traits|parameter.trait, append(activeNames, parameter.name)
		}
	}
	// A greedy reply draws no random number. Engines take -1 for no seed.
	if seed, temperature := object.getValue("seed"), object.getValue("temperature"); seed.Exists() && seed.Num != -1 &&
		(!temperature.Exists() || temperature.Num != 0) {
		traits |= TraitSeed
	}
	if slices.Equal(activeNames, []string{"frequency_penalty"}) && !object.hasField("logit_bias") {
		traits |= TraitOnlyFrequencyPenalty
	}
	return isContinuable, traits
}

func allowsPrefix(endpoint request.Endpoint, object *objectReader) bool {
	isEnabled := func(name string) bool { return isEnabledValue(object.getValue(name)) }
	switch {
	case object.getValue("best_of").Int() > 1, object.getValue("n_cmpl").Int() > 1,
		object.hasField("stop") && slices.ContainsFunc(stopModifiers, isEnabled), isEnabled("stop_regex"):
		return false
	case endpoint == request.Endpoint_COMPLETIONS:
		return !isEnabled("logprobs") // Their text_offset would restart.
	default:
		return object.getBool("continue_final_message") || object.getValue("add_generation_prompt").Type != gjson.False
	}
}

func hasResponseFormat(object *objectReader) bool {
	if !object.hasField("response_format") {
		return false
	}
	format := readObject(object.GetMember("response_format"))
	formatType := format.requireString("type")
	object.RecordError(format.err)
	return formatType != "text"
}

func forcesCall(choice gjson.Result) bool {
	return choice.Exists() && choice.Str != "auto" && choice.Str != "none"
}
