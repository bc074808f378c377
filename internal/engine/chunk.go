package engine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/engine/probe"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/prefix"
)

// maxFinalFieldCount bounds the top-level fields kept for Result.FinalChunk.
const maxFinalFieldCount = 16

// payload is what one server chunk adds to the output. It is empty for role, finish and usage chunks.
type payload struct {
	// text and reasoning are the additions to the two channels of choice 0.
	text, reasoning []byte
	reasoningKind   request.EventKind
	// reasoningChoiceIndex is 0 unless reasoning is the hidden reasoning of another choice.
	reasoningChoiceIndex int64
	// chunk is the data of a ChunkEvent, or nil if text and reasoning say everything.
	chunk        []byte
	hasToolCalls bool
	// isOpaque is set for other output, such as a second choice.
	isOpaque bool
	// lacksOutput is set if the payload only starts or ends choices.
	lacksOutput bool
	// outputByteCount is the size of all choices' text, reasoning and calls, if the chunk was fully parsed.
	outputByteCount int
}

// estimateTokenCount returns 1 for a chunk with output. A whole response is estimated from its size.
func (payload *payload) estimateTokenCount(isWholeResponse bool) int {
	switch {
	case payload.lacksOutput:
		return 0
	case isWholeResponse:
		return max(1, payload.outputByteCount/prefix.BytesPerToken)
	default:
		return 1
	}
}

func (payload *payload) isEmpty() bool { return payload.chunk == nil && payload.isMetadata() }

// isMetadata reports whether the payload holds no token.
func (payload *payload) isMetadata() bool {
	return len(payload.text) == 0 && len(payload.reasoning) == 0 && !payload.hasToolCalls && !payload.isOpaque
}

type rawField struct{ key, value string }

// chunkParser converts one attempt's chunks to the stored form that package
// openai documents, and collects the parts of the result.
type chunkParser struct {
	isChat       bool
	keepsTimings bool
	// omitsTokenIDs is set if the gateway, and not the client, has asked for token IDs.
	omitsTokenIDs bool
	// isUnstreamed is set if each choice has a message instead of a delta.
	isUnstreamed bool
	// hidesReasoning keeps reasoning out of the stored chunks. The payload still has it, for its token count.
	hidesReasoning bool
	template       chunkTemplate
	// toolCallIndexers has an entry for each choice with a tool call.
	toolCallIndexers map[int64]*openai.ToolCallIndexer
	// hasFunctionCall marks the choices that have the deprecated form of a tool call.
	hasFunctionCall [openai.MaxChoiceCount]bool
	// omitsCallLogprobs is set by openai.TraitTextLogprobs.
	omitsCallLogprobs bool
	// clientBody is Spec.Body.
	clientBody []byte
	// mayOmitArguments is set if the engine may send no arguments for a function without parameters.
	mayOmitArguments bool

	// reportedTokenCount is the server's running count of output tokens, or 0.
	reportedTokenCount int
	// latestTokenCount is the count in the last chunk that had one. With several choices, it is that chunk's choice's.
	latestTokenCount int
	// hasRunningCount is set once a count has come before the end, and hasFinalCount once one has come with or after it.
	hasRunningCount, hasFinalCount bool
	usage                          gjson.Result
	// hasFinalUsage is set once usage is not a running count.
	hasFinalUsage bool
	// rawOutputIDs is the JSON array of each choice's token IDs, with which SGLang ends a stream, or "".
	rawOutputIDs string
	// checkModel is Attempt.CheckModel until a chunk has named a model.
	checkModel func(name string) error
	// observeChoice, if set, receives each choice of a chunk that does not match template.
	observeChoice func(choice)
	// promptDetails is the last prompt_tokens_details, which an engine may send only in its first and last chunks.
	promptDetails string
	// timedPromptTokenCount is the prompt size in llama.cpp's timings, or 0.
	timedPromptTokenCount int64
	finishReason          string
	// hasOtherChoiceAtLength is set once a choice other than 0 has finished with "length".
	hasOtherChoiceAtLength bool
	// unfinished marks the choices other than 0 that have started and not finished.
	unfinished        [openai.MaxChoiceCount]bool
	finalChoiceFields []byte
	finalStopFields   []byte
	finalFields       []rawField
}

