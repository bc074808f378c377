package openai

import (
	"strings"

	"github.com/tidwall/gjson"
)

// repeatableFields are known to have the same effect in a continuation, or else classifyParameters examines them.
var repeatableFields = newNameSet(
	// OpenAI's API
	"model", "messages", "prompt", "stream", "stream_options", "n", "best_of", "max_tokens", "max_completion_tokens",
	"stop", "temperature", "top_p", "seed", "logit_bias", "logprobs", "top_logprobs", "response_format", "modalities",
	"tools", "tool_choice", "parallel_tool_calls", "functions", "function_call", "reasoning_effort", "verbosity",
	"user", "safety_identifier", "metadata", "store", "service_tier", "prompt_cache_key", "prompt_cache_retention",
	// Sampling without state
	"top_k", "min_p", "typical_p", "top_n_sigma", "xtc_probability", "xtc_threshold", "dynatemp_range",
	"dynatemp_exponent", "min_keep", "allowed_token_ids", "logprob_token_ids", "n_probs", "length_penalty",
	// The end of the reply
	"n_predict", "n_cmpl", "min_tokens", "ignore_eos", "stop_token_ids", "stop_regex", "include_stop_str_in_output",
	"no_stop_trim",
	// The prompt and its parsers
	"continue_final_message", "add_generation_prompt", "chat_template_kwargs", "documents", "thinking",
	"add_special_tokens", "skip_special_tokens", "spaces_between_special_tokens", "include_reasoning",
	"separate_reasoning", "reasoning_format", "mm_processor_kwargs", "media_io_kwargs", "images_config",
	// Scheduling, caches and IDs
	"priority", "stream_interval", "timings_per_token", "lora_path", "cache_salt", "cache_prompt", "extra_key",
	"custom_labels", "rid", "request_id",
	// historyParameters
	"frequency_penalty", "presence_penalty", "repetition_penalty", "repeat_penalty", "dry_multiplier",
	"adaptive_target", "reasoning_budget_tokens", "n_indent", "thinking_token_budget", "thinking_budget_tokens",
	"repetition_detection", "mirostat", "bad_words", "logits_processors", "custom_logit_processor",
	"sim_reply", "sim_tool_call_after", // The simulated server's.
)

// statefulFields, and those that start with return_, select an engine's own grammar, a search, another server's prefill
// or a treatment of the prompt that would restart or change if the reply's prefix became part of the prompt.
var statefulFields = newNameSet(
	"guided_json", "guided_regex", "guided_choice", "guided_grammar", "structured_outputs", "structural_tag",
	"grammar", "json_schema", "regex", "ebnf", "use_beam_search",
	"echo", "prompt_logprobs", "truncate_prompt_tokens", "audio", "prediction", "t_max_predict_ms",
	"input_ids", "input_embeds", "prompt_embeds", "mm_payload", "session_params", "suffix",
	"kv_transfer_params", "ec_transfer_params", "bootstrap_host", "bootstrap_port", "bootstrap_room",
)

// classifyRepeatedFields returns false if a field is known to rule out a continuation, and TraitUnknownField if the
// effect of one is not known.
func classifyRepeatedFields(object *objectReader) (isRepeatable bool, traits Traits) {
	isRepeatable = true
	for index := range object.Members {
		switch member := &object.Members[index]; {
		case repeatableFields[member.Name], !member.IsSet():
		case statefulFields[member.Name], strings.HasPrefix(member.Name, "return_"):
			isRepeatable = isRepeatable && !isEnabledValue(member.Result)
		default:
			traits = TraitUnknownField
		}
	}
	return isRepeatable, traits
}

func isEnabledValue(value gjson.Result) bool {
	return value.Exists() && value.Type != gjson.False && value.Raw != `""`
}

// IsSingleUseField reports whether a top-level field names something that the server consumes with its first request:
// an ID that must be unique, or another server's prefill of the prompt. Without such a field, the server chooses an ID
// and runs the prefill itself, or rejects the request.
func IsSingleUseField(name string, value gjson.Result) bool {
	switch name {
	case "rid", "request_id", "bootstrap_host", "bootstrap_port", "bootstrap_room", "disagg_prefill_dp_rank":
		return true
	case "kv_transfer_params":
		return value.Get("do_remote_prefill").Bool()
	default:
		return false
	}
}
