// Package adapter describes how engines differ, and builds the request body of an attempt for
// each. It keeps no state, so every replica builds the same body from the same input.
package adapter

import (
	"cmp"
	"math"
	"regexp"
	"slices"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// ModelsPath is the endpoint whose response Identify reads.
const ModelsPath = "/v1/models"

// ChatPath is the endpoint of chat completions.
const ChatPath = "/v1/chat/completions"

// Encoding is a way to send committed reasoning back to a server. The values are part of the peer format.
type Encoding string

const (
	// EncodingField uses the reasoning_content field of the final assistant message.
	EncodingField Encoding = "field"
	// EncodingMarkers puts the reasoning in the message's content, between the model's markers.
	EncodingMarkers Encoding = "markers"
	// EncodingClosingMarker omits the opening marker, for a template whose generation prompt ends in it.
	EncodingClosingMarker Encoding = "closing_marker"
)

// Adapter is the description of one engine.
type Adapter struct {
	// Name is the value of the pool key engine, and of owned_by in the engine's list of models.
	Name string
	// Encodings lists the encodings that may work, in order of preference.
	Encodings []Encoding
	// CountsTokens is set if the engine's prompt_tokens is known to be exact.
	CountsTokens bool
	// HasTokenCounter is set if the engine's metrics count each token as it is generated.
	HasTokenCounter bool
	// MayTrimPrefix is set if a chat template can remove the continued text's trailing whitespace.
	MayTrimPrefix bool
	// MayHideFirstTokens is set if a parser can remove text from the start of an attempt that it relays elsewhere.
	MayHideFirstTokens bool
	// HasLossyStream is set if the engine's parsers lose output in a stream that they keep in a whole response. That
	// response does not repeat a prefill, and its logprobs spell the output, so openai.TraitNeedsStream does not apply.
	HasLossyStream bool
	// CutsTokenAtStop is set if the engine sends the part of a token that precedes a stop string as an ordinary chunk.
	CutsTokenAtStop bool
	// ReservesContextEnd is set if the engine generates up to the end of its context, but rejects a prompt near it.
	ReservesContextEnd bool
	// ExactTraits are the traits whose state the engine restores from the continued text.
	ExactTraits openai.Traits
	// DefaultableTraits are the penalties outside ExactTraits that the engine takes from the model's configuration.
	DefaultableTraits openai.Traits
	// PenalizesLogprobs is set if the engine computes logprobs after the penalties.
	PenalizesLogprobs bool
	// MaxBiasCount is the number of tokens in logit_bias with which a frequency penalty can be restored, or 0.
	MaxBiasCount int

	// defaultCompletionLimit is the token limit of a legacy completion without max_tokens, or 0.
	defaultCompletionLimit int
	// omitsStops is set if the gateway matches stop strings instead of the engine. With stop, vLLM withholds a fixed
	// number of characters, so that every chunk ends inside a token. include_stop_str_in_output would prevent that,
	// but it also adds the text of the end-of-sequence token. llama.cpp does not report which string has matched.
	omitsStops bool
	// splitsTokensWithStop is set if the engine withholds characters in that way.
	splitsTokensWithStop bool
	// alwaysPrefills is set if a final assistant message is continued even without continue_final_message.
	alwaysPrefills bool
	// needsTimings is set if only timings_per_token gives a running token count.
	needsTimings bool
	// selectsAdapterByPath is set if the engine applies a LoRA adapter for lora_path, and not for its bare name in model.
	selectsAdapterByPath bool
	// preemptsByPriority is set if a request with a higher priority pauses one with a lower.
	preemptsByPriority bool
	// tokenizesMessages is set if /tokenize applies the chat template, and rendersTemplate if /apply-template does.
	tokenizesMessages, rendersTemplate bool
	// ignoresCacheSalt is set if the engine cannot separate the prefix caches of callers. It gets no cache instead.
	ignoresCacheSalt bool
	// tokenLimitAlias, unless it is empty, is a parameter that takes precedence over max_tokens.
	tokenLimitAlias string
	// countsMarkers is set if reasoning_tokens includes the markers of the reasoning.
	countsMarkers bool
	// tokenIDParameter, unless it is empty, asks for token IDs. They show what the engine's tool parser withholds.
	tokenIDParameter string
	// closesReasoning is set if the engine renders EncodingField as a closed block even when the content is empty.
	closesReasoning bool
}

// The supported engines.
var (
	VLLM = &Adapter{
		Name: "vllm", Encodings: []Encoding{EncodingField, EncodingMarkers, EncodingClosingMarker},
		CountsTokens: true, HasTokenCounter: true, MayTrimPrefix: true, HasLossyStream: true,
		ExactTraits:       openai.TraitRepetitionPenalty | openai.TraitSeed,
		DefaultableTraits: openai.TraitOutputPenalty, MaxBiasCount: 1024, MayHideFirstTokens: true,
		splitsTokensWithStop:   true,
		defaultCompletionLimit: 16, omitsStops: true, closesReasoning: true, tokenizesMessages: true,
		tokenIDParameter: "return_token_ids",
	}
	SGLang = &Adapter{
		Name: "sglang", Encodings: []Encoding{EncodingMarkers, EncodingClosingMarker, EncodingField},
		CountsTokens: true, CutsTokenAtStop: true, ReservesContextEnd: true, ExactTraits: openai.TraitSeed,
		DefaultableTraits: openai.TraitRepetitionPenalty, PenalizesLogprobs: true, MaxBiasCount: math.MaxInt,
		defaultCompletionLimit: 16, preemptsByPriority: true, tokenizesMessages: true, countsMarkers: true,
		tokenIDParameter: "return_output_ids_in_sglext", selectsAdapterByPath: true, HasLossyStream: true,
	}
	// LlamaCpp feeds the continued text to its grammar and to its penalty sampler.
	LlamaCpp = &Adapter{
		Name: "llamacpp", Encodings: []Encoding{EncodingField},
		CountsTokens: true, ExactTraits: openai.TraitConstrained | openai.TraitOutputPenalty | openai.TraitRepetitionPenalty |
			openai.TraitFinalAssistantMessage,
		CutsTokenAtStop: true, omitsStops: true, alwaysPrefills: true, needsTimings: true, rendersTemplate: true,
		ignoresCacheSalt: true, tokenLimitAlias: "n_predict",
	}
	// Generic assumes OpenAI's streaming format. It is cut only if the operator vouches for it.
	// It has no DefaultableTraits, because no value is known to be neutral: TGI makes a presence_penalty of 0 a penalty.
	Generic = &Adapter{
		Name: "generic", Encodings: []Encoding{EncodingField, EncodingMarkers},
		MayTrimPrefix: true, omitsStops: true, splitsTokensWithStop: true,
	}

	adapters = []*Adapter{VLLM, SGLang, LlamaCpp, Generic}
)

// contextErrorPattern matches the engines' messages for an input or a token limit that exceeds the context.
// The last is vLLM's for a prompt that fills the context exactly.
var contextErrorPattern = regexp.MustCompile(`(?i)context[ _](length|size|window)|max_model_len|` +
	`maximum (allowed|model) length|(input|prompt|request)[^.:]* too long|completion_tokens'? is too large|` +
	`max_tokens must be at least 1, got 0`)

// summaryPattern matches the start of an error message, up to the punctuation after which an engine may quote the
// request. It includes a proxy's chain of exception names, apostrophes, and quoted parameter names.
var summaryPattern = regexp.MustCompile(`^([\w.]*(Error|Exception): )*([^:\n{\["'\x60]|\b'\b|'max_\w*tokens')*`)

// SummarizeError returns the part of a server's error message that cannot contain a client's text.
func SummarizeError(message string) string { return summaryPattern.FindString(message) }

// Find returns the adapter with the given name, or nil.
func Find(name string) *Adapter {
	if index := slices.IndexFunc(adapters, func(adapter *Adapter) bool { return adapter.Name == name }); index >= 0 {
		return adapters[index]
	}
	return nil
}

// FindForProfile returns the adapter of a server's engine. An engine that this release does not know is Generic.
func FindForProfile(server profile.Profile) *Adapter {
	return cmp.Or(Find(string(server.Engine)), Generic)
}

// Identify returns the adapter of the server that answered ModelsPath with body.
func Identify(body []byte) *Adapter {
	return cmp.Or(Find(gjson.GetBytes(body, "data.0.owned_by").Str), Generic)
}

// IsContextError reports whether a server rejected a request for exceeding its context.
func IsContextError(err *openai.Error) bool {
	return err.Status/100 == 4 && contextErrorPattern.MatchString(err.Code+" "+err.Type+" "+SummarizeError(err.Message))
}

// GetTokenLimit returns the number of tokens after which the engine ends the reply, or 0 if that is unknown.
func (adapter *Adapter) GetTokenLimit(spec *request.Spec) int {
	if adapter.usesDefaultLimit(spec) {
		return adapter.defaultCompletionLimit
	}
	if adapter.tokenLimitAlias != "" {
		if limit := openai.GetParameter(spec.Body, adapter.tokenLimitAlias); limit.Type == gjson.Number {
			return max(0, int(limit.Int()))
		}
	}
	return int(spec.MaxTokenCount)
}

func (adapter *Adapter) usesDefaultLimit(spec *request.Spec) bool {
	return spec.MaxTokenCount == 0 && spec.Endpoint == request.Endpoint_COMPLETIONS &&
		adapter.defaultCompletionLimit > 0 && !openai.GetParameter(spec.Body, "max_tokens").Exists()
}

// CanContinueReasoning reports whether the messages of spec allow that. Reasoning
// cannot be ordered relative to a client's prefill, and media has no fixed token count.
func (adapter *Adapter) CanContinueReasoning(spec *request.Spec) bool {
	root := openai.ParseBody(spec.Body)
	var lastRole string
	for _, message := range root.GetMember("messages").ForEach {
		lastRole = message.Get("role").Str
		if adapter.closesReasoning && message.Get(`content.#(type!="text")`).Exists() {
			return false
		}
	}
	return lastRole != "assistant" || !adapter.allowsPrefill(root)
}

func (adapter *Adapter) allowsPrefill(root openai.Field) bool {
	return adapter.alwaysPrefills || root.Get("continue_final_message").Bool()
}