// parsedChunk is a chunk's content while it is being parsed.
type parsedChunk struct {
	text, reasoning      gjson.Result
	reasoningKind        request.EventKind
	reasoningChoiceIndex int64
	// counter is the server's running token count, if the chunk has one.
	counter  gjson.Result
	hasUsage bool
	// isProgress marks llama.cpp's report on the prefill, whose count is that of the slot's previous request.
	isProgress      bool
	outputByteCount int
	// choicesEnd is the position in the source after the array of choices.
	choicesEnd int
	// choices is the bare list of stored choices.
	choices     []byte
	extraFields []rawField
	// isStructured is set if text and reasoning do not say everything.
	isStructured, hasToolCalls, isOpaque bool
}

// parseChunk fills the empty result, which is valid until the next call. An error frame yields an *openai.Error.
func (parser *chunkParser) parseChunk(data []byte, result *payload) error {
	if text, tokenCount, ok := parser.template.matchChunk(data); ok {
		parser.reportedTokenCount, parser.latestTokenCount = max(parser.reportedTokenCount, tokenCount), tokenCount
		if kind := parser.template.kind; kind == request.TextEvent {
			result.text = text
		} else {
			result.reasoning, result.reasoningKind = text, kind
		}
		return nil
	}
	// A line feed can only be whitespace between the lines of a multi-line event.
	source := strings.ReplaceAll(strings.ToValidUTF8(string(data), "\uFFFD"), "\n", " ")
	if source = strings.TrimSpace(source); source == "" {
		return nil
	}
	if source[0] != '{' || openai.ExceedsNestingDepth(data) || !gjson.Valid(source) {
		return errors.New("an event is not a valid JSON object")
	}
	if check := parser.checkModel; check != nil {
		if name := probe.ReadName(gjson.Get(source, "model")); name != "" {
			parser.checkModel = nil
			if err := check(name); err != nil {
				return err
			}
		}
	}
	var chunk parsedChunk
	hadUsage, wasFinished := parser.usage.Exists(), parser.finishReason != ""
	for key, value := range gjson.Parse(source).ForEach {
		if key.Str == "error" && value.Type != gjson.Null || key.Str == "object" && value.Str == "error" {
			return openai.ParseError(0, data)
		}
		if err := parser.parseField(&chunk, key, value); err != nil {
			return err
		}
	}
	if chunk.hasUsage && parser.finishReason != "" && (wasFinished || !hadUsage) {
		parser.hasFinalUsage = true
	}
	*result = parser.buildPayload(source, &chunk)
	return nil
}

func (parser *chunkParser) parseField(chunk *parsedChunk, key, value gjson.Result) error {
	if isEmptyValue(value) || parser.omitsTokenIDs && key.Str == "prompt_token_ids" {
		return nil
	}
	switch field := (rawField{key.Raw, value.Raw}); key.Str {
	case "id", "object", "created", "model", "obfuscation", "service_tier":
	case "system_fingerprint":
		parser.setFinalField(field)
	case "usage":
		parser.usage, chunk.counter, chunk.hasUsage = value, value.Get("completion_tokens"), true
		if details := value.Get("prompt_tokens_details"); !isEmptyValue(details) {
			parser.promptDetails = details.Raw
		}
	case "timings":
		if counter := value.Get("predicted_n"); counter.Exists() {
			chunk.counter = counter
			if cached := value.Get("cache_n"); cached.Exists() {
				parser.timedPromptTokenCount = cached.Int() + value.Get("prompt_n").Int()
				if parser.promptDetails == "" {
					parser.promptDetails = fmt.Sprintf(`{"cached_tokens":%d}`, cached.Int())
				}
			}
		}
		if parser.setFinalField(field); parser.keepsTimings {
			chunk.extraFields = append(chunk.extraFields, field)
		}
	case "sglext":
		if parser.omitsTokenIDs {
			field.value = parser.extractOutputIDs(value)
		}
		if field.value != "{}" {
			chunk.extraFields = append(chunk.extraFields, field)
		}
	case "choices":
		chunk.choicesEnd = value.Index + len(value.Raw)
		for _, choice := range value.ForEach {
			if err := parser.parseChoice(chunk, choice); err != nil {
				return err
			}
		}
	default:
		chunk.extraFields = append(chunk.extraFields, field)
		chunk.isProgress = chunk.isProgress || key.Str == "prompt_progress"
	}
	return nil
}

