package adapter

import (
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
)

// Markers are the texts with which a model opens and closes its reasoning.
type Markers struct{ Opening, Closing string }

// DefaultMarkers are those of Qwen, DeepSeek and GLM models.
var DefaultMarkers = Markers{Opening: "<think>", Closing: "</think>"}

// Prefix is the committed part of a reply. Reasoning precedes Text.
type Prefix struct {
	Reasoning, Text string
	TokenCount      int
	// HasEmptyReasoning is set if an empty block of reasoning precedes Text.
	HasEmptyReasoning bool
	// IsReasoningClosed is set if the reasoning is known to have ended, even without Text.
	IsReasoningClosed bool
	// DisablesReasoningParser makes SGLang send all further output as text, with its markers.
	DisablesReasoningParser bool
	// Encoding applies if there is such a block, or Reasoning.
	Encoding Encoding
	Markers  Markers
}

// IsEmpty reports whether there is nothing to continue from.
func (prefix *Prefix) IsEmpty() bool { return prefix.Text == "" && prefix.Reasoning == "" }

// HasAnswer reports whether the reply's text has begun, which ends the reasoning.
func (prefix *Prefix) HasAnswer() bool { return strings.TrimSpace(prefix.Text) != "" }

// HasOpeningMarker reports whether the content of the final assistant message starts with Markers.Opening.
func (prefix *Prefix) HasOpeningMarker() bool {
	return prefix.Encoding == EncodingMarkers && (prefix.Reasoning != "" || prefix.HasEmptyReasoning)
}

func (prefix *Prefix) isReasoningOpen() bool { return prefix.Reasoning != "" && !prefix.HasAnswer() }

// encodeContent returns the content and the reasoning field of the final assistant message.
func (prefix *Prefix) encodeContent() (content, reasoning string) {
	switch {
	case prefix.Reasoning == "" && !prefix.HasEmptyReasoning:
		return prefix.Text, ""
	case prefix.Encoding == EncodingField && prefix.HasAnswer():
		// The template writes the line feeds beside the markers, which some engines also stream.
		return strings.TrimLeft(prefix.Text, "\n"), strings.Trim(prefix.Reasoning, "\n")
	case prefix.Encoding == EncodingField:
		return "", strings.TrimLeft(prefix.Reasoning, "\n")
	case prefix.Encoding == EncodingMarkers:
		content = prefix.Markers.Opening
	}
	if content += prefix.Reasoning; prefix.HasAnswer() || prefix.IsReasoningClosed {
		content += prefix.Markers.Closing + prefix.Text
	}
	return content, ""
}

// appendMessages adds the prefix as a final assistant message, or to the client's own prefill.
func (prefix *Prefix) appendMessages(data []byte, messages gjson.Result, allowsPrefill bool) []byte {
	elements := messages.Array()
	final := gjson.Parse(`{"role":"assistant"}`)
	if last := len(elements) - 1; allowsPrefill && elements[last].Get("role").Str == "assistant" {
		elements, final = elements[:last], elements[last]
	}
	data = append(data, '[')
	for _, message := range elements {
		data = jsonwrite.AppendItem(data, message.Raw)
	}
	data = jsonwrite.AppendItem(data, "{")
	for key, value := range final.ForEach {
		if key.Str != "content" {
			data = jsonwrite.AppendField(data, key.Raw, value.Raw)
		}
	}
	content, reasoning := prefix.encodeContent()
	if reasoning != "" {
		data = appendReasoningFields(data, reasoning)
	}
	return append(appendContent(jsonwrite.AppendKey(data, `"content"`), final.Get("content"), content), "}]"...)
}

// appendReasoningFields uses both names, because engines and their versions differ in the one that they read.
func appendReasoningFields(data []byte, reasoning string) []byte {
	quoted := jsonwrite.Quote(reasoning)
	return jsonwrite.AppendField(jsonwrite.AppendField(data, `"reasoning_content"`, quoted), `"reasoning"`, quoted)
}

// appendContent extends the last text part, because engines join separate parts with a line feed.
func appendContent(data []byte, content gjson.Result, text string) []byte {
	if !content.IsArray() {
		return gjson.AppendJSONString(data, content.Str+text)
	}
	parts := content.Array()
	if last := len(parts) - 1; last >= 0 && parts[last].Get("type").Str == "text" {
		parts, text = parts[:last], parts[last].Get("text").Str+text
	}
	data = append(data, '[')
	for _, part := range parts {
		data = jsonwrite.AppendItem(data, part.Raw)
	}
	return jsonwrite.AppendItem(data, `{"type":"text","text":`, jsonwrite.Quote(text), "}]")
}

func (prefix *Prefix) appendPrompt(data []byte, prompt gjson.Result) []byte {
	if prompt.IsArray() {
		prompt = prompt.Get("0")
	}
	return gjson.AppendJSONString(data, prompt.Str+prefix.Text)
}

// CountReasoningTokens returns the share of prefix in the engine's reasoning_tokens, or 0 if that is unknown.
func (adapter *Adapter) CountReasoningTokens(model string, prefix Prefix, post PostFunc) int {
	text := prefix.Reasoning
	if content, field := prefix.encodeContent(); adapter.countsMarkers && field == "" {
		if text = content; prefix.HasAnswer() {
			text = strings.TrimSuffix(content, prefix.Text)
		}
	}
	if text == "" || prefix.Reasoning == "" && !prefix.HasEmptyReasoning || !adapter.tokenizesMessages {
		return 0
	}
	tokenIDs, _ := Tokenize(model, text, post) // An error gives no tokens.
	return len(tokenIDs)
}
