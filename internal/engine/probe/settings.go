package probe

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
)

const (
	// contextPrecision is the number of significant bits of a context length that the size of the KV cache determines.
	// That size follows the free memory at the start, and would give each of several equal servers its own profile.
	contextPrecision = 6
	// llamaCppRandomSeed is the seed with which llama.cpp draws one for each request.
	llamaCppRandomSeed = math.MaxUint32
)

// llamaCppParameters are the defaults that change llama.cpp's distribution of replies.
var llamaCppParameters = []string{
	"temperature", "dynatemp_range", "top_k", "top_p", "min_p", "top_n_sigma", "xtc_probability", "typical_p",
	"repeat_last_n", "repeat_penalty", "presence_penalty", "frequency_penalty", "dry_multiplier", "mirostat",
}

// describeSettings reads what the engine reports beyond its list of models, which a proxy may hide or replace.
func (session *session) describeSettings() {
	switch session.profile.Engine {
	case profile.EngineSGLang:
		session.readSGLangSettings()
	case profile.EngineLlamaCpp:
		session.readLlamaCppSettings()
	case profile.EngineVLLM:
		if session.profile.ContextLength == 0 {
			session.profile.ContextLength = session.findContextLength(math.MaxInt32)
		}
	}
}

func (session *session) readSGLangSettings() {
	described := &session.profile
	model, server := session.fetchJSON(sglangModelPath, nil), session.fetchJSON(sglangServerPath, nil)
	described.Model = cmp.Or(described.Model, ReadName(model.Get("served_model_name")))
	described.Revision = cmp.Or(readSGLangRevision(model), described.Revision)
	if revision := server.Get("revision").Str; revision != "" {
		described.Revision = sanitizeText(described.Revision+"@"+revision, maxNameBytes)
	}
	described.WeightVersion = ReadName(model.Get("weight_version"))
	// SGLang shows its environment only with SGLANG_EXPOSE_OWN_ENV_VARS=1.
	environment := server.Get("internal_states.0.env_vars")
	described.MaxTokenLimit = readCount(environment.Get("SGLANG_MAX_NEW_TOKENS_LIMIT"))
	described.HidesTokenLimit = !environment.IsObject() && described.ContinuesText && !described.IsOptedIn

	capacity := cmp.Or(readCount(server.Get("max_req_len")), readCount(server.Get("max_total_num_tokens")))
	if described.ContextLength == 0 {
		described.ContextLength = session.findContextLength(math.MaxInt32)
	}
	if capacity == 0 && described.ContextLength > 0 && session.isProxied {
		capacity = session.findContextLength(described.ContextLength)
	}
	if capacity > 0 && (capacity < described.ContextLength || described.ContextLength == 0) {
		droppedBitCount := max(0, bits.Len(uint(capacity))-contextPrecision)
		described.ContextLength = capacity >> droppedBitCount << droppedBitCount
	}
}

func (session *session) readLlamaCppSettings() {
	described, properties := &session.profile, session.fetchJSON(formatPropertiesPath(session.options.Model), nil)
	described.Model = cmp.Or(described.Model, ReadName(properties.Get("model_alias")))
	described.Revision = cmp.Or(ReadName(properties.Get("model_path")), described.Revision)
	settings := properties.Get("default_generation_settings")
	described.ContextLength = cmp.Or(readCount(settings.Get("n_ctx")), described.ContextLength)
	defaults := settings.Get("params")
	described.SamplingDefaults = formatDefaults(defaults, llamaCppParameters)
	described.HasOutputPenalty = hasOutputPenalty(defaults)
	described.HasRepetitionPenalty = cmp.Or(defaults.Get("repeat_penalty").Num, 1) != 1 ||
		defaults.Get("dry_multiplier").Num != 0
	hasSeed := defaults.Get("seed").Exists() && defaults.Get("seed").Num != llamaCppRandomSeed
	if described.ContinuesText && (hasSeed || defaults.Get("mirostat").Num != 0) {
		session.profile.DisableContinuation(profile.ObstacleSamplerState)
	}
}

func hasOutputPenalty(parameters gjson.Result) bool {
	return parameters.Get("presence_penalty").Num != 0 || parameters.Get("frequency_penalty").Num != 0
}

// formatDefaults returns profile.Profile.SamplingDefaults for the numbers of the given names.
func formatDefaults(parameters gjson.Result, names []string) string {
	var pairs []string
	for _, name := range names {
		if value := parameters.Get(name); value.Type == gjson.Number {
			pairs = append(pairs, fmt.Sprintf("%s=%.6g", name, value.Num))
		}
	}
	return strings.Join(pairs, " ")
}
