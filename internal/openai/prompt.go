package openai

import (
	"cmp"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/scheduling/prefix"
)

const (
	// tokensPerMessage approximates a chat template's role markers.
	tokensPerMessage = 4
	// tokensPerMediaPart approximates an image, audio clip or file, whose encoded size says little.
	tokensPerMediaPart = 512
	// legacyOpeningBytes is the part of a legacy prompt that identifies its conversation.
	legacyOpeningBytes = 1024
)

// promptSummary holds what scheduling and prediction need to know about a request's input.
type promptSummary struct {
	systemText string
	// firstUserText identifies the conversation. If the first user message has no text, it is that message's media.
	firstUserText    string
	hasUserMessage   bool
	lastUserText     string
	replyTokenCounts []int
	tokenCount       int
	promptCount      int
	// extensible tells whether reply text can be appended to the input.
	extensible        bool
	endsWithAssistant bool
	// hasher receives the input in the order in which a chat template renders it.
	hasher prefix.Hasher
	// systemTokenCount and openingTokenCount are the positions at which the first user text starts and ends.
	systemTokenCount, openingTokenCount int
}

const contentExpectation = "a string or an array of content parts"

func readMessages(object *objectReader) promptSummary {
	summary := promptSummary{promptCount: 1, extensible: true}
	summary.addTexts(object.getValue("tools").Raw, object.getValue("functions").Raw)
	messages, messageCount := object.GetMember("messages"), 0
	if messages.IsArray() {
		var message, part Object
		object.VisitElements(messages, func(value Field) {
			object.ReadObjectInto(&message, value)
			summary.addMessage(&object.Validator, &message, &part)
			messageCount++
		})
	}
	object.Check(messages, messageCount > 0, "a non-empty array of messages")
	return summary
}

func (summary *promptSummary) addTexts(texts ...string) {
	for _, text := range texts {
		summary.tokenCount += estimateTokenCount(text)
		summary.hasher.AddText(text)
	}
}

// addMessage overwrites part.
func (summary *promptSummary) addMessage(validator *Validator, message, part *Object) {
	role, content := message.GetMember("role"), message.GetMember("content")
	summary.hasher.AddOpaque(role.Str, tokensPerMessage)
	startTokenCount := summary.tokenCount
	text, firstMedia, mediaCount := readContent(validator, content, part, &summary.hasher)
	summary.tokenCount += tokensPerMessage + estimateTokenCount(text) + mediaCount*tokensPerMediaPart
	// Templates render earlier calls, which hold whole files in a coding session. Clients may repeat the reasoning.
	reasoning := cmp.Or(message.getValue("reasoning_content").Str, message.getValue("reasoning").Str)
	summary.addTexts(reasoning, message.getValue("tool_calls").Raw, message.getValue("function_call").Raw)
	summary.endsWithAssistant = role.Str == "assistant"
	switch role.Str {
	case "system", "developer":
		summary.systemText = cmp.Or(summary.systemText, text)
	case "user":
		if !summary.hasUserMessage {
			summary.hasUserMessage, summary.firstUserText = true, cmp.Or(text, firstMedia)
			summary.systemTokenCount, summary.openingTokenCount = startTokenCount, summary.tokenCount
		}
		summary.lastUserText = text
	case "assistant":
		summary.replyTokenCounts = append(summary.replyTokenCounts, estimateTokenCount(text))
	case "tool", "function", "latest_reminder", "root": // The last two are SGLang's.
	default:
		validator.Check(role, false,
			"one of system, developer, user, assistant, tool, function, latest_reminder and root")
	}
	validator.Check(content, content.IsSet() || role.Str == "assistant" || role.Str == "function", contentExpectation)
}

// readContent returns a message's text and the number of its parts that are not text, and adds both to hasher.
// firstMedia is the data of the first such part, without hints that change between turns, such as cache_control.
func readContent(
	validator *Validator, content Field, part *Object, hasher *prefix.Hasher,
) (text, firstMedia string, mediaCount int) {
	if !content.IsArray() {
		validator.Check(content, !content.IsSet() || content.Type == gjson.String, contentExpectation)
		hasher.AddText(content.Str)
		return content.Str, "", 0
	}
	var texts []string
	validator.VisitElements(content, func(value Field) {
		validator.ReadObjectInto(part, value)
		partType, partText := part.GetMember("type"), part.GetMember("text")
		if validator.Check(partType, partType.Str != "", "a non-empty string"); partType.Str != "text" {
			mediaCount++
			firstMedia = cmp.Or(firstMedia, part.GetMember(partType.Str).Raw)
			hasher.AddOpaque(value.Raw, tokensPerMediaPart)
		} else if validator.Check(partText, partText.Type == gjson.String, "a string") {
			texts = append(texts, partText.Str)
			hasher.AddText(partText.Str)
		}
	})
	return strings.Join(texts, "\n"), firstMedia, mediaCount
}

// readLegacyPrompt accepts a string, an array of token IDs, or an array of either.
func readLegacyPrompt(object *objectReader) promptSummary {
	const expected = "a string, or a non-empty array of strings, token IDs or token ID arrays"
	var summary promptSummary
	prompt := object.GetMember("prompt")
	for _, element := range prompt.ForEach { // A scalar yields itself.
		switch {
		case element.Type == gjson.String:
			summary.promptCount++
			summary.tokenCount += estimateTokenCount(element.Str)
			summary.lastUserText = element.Str
			summary.hasher.AddText(element.Str)
			summary.extensible = summary.promptCount == 1
		case element.Type == gjson.Number && prompt.IsArray() && !summary.extensible:
			summary.promptCount = max(summary.promptCount, 1)
			summary.tokenCount++
			summary.hasher.AddOpaque(element.Raw, 1)
		case element.IsArray():
			summary.promptCount++
			for _, token := range element.ForEach {
				summary.tokenCount++
				summary.hasher.AddOpaque(token.Raw, 1)
			}
		default:
			object.rejectField("prompt", expected)
			return summary
		}
	}
	if summary.promptCount == 0 || prompt.IsObject() {
		object.rejectField("prompt", expected)
	}
	summary.firstUserText = summary.lastUserText[:min(len(summary.lastUserText), legacyOpeningBytes)]
	return summary
}
