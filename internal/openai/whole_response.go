package openai

import (
	"strings"

	"github.com/tidwall/gjson"
)

// mergeableFields are the fields with which the merged chunks of a stream are known to equal the engine's unstreamed
// response. test/engine checks that on each engine.
var mergeableFields = newNameSet(
	"model", "messages", "prompt", "stream", "stream_options", "stream_interval", "n",
	"max_tokens", "max_completion_tokens", "n_predict", "min_tokens", "ignore_eos", "stop", "stop_token_ids",
	"temperature", "top_p", "top_k", "min_p", "typical_p", "seed", "logit_bias",
	"frequency_penalty", "presence_penalty", "repetition_penalty", "repeat_penalty",
	"response_format", "tool_choice", "parallel_tool_calls", "reasoning_effort", "verbosity",
	"chat_template_kwargs", "continue_final_message", "add_generation_prompt", "skip_special_tokens",
	"user", "safety_identifier", "metadata", "store", "service_tier", "priority", "lora_path",
	"prompt_cache_key", "prompt_cache_retention", "cache_salt", "cache_prompt",
	"sim_reply", // The simulated server's.
)

// unmergeableFields, and those that start with return_, are known to give a stream other data than that response. Tools
// select another parser, and a stream has no logprobs for the tokens that a parser removes.
var unmergeableFields = newNameSet(
	"tools", "functions", "logprobs", "top_logprobs", "n_probs", "echo", "prompt_logprobs", "best_of",
	"use_beam_search", "kv_transfer_params", "ec_transfer_params", "verbose", "response_fields", "audio",
)

func newNameSet(names ...string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// classifyUnstreamedFields returns the traits that keep an unstreamed request from being generated as a stream.
func classifyUnstreamedFields(object *objectReader, choiceCount int) (traits Traits) {
	if choiceCount > 1 { // The engines' streams sum the usage of several choices differently.
		traits = TraitWholeResponse
	}
	for index := range object.Members {
		switch member := &object.Members[index]; {
		case mergeableFields[member.Name], isSwitchedOff(member):
		case unmergeableFields[member.Name], strings.HasPrefix(member.Name, "return_"):
			traits |= TraitWholeResponse
		default:
			traits |= TraitUnknownField
		}
	}
	return traits
}

// isSwitchedOff covers the defaults that frameworks send, such as logprobs: false and tools: [].
func isSwitchedOff(member *Field) bool {
	switch member.Type {
	case gjson.Null:
		return true
	case gjson.False:
		return unmergeableFields[member.Name] || strings.HasPrefix(member.Name, "return_")
	case gjson.Number:
		return member.Name == "best_of" && member.Num == 1 || member.Name == "top_logprobs" && member.Num == 0
	default:
		return member.IsArray() && !member.Get("0").Exists()
	}
}
