package responses

import (
	"strings"

	"github.com/tidwall/gjson"
)

const fileAdvice = "The gateway stores no files; send the data inline."

// assistantTurn collects the consecutive items that form one assistant message of a chat.
type assistantTurn struct {
	reasoning     []string
	content       field
	functionCalls []field
}

func (builder *bodyBuilder) translateInput(instructions, input field) {
	builder.appendItem(`"messages":[`)
	if instructions.isSet() {
		builder.appendItem(`{"role":"system","content":`, builder.requireString(instructions), "}")
	}
	emptyLength := len(builder.body)
	if input.Type == gjson.String {
		builder.appendItem(`{"role":"user","content":`, input.Raw, "}")
	} else if input.IsArray() {
		var turn assistantTurn
		builder.visitElements(input, func(item field) { builder.translateItem(item, &turn) })
		builder.flushTurn(&turn)
	}
	builder.checkValue(input, len(builder.body) > emptyLength, "a string or an array with at least one message")
	builder.appendRaw("]")
}

func (builder *bodyBuilder) translateItem(item field, turn *assistantTurn) {
	builder.checkObject(item)
	switch itemType := item.getMember("type"); itemType.String() {
	case "", "message":
		builder.translateMessage(item, turn)
	case "reasoning":
		builder.flushTurn(turn)
		for _, part := range item.Get("content").ForEach {
			turn.reasoning = append(turn.reasoning, part.Get("text").Str)
		}
	case "function_call":
		turn.functionCalls = append(turn.functionCalls, item)
	case "function_call_output":
		builder.flushTurn(turn)
		builder.appendItem(`{"role":"tool","tool_call_id":`, builder.requireString(item.getMember("call_id")))
		builder.translateContent(item.getMember("output"))
		builder.appendRaw("}")
	default:
		builder.rejectUnsupported(itemType, "Expected 'message', 'reasoning', 'function_call' or 'function_call_output'.")
	}
}

func (builder *bodyBuilder) translateMessage(message field, turn *assistantTurn) {
	role, content := message.getMember("role"), message.getMember("content")
	chatRole := role.Str
	switch chatRole {
	case "assistant":
		if turn.content.isSet() {
			builder.flushTurn(turn)
		}
		builder.checkContent(content)
		turn.content = content
		return
	case "developer": // Most chat templates have no developer role.
		chatRole = "system"
	case "user", "system":
	default:
		builder.checkValue(role, false, "'user', 'assistant', 'system' or 'developer'")
	}
	builder.flushTurn(turn)
	builder.appendItem(`{"role":"`, chatRole, `"`)
	builder.translateContent(content)
	builder.appendRaw("}")
}

// flushTurn writes and resets turn. Reasoning that led to no message or call is dropped.
func (builder *bodyBuilder) flushTurn(turn *assistantTurn) {
	defer func() { *turn = assistantTurn{} }()
	if !turn.content.isSet() && len(turn.functionCalls) == 0 {
		return
	}
	builder.appendItem(`{"role":"assistant"`)
	if turn.content.isSet() {
		builder.translateContent(turn.content)
	}
	if len(turn.reasoning) > 0 {
		builder.appendItem(`"reasoning_content":`, string(encodeJSON(strings.Join(turn.reasoning, ""))))
	}
	if len(turn.functionCalls) > 0 {
		builder.appendItem(`"tool_calls":[`)
		for _, call := range turn.functionCalls {
			builder.appendItem(`{"id":`, builder.requireString(call.getMember("call_id")),
				`,"type":"function","function":{"name":`, builder.requireString(call.getMember("name")),
				`,"arguments":`, builder.requireString(call.getMember("arguments")), "}}")
		}
		builder.appendRaw("]")
	}
	builder.appendRaw("}")
}

func (builder *bodyBuilder) checkContent(content field) bool {
	return builder.checkValue(content, content.Type == gjson.String || content.IsArray(), "a string or an array of content parts")
}

func (builder *bodyBuilder) translateContent(content field) {
	if !builder.checkContent(content) || content.Type == gjson.String {
		builder.appendMember("content", content)
		return
	}
	builder.appendItem(`"content":[`)
	builder.visitElements(content, builder.translatePart)
	builder.appendRaw("]")
}

func (builder *bodyBuilder) translatePart(part field) {
	builder.checkObject(part)
	switch partType := part.getMember("type"); partType.Str {
	case "input_text", "output_text":
		builder.appendItem(`{"type":"text","text":`, builder.requireString(part.getMember("text")), "}")
	case "refusal":
		builder.appendItem(`{"type":"refusal","refusal":`, builder.requireString(part.getMember("refusal")), "}")
	case "input_audio":
		builder.appendItem(part.Raw)
	case "input_image":
		builder.rejectFileReferences(part)
		builder.appendItem(`{"type":"image_url","image_url":{"url":`, builder.requireString(part.getMember("image_url")))
		builder.copyMembers(part, "detail")
		builder.appendRaw("}}")
	case "input_file":
		builder.rejectFileReferences(part)
		builder.appendItem(`{"type":"file","file":{"file_data":`, builder.requireString(part.getMember("file_data")))
		builder.copyMembers(part, "filename")
		builder.appendRaw("}}")
	default:
		builder.checkValue(partType, false, "'input_text', 'output_text', 'refusal', 'input_image', 'input_audio' or 'input_file'")
	}
}

func (builder *bodyBuilder) rejectFileReferences(part field) {
	for _, name := range []string{"file_id", "file_url"} {
		if reference := part.getMember(name); reference.isSet() {
			builder.rejectUnsupported(reference, fileAdvice)
		}
	}
}
