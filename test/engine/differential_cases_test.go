//go:build external

package engine

// differentialCase is one request, for chat and for legacy completions.
type differentialCase struct {
	// fields is a bare list. An endpoint gets those that its schema has, and skips the case if it has none.
	fields string
	// context holds further fields, each with a leading comma, without which those would have no effect.
	context string
	// reply names the entry of replies.json that a chat asks for. The default is "schema".
	reply string
	// onlyPath, unless it is empty, is the one endpoint that accepts these values.
	onlyPath string
	// isPreemptible is set if the reply must survive a cut by its continuation, with and without a stream.
	isPreemptible bool
	// isRefused is set if the gateway must answer 400 and name the first field.
	isRefused bool
}

const tokenLogprobFields = `"logprob_token_ids":[5],"return_tokens_as_token_ids":true`

// differentialCases covers every field of the engines' request models. Fields without an effect on the tiny model's
// greedy reply share a case, but only with fields that the gateway treats alike.
var differentialCases = []differentialCase{
	{fields: `"model":"tiny"`, isPreemptible: true},
	{fields: `"model":"tiny"`, context: withoutThinking, reply: "text", onlyPath: chatPath, isPreemptible: true},
	{fields: `"messages":[{"role":"user","content":[{"type":"text","text":"Say hello."}]}]`, isPreemptible: true},
	{fields: `"prompt":[49,336,84,498,70,464]`},
	{fields: `"prompt":["Passage:\n","Passage:\nThe"]`},
	{fields: `"stream_options":{"include_usage":true,"continuous_usage_stats":true}`, isPreemptible: true},
	{fields: `"stream_interval":4`, isPreemptible: true},
	{fields: `"max_tokens":17`, isPreemptible: true},
	{fields: `"max_tokens":300`},
	{fields: `"max_completion_tokens":9`},
	{fields: `"n_predict":17`, isPreemptible: true},
	{fields: `"n":2`, context: `,"temperature":0.01`},
	{fields: `"best_of":2`},
	{fields: `"use_beam_search":true,"length_penalty":0.9`, context: `,"max_tokens":3`},
	{fields: `"temperature":0.01,"top_p":0.9,"top_k":1,"min_p":0.1,"typical_p":0.99,"seed":7`},
	{fields: `"user":"u","priority":0,"cache_salt":"s","cache_prompt":false,"logit_bias":{"5":-1},` +
		`"parallel_tool_calls":true,"tool_choice":"none","reasoning_effort":"low","add_generation_prompt":true`,
		isPreemptible: true},
	{fields: `"frequency_penalty":0.1`, isPreemptible: true},
	{fields: `"presence_penalty":0.1`},
	{fields: `"repetition_penalty":1.01,"repeat_penalty":1.01`},

	{fields: `"stop":["the Douro","rich op"]`, isPreemptible: true},
	{fields: `"stop":["two fields"]`, onlyPath: chatPath},
	{fields: `"stop":["[none]"]`, isPreemptible: true},
	{fields: `"include_stop_str_in_output":true,"no_stop_trim":true`, context: `,"stop":["the Douro","rich op"]`},
	{fields: `"stop_regex":"D.uro|r.ch"`},
	{fields: `"stop_token_ids":[265]`, isPreemptible: true},
	{fields: `"ignore_eos":true,"min_tokens":5`, context: `,"max_tokens":20`, isPreemptible: true},
	{fields: `"skip_special_tokens":false`},
	{fields: `"chat_template_kwargs":{"enable_thinking":false}`, isPreemptible: true},
	{fields: `"continue_final_message":true,"add_generation_prompt":false`, onlyPath: chatPath,
		context: withoutThinking + `,"messages":[{"role":"user","content":"Give one record as JSON."},` +
			`{"role":"assistant","content":"{\"city\":"}]`, isPreemptible: true},

	{fields: withTools[1:], reply: "text and tool"},
	{fields: `"parallel_tool_calls":false`, context: withTools + withoutThinking, reply: "tools"},
	{fields: `"tool_choice":"required"`, context: withTools + withoutThinking + `,"max_tokens":60`, reply: "tools"},
	{fields: withSchema[1:], onlyPath: chatPath},
	{fields: `"response_format":{"type":"text"}`, isPreemptible: true},
	{fields: `"structured_outputs":{"regex":"[ -~]{30}"},"regex":"[ -~]{30}","grammar":"root ::= [ -~]{30}"`},
	{fields: `"ebnf":"root ::= \"The cafe opens at seven\""`},
	{fields: `"json_schema":"{\"enum\":[\"The cafe opens at seven\"]}"`},

	{fields: `"logprobs":true,"top_logprobs":1`, onlyPath: chatPath},
	{fields: `"logprobs":1`, onlyPath: completionsPath},
	{fields: tokenLogprobFields, context: `,"logprobs":true`, onlyPath: chatPath},
	{fields: tokenLogprobFields, context: `,"logprobs":1`, onlyPath: completionsPath},
	{fields: `"n_probs":1,"post_sampling_probs":true`},
	{fields: `"prompt_logprobs":0`},
	{fields: `"echo":true`},
	{fields: `"suffix":"end"`},
	{fields: `"include_reasoning":false`},
	{fields: `"separate_reasoning":false`},
	{fields: `"stream_reasoning":false`},
	{fields: `"reasoning_format":"none"`},
	{fields: `"thinking":{"type":"disabled"}`},
	{fields: `"thinking_token_budget":100,"thinking_budget_tokens":100`},
	{fields: `"truncate_prompt_tokens":100,"truncation_side":"left"`},
	{fields: `"input_ids":[49,336,84,498,70,464]`, context: `,"max_tokens":12`},
	{fields: `"prompt_embeds":"AA=="`},
	{fields: `"chat_template":"{{ messages[0].content }}"`},
	{fields: `"allowed_token_ids":[265,298]`, context: `,"max_tokens":2`},
	{fields: `"bad_words":["zebra"],"repetition_detection":{"max_pattern_size":2,"min_count":9}`},
	{fields: `"task":"action"`},
	{fields: `"custom_logit_processor":"{}"`},
	{fields: `"session_params":{"id":"1"}`},
	{fields: `"watermark":{"enabled":false},"watermarking":false`},
	{fields: `"lora_path":"unlisted"`, isRefused: true},

	{fields: `"return_token_ids":true,"return_prompt_text":true,"return_tokens":true`},
	{fields: `"return_weight_versions":true`},
	{fields: `"return_token_offsets":true,"mm_payload":"none","return_mm_kwargs":false`},
	{fields: `"return_prompt_token_ids":true,"return_meta_info":true`},
	{fields: `"return_input_ids_in_sglext":true,"return_output_ids_in_sglext":true`},
	{fields: `"return_cached_tokens_details":true,"return_spec_tokens_details":true`},
	{fields: `"return_routed_experts":true,"routed_experts_start_len":0,"routed_experts_prompt_start":0`},
	{fields: `"return_hidden_states":true`},
	{fields: `"return_sampling_mask":true`},
	{fields: `"return_flat_raw_output_top_logprobs":false,"return_flat_raw_top_logprobs_b64":false,` +
		`"return_flat_raw_sampling_mask":false,"return_flat_raw_sampling_mask_b64":false`},
	{fields: `"sampling_logprobs_mode":"selected"`},
	{fields: `"timings_per_token":true`},
	{fields: `"return_progress":true`},
	{fields: `"verbose":true,"response_fields":["content"]`},

	{fields: `"kv_transfer_params":{"do_remote_decode":true},"ec_transfer_params":{"a":1}`},
	{fields: `"request_id":"REQUEST","rid":"REQUEST","session_id":"1","extra_key":"k","routed_dp_rank":0,` +
		`"bootstrap_host":"127.0.0.1","bootstrap_port":1,"bootstrap_room":1,"disagg_prefill_dp_rank":0,"id_slot":0`},
	{fields: `"documents":[{"title":"t","text":"t"}],"media_io_kwargs":{},"mm_processor_kwargs":{},` +
		`"vllm_xargs":{"a":1},"spaces_between_special_tokens":false,"add_special_tokens":false,` +
		`"max_dynamic_patch":2,"min_dynamic_patch":1,"use_audio_in_video":false,"images_config":{},"video_config":{},` +
		`"doc_split_options":null,"custom_params":{"a":1},"custom_labels":{"a":"b"}`},
	{fields: `"dynatemp_range":0,"dynatemp_exponent":2,"top_n_sigma":3,"xtc_probability":0,"xtc_threshold":0.2,` +
		`"min_keep":1,"samplers":["top_k","temperature"],"backend_sampling":false,"lora":[],"n_keep":1,"n_discard":1,` +
		`"n_cache_reuse":0,"t_max_predict_ms":60000,"speculative.types":"none","chat_format":0,` +
		`"reasoning_in_content":false,"generation_prompt":""`},
	{fields: `"repeat_last_n":8,"dry_multiplier":0.1,"dry_base":1.5,"dry_allowed_length":3,"dry_penalty_last_n":8,` +
		`"dry_sequence_breakers":[":"]`},
	{fields: `"mirostat":2,"mirostat_tau":1,"mirostat_eta":0.2,"adaptive_target":0.9,"adaptive_decay":0.8,"n_indent":0`},
}

// llamaCppFields are the fields that llama.cpp reads and does not list in /props. It publishes no schema.
const llamaCppFields = "model stream_options n stop logprobs logit_bias user response_format cache_prompt grammar " +
	"echo max_completion_tokens return_tokens return_progress n_cache_reuse t_max_predict_ms response_fields verbose " +
	"adaptive_target adaptive_decay dry_sequence_breakers n_indent id_slot"

// llamaCppFieldsByPath adds those of one endpoint.
var llamaCppFieldsByPath = map[string]string{
	chatPath: "messages tools tool_choice parallel_tool_calls top_logprobs chat_template_kwargs reasoning_effort " +
		"continue_final_message add_generation_prompt thinking_budget_tokens",
	completionsPath: "prompt best_of suffix",
}
