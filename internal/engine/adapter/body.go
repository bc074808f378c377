package adapter

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// addedFieldBytes covers the fields that BuildBody adds to the client's.
const addedFieldBytes = 384

// randomSeed is the seed with which a client asks for none.
const randomSeed = -1

// maxTokenIDBytes holds the IDs of two million tokens.
const maxTokenIDBytes = 16 << 20

// Priority is a request's rank within an engine that can pause one request for another.
type Priority int

// The gap exceeds SGLang's default preemption threshold of 10.
const (
	PriorityLow  Priority = 1
	PriorityHigh Priority = 100
)

// Request is the input of BuildBody.
type Request struct {
	Spec   *request.Spec
	Prefix Prefix
	// MayBeCut is set if a later attempt may continue from this one's output.
	MayBeCut bool
	// IsRepeated is set if an earlier attempt may have used the fields that are valid only once.
	IsRepeated bool
	// IgnoresTokenLimit lets the reply run to the end of the context, for a limit that does not fit into it.
	IgnoresTokenLimit bool
	// StreamInterval and Priority are sent unless they are 0.
	StreamInterval int
	Priority       Priority
	// RestoresFrequencyPenalty adds the logit_bias that the tokens of Prefix have earned as output.
	RestoresFrequencyPenalty bool
	// OmitsTemplateArguments removes chat_template_kwargs.
	OmitsTemplateArguments bool
	// OmitsStream asks for the whole reply in one response.
	OmitsStream bool
	// SampleTokenCount, unless it is 0, replaces the token limits. NeedsLogprobs applies only with it.
	SampleTokenCount int
	NeedsLogprobs    bool
	// Seed is sent unless it is 0, or the client has fixed one.
	Seed int
	// StopsAtMarker asks to add the opening marker to the stop strings of an engine that receives those.
	StopsAtMarker bool
	// CacheOwner, unless it is empty, is the caller who alone may find the prompt in the engine's prefix cache.
	CacheOwner string

	// rawLogitBias is a JSON object, or empty.
	rawLogitBias string
}

// Body is the JSON for the server, and the client's parameters that affect how the reply is read.
type Body struct {
	Data []byte
	// Stops are the stop strings that the reader must match and remove.
	Stops []string
	// OmitsStops is set if Data lacks Stops, so that the reader must also match them in reasoning, and end the generation.
	OmitsStops bool
	// StopsOnlyAnswer is set by openai.TraitAnswerStops. It implies OmitsStops, and exempts the reasoning.
	StopsOnlyAnswer bool
	OffersTools     bool
	// StopsAtMarker is set if Data has the opening marker as a stop string that is not the client's.
	StopsAtMarker bool
	// SplitsTokens is set if the chunks of the reply end inside tokens.
	SplitsTokens bool
	// HasSeveralChoices is set for n above 1 or several prompts.
	HasSeveralChoices bool
	// KeepsTimings is set if the client itself asked for llama.cpp's timings in every chunk.
	KeepsTimings bool
	// KeepsRunningUsage is set if the client itself asked for continuous_usage_stats.
	KeepsRunningUsage bool
	// HidesReasoning is set if the reader must remove the reasoning. A server that did so would be silent meanwhile.
	HidesReasoning bool
	// AddedEventBytes is positive if the reader must remove token IDs from the reply. It is their size in one event.
	AddedEventBytes int
}

// BuildBody copies the client's fields, turns streaming and usage on and, after an earlier attempt,
// appends the prefix and reduces the token limits. It calls post only to continue open reasoning on vLLM, and to
// restore a frequency penalty.
func (adapter *Adapter) BuildBody(input Request, post PostFunc) (body Body, err error) {
	if input.RestoresFrequencyPenalty && !input.Prefix.IsEmpty() {
		if input.rawLogitBias, err = adapter.buildFrequencyBias(&input, post); err != nil {
			return Body{}, err
		}
	}
	if adapter.closesReasoning && input.Prefix.Encoding == EncodingField && input.Prefix.isReasoningOpen() {
		return adapter.buildTruncatedBody(input, post)
	}
	return adapter.encodeBody(input), nil
}

