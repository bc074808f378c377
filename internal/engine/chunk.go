package engine

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/openai"
)

// maxFinalFieldCount bounds the top-level fields kept for Result.FinalChunk.
const maxFinalFieldCount = 16

// payload is what one server chunk adds to the output. It is empty for role, finish and usage chunks.
type payload struct {
	// text is the reply text of choice 0.
	text []byte
	// chunk is the data of a ChunkEvent, or nil if text says everything.
	chunk []byte
	// pinned is set if the reply cannot be continued after this chunk.
	pinned bool
}

func (payload payload) isEmpty() bool { return len(payload.text) == 0 && payload.chunk == nil }

type rawField struct{ key, value string }

// chunkParser converts one attempt's chunks to the stored form that package
// openai documents, and collects the parts of the result.
type chunkParser struct {
	isChat       bool
	keepsTimings bool
	template     chunkTemplate

	// reportedTokenCount is the server's running count of output tokens, or 0.
	reportedTokenCount int
	usage              gjson.Result
	hasTimings         bool
	// timedPromptTokenCount is the prompt size in llama.cpp's timings, or 0.
	timedPromptTokenCount int64
	finishReason          string
	// unfinished marks the choices other than 0 that have started and not finished.
	unfinished        [openai.MaxChoiceCount]bool
	finalChoiceFields []byte
	finalFields       []rawField
}

// parsedChunk is a chunk's content while it is being parsed.
type parsedChunk struct {
	text gjson.Result
	// counter is the server's running token count, if the chunk has one.
	counter gjson.Result
	// choices is the bare list of stored choices.
	choices     []byte
	extraFields []rawField
	structured  bool
	pinned      bool
}

// parseChunk returns a payload that is valid until the next call. An error frame yields an *openai.Error.
func (parser *chunkParser) parseChunk(data []byte) (payload, error) {
	if text, tokenCount, ok := parser.template.matchChunk(data); ok {
		parser.reportedTokenCount = max(parser.reportedTokenCount, tokenCount)
		return payload{text: text}, nil
	}
	// A line feed can only be whitespace between the lines of a multi-line event.
	source := strings.ReplaceAll(strings.ToValidUTF8(string(data), "\uFFFD"), "\n", " ")
	if source = strings.TrimSpace(source); source == "" {
		return payload{}, nil
	}
	if source[0] != '{' || openai.ExceedsNestingDepth(data) || !gjson.Valid(source) {
		return payload{}, errors.New("an event is not a valid JSON object")
	}
	var chunk parsedChunk
	for key, value := range gjson.Parse(source).ForEach {
		if key.Str == "error" && value.Type != gjson.Null || key.Str == "object" && value.Str == "error" {
			return payload{}, openai.ParseError(0, data)
		}
		if err := parser.parseField(&chunk, key, value); err != nil {
			return payload{}, err
		}
	}
	return parser.buildPayload(source, &chunk), nil
}

func (parser *chunkParser) parseField(chunk *parsedChunk, key, value gjson.Result) error {
	if isEmptyValue(value) {
		return nil
	}
	switch field := (rawField{key.Raw, value.Raw}); key.Str {
	case "id", "object", "created", "model", "obfuscation":
	case "system_fingerprint", "service_tier":
		parser.setFinalField(field)
	case "usage":
		parser.usage, chunk.counter = value, value.Get("completion_tokens")
	case "timings":
		if counter := value.Get("predicted_n"); counter.Exists() {
			parser.hasTimings, chunk.counter = true, counter
			if cached := value.Get("cache_n"); cached.Exists() {
				parser.timedPromptTokenCount = cached.Int() + value.Get("prompt_n").Int()
			}
		}
		if parser.setFinalField(field); parser.keepsTimings {
			chunk.extraFields = append(chunk.extraFields, field)
		}
	case "choices":
		for _, choice := range value.ForEach {
			if err := parser.parseChoice(chunk, choice); err != nil {
				return err
			}
		}
	default:
		chunk.extraFields = append(chunk.extraFields, field)
	}
	return nil
}

func (parser *chunkParser) buildPayload(source string, chunk *parsedChunk) payload {
	if count := chunk.counter.Int(); count <= maxTokenCount {
		parser.reportedTokenCount = max(parser.reportedTokenCount, int(count))
	}
	if len(chunk.choices) == 0 && parser.finishReason != "" {
		for _, field := range chunk.extraFields {
			parser.setFinalField(field)
		}
		return payload{}
	}
	result := payload{text: []byte(chunk.text.Str), pinned: chunk.pinned}
	if chunk.structured || len(chunk.extraFields) > 0 {
		result.chunk = encodeChunk(chunk.choices, chunk.extraFields)
	} else if len(result.text) > 0 && parser.finishReason == "" {
		parser.template.learnChunk(source, chunk.text, chunk.counter)
	}
	return result
}