// extractOutputIDs returns SGLang's extension object without its output_ids.
func (parser *chunkParser) extractOutputIDs(extension gjson.Result) string {
	data := []byte{'{'}
	for key, value := range extension.ForEach {
		if key.Str == "output_ids" {
			parser.rawOutputIDs = value.Raw
		} else if key.Type == gjson.String {
			data = jsonwrite.AppendField(data, key.Raw, value.Raw)
		}
	}
	return string(data) + "}"
}

func (parser *chunkParser) buildPayload(source string, chunk *parsedChunk) payload {
	if count := chunk.counter.Int(); chunk.counter.Exists() && count <= maxTokenCount && !chunk.isProgress {
		parser.reportedTokenCount, parser.latestTokenCount = max(parser.reportedTokenCount, int(count)), int(count)
		parser.hasFinalCount = parser.isFinished()
		parser.hasRunningCount = parser.hasRunningCount || parser.finishReason == ""
	}
	if len(chunk.choices) == 0 && parser.finishReason != "" {
		for _, field := range chunk.extraFields {
			parser.setFinalField(field)
		}
		return payload{}
	}
	result := payload{
		text: []byte(chunk.text.Str), reasoning: []byte(chunk.reasoning.Str), reasoningKind: chunk.reasoningKind,
		reasoningChoiceIndex: chunk.reasoningChoiceIndex, hasToolCalls: chunk.hasToolCalls, isOpaque: chunk.isOpaque,
		lacksOutput: chunk.outputByteCount == 0, outputByteCount: chunk.outputByteCount,
	}
	switch hasText, hasReasoning := len(result.text) > 0, len(result.reasoning) > 0; {
	case chunk.isStructured || len(chunk.extraFields) > 0 && (len(chunk.choices) > 0 || !hasReasoning):
		result.chunk = encodeChunk(chunk.choices, chunk.extraFields)
	case parser.finishReason != "" || hasText == hasReasoning:
	case hasText:
		parser.template.learnChunk(source, request.TextEvent, chunk.text, chunk)
	case chunk.reasoningKind != 0 && chunk.reasoningChoiceIndex == 0:
		parser.template.learnChunk(source, chunk.reasoningKind, chunk.reasoning, chunk)
	}
	return result
}

func (parser *chunkParser) parseChoice(chunk *parsedChunk, value gjson.Result) error {
	choice := readChoice(value, parser.isUnstreamed, parser.omitsTokenIDs)
	switch {
	case !value.IsObject() || choice.index < 0 || choice.index >= openai.MaxChoiceCount:
		return fmt.Errorf("a choice is not an object with an index from 0 to %d", openai.MaxChoiceCount-1)
	case choice.finishReason == "abort" || choice.finishReason == "error":
		return fmt.Errorf("the generation ended with finish_reason %q", choice.finishReason)
	case choice.toolCalls.Exists():
		choice.numberToolCalls(parser.getToolCallIndexer(choice.index))
	}
	if parser.observeChoice != nil {
		parser.observeChoice(choice)
	}
	switch { // An API with omitsCallLogprobs shows none of the other fields either.
	case !parser.omitsCallLogprobs:
	case parser.isUnstreamed:
		choice.extraFields = selectTextLogprobs(value.Get("logprobs"), choice.reasoning.Str, choice.text.Str)
	case !choice.text.Exists() && parser.toolCallIndexers[choice.index].HasCalls():
		choice.extraFields = nil
	}
	parser.hasFunctionCall[choice.index] = parser.hasFunctionCall[choice.index] || choice.hasFunctionCall
	chunk.outputByteCount += len(choice.text.Str) + len(choice.reasoning.Str) + len(choice.deltaFields)
	// A second choice 0 in one chunk is stored as it is.
	isOpaque := choice.isOpaque || choice.index != 0 || chunk.text.Exists() || chunk.reasoning.Exists()
	if choice.reasoning.Exists() && (choice.index == 0 || parser.hidesReasoning) {
		chunk.reasoning, chunk.reasoningKind, chunk.reasoningChoiceIndex = choice.reasoning, choice.reasoningKind, choice.index
	}
	if choice.reasoning.Exists() && parser.hidesReasoning {
		if choice.reasoningFields = nil; !choice.hasOutput() && choice.finishReason == "" && choice.role == "" {
			return nil // Its logprobs would reveal the reasoning.
		}
	}
	switch {
	case choice.tokenIDs.Exists() && !choice.hasOutput() && len(choice.extraFields) == 0 && choice.role+choice.finishReason == "":
		return nil
	case choice.index != 0:
		hasStarted := parser.unfinished[choice.index] || choice.hasOutput() || choice.role != ""
		parser.unfinished[choice.index] = hasStarted && choice.finishReason == ""
		parser.hasOtherChoiceAtLength = parser.hasOtherChoiceAtLength || choice.finishReason == "length"
		choice.finishReason = parser.resolveFinishReason(choice.index, choice.finishReason)
	case !parser.separateFinish(&choice):
		return nil
	default:
		chunk.text = choice.text
	}
	chunk.isOpaque = chunk.isOpaque || isOpaque
	chunk.hasToolCalls = chunk.hasToolCalls || choice.toolCalls.Exists() || choice.hasFunctionCall
	chunk.isStructured = chunk.isStructured || isOpaque || len(choice.deltaFields) > 0 || len(choice.extraFields) > 0 ||
		len(choice.reasoningFields) > 0 && choice.reasoningKind == 0
	chunk.choices = choice.appendJSON(jsonwrite.AppendSeparator(chunk.choices), parser.isChat)
	return nil
}