func (adapter *Adapter) encodeBody(input Request) (body Body) {
	root, prefix := openai.ParseBody(input.Spec.Body), input.Prefix
	isChat := input.Spec.Endpoint == request.Endpoint_CHAT
	continuesChat := !prefix.IsEmpty() && isChat
	sendsPriority := input.Priority != 0 && adapter.preemptsByPriority
	sendsSalt := input.CacheOwner != "" && !adapter.ignoresCacheSalt
	disablesCache := input.CacheOwner != "" && adapter.ignoresCacheSalt
	isWholeReply := input.OmitsStream && input.SampleTokenCount == 0 // Only the server can end it at a stop string.
	body.StopsOnlyAnswer = openai.HasTrait(input.Spec, openai.TraitAnswerStops)
	// SGLang takes a name with a colon as BASE:ADAPTER, and any other as the base model's.
	sendsAdapter := adapter.selectsAdapterByPath && input.Spec.Adapter != "" && !strings.Contains(input.Spec.Adapter, ":")
	var streamOptions, stops, clientSalt, tokenIDSwitch gjson.Result
	data := append(make([]byte, 0, len(root.Raw)+(len(prefix.Text)+2*len(prefix.Reasoning))*9/8+addedFieldBytes), '{')
	for key, value := range root.ForEach {
		body.recordParameter(key.Str, value)
		body.HidesReasoning = body.HidesReasoning && !isWholeReply
		if key.Str == "messages" && adapter.needsFinalUserMessage(input.Spec) {
			value = gjson.Parse(strings.TrimSuffix(value.Raw, "]") + `,{"role":"user","content":""}]`)
		}
		switch name := key.Str; {
		case name == "stream", name == "timings_per_token", name == "include_reasoning" && body.HidesReasoning:
		case name == "chat_template_kwargs" && input.OmitsTemplateArguments:
		case value.Type == gjson.Null && name == "logit_bias", input.IsRepeated && openai.IsSingleUseField(name, value):
		case input.SampleTokenCount > 0 && (isTokenLimit(name) || name == "logprobs" && input.NeedsLogprobs):
		case name == adapter.tokenIDParameter && name != "":
			tokenIDSwitch = value
		case name == "stream_options":
			streamOptions = value
		case name == "stop" && body.StopsOnlyAnswer, name == "lora_path" && sendsAdapter:
		case name == "stop" && input.MayBeCut && adapter.omitsStops && !isWholeReply:
			stops = value
		case name == "stop" && input.StopsAtMarker, name == "separate_reasoning" && prefix.DisablesReasoningParser:
		case name == "cache_salt" && sendsSalt:
			clientSalt = value
		case name == "priority" && sendsPriority, name == "cache_prompt" && disablesCache:
		case name == "seed" && input.Seed != 0:
			if value.Type != gjson.Null && value.Num != randomSeed {
				data, input.Seed = jsonwrite.AppendField(data, key.Raw, value.Raw), 0
			}
		case name == "stream_interval":
			data, input.StreamInterval = jsonwrite.AppendField(data, key.Raw, value.Raw), 0
		case continuesChat && (name == "continue_final_message" || name == "add_generation_prompt"):
		case continuesChat && name == "messages":
			data = prefix.appendMessages(jsonwrite.AppendKey(data, key.Raw), value, adapter.allowsPrefill(root))
		case !prefix.IsEmpty() && !isChat && name == "prompt":
			data = prefix.appendPrompt(jsonwrite.AppendKey(data, key.Raw), value)
		case name == "min_tokens" && value.Int() > 0:
			remainingCount := max(0, int(value.Int())-prefix.TokenCount)
			data = appendInteger(data, key.Raw, min(remainingCount, cmp.Or(input.SampleTokenCount, remainingCount)))
		case isTokenLimit(name) && value.Int() > 0:
			data = input.appendTokenLimit(data, key.Raw, int(value.Int()))
		default:
			data = jsonwrite.AppendField(data, key.Raw, value.Raw)
		}
	}
	if continuesChat {
		data = append(data, `,"continue_final_message":true,"add_generation_prompt":false`...)
	}
	if !prefix.IsEmpty() && adapter.usesDefaultLimit(input.Spec) {
		data = input.appendTokenLimit(data, `"max_tokens"`, adapter.defaultCompletionLimit)
	}
	data = input.appendSampleFields(data)
	if input.rawLogitBias != "" {
		data = jsonwrite.AppendField(data, `"logit_bias"`, input.rawLogitBias)
	}
	if sendsSalt {
		data = fmt.Appendf(data, `,"cache_salt":"%x"`, openai.ComputeCacheScope(input.CacheOwner, clientSalt.String()))
	}
	if input.Seed != 0 {
		data = appendInteger(data, `"seed"`, input.Seed)
	}
	if sendsAdapter {
		data = jsonwrite.AppendField(data, `"lora_path"`, jsonwrite.Quote(input.Spec.Adapter))
	}
	if disablesCache {
		data = append(data, `,"cache_prompt":false`...)
	}
	if sendsPriority {
		data = appendInteger(data, `"priority"`, int(input.Priority))
	}
	if input.StopsAtMarker {
		data = body.appendStopsWithMarker(data, prefix.Markers.Opening)
	}
	if prefix.DisablesReasoningParser {
		data = append(data, `,"separate_reasoning":false`...)
	}
	if !input.MayBeCut && !body.StopsOnlyAnswer {
		body.Stops = nil
	}
	body.OmitsStops = body.StopsOnlyAnswer || stops.Exists() && body.canMatchStops(adapter, prefix.Markers)
	if stops.Exists() && !body.OmitsStops {
		data, body.SplitsTokens = jsonwrite.AppendField(data, `"stop"`, stops.Raw), adapter.splitsTokensWithStop
	}
	// One chunk can hold several tokens, and a stream that ends early has no final count.
	needsRunningCount := input.MayBeCut || adapter.CountsTokens && !input.OmitsStream && !body.HasSeveralChoices
	if body.KeepsTimings || needsRunningCount && adapter.needsTimings {
		data = append(data, `,"timings_per_token":true`...)
	}
	// Token IDs also recover an answer that a tool parser hides. A continued answer has a start check instead.
	needsTokenIDs := body.OffersTools || adapter.MayHideFirstTokens && !input.Prefix.HasAnswer()
	isSwitchOff := tokenIDSwitch.Type == gjson.Null || tokenIDSwitch.Type == gjson.False
	if name := adapter.tokenIDParameter; name != "" && isChat && needsTokenIDs && !input.OmitsStream && isSwitchOff {
		data, body.AddedEventBytes = jsonwrite.AppendField(data, jsonwrite.Quote(name), "true"), maxTokenIDBytes
	} else if tokenIDSwitch.Exists() {
		data = jsonwrite.AppendField(data, jsonwrite.Quote(name), tokenIDSwitch.Raw)
	}
	body.KeepsRunningUsage = streamOptions.Get("continuous_usage_stats").Bool() && root.Get("stream").Bool()
	body.Data = append(input.appendStreamFields(data, streamOptions, needsRunningCount || body.KeepsRunningUsage), '}')
	return body
}

