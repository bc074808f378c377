package engine

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// encodeClientPrefill returns spec with the body of closeReasoningBeforePrefill if it is a Messages request. In a chat
// request, the client itself chooses the encoding of its prefill.
func (pool *Pool) encodeClientPrefill(spec *request.Spec, engine *adapter.Adapter) *request.Spec {
	if !openai.HasTrait(spec, openai.TraitLenientLimit) { // Only Messages requests have that trait.
		return spec
	}
	body := pool.closeReasoningBeforePrefill(spec.Body, engine)
	if body == nil {
		return spec
	}
	if !gjson.GetBytes(body, "separate_reasoning").Exists() { // The parser would take a quoted marker for new reasoning.
		body = append(body[:bytes.LastIndexByte(body, '}')], `,"separate_reasoning":false}`...)
	}
	encoded := spec.CloneVT()
	encoded.Body = body
	return encoded
}

// closeReasoningBeforePrefill makes SGLang continue the text of a final assistant message as text. With thinking
// enabled, it omits that message's reasoning field, and its parser starts in reasoning unless the content has the
// closing marker. The result is nil if body needs no change.
func (pool *Pool) closeReasoningBeforePrefill(body []byte, engine *adapter.Adapter) []byte {
	if engine != adapter.SGLang || !gjson.GetBytes(body, "continue_final_message").Bool() {
		return nil
	}
	root, markers := gjson.ParseBytes(body), pool.options.ReasoningMarkers
	final := root.Get("messages." + strconv.Itoa(int(root.Get("messages.#").Int())-1))
	arguments, text := root.Get("chat_template_kwargs"), final.Get("content")
	if text.IsArray() {
		text = text.Get("0.text")
	}
	if arguments.Raw != openai.ThinkingEnabledArguments || final.Get("role").Str != "assistant" || text.Type != gjson.String ||
		markers.Opening != "" && strings.HasPrefix(strings.TrimSpace(text.Str), markers.Opening) {
		return nil // In the last case, the client has written the reasoning as text.
	}
	replaceValue := func(value gjson.Result, raw string) []byte {
		return slices.Concat(body[:value.Index], []byte(raw), body[value.Index+len(value.Raw):])
	}
	content := final.Get("reasoning_content").Str + markers.Closing + text.Str
	if final.Get("reasoning_content").Str == "" { // This is the empty block of Qwen's and DeepSeek's models.
		content = "\n\n" + markers.Closing + "\n\n" + strings.TrimPrefix(text.Str, "\n\n")
	}
	switch adapter.Encoding(pool.prober.getEarlyProfile().Reasoning) {
	case adapter.EncodingMarkers:
		return replaceValue(text, jsonwrite.Quote(markers.Opening+content))
	case adapter.EncodingClosingMarker:
		return replaceValue(text, jsonwrite.Quote(content))
	default: // The model may not know the markers.
		return replaceValue(arguments, openai.ThinkingDisabledArguments)
	}
}
