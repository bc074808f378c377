package openai

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/scheduling/prefix"
)

// Limits on request parameters.
const (
	MaxChoiceCount = 128
	MaxStopCount   = 32
	MaxStopBytes   = 1024
	MaxModelBytes  = 256

	bytesPerToken = prefix.BytesPerToken
	// noTokenLimit is the max_tokens with which clients of llama.cpp ask for no limit. The server judges it.
	noTokenLimit = -1
)

// Request is a validated chat or legacy completion request.
type Request struct {
	Endpoint request.Endpoint
	// Body is the client's JSON without a byte order mark and surrounding whitespace.
	Body  []byte
	Model string
	// LoRAPath is lora_path, with which SGLang's clients can name an adapter.
	LoRAPath     string
	Stream       bool
	IncludeUsage bool
	// ChoiceCount is n times the number of prompts, and at least 1.
	ChoiceCount int
	// MaxTokenCount is the output limit, or 0 if there is none.
	MaxTokenCount int
	// Continuable tells whether the parameters allow continuation from a text prefix.
	Continuable bool
	// ServiceTier is request.Spec.ServiceTier.
	ServiceTier string
	// Transient is set by an explicit store false.
	Transient bool

	traits      Traits
	offersTools bool
	user        string
	// cacheKey is the client's prompt_cache_key, and cacheSalt the cache_salt by which engines separate their caches.
	cacheKey, cacheSalt string
	prompt              promptSummary
}

// ParseRequest validates the fields that the gateway uses and the common
// sampling parameters; the server judges the others. The Request aliases body.
// Its errors are of type *Error.
func ParseRequest(endpoint request.Endpoint, body []byte) (*Request, error) {
	document, err := ValidateJSON(body)
	if err != nil {
		return nil, err
	}
	return ReadRequest(endpoint, document)
}

// ReadRequest is ParseRequest for a validated body.
func ReadRequest(endpoint request.Endpoint, document Document) (*Request, error) {
	object := readObject(document.GetRootField())
	parsed := &Request{
		Endpoint:      endpoint,
		Body:          document.Body,
		Model:         readModel(object),
		LoRAPath:      object.getString("lora_path"),
		Stream:        object.getBool("stream"),
		IncludeUsage:  readIncludeUsage(object),
		MaxTokenCount: readMaxTokenCount(object),
		ServiceTier:   readServiceTier(object),
		Transient:     object.getValue("store").Type == gjson.False,
		offersTools:   object.hasField("tools") || object.hasField("functions"),
		user:          cmp.Or(object.getString("user"), object.getString("safety_identifier")),
		cacheKey:      object.getValue("prompt_cache_key").Str,
		cacheSalt:     object.getValue("cache_salt").Str,
	}
	if endpoint == request.Endpoint_CHAT {
		parsed.prompt = readMessages(object)
	} else {
		parsed.prompt = readLegacyPrompt(object)
	}
	parsed.ChoiceCount = max(1, object.GetInteger(object.GetMember("n"), 1, MaxChoiceCount)) * parsed.prompt.promptCount
	if parsed.ChoiceCount > MaxChoiceCount {
		object.rejectField("prompt", fmt.Sprintf("at most %d choices over all prompts", MaxChoiceCount))
	}
	checkSamplingParameters(object)
	checkStops(object)
	parsed.Continuable, parsed.traits = classifyParameters(endpoint, object, parsed.ChoiceCount == 1 && parsed.prompt.extensible)
	if parsed.prompt.endsWithAssistant && object.getValue("continue_final_message").Type != gjson.True {
		parsed.traits |= TraitFinalAssistantMessage
	}
	if !parsed.Stream {
		parsed.traits |= classifyUnstreamedFields(object, parsed.ChoiceCount)
	}
	if parsed.traits&TraitWholeResponse != 0 { // A sidecar of release 0.4 does not know that trait.
		parsed.Continuable, parsed.traits = false, parsed.traits&^TraitConstrained
	}
	if object.err != nil {
		return nil, object.err
	}
	return parsed, nil
}

func readModel(object *objectReader) string {
	model := object.requireString("model")
	if len(model) > MaxModelBytes {
		object.rejectField("model", fmt.Sprintf("a string of at most %d bytes", MaxModelBytes))
	}
	return strings.Clone(model) // A substring would keep the whole body in memory.
}

func readServiceTier(object *objectReader) string {
	switch object.getString("service_tier") {
	case "":
	case "auto", "default", "scale":
		return request.TierDefault
	case "flex":
		return request.TierFlex
	case "priority", "fast":
		return request.TierPriority
	default:
		object.rejectField("service_tier", "'auto', 'default', 'scale', 'flex', 'priority' or 'fast'")
	}
	return ""
}

func readIncludeUsage(object *objectReader) bool {
	if !object.hasField("stream_options") {
		return false
	}
	options := readObject(object.GetMember("stream_options"))
	includeUsage := options.getBool("include_usage")
	object.RecordError(options.err)
	return includeUsage
}

