package openai

import (
	"slices"

	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
)

// statefulParameters select a grammar, a search or a treatment of the prompt
// that would restart or change if the reply's prefix became part of the prompt.
var statefulParameters = []string{
	"guided_json", "guided_regex", "guided_choice", "guided_grammar", "structured_outputs", "structural_tag",
	"grammar", "json_schema", "regex", "ebnf", "use_beam_search",
	"echo", "prompt_logprobs", "return_token_ids", "truncate_prompt_tokens", "audio", "prediction",
}

// stopModifiers change how the server matches stop strings, which the gateway must reproduce across a cut.
var stopModifiers = []string{"include_stop_str_in_output", "no_stop_trim", "min_tokens"}

// areParametersContinuable reports whether a second generation, given the first
// one's text, produces a valid remainder. Offering tools does not prevent that; forcing a call does.
func areParametersContinuable(endpoint request.Endpoint, object *objectReader) bool {
	isEnabled := func(name string) bool {
		value := object.getValue(name)
		return value.Exists() && value.Type != gjson.False && value.Raw != `""`
	}
	switch {
	case hasResponseFormat(object), object.getValue("best_of").Int() > 1,
		forcesCall(object.getValue("tool_choice")), forcesCall(object.getValue("function_call")),
		slices.ContainsFunc(statefulParameters, isEnabled),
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
	format := readObject("response_format", object.getValue("response_format"))
	formatType := format.requireString("type")
	object.recordError(format.err)
	return formatType != "text"
}

func forcesCall(choice gjson.Result) bool {
	return choice.Exists() && choice.Str != "auto" && choice.Str != "none"
}