func (parser *chunkParser) getToolCallIndexer(choiceIndex int64) *openai.ToolCallIndexer {
	if parser.toolCallIndexers == nil {
		parser.toolCallIndexers = map[int64]*openai.ToolCallIndexer{}
	}
	if parser.toolCallIndexers[choiceIndex] == nil {
		parser.toolCallIndexers[choiceIndex] = &openai.ToolCallIndexer{
			UsesArguments: true, RequiresArguments: parser.requiresArguments,
		}
	}
	return parser.toolCallIndexers[choiceIndex]
}

// separateFinish moves choice 0's ending to the result. It reports whether the choice still holds anything to store.
func (parser *chunkParser) separateFinish(choice *choice) bool {
	if choice.finishReason != "" {
		parser.finishReason = choice.finishReason
	}
	choice.role, choice.finishReason = "", ""
	// The fields of a whole response may be too large for the result's record.
	if parser.finishReason != "" && !choice.hasOutput() && len(choice.extraFields) > 0 && !parser.isUnstreamed {
		parser.finalChoiceFields, choice.extraFields = choice.extraFields, nil
	}
	if len(choice.stopFields) > 0 {
		parser.finalStopFields, choice.stopFields = choice.stopFields, nil
	}
	return choice.hasOutput() || len(choice.extraFields) > 0
}

func (parser *chunkParser) setFinalField(field rawField) {
	if index := slices.IndexFunc(
		parser.finalFields,
		func(other rawField) bool { return other.key == field.key },
	); index >= 0 {
		parser.finalFields[index] = field
	} else if len(
		parser.finalFields,
	) < maxFinalFieldCount {
		parser.finalFields = append(parser.finalFields, field)
	}
}

// setStopReason reports a stop string that the gateway has removed, as vLLM does.
func (parser *chunkParser) setStopReason(stop string) {
	if !bytes.Contains(parser.finalStopFields, []byte(`"stop_reason":`)) {
		parser.finalStopFields = jsonwrite.AppendField(parser.finalStopFields, `"stop_reason"`, jsonwrite.Quote(stop))
	}
}

// isFinished reports whether choice 0 and every other started choice have a finish_reason.
func (parser *chunkParser) isFinished() bool {
	return parser.finishReason != "" && !slices.Contains(parser.unfinished[:], true)
}

func (parser *chunkParser) buildFinalChunk() []byte {
	if len(parser.finalChoiceFields) == 0 && len(parser.finalStopFields) == 0 && len(parser.finalFields) == 0 {
		return nil
	}
	final := choice{
		finishReason: parser.finishReason, extraFields: parser.finalChoiceFields, stopFields: parser.finalStopFields,
	}
	return encodeChunk(final.appendJSON(nil, parser.isChat), parser.finalFields)
}

// relabelChunk returns a stored chunk of one choice with text instead of its reasoning and content.
func relabelChunk(chunk []byte, text string) []byte {
	choice := readChoice(gjson.GetBytes(chunk, "choices.0"), false, false)
	choice.text, choice.reasoningFields = gjson.Parse(jsonwrite.Quote(text)), nil
	return encodeChunk(choice.appendJSON(nil, true), nil)
}

func encodeChunk(choices []byte, fields []rawField) []byte {
	data := append(append([]byte(`{"choices":[`), choices...), ']')
	for _, field := range fields {
		data = jsonwrite.AppendField(data, field.key, field.value)
	}
	return append(data, '}')
}
