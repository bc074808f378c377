package engine

import (
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// invalidTokenStop is the matched_stop with which SGLang reports that its sampler has failed.
const invalidTokenStop = "NaN happened"

// choice is one element of a chunk's choices, without its null and empty fields.
type choice struct {
	index        int64
	role         string
	text         gjson.Result
	finishReason string
	// reasoning is the first of reasoningFields, and reasoningKind its kind of event. It is 0 if there are several.
	reasoning     gjson.Result
	reasoningKind request.EventKind
	toolCalls     gjson.Result
	// tokenIDs is set only if the gateway has asked for them.
	tokenIDs gjson.Result
	// hasFunctionCall is set for the deprecated form of a tool call, and isOpaque for any other field of the delta.
	hasFunctionCall, isOpaque bool
	// reasoningFields, deltaFields and extraFields are bare lists of the fields of the delta and of the choice.
	reasoningFields, deltaFields, extraFields []byte
	// stopFields is the bare list of the fields that name the matched stop string or token.
	stopFields []byte
}

func readChoice(object gjson.Result, isUnstreamed, omitsTokenIDs bool) choice {
	var result choice
	hasInvalidToken := false
	for key, value := range object.ForEach {
		switch {
		case isEmptyValue(value):
		case key.Str == "token_ids" && omitsTokenIDs:
			result.tokenIDs = value
		case key.Str == "index":
			result.index = value.Int()
		case key.Str == "finish_reason" && value.Str == "repetition": // vLLM has cut the reply short, and SDKs know only length for that.
			result.finishReason = "length"
		case key.Str == "finish_reason":
			result.finishReason = value.String()
		case key.Str == "text" && value.Type == gjson.String:
			result.text = value
		case key.Str == "stop_reason", key.Str == "matched_stop":
			result.stopFields = jsonwrite.AppendField(result.stopFields, key.Raw, value.Raw)
			hasInvalidToken = hasInvalidToken || key.Str == "matched_stop" && value.Str == invalidTokenStop
		case key.Str == "delta", key.Str == "message" && isUnstreamed:
			result.readDelta(value)
		default:
			result.extraFields = jsonwrite.AppendField(result.extraFields, key.Raw, value.Raw)
		}
	}
	if hasInvalidToken {
		result.finishReason = "error"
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
		case key.Str == "reasoning_content" && value.Type == gjson.String:
			choice.addReasoning(request.ReasoningContentEvent, key, value)
		case key.Str == "reasoning" && value.Type == gjson.String:
			choice.addReasoning(request.ReasoningEvent, key, value)
		case key.Str == "tool_calls" && value.IsArray():
			choice.toolCalls = value
		default:
			isCall := key.Str == "function_call"
			choice.hasFunctionCall, choice.isOpaque = choice.hasFunctionCall || isCall, choice.isOpaque || !isCall
			choice.deltaFields = jsonwrite.AppendField(choice.deltaFields, key.Raw, value.Raw)
		}
	}
}

func (choice *choice) addReasoning(kind request.EventKind, key, value gjson.Result) {
	if choice.reasoning.Exists() {
		choice.reasoningKind = 0
	} else {
		choice.reasoning, choice.reasoningKind = value, kind
	}
	choice.reasoningFields = jsonwrite.AppendField(choice.reasoningFields, key.Raw, value.Raw)
}

// numberToolCalls moves toolCalls to deltaFields, with the indexes that indexer assigns.
func (choice *choice) numberToolCalls(indexer *openai.ToolCallIndexer) {
	data := append(jsonwrite.AppendKey(choice.deltaFields, `"tool_calls"`), '[')
	for _, call := range choice.toolCalls.ForEach {
		if !call.IsObject() {
			data = jsonwrite.AppendItem(data, call.Raw)
			continue
		}
		index, _ := indexer.GetIndex(call)
		data = strconv.AppendInt(jsonwrite.AppendItem(data, `{"index":`), int64(index), 10)
		for key, value := range call.ForEach {
			if key.Str != "index" && (key.Str != "id" || value.Str == "" || value.Str == indexer.GetID(index)) {
				data = jsonwrite.AppendField(data, key.Raw, value.Raw)
			}
		}
		data = append(data, '}')
	}
	choice.deltaFields = jsonwrite.AppendRaw(data, "]")
}

func (choice *choice) hasOutput() bool {
	return choice.text.Exists() || len(choice.reasoningFields) > 0 || len(choice.deltaFields) > 0
}

func (choice *choice) appendJSON(data []byte, isChat bool) []byte {
	data = strconv.AppendInt(append(data, `{"index":`...), choice.index, 10)
	if isChat {
		data = append(data, `,"delta":{`...)
		if choice.role != "" {
			data = jsonwrite.AppendField(data, `"role"`, choice.role)
		}
		if choice.text.Exists() {
			data = jsonwrite.AppendField(data, `"content"`, choice.text.Raw)
		}
		data = append(jsonwrite.AppendList(jsonwrite.AppendList(data, choice.reasoningFields), choice.deltaFields), '}')
	} else {
		data = gjson.AppendJSONString(jsonwrite.AppendKey(data, `"text"`), choice.text.Str)
	}
	data = jsonwrite.AppendList(jsonwrite.AppendList(data, choice.extraFields), choice.stopFields)
	data = jsonwrite.AppendKey(data, `"finish_reason"`)
	if choice.finishReason == "" {
		return append(data, "null}"...)
	}
	return append(gjson.AppendJSONString(data, choice.finishReason), '}')
}

// isEmptyValue reports whether value is absent, null, or an empty string, array or object.
func isEmptyValue(value gjson.Result) bool {
	if value.Type == gjson.JSON {
		return strings.TrimSpace(value.Raw[1:len(value.Raw)-1]) == ""
	}
	return value.Type == gjson.Null || value.Raw == `""`
}

// hasAnswer reports whether the delta has more than reasoning and whitespace.
func (choice *choice) hasAnswer() bool {
	return strings.TrimSpace(choice.text.Str) != "" || choice.toolCalls.Exists() || choice.hasFunctionCall || choice.isOpaque
}
