package messages

import (
	"strings"
	"sync"

	"lengthwise/internal/api/translation"
	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
)

const sourceAdvice = "The gateway stores no files; send the data inline."

// billingHeaderPrefix starts a system block that Claude Code addresses to Anthropic's service. Its hash differs between
// conversations, which would keep them from sharing the cached system prompt and tools.
const billingHeaderPrefix = "x-anthropic-billing-header:"

// translateSystem adds the text of content unless isCleared is set.
func (translator *translator) translateSystem(content openai.Field, isCleared bool) {
	addText := func(raw string) {
		if !isCleared {
			translator.AddSystemText(raw)
		}
	}
	translator.VisitContent(content, addText, func(block openai.Field) {
		switch blockType, text := block.Get("type").Str, block.GetMember("text"); {
		case blockType == "tool_addition", blockType == "tool_removal":
			translator.translateToolChange(block, blockType == "tool_addition")
		case !strings.HasPrefix(text.Str, billingHeaderPrefix) || strings.Contains(strings.TrimSpace(text.Str), "\n"):
			addText(translator.RequireRawString(text))
		}
	})
}

func (translator *translator) translateSystemMessage(message *openai.Object, precedesUserMessage bool) {
	clearAt, config := message.GetMember("clear_at"), message.GetMember("output_config")
	translator.Check(clearAt, !clearAt.IsSet() || clearAt.Str == "never" || clearAt.Str == "next_user_message",
		"'never' or 'next_user_message'")
	effort := config.GetMember("effort")
	if effort.IsSet() {
		translator.effort = effort
	}
	if content := message.GetMember("content"); content.IsSet() || !effort.IsSet() {
		translator.translateSystem(content, clearAt.Str == "next_user_message" && precedesUserMessage)
	}
}

// translateMessages joins consecutive messages of one role, as the API does. A final assistant message is a prefill.
func (translator *translator) translateMessages(messages openai.Field) {
	userMessageCount, members := 0, &openai.Object{}
	countUserMessages := sync.OnceValue(func() int { return len(messages.Get(`#(role=="user")#.role`).Array()) })
	translator.VisitElements(messages, func(message openai.Field) {
		translator.ReadObjectInto(members, message)
		role, content := members.GetMember("role"), members.GetMember("content")
		clearAt := members.GetMember("clear_at")
		translator.Check(clearAt, !clearAt.IsSet() || role.Str == "system", "no value outside a system message")
		switch role.Str {
		case "user":
			userMessageCount++
			userContent := translator.GetUserContent()
			translator.VisitContent(content, userContent.AddText,
				func(block openai.Field) { translator.translateUserBlock(userContent, block) })
		case "assistant":
			translator.VisitContent(content, translator.GetTurnContent().AddText, translator.translateAssistantBlock)
		case "system":
			translator.translateSystemMessage(members, clearAt.IsSet() && userMessageCount < countUserMessages())
		default:
			translator.Check(role, false, "'user', 'assistant' or 'system'")
		}
	})
	switch content := translator.GetTurnContent(); {
	case translator.HasTurnToolCalls():
	case content.HasData():
		translator.hasPrefill = true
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
		translator.tools.setOffered(block.Get("name").Str, true) // A summary may have replaced its tool_reference.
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
	case "search_result":
		translator.translateSearchResult(content, block)
	case "tool_reference": // The result of a client's tool search. The tool itself is in tools.
		translator.tools.setOffered(block.Get("tool_name").Str, true)
		name := translator.RequireRawString(block.GetMember("tool_name"))
		content.AddText(`"This tool is now available: ` + name[1:])
	case "tool_result":
		translator.translateToolResult(content, block)
	default:
		translator.RequireRawString(blockType)
		translator.RejectUnsupported(blockType,
			"Expected 'text', 'image', 'document', 'search_result', 'tool_result' or 'tool_reference'.")
	}
}

// translateToolResult moves images and binary documents to userContent, because a tool message holds only text.
func (translator *translator) translateToolResult(userContent *translation.Content, block openai.Field) {
	var result translation.Content
	if content := block.GetMember("content"); content.IsSet() {
		translator.VisitContent(content, result.AddText, func(part openai.Field) {
			if hasOnlyText(part) {
				translator.translateUserBlock(&result, part)
			} else {
				translator.translateUserBlock(userContent, part)
			}
		})
	}
	translator.AddToolResult(translator.RequireRawString(block.GetMember("tool_use_id")), result)
}

func hasOnlyText(block openai.Field) bool {
	switch block.Get("type").Str {
	case "text", "tool_reference", "search_result":
		return true
	case "document":
		sourceType := block.Get("source.type").Str
		return sourceType == "text" || sourceType == "content" && !block.Get(`source.content.#(type!="text")`).Exists()
	default:
		return false
	}
}

func (translator *translator) translateSearchResult(content *translation.Content, block openai.Field) {
	translator.RequireRawString(block.GetMember("title"))
	translator.RequireRawString(block.GetMember("source"))
	translator.addPassages(content, translator.buildHeading(block, "Search result", "title", "source"),
		block.GetMember("content"), false)
}

// addPassages adds heading, which is escaped, and the blocks of passages. Consecutive texts form one part, with a line
// feed between them, because engines differ in how they join parts.
func (translator *translator) addPassages(
	content *translation.Content, heading string, passages openai.Field, allowsImages bool,
) {
	var texts []string
	endText := func() {
		if heading != "" || len(texts) > 0 {
			content.AddText(`"` + heading + strings.Join(texts, `\n`) + `"`)
		}
		heading, texts = "", nil
	}
	addText := func(raw string) { texts = append(texts, raw[1:len(raw)-1]) }
	translator.VisitContent(passages, addText, func(passage openai.Field) {
		switch passageType := passage.GetMember("type"); {
		case passageType.Str == "image" && allowsImages:
			endText()
			translator.translateUserBlock(content, passage)
		case translator.Check(passageType, passageType.Str == "text", "'text', or in a document 'image'"):
			addText(translator.RequireRawString(passage.GetMember("text")))
		}
	})
	endText()
}

func (translator *translator) translateDocument(content *translation.Content, block openai.Field) {
	source, heading := block.GetMember("source"), translator.buildHeading(block, "Document", "title", "context")
	switch sourceType := source.GetMember("type"); sourceType.Str {
	case "text":
		content.AddText(`"` + heading + translator.RequireRawString(source.GetMember("data"))[1:])
	case "content":
		translator.addPassages(content, heading, source.GetMember("content"), true)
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

// buildHeading returns a line for each of the named members that block has, escaped and without quotes.
func (translator *translator) buildHeading(block openai.Field, label string, names ...string) string {
	var lines []string
	for _, name := range names {
		if value := block.GetMember(name); value.IsSet() {
			raw := translator.RequireRawString(value)
			lines = append(lines, label+" "+name+": "+raw[1:len(raw)-1])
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
