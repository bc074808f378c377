package openai

import (
	"cmp"
	"strings"

	"github.com/tidwall/gjson"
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
	systemText       string
	firstUserText    string
	lastUserText     string
	replyTokenCounts []int
	tokenCount       int
	promptCount      int
	// extensible tells whether reply text can be appended to the input.
	extensible bool
}

func readMessages(object *objectReader) promptSummary {
	summary := promptSummary{promptCount: 1, extensible: true, tokenCount: estimateTokenCount(object.getValue("tools").Raw)}
	messageCount := 0
	if messages := object.getValue("messages"); messages.IsArray() {
		for _, value := range messages.ForEach {
			message := readObject(buildElementPath("messages", messageCount), value)
			summary.addMessage(message)
			messageCount++
			if object.recordError(message.err); object.err != nil {
				break
			}
		}
	}
	if messageCount == 0 {
		object.rejectField("messages", "a non-empty array of messages")
	}
	return summary
}

func (summary *promptSummary) addMessage(message *objectReader) {
	role := message.getValue("role").Str
	text, mediaCount := readContent(message)
	summary.tokenCount += tokensPerMessage + estimateTokenCount(text) + mediaCount*tokensPerMediaPart
	switch role {
	case "system", "developer":
		summary.systemText = cmp.Or(summary.systemText, text)
	case "user":
		summary.firstUserText, summary.lastUserText = cmp.Or(summary.firstUserText, text), text
	case "assistant":
		summary.replyTokenCounts = append(summary.replyTokenCounts, estimateTokenCount(text))
	case "tool", "function":
	default:
		message.rejectField("role", "one of system, developer, user, assistant, tool and function")
	}
	if role != "assistant" && role != "function" && !message.hasField("content") {
		message.rejectField("content", "a string or an array of content parts")
	}
}

// readContent returns a message's text and the number of its parts that are not text.
func readContent(message *objectReader) (text string, mediaCount int) {
	content := message.getValue("content")
	if !content.IsArray() {
		if content.Exists() && content.Type != gjson.String {
			message.rejectField("content", "a string or an array of content parts")
		}
		return content.Str, 0
	}
	var texts []string
	for _, value := range content.ForEach {
		part := readObject(buildElementPath(message.buildPath("content"), len(texts)+mediaCount), value)
		switch partText := part.getValue("text"); {
		case part.requireString("type") != "text":
			mediaCount++
		case partText.Type == gjson.String:
			texts = append(texts, partText.Str)
		default:
			part.rejectField("text", "a string")
		}
		if message.recordError(part.err); message.err != nil {
			break
		}
	}
	return strings.Join(texts, "\n"), mediaCount
}

// readLegacyPrompt accepts a string, an array of token IDs, or an array of either.
func readLegacyPrompt(object *objectReader) promptSummary {
	const expected = "a string, or a non-empty array of strings, token IDs or token ID arrays"
	var summary promptSummary
	prompt := object.getValue("prompt")
	for _, element := range prompt.ForEach { // A scalar yields itself.
		switch {
		case element.Type == gjson.String:
			summary.promptCount++
			summary.tokenCount += estimateTokenCount(element.Str)
			summary.lastUserText = element.Str
			summary.extensible = summary.promptCount == 1
		case element.Type == gjson.Number && prompt.IsArray() && !summary.extensible:
			summary.promptCount = max(summary.promptCount, 1)
			summary.tokenCount++
		case element.IsArray():
			summary.promptCount++
			summary.tokenCount += int(element.Get("#").Int())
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