// readMaxTokenCount prefers max_completion_tokens to max_tokens, as vLLM does.
func readMaxTokenCount(object *objectReader) int {
	readLimit := func(name string) int {
		switch limit := object.GetMember(name); {
		case limit.Num == noTokenLimit:
			return 0
		case limit.Raw == "0" && object.getValue("echo").Type == gjson.True: // It only scores the prompt.
			return 1
		default:
			return object.GetInteger(limit, 1, math.MaxInt32)
		}
	}
	return cmp.Or(readLimit("max_completion_tokens"), readLimit("max_tokens"))
}

func checkSamplingParameters(object *objectReader) {
	if temperature := object.GetMember("temperature"); temperature.IsSet() { // The engines differ in its maximum.
		object.Check(temperature, temperature.Type == gjson.Number && temperature.Num >= 0, "a number of at least 0")
	}
	object.checkNumber(object.GetMember("top_p"), 0, 1)
	object.checkNumber(object.GetMember("presence_penalty"), -2, 2)
	object.checkNumber(object.GetMember("frequency_penalty"), -2, 2)
	if tools := object.getValue("tools"); tools.Exists() && !tools.IsArray() {
		object.rejectField("tools", "an array")
	}
}

func checkStops(object *objectReader) {
	stops := object.getValue("stop")
	stopCount := 0
	for _, stop := range stops.ForEach { // A scalar yields itself.
		if stopCount++; stops.IsObject() || stop.Type != gjson.String || len(stop.Str) > MaxStopBytes || stopCount > MaxStopCount {
			object.rejectField("stop", fmt.Sprintf("a string or up to %d strings, each of at most %d bytes", MaxStopCount, MaxStopBytes))
			return
		}
	}
}

// BuildSpec returns the request's description, without Fingerprint,
// Presentation, Background, Survival and Traceparent.
func (parsed *Request) BuildSpec(caller string) *request.Spec {
	// Hashes match only within one caller, so that no caller's prompts draw another's requests to a server,
	// where the time to the first token would reveal them.
	scope := ComputeCacheScope(caller, parsed.cacheSalt)
	hashes := parsed.prompt.hasher.GetHashes().WithScope(binary.LittleEndian.Uint64(scope[:]))
	prefixKey, affinityKey := parsed.computeAffinityKeys(caller, hashes)
	return &request.Spec{
		Caller:           caller,
		Model:            parsed.Model,
		Endpoint:         parsed.Endpoint,
		Body:             parsed.Body,
		Continuable:      parsed.Continuable,
		Traits:           uint32(parsed.traits),
		OffersTools:      parsed.offersTools,
		MaxTokenCount:    uint32(parsed.MaxTokenCount),
		PromptTokenCount: uint32(parsed.prompt.tokenCount),
		AffinityKey:      affinityKey,
		PrefixKey:        prefixKey,
		PrefixHashes:     hashes,
		ChoiceCount:      uint32(parsed.ChoiceCount),
	}
}

// ComputeCacheScope identifies the requests that may share a prefix cache. The hash is cryptographic, so that no
// caller can compute a salt that gives another caller's scope.
func ComputeCacheScope(caller, salt string) [sha256.Size]byte {
	return sha256.Sum256([]byte(caller + "\xff" + salt))
}

// computeAffinityKeys returns the keys by which the requests with a common prefix,
// and the turns of a conversation, meet in one cell.
func (parsed *Request) computeAffinityKeys(caller string, hashes prefix.Hashes) (prefixKey, affinityKey uint64) {
	if parsed.cacheKey != "" {
		return 0, hashStrings(caller, parsed.cacheKey)
	}
	prompt := &parsed.prompt
	return hashes.SelectKey(prompt.systemTokenCount, prompt.openingTokenCount),
		hashStrings(caller, prompt.systemText, prompt.firstUserText)
}

// BuildPredictorInput returns the parts of the request that predict its reply length.
func (parsed *Request) BuildPredictorInput(caller string) predictor.Input {
	input := predictor.Input{
		Prompt:                   parsed.prompt.lastUserText,
		SystemPrompt:             parsed.prompt.systemText,
		PromptTokenCount:         parsed.prompt.tokenCount,
		MaxTokenCount:            parsed.MaxTokenCount,
		PreviousReplyTokenCounts: parsed.prompt.replyTokenCounts,
	}
	if parsed.user != "" {
		input.UserKey = hashStrings(caller, parsed.user)
	}
	return input
}

func hashStrings(parts ...string) uint64 {
	digest := xxhash.New()
	for _, part := range parts {
		_, _ = digest.WriteString(part) // Documented never to fail.
		_, _ = digest.WriteString("\xff")
	}
	return digest.Sum64()
}

func estimateTokenCount(text string) int { return (len(text) + bytesPerToken - 1) / bytesPerToken }
