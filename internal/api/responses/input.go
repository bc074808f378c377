package responses

import (
	"github.com/tidwall/gjson"

	"lengthwise/internal/api/translation"
	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
)

const fileAdvice = "The gateway stores no files; send the data inline."

// translateInput returns the size of the instructions within the system text.
func (translator *translator) translateInput(parameters *openai.Object) (instructionSize int) {
	if instructions := parameters.GetMember("instructions"); instructions.IsSet() {
		translator.AddSystemText(translator.RequireRawString(instructions))
	}
	instructionSize = translator.GetSystemTextSize()
	previousID, input := parameters.GetMember("previous_response_id"), parameters.GetMember("input")
	if previousID.IsSet() {
		translator.addPreviousResponse(previousID)
	}
	switch {
	case input.Type == gjson.String:
		translator.appendContent(translator.BeginUserMessage(), input)
	case input.IsArray() && input.Get("0").Exists():
		translator.VisitElements(input, translator.translateItem)
	default:
		isOptional := previousID.IsSet() && (!input.IsSet() || input.IsArray())
		translator.Check(input, isOptional, "a string or an array with at least one message")
	}
	return instructionSize
}

func (translator *translator) translateItem(item openai.Field) {
	translator.CheckObject(item)
	itemType := item.GetMember("type")
	if !itemType.IsSet() && !item.Get("role").Exists() && item.Get("id").Exists() {
		translator.addReferencedItem(item.GetMember("id"))
		return
	}
	switch itemType.String() {
	case "", "message":
		translator.translateMessage(item)
	case "reasoning":
		translator.EndTurn()
		for _, part := range item.Get("content").ForEach {
			if text := part.Get("text"); text.Type == gjson.String {
				translator.AddReasoning(text.Raw)
			}
		}
	case "function_call":
		translator.AddToolCall(translator.RequireRawString(item.GetMember("call_id")), translator.readFunctionName(item),
			translator.readArguments(item.GetMember("arguments")))
	case "custom_tool_call":
		translator.AddToolCall(translator.RequireRawString(item.GetMember("call_id")), translator.readFunctionName(item),
			jsonwrite.QuoteCompact(`{"`+customInputField+`":`+translator.RequireRawString(item.GetMember("input"))+"}"))
	case "function_call_output", "custom_tool_call_output":
		translator.AddToolResult(translator.RequireRawString(item.GetMember("call_id")),
			translator.translateContent(item.GetMember("output")))
	case "additional_tools": // Codex sends its tools this way. A chat request has only one list.
		translator.translateTools(item.GetMember("tools"))
	case "item_reference":
		translator.addReferencedItem(item.GetMember("id"))
	default:
		translator.RejectUnsupported(itemType,
			"Expected a message, reasoning, item_reference, additional_tools, or a tool's call or output.")
	}
}

// readArguments returns a JSON string with an object, because engines reject a history with any other arguments.
func (translator *translator) readArguments(arguments openai.Field) string {
	raw := translator.RequireRawString(arguments)
	if translation.IsObject(arguments.Str) {
		return raw
	}
	return jsonwrite.QuoteCompact(string(translation.ConvertArguments([]byte(arguments.Str))))
}

func (translator *translator) translateMessage(message openai.Field) {
	role, content := message.GetMember("role"), message.GetMember("content")
	switch role.Str {
	case "assistant":
		// A tool result must follow the message that holds its call.
		if !translator.GetTurnContent().IsEmpty() && !translator.HasTurnToolCalls() {
			translator.EndTurn()
		}
		translator.appendContent(translator.GetTurnContent(), content)
	case "system", "developer":
		translator.VisitContent(content, translator.AddSystemText, func(part openai.Field) {
			translator.AddSystemText(translator.RequireRawString(part.GetMember("text")))
		})
	case "user":
		translator.appendContent(translator.BeginUserMessage(), content)
	default:
		translator.Check(role, false, "'user', 'assistant', 'system' or 'developer'")
	}
}

func (translator *translator) translateContent(value openai.Field) (content translation.Content) {
	translator.appendContent(&content, value)
	return content
}

func (translator *translator) appendContent(content *translation.Content, value openai.Field) {
	translator.VisitContent(value, content.AddText, func(part openai.Field) { translator.appendPart(content, part) })
}

func (translator *translator) appendPart(content *translation.Content, part openai.Field) {
	switch partType := part.GetMember("type"); partType.Str {
	case "input_text", "output_text":
		content.AddText(translator.RequireRawString(part.GetMember("text")))
	case "refusal":
		content.AddText(translator.RequireRawString(part.GetMember("refusal"))) // llama.cpp and SGLang reject such a part.
	case "input_audio":
		content.AddPart(part.Raw)
	case "input_image":
		members := translator.readInlinePart(part)
		content.AddPart(`{"type":"image_url","image_url":{"url":`, translator.RequireRawString(members.GetMember("image_url")),
			translation.FormatMember("detail", members.GetMember("detail")), "}}")
	case "input_file":
		members := translator.readInlinePart(part)
		content.AddPart(`{"type":"file","file":{"file_data":`, translator.RequireRawString(members.GetMember("file_data")),
			translation.FormatMember("filename", members.GetMember("filename")), "}}")
	default:
		translator.Check(partType, false, "'input_text', 'output_text', 'refusal', 'input_image', 'input_audio' or 'input_file'")
	}
}

// readInlinePart refuses references to files.
func (translator *translator) readInlinePart(part openai.Field) *openai.Object {
	members := translator.ReadObject(part)
	for _, name := range []string{"file_id", "file_url"} {
		if reference := members.GetMember(name); reference.IsSet() {
			translator.RejectUnsupported(reference, fileAdvice)
		}
	}
	return members
}