// needsFinalUserMessage reports whether only a further message makes the engine start the new turn that spec asks for.
func (adapter *Adapter) needsFinalUserMessage(spec *request.Spec) bool {
	return adapter.alwaysPrefills && openai.HasTrait(spec, openai.TraitNoPrefill) && openai.HasTrait(spec, openai.TraitFinalAssistantMessage)
}

// SplitsTokens returns Body.SplitsTokens for the attempts of spec that may be cut.
func (adapter *Adapter) SplitsTokens(spec *request.Spec, markers Markers) bool {
	return adapter.splitsTokensWithStop && openai.GetParameter(spec.Body, "stop").Exists() &&
		adapter.encodeBody(Request{Spec: spec, MayBeCut: true, Prefix: Prefix{Markers: markers}}).SplitsTokens
}

// appendStopsWithMarker omits marker if it would hide one of the client's stop strings, or exceed their number.
func (body *Body) appendStopsWithMarker(data []byte, marker string) []byte {
	data = append(jsonwrite.AppendKey(data, `"stop"`), '[')
	stops := body.Stops
	if body.StopsOnlyAnswer {
		stops = nil
	}
	body.StopsAtMarker = marker != "" && len(stops) < openai.MaxStopCount
	for _, stop := range stops {
		data = jsonwrite.AppendItem(data, jsonwrite.Quote(stop))
		body.StopsAtMarker = body.StopsAtMarker && !strings.Contains(stop, marker)
	}
	if body.StopsAtMarker {
		data = jsonwrite.AppendItem(data, jsonwrite.Quote(marker))
	}
	return append(data, ']')
}

