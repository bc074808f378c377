package messages

import (
	"strings"

	"lengthwise/internal/api/translation"
	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
)

const sourceAdvice = "The gateway stores no files; send the data inline."

// billingHeaderPrefix starts a system block that Claude Code addresses to Anthropic's service. Its hash differs between
// conversations, which would keep them from sharing the cached system prompt and tools.
const billingHeaderPrefix = "x-anthropic-billing-header:"

func (translator *translator) translateSystem(content openai.Field) {
	translator.VisitContent(content, translator.AddSystemText, func(block openai.Field) {
		text := block.GetMember("text")
		if !strings.HasPrefix(text.Str, billingHeaderPrefix) || strings.Contains(strings.TrimSpace(text.Str), "\n") {
			translator.AddSystemText(translator.RequireRawString(text))
		}
	})
}

// translateMessages joins consecutive messages of one role, as the API does. A final assistant message is a prefill.
func (translator *translator) translateMessages(messages openai.Field) {
	translator.VisitElements(messages, func(message openai.Field) {
		members := translator.ReadObject(message)
		switch role, content := members.GetMember("role"), members.GetMember("content"); role.Str {
		case "user":
			userContent := translator.GetUserContent()
			translator.VisitContent(content, userContent.AddText,
				func(block openai.Field) { translator.translateUserBlock(userContent, block) })
		case "assistant":
			translator.VisitContent(content, translator.GetTurnContent().AddText, translator.translateAssistantBlock)
		case "system":
			translator.translateSystem(content)
		default:
			translator.Check(role, false, "'user', 'assistant' or 'system'")
		}
	})
	switch content := translator.GetTurnContent(); {
	case translator.HasTurnToolCalls():
	case content.HasData():
		translator.AddParameter("continue_final_message", "true")
		translator.AddParameter("add_generation_prompt", "false")
	default: // An empty prefill is none. Engines would render it as a closed turn, or as closed reasoning.
		*content = translation.Content{}
	}
}

func (translator *translator) translateAssistantBlock(block openai.Field) {
	switch blockType := block.GetMember("type"); blockType.Str {
	case "text":
		translator.GetTurnContent().AddText(translator.RequireRawString(block.GetMember("text")))
	case "thinking":
		translator.AddReasoning(translator.RequireRawString(block.GetMember("thinking")))
		if rawOmitted := decodeSignature(block.Get("signature").Str); rawOmitted != "" {
			translator.AddReasoning(rawOmitted)
		}
	case "redacted_thinking":
	case "tool_use":
		input := block.GetMember("input")
		translator.CheckObject(input)
		translator.AddToolCall(translator.RequireRawString(block.GetMember("id")), translator.RequireRawString(block.GetMember("name")),
			jsonwrite.QuoteCompact(input.Raw))
	default:
		translator.RequireRawString(blockType)
		translator.RejectUnsupported(blockType, "Expected 'text', 'thinking', 'redacted_thinking' or 'tool_use'.")
	}
}

func (translator *translator) translateUserBlock(content *translation.Content, block openai.Field) {
	switch blockType := block.GetMember("type"); blockType.Str {
	case "text":
		content.AddText(translator.RequireRawString(block.GetMember("text")))
	case "image":
		content.AddPart(append(append([]string{`{"type":"image_url","image_url":{"url":`},
			translator.buildURL(block.GetMember("source"))...), "}}")...)
	case "document":
		translator.translateDocument(content, block)
	case "tool_reference": // The result of a client's tool search. The tool itself is in tools.
		name := translator.RequireRawString(block.GetMember("tool_name"))
		content.AddText(`"This tool is now available: ` + name[1:])
	case "tool_result":
		translator.translateToolResult(content, block)
	default:
		translator.RequireRawString(blockType)
		translator.RejectUnsupported(blockType,
			"Expected 'text', 'image', 'document', 'tool_result' or 'tool_reference'.")
	}
}

// translateToolResult moves images and binary documents to userContent, because a tool message holds only text.
func (translator *translator) translateToolResult(userContent *translation.Content, block openai.Field) {
	var result translation.Content
	if content := block.GetMember("content"); content.IsSet() {
		translator.VisitContent(content, result.AddText, func(part openai.Field) {
			partType := part.Get("type").Str
			isTextDocument := partType == "document" && part.Get("source.type").Str == "text"
			if partType == "text" || partType == "tool_reference" || isTextDocument {
				translator.translateUserBlock(&result, part)
			} else {
				translator.translateUserBlock(userContent, part)
			}
		})
	}
	translator.AddToolResult(translator.RequireRawString(block.GetMember("tool_use_id")), result)
}

func (translator *translator) translateDocument(content *translation.Content, block openai.Field) {
	source, heading := block.GetMember("source"), translator.buildDocumentHeading(block)
	switch sourceType := source.GetMember("type"); sourceType.Str {
	case "text":
		content.AddText(`"` + heading + translator.RequireRawString(source.GetMember("data"))[1:])
	case "base64":
		if heading != "" {
			content.AddText(`"` + heading + `"`)
		}
		content.AddPart(append(append([]string{`{"type":"file","file":{"file_data":`}, translator.buildURL(source)...), "}}")...)
	default:
		translator.RequireRawString(sourceType)
		translator.RejectUnsupported(sourceType, sourceAdvice)
	}
}

// buildDocumentHeading returns the title and the context of a document, escaped and without quotes.
func (translator *translator) buildDocumentHeading(block openai.Field) string {
	var lines []string
	for _, name := range []string{"title", "context"} {
		if value := block.GetMember(name); value.IsSet() {
			raw := translator.RequireRawString(value)
			lines = append(lines, "Document "+name+": "+raw[1:len(raw)-1])
		}
	}
	if len(lines) == 0 {
		return ""
	}
	return strings.Join(lines, `\n`) + `\n\n`
}

// buildURL returns the fragments of a JSON string: the source's URL, or a data URL.
func (translator *translator) buildURL(value openai.Field) []string {
	source := translator.ReadObject(value)
	switch sourceType := source.GetMember("type"); sourceType.Str {
	case "url":
		return []string{translator.RequireRawString(source.GetMember("url"))}
	case "base64":
		mediaType, data := translator.RequireRawString(source.GetMember("media_type")), translator.RequireRawString(source.GetMember("data"))
		return []string{`"data:`, mediaType[1 : len(mediaType)-1], ";base64,", data[1:]}
	default:
		translator.RequireRawString(sourceType)
		translator.RejectUnsupported(sourceType, sourceAdvice)
		return nil
	}
}
