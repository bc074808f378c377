package responses

import (
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/request"
)

// Renderer is the eventstream.Renderer of Responses events. An event's sequence_number equals its SSE ID.
type Renderer struct {
	id         request.ID
	response   responseObject
	settings   []byte
	hasStarted bool
	items      []*outputItem
	// openItem is the unfinished message or reasoning item. Function calls
	// stay open until the end, because their chunks may be interleaved.
	openItem      *outputItem
	functionCalls map[int64]*outputItem
}

// NewRenderer returns a renderer that does not retain spec. settings is Request.Settings.
func NewRenderer(id request.ID, spec *request.Spec, settings []byte) *Renderer {
	response := responseObject{ID: id.String(), Object: "response", CreatedAt: id.Time().Unix(), Model: spec.GetModel(), Status: statusInProgress}
	if spec.GetBackground() {
		response.Status = statusQueued
	}
	return &Renderer{id: id, response: response, settings: settings, functionCalls: map[int64]*outputItem{}}
}

// GetFirstNumber returns 0.
func (renderer *Renderer) GetFirstNumber() int { return 0 }

// RenderStart emits response.created.
func (renderer *Renderer) RenderStart(encoder *eventstream.Encoder) {
	renderer.renderResponse(encoder, "response.created")
}

// RenderEvent emits the deltas of event, and opens and closes items as their kind changes.
func (renderer *Renderer) RenderEvent(encoder *eventstream.Encoder, event request.Event) {
	renderer.markStarted(encoder)
	if event.Kind == request.TextEvent {
		renderer.selectItem(encoder, textKind).renderDelta(encoder, event.Data, gjson.Result{})
		return
	}
	choice := gjson.GetBytes(event.Data, "choices.0")
	delta := choice.Get("delta")
	renderText := func(kind *itemKind, text string, logprobs gjson.Result) {
		if text != "" || logprobs.Get("0").Exists() {
			renderer.selectItem(encoder, kind).renderDelta(encoder, []byte(text), logprobs)
		}
	}
	renderText(reasoningKind, cmp.Or(delta.Get("reasoning_content").Str, delta.Get("reasoning").Str), gjson.Result{})
	renderText(textKind, delta.Get("content").Str, choice.Get("logprobs.content"))
	renderText(refusalKind, delta.Get("refusal").Str, gjson.Result{})
	for _, toolCall := range delta.Get("tool_calls").Array() {
		renderer.renderToolCall(encoder, toolCall)
	}
}

// RenderEnd closes the open items and emits response.completed, response.incomplete or response.failed.
func (renderer *Renderer) RenderEnd(encoder *eventstream.Encoder, view request.View) {
	if len(renderer.items) == 0 && view.Result.Failure == nil {
		renderer.markStarted(encoder)
		renderer.selectItem(encoder, textKind)
	}
	renderer.response.applyResult(view.Summary)
	itemStatus, eventType := renderer.response.Status, "response."+renderer.response.Status
	if view.Result.Failure != nil {
		itemStatus, eventType = statusIncomplete, "response.failed"
	}
	for _, item := range renderer.items {
		if item.status != statusInProgress {
			continue
		}
		// After a failure there are no done events: a client would run a truncated function call.
		if item.status = itemStatus; view.Result.Failure == nil {
			item.renderDone(encoder)
		}
	}
	renderer.renderResponse(encoder, eventType)
}

func (renderer *Renderer) markStarted(encoder *eventstream.Encoder) {
	if !renderer.hasStarted {
		renderer.hasStarted, renderer.response.Status = true, statusInProgress
		renderer.renderResponse(encoder, "response.in_progress")
	}
}

func (renderer *Renderer) addItem(kind *itemKind) *outputItem {
	item := &outputItem{kind: kind, index: len(renderer.items), status: statusInProgress, logprobs: []json.RawMessage{}}
	item.id = fmt.Sprintf("%s_%x_%d", kind.idPrefix, renderer.id[:], item.index)
	item.locationFields = fmt.Sprintf(`,"item_id":"%s","output_index":%d`, item.id, item.index)
	if kind.partType != "" {
		item.locationFields += `,"content_index":0`
	}
	renderer.items = append(renderer.items, item)
	return item
}

func (renderer *Renderer) selectItem(encoder *eventstream.Encoder, kind *itemKind) *outputItem {
	if renderer.openItem == nil || renderer.openItem.kind != kind {
		renderer.closeOpenItem(encoder)
		renderer.openItem = renderer.addItem(kind)
		renderer.openItem.renderAdded(encoder)
	}
	return renderer.openItem
}

func (renderer *Renderer) closeOpenItem(encoder *eventstream.Encoder) {
	if item := renderer.openItem; item != nil {
		item.status, renderer.openItem = statusCompleted, nil
		item.renderDone(encoder)
	}
}

func (renderer *Renderer) renderToolCall(encoder *eventstream.Encoder, toolCall gjson.Result) {
	index, name := toolCall.Get("index").Int(), toolCall.Get("function.name").Str
	item := renderer.functionCalls[index]
	if item == nil {
		renderer.closeOpenItem(encoder)
		item = renderer.addItem(functionCallKind)
		item.callID, item.name = cmp.Or(toolCall.Get("id").Str, item.id), name
		renderer.functionCalls[index] = item
		item.renderAdded(encoder)
	} else if name != item.name {
		item.name += name
	}
	if arguments := toolCall.Get("function.arguments").Str; arguments != "" {
		item.renderDelta(encoder, []byte(arguments), gjson.Result{})
	}
}

func (renderer *Renderer) encodeResponse() []byte {
	response := renderer.response
	response.Output = make([]itemObject, len(renderer.items))
	for index, item := range renderer.items {
		response.Output[index] = item.buildObject()
	}
	encoded := encodeJSON(response)
	encoded[len(encoded)-1] = ','
	return append(encoded, renderer.settings[1:]...)
}

func (renderer *Renderer) renderResponse(encoder *eventstream.Encoder, eventType string) {
	renderObjectEvent(encoder, eventType, `,"response":`, renderer.encodeResponse())
}