// canMatchStops reports whether the reader receives all text in which a stop string can occur.
// It does not receive hidden reasoning, or the markup that the engine's reasoning and tool parsers remove.
func (body *Body) canMatchStops(adapter *Adapter, markers Markers) bool {
	var markupCharacters string
	if adapter == VLLM || adapter == Generic { // They may remove special tokens also without tools.
		markupCharacters = "<>["
	} else if body.OffersTools {
		markupCharacters = "<["
	}
	return !body.HidesReasoning && !slices.ContainsFunc(body.Stops, func(stop string) bool {
		overlapsStop := func(marker string) bool {
			return marker != "" && (strings.Contains(stop, marker) || strings.Contains(marker, stop))
		}
		return overlapsStop(markers.Opening) || overlapsStop(markers.Closing) || strings.ContainsAny(stop, markupCharacters)
	})
}

func (body *Body) recordParameter(name string, value gjson.Result) {
	switch name {
	case "stop":
		for _, stop := range value.ForEach {
			if stop.Str != "" {
				body.Stops = append(body.Stops, stop.Str)
			}
		}
	case "tools", "functions":
		body.OffersTools = body.OffersTools || value.Get("0").Exists()
	case "n", "n_cmpl":
		body.HasSeveralChoices = body.HasSeveralChoices || value.Int() > 1
	case "prompt":
		if value.IsArray() {
			second := value.Get("1")
			body.HasSeveralChoices = body.HasSeveralChoices || second.Exists() && second.Type != gjson.Number
		}
	case "timings_per_token":
		body.KeepsTimings = value.Bool()
	case "include_reasoning":
		body.HidesReasoning = value.Type == gjson.False
	}
}

func isTokenLimit(name string) bool {
	return name == "max_tokens" || name == "max_completion_tokens" || name == "n_predict"
}

func (input *Request) appendSampleFields(data []byte) []byte {
	if input.SampleTokenCount == 0 {
		return data
	}
	if input.NeedsLogprobs && input.Spec.Endpoint == request.Endpoint_CHAT {
		data = append(data, `,"logprobs":true`...)
	}
	if input.IgnoresTokenLimit {
		return data
	}
	return appendInteger(data, `"max_tokens"`, input.SampleTokenCount)
}

func (input *Request) appendTokenLimit(data []byte, rawKey string, limit int) []byte {
	if input.IgnoresTokenLimit {
		return jsonwrite.AppendField(data, rawKey, "null")
	}
	return appendInteger(data, rawKey, max(1, limit-input.Prefix.TokenCount))
}

func (input *Request) appendStreamFields(data []byte, clientOptions gjson.Result, needsRunningCount bool) []byte {
	if input.OmitsStream {
		return data
	}
	if input.StreamInterval > 1 {
		data = appendInteger(data, `"stream_interval"`, input.StreamInterval)
	}
	data = append(data, `,"stream":true,"stream_options":{"include_usage":true`...)
	if needsRunningCount || input.StreamInterval > 1 {
		data = append(data, `,"continuous_usage_stats":true`...)
	}
	for key, value := range clientOptions.ForEach {
		if key.Str != "" && key.Str != "include_usage" && key.Str != "continuous_usage_stats" {
			data = jsonwrite.AppendField(data, key.Raw, value.Raw)
		}
	}
	return append(data, '}')
}

func appendInteger(data []byte, rawKey string, value int) []byte {
	return strconv.AppendInt(jsonwrite.AppendKey(data, rawKey), int64(value), 10)
}
