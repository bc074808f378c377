package messages

import (
	"cmp"
	"fmt"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/api/translation"
	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// deltaPrefixes holds the start of each channel's delta object.
var deltaPrefixes = [...]string{
	translation.Text:          `{"type":"text_delta","text":`,
	translation.Reasoning:     `{"type":"thinking_delta","thinking":`,
	translation.ToolArguments: `{"type":"input_json_delta","partial_json":`,
}

// block accumulates one content block.
type block struct {
	channel translation.Channel
	text    []byte
	// call and callID are set for a tool_use block.
	call   *translation.ToolCall
	callID string
}

// Presentation holds the stored parameters of a message's rendering.
type Presentation struct {
	// Version is that of the events at the request's creation. A request keeps it, so that its replays agree.
	// Version 3 adds signatures, ThinkingOmitted and model_context_window_exceeded, and
	// trims the text after reasoning. Version 4 marks the estimate in message_start.
	Version  int
	Thinking ThinkingDisplay
}

// Renderer is the eventstream.Renderer of Messages events.
type Renderer struct {
	id               request.ID
	model            string
	promptTokenCount uint32
	presentation     Presentation
	// hasNoOutput is set by openai.TraitNoOutput.
	hasNoOutput bool
	reader      translation.DeltaReader
	hasRefusal  bool
	blocks      []*block
	callBlocks  []*block
	// startedCount is the number of blocks whose start was sent. The last of them is open. Blocks
	// are sequential but tool calls may be interleaved, so the later ones wait until it is complete.
	startedCount int
}

// NewRenderer returns a renderer that does not retain spec.
func NewRenderer(id request.ID, spec *request.Spec, presentation Presentation) *Renderer {
	return &Renderer{
		id: id, model: spec.GetServedModel(), promptTokenCount: spec.GetPromptTokenCount(), presentation: presentation,
		hasNoOutput: openai.HasTrait(spec, openai.TraitNoOutput),
		reader:      translation.DeltaReader{TrimsAnswer: presentation.Version >= 3},
	}
}

// GetFirstNumber returns 1, so that Last-Event-ID 0 means the whole stream.
func (renderer *Renderer) GetFirstNumber() int { return 1 }

// RenderStart emits message_start. Its input_tokens is an estimate, which message_delta corrects. The mark is outside
// the message, because an SDK would carry it into the final one.
func (renderer *Renderer) RenderStart(encoder *eventstream.Encoder) {
	message := renderer.newMessage()
	message.Usage.InputTokens = int64(renderer.promptTokenCount)
	var mark string
	if renderer.presentation.Version >= 4 {
		mark = `,"estimated":["input_tokens"]`
	}
	renderEvent(encoder, "message_start", `,"message":%s%s`, jsonwrite.Encode(message), mark)
}

// RenderEvent emits the deltas of event, and starts and stops blocks as their kind changes.
func (renderer *Renderer) RenderEvent(encoder *eventstream.Encoder, event request.Event) {
	renderer.reader.ReadEvent(event, func(delta translation.Delta) { renderer.renderDelta(encoder, delta) })
}

// RenderEnd emits one error event, or the remaining blocks, message_delta and message_stop.
func (renderer *Renderer) RenderEnd(encoder *eventstream.Encoder, view request.View) bool {
	if failure := view.Result.Failure; failure != nil { // No block is stopped: a client would run a truncated tool call.
		encoder.BeginEvent("error")
		encoder.AppendBytes(EncodeError(openai.ConvertFailure(failure)))
		encoder.EndEvent()
		return false
	}
	renderer.reader.Flush(func(delta translation.Delta) { renderer.renderDelta(encoder, delta) })
	for renderer.startedCount < len(renderer.blocks) {
		renderer.startNextBlock(encoder)
	}
	renderer.stopOpenBlock(encoder)
	renderEvent(encoder, "message_delta", `,"delta":%s,"usage":%s`, jsonwrite.Encode(renderer.buildStop(view.Result)),
		jsonwrite.Encode(renderer.convertUsage(view.Result.Usage)))
	renderEvent(encoder, "message_stop", "")
	return false
}

func (renderer *Renderer) renderDelta(encoder *eventstream.Encoder, delta translation.Delta) {
	if delta.Channel == translation.Refusal {
		delta.Channel, renderer.hasRefusal = translation.Text, true
	}
	isHidden := delta.Channel == translation.Reasoning && renderer.presentation.Thinking == ThinkingHidden
	if isHidden || renderer.hasNoOutput || delta.Call == nil && len(delta.Text) == 0 {
		return
	}
	target := renderer.selectBlock(encoder, delta)
	target.text = append(target.text, delta.Text...)
	if target == renderer.blocks[renderer.startedCount-1] {
		renderer.renderText(encoder, delta.Text)
	}
}

func (renderer *Renderer) selectBlock(encoder *eventstream.Encoder, delta translation.Delta) *block {
	if delta.Call != nil && delta.Call.Index < len(renderer.callBlocks) {
		return renderer.callBlocks[delta.Call.Index]
	}
	if count := len(renderer.blocks); delta.Call == nil && count > 0 && renderer.blocks[count-1].channel == delta.Channel {
		return renderer.blocks[count-1]
	}
	added := &block{channel: delta.Channel, call: delta.Call}
	if delta.Call != nil {
		added.callID = cmp.Or(delta.Call.ID, fmt.Sprintf("toolu_%x_%d", renderer.id[:], delta.Call.Index))
		renderer.callBlocks = append(renderer.callBlocks, added)
	}
	renderer.blocks = append(renderer.blocks, added)
	for renderer.startedCount < len(renderer.blocks) && renderer.canStopOpenBlock() {
		renderer.startNextBlock(encoder)
	}
	return added
}

func (renderer *Renderer) canStopOpenBlock() bool {
	if renderer.startedCount == 0 {
		return true
	}
	open := renderer.blocks[renderer.startedCount-1]
	return open.call == nil || gjson.ValidBytes(open.text)
}

func (renderer *Renderer) startNextBlock(encoder *eventstream.Encoder) {
	renderer.stopOpenBlock(encoder)
	next := renderer.blocks[renderer.startedCount]
	renderEvent(encoder, "content_block_start", `,"index":%d,"content_block":%s`, renderer.startedCount,
		jsonwrite.Encode(next.buildObject(nil, "")))
	renderer.startedCount++
	renderer.renderText(encoder, next.text)
}

func (renderer *Renderer) stopOpenBlock(encoder *eventstream.Encoder) {
	index := renderer.startedCount - 1
	if index < 0 {
		return
	}
	if signature := renderer.buildSignature(renderer.blocks[index]); signature != "" {
		renderEvent(encoder, "content_block_delta", `,"index":%d,"delta":{"type":"signature_delta","signature":"%s"}`,
			index, signature)
	}
	renderEvent(encoder, "content_block_stop", `,"index":%d`, index)
}

func (renderer *Renderer) isTextOmitted(block *block) bool {
	return block.channel == translation.Reasoning && renderer.presentation.Thinking == ThinkingOmitted
}

// buildSignature returns "" for a block that has none.
func (renderer *Renderer) buildSignature(block *block) string {
	switch {
	case block.channel != translation.Reasoning || renderer.presentation.Version < 3:
		return ""
	case renderer.isTextOmitted(block):
		return encodeSignature(block.text)
	default:
		return encodeSignature(nil)
	}
}

// renderText extends the open block. It does not allocate.
func (renderer *Renderer) renderText(encoder *eventstream.Encoder, text []byte) {
	if len(text) == 0 || renderer.isTextOmitted(renderer.blocks[renderer.startedCount-1]) {
		return
	}
	encoder.BeginEvent("content_block_delta")
	encoder.AppendString(`{"type":"content_block_delta","index":`)
	encoder.AppendInt(renderer.startedCount - 1)
	encoder.AppendString(`,"delta":`)
	encoder.AppendString(deltaPrefixes[renderer.blocks[renderer.startedCount-1].channel])
	encoder.AppendQuoted(text)
	encoder.AppendString("}}")
	encoder.EndEvent()
}

// renderEvent emits an event with further fields, each after a comma.
func renderEvent(encoder *eventstream.Encoder, eventType, fieldFormat string, arguments ...any) {
	encoder.BeginEvent(eventType)
	encoder.AppendString(`{"type":"` + eventType + `"` + fmt.Sprintf(fieldFormat, arguments...) + "}")
	encoder.EndEvent()
}
