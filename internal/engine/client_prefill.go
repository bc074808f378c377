package engine

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// encodeClientPrefill returns spec with the body of closeReasoningBeforePrefill if it is a Messages request. In a chat
// request, the client itself chooses the encoding of its prefill.
func (pool *Pool) encodeClientPrefill(spec *request.Spec, server profile.Profile) *request.Spec {
	if !openai.HasTrait(spec, openai.TraitLenientLimit) { // Only Messages requests have that trait.
		return spec
	}
	body := pool.closeReasoningBeforePrefill(spec.Body, server)
	if body == nil {
		return spec
	}
	if !openai.GetParameter(body, "separate_reasoning").Exists() { // The parser would take a quoted marker for new reasoning.
		body = append(body[:bytes.LastIndexByte(body, '}')], `,"separate_reasoning":false}`...)
	}
	encoded := spec.CloneVT()
	encoded.Body = body
	return encoded
}

// closeReasoningBeforePrefill makes SGLang continue the text of a final assistant message as text. With thinking
// enabled, it omits that message's reasoning field, and its parser starts in reasoning unless the content has the
// closing marker. The result is a copy, or nil if the parser continues that message as text.
func (pool *Pool) closeReasoningBeforePrefill(body []byte, server profile.Profile) []byte {
	if server.Engine != profile.EngineSGLang || !openai.GetParameter(body, "continue_final_message").Bool() {
		return nil
	}
	root, markers := gjson.ParseBytes(body), pool.options.ReasoningMarkers
	final := root.Get("messages." + strconv.Itoa(int(root.Get("messages.#").Int())-1))
	arguments, text := root.Get("chat_template_kwargs"), final.Get("content")
	if text.IsArray() {
		text = text.Get("0.text")
	}
	if arguments.Raw == openai.ThinkingDisabledArguments || final.Get("role").Str != "assistant" ||
		text.Type != gjson.String || markers.Opening != "" && strings.HasPrefix(strings.TrimSpace(text.Str), markers.Opening) {
		return nil // In the last case, the client has written the reasoning as text.
	}
	replaceValue := func(value gjson.Result, raw string) []byte {
		return slices.Concat(body[:value.Index], []byte(raw), body[value.Index+len(value.Raw):])
	}
	content := final.Get("reasoning_content").Str + markers.Closing + text.Str
	if final.Get("reasoning_content").Str == "" { // This is the empty block of Qwen's and DeepSeek's models.
		content = "\n\n" + markers.Closing + "\n\n" + strings.TrimPrefix(text.Str, "\n\n")
	}
	isThinking := arguments.Get("enable_thinking").Bool() || arguments.Get("thinking").Bool()
	switch encoding := server.ReasoningEncoding; {
	case isThinking && encoding == profile.EncodingMarkers:
		return replaceValue(text, jsonwrite.Quote(markers.Opening+content))
	case isThinking && encoding == profile.EncodingClosingMarker:
		return replaceValue(text, jsonwrite.Quote(content))
	case arguments.Raw == openai.ThinkingEnabledArguments: // The model may not know the markers.
		return replaceValue(arguments, openai.ThinkingDisabledArguments)
	default: // The client's own arguments decide on the prompt.
		return slices.Clone(body)
	}
}