func (parser *chunkParser) parseChoice(chunk *parsedChunk, value gjson.Result) error {
	choice := readChoice(value)
	switch {
	case !value.IsObject() || choice.index < 0 || choice.index >= openai.MaxChoiceCount:
		return fmt.Errorf("a choice is not an object with an index from 0 to %d", openai.MaxChoiceCount-1)
	case choice.finishReason == "abort" || choice.finishReason == "error":
		return fmt.Errorf("the generation ended with finish_reason %q", choice.finishReason)
	}
	pinned := choice.index != 0 || len(choice.deltaFields) > 0
	switch {
	case choice.index != 0:
		hasStarted := parser.unfinished[choice.index] || choice.hasOutput() || choice.role != ""
		parser.unfinished[choice.index] = hasStarted && choice.finishReason == ""
	case !parser.separateFinish(&choice):
		return nil
	default:
		pinned = pinned || chunk.text.Exists() // A second choice 0 in one chunk is stored as it is.
		chunk.text = choice.text
	}
	chunk.pinned = chunk.pinned || pinned
	chunk.structured = chunk.structured || pinned || len(choice.extraFields) > 0
	chunk.choices = choice.appendJSON(appendSeparator(chunk.choices), parser.isChat)
	return nil
}

// separateFinish moves choice 0's ending to the result. It reports whether the choice still holds anything to store.
func (parser *chunkParser) separateFinish(choice *choice) bool {
	if choice.finishReason != "" {
		parser.finishReason = choice.finishReason
	}
	choice.role, choice.finishReason = "", ""
	if parser.finishReason != "" && !choice.hasOutput() && len(choice.extraFields) > 0 {
		parser.finalChoiceFields, choice.extraFields = choice.extraFields, nil
	}
	return choice.hasOutput() || len(choice.extraFields) > 0
}

func (parser *chunkParser) setFinalField(field rawField) {
	if index := slices.IndexFunc(parser.finalFields, func(other rawField) bool { return other.key == field.key }); index >= 0 {
		parser.finalFields[index] = field
	} else if len(parser.finalFields) < maxFinalFieldCount {
		parser.finalFields = append(parser.finalFields, field)
	}
}

// isFinished reports whether choice 0 and every other started choice have a finish_reason.
func (parser *chunkParser) isFinished() bool {
	return parser.finishReason != "" && !slices.Contains(parser.unfinished[:], true)
}

func (parser *chunkParser) buildFinalChunk() []byte {
	if len(parser.finalChoiceFields) == 0 && len(parser.finalFields) == 0 {
		return nil
	}
	final := choice{finishReason: parser.finishReason, extraFields: parser.finalChoiceFields}
	return encodeChunk(final.appendJSON(nil, parser.isChat), parser.finalFields)
}

func encodeChunk(choices []byte, fields []rawField) []byte {
	data := append(append([]byte(`{"choices":[`), choices...), ']')
	for _, field := range fields {
		data = appendField(data, field.key, field.value)
	}
	return append(data, '}')
}

// choice is one element of a chunk's choices, without its null and empty fields.
type choice struct {
	index        int64
	role         string
	text         gjson.Result
	finishReason string
	// deltaFields and extraFields are bare lists of the other fields of the delta and of the choice.
	deltaFields []byte
	extraFields []byte
}

func readChoice(object gjson.Result) choice {
	var result choice
	for key, value := range object.ForEach {
		switch {
		case isEmptyValue(value):
		case key.Str == "index":
			result.index = value.Int()
		case key.Str == "finish_reason":
			result.finishReason = value.String()
		case key.Str == "text" && value.Type == gjson.String:
			result.text = value
		case key.Str == "delta":
			result.readDelta(value)
		default:
			result.extraFields = appendField(result.extraFields, key.Raw, value.Raw)
		}
	}
	return result
}

func (choice *choice) readDelta(delta gjson.Result) {
	for key, value := range delta.ForEach {
		switch {
		case isEmptyValue(value), key.Type != gjson.String:
		case key.Str == "role":
			choice.role = value.Raw
		case key.Str == "content" && value.Type == gjson.String:
			choice.text = value
		default:
			choice.deltaFields = appendField(choice.deltaFields, key.Raw, value.Raw)
		}
	}
}

func (choice *choice) hasOutput() bool { return choice.text.Exists() || len(choice.deltaFields) > 0 }

func (choice *choice) appendJSON(data []byte, isChat bool) []byte {
	data = strconv.AppendInt(append(data, `{"index":`...), choice.index, 10)
	if isChat {
		data = append(data, `,"delta":{`...)
		if choice.role != "" {
			data = appendField(data, `"role"`, choice.role)
		}
		if choice.text.Exists() {
			data = appendField(data, `"content"`, choice.text.Raw)
		}
		data = append(appendList(data, choice.deltaFields), '}')
	} else {
		data = gjson.AppendJSONString(appendKey(data, `"text"`), choice.text.Str)
	}
	data = appendKey(appendList(data, choice.extraFields), `"finish_reason"`)
	if choice.finishReason == "" {
		return append(data, "null}"...)
	}
	return append(gjson.AppendJSONString(data, choice.finishReason), '}')
}
