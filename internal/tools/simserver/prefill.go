package simserver

import (
	"cmp"
	"errors"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonindex"
	"lengthwise/internal/tools/simtext"
)

const (
	reasoningStartMarker = "<think>"
	reasoningEndMarker   = "</think>"
	// emptyBlockTokenCount is the size of an empty reasoning block: two markers, each followed by line feeds.
	emptyBlockTokenCount = 4
	// defaultReasoningTokenCount is the reasoning that precedes a reply whose request enables it without stating a length.
	defaultReasoningTokenCount = 16
)

// prefill is the assistant message that a request continues. The zero value starts a new one.
type prefill struct {
	// reasoning and content are the texts as the client sent them, without markers.
	reasoning, content string
	// isReasoningOpen and isReasoningClosed are both false if the message has neither reasoning nor content.
	isReasoningOpen, isReasoningClosed bool
	effect                             PrefillEffect
}

// splitMessages returns the text of the complete messages, and the message to continue.
func splitMessages(
	fields requestFields, array jsonindex.Value, quirks *Quirks,
) (closedText string, open prefill, err error) {
	var messages []jsonindex.Value
	for _, message := range array.VisitChildren {
		messages = append(messages, message)
	}
	if !fields["messages"].IsArray() || len(messages) == 0 {
		return "", open, errors.New("messages: expected a non-empty array")
	}
	last := messages[len(messages)-1].BuildResult()
	isContinued := fields["continue_final_message"].Bool() || quirks.ImplicitPrefill && last.Get("role").Str == "assistant"
	if isContinued && quirks.Continuation != ContinuationIgnore {
		switch {
		case quirks.Continuation == ContinuationReject:
			return "", open, errors.New("continue_final_message is not supported")
		case quirks.RequireBothFlags && fields["add_generation_prompt"].Type != gjson.False:
			return "", open, errors.New("continue_final_message=true requires add_generation_prompt=false")
		case quirks.Engine == EngineSGLang && last.Get("tool_calls.0").Exists():
			return "", open, errors.New("continue_final_message: the final message has tool_calls, expected only content")
		}
		messages, open = messages[:len(messages)-1], parsePrefill(last, quirks)
	}
	var builder strings.Builder
	builder.Grow(len(array.Raw))
	for _, message := range messages {
		builder.WriteString(extractContent(message.GetMember("content").BuildResult()))
	}
	return builder.String(), open, nil
}

func parsePrefill(message gjson.Result, quirks *Quirks) prefill {
	result := prefill{
		reasoning: cmp.Or(message.Get("reasoning_content").Str, message.Get("reasoning").Str),
		content:   extractContent(message.Get("content")),
	}
	if quirks.TrimPrefix {
		result.content = strings.TrimRightFunc(result.content, unicode.IsSpace)
	}
	openEffect, closedEffect := quirks.Prefill.OpenField, quirks.Prefill.ClosedField
	if block, hasMarker := strings.CutPrefix(result.content, reasoningStartMarker); hasMarker {
		openEffect, closedEffect = quirks.Prefill.OpenMarker, quirks.Prefill.ClosedMarker
		result.reasoning, result.content, result.isReasoningClosed = strings.Cut(block, reasoningEndMarker)
	} else if result.isReasoningClosed = result.content != ""; result.reasoning == "" {
		return result
	}
	result.isReasoningOpen, result.effect = !result.isReasoningClosed, closedEffect
	if result.isReasoningOpen {
		result.effect = openEffect
	}
	if result.effect == PrefillDropsReasoning {
		result.reasoning = ""
	}
	return result
}

// extractContent returns the text of a string or of an array of content parts.
func extractContent(content gjson.Result) string {
	if !content.IsArray() {
		return content.Str
	}
	var builder strings.Builder
	for _, part := range content.Array() {
		builder.WriteString(part.Get("text").Str)
	}
	return builder.String()
}

// textPrefix is the part of the reasoning or of the answer that an attempt does not generate.
type textPrefix struct {
	text string
	// needsSeparator is set when the generated text starts directly after the caller's own words.
	needsSeparator bool
}

// splitPrefix takes all of text as the prefix of an explicit reply, which must then verify. Otherwise
// the caller's own words may come first, and count as prompt.
func (j *job) splitPrefix(reply simtext.Reply, text string) textPrefix {
	if j.isReplyExplicit {
		return textPrefix{text: text}
	}
	prefix := findReplyPrefix(reply, text)
	j.promptTokenCount += countTokens(text[:len(text)-len(prefix)])
	return textPrefix{text: prefix, needsSeparator: prefix == "" && text != "" && !strings.HasSuffix(text, " ")}
}

// applyPrefill sets the prefixes from j.prefill, without the line feeds and the JSON syntax around their words.
func (j *job) applyPrefill() {
	j.reasoningPrefix = j.splitPrefix(j.reply.GetReasoning(), strings.Trim(j.prefill.reasoning, "\n"))
	content := j.prefill.content
	if j.reply.ReasoningTokenCount > 0 {
		content = strings.TrimLeft(content, "\n")
	}
	if j.toolName == "" && j.objectOpener != "" {
		content, j.hasObjectPrefix = strings.CutPrefix(content, j.objectOpener)
		if j.hasObjectPrefix {
			content, j.hasObjectSuffix = strings.CutSuffix(content, simtext.ObjectCloser)
		}
	}
	j.answerPrefix = j.splitPrefix(j.reply, content)
	j.promptTokenCount += j.prefill.countTemplateTokens()
}
