package responses

import (
	"fmt"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/api/translation"
	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/request"
)

// Presentation holds the stored parameters of a response's rendering.
type Presentation struct {
	// Version is that of the events at the request's creation. A request keeps it, so that its replays agree.
	// Version 2 adds response.queued and withholds whitespace.
	// Version 3 names a context overflow and trims the text after reasoning.
	// Version 4 has the same events, and stores Ancestors.
	Version int
	// Ancestors lists the responses whose turns the prompt includes, except those that had expired.
	Ancestors []request.ID
	// InstructionSize is the size of the instructions within the chat request's system text.
	InstructionSize int
	// Settings is a one-line JSON object of the parameters that a Response repeats.
	Settings []byte
	// AdditionalToolCount is the number of tools, at the end of those in Settings, that are part of the conversation.
	AdditionalToolCount uint32

	omitsLogprobs bool
}

var kindsByChannel = [...]*itemKind{translation.Text: textKind, translation.Reasoning: reasoningKind, translation.Refusal: refusalKind}

// Renderer is the eventstream.Renderer of Responses events. An event's sequence_number equals its SSE ID.
type Renderer struct {
	id           request.ID
	response     responseObject
	presentation Presentation
	reader       translation.DeltaReader
	hasStarted   bool
	items        []*outputItem
	// openItem is the unfinished message or reasoning item. Tool calls
	// stay open until the end, because their chunks may be interleaved.
	openItem    *outputItem
	callItems   []*outputItem
	toolAliases map[string]toolAlias
	// endEvents holds the steps of RenderEnd that remain.
	endEvents []func(*eventstream.Encoder)
}

// NewRenderer returns a renderer that does not retain spec.
func NewRenderer(id request.ID, spec *request.Spec, presentation Presentation) *Renderer {
	response := responseObject{ID: id.String(), Object: "response", CreatedAt: id.Time().Unix(),
		Model: spec.GetServedModel(), ServiceTier: spec.GetServiceTier(),
		Status: statusInProgress}
	if spec.GetBackground() {
		response.Status = statusQueued
	}
	version := presentation.Version
	return &Renderer{id: id, response: response, presentation: presentation,
		reader: translation.DeltaReader{WithholdsNothing: version == 1, TrimsAnswer: version >= 3}}
}

// GetFirstNumber returns 0.
func (renderer *Renderer) GetFirstNumber() int { return 0 }

// RenderStart emits response.created, and response.queued for a background response.
func (renderer *Renderer) RenderStart(encoder *eventstream.Encoder) {
	renderer.renderResponse(encoder, "response.created")
	if renderer.response.Status == statusQueued && renderer.presentation.Version != 1 {
		renderer.renderResponse(encoder, "response.queued")
	}
}

// AppendIdleEvent implements eventstream.IdleRenderer, for Codex, whose idle timeout ignores comments. The event
// repeats the last number, so a client that resumes from any event's number misses and repeats nothing.
func (renderer *Renderer) AppendIdleEvent(buffer []byte, lastNumber int) []byte {
	const format = "id: %d\nevent: keepalive\ndata: {\"type\":\"keepalive\",\"sequence_number\":%[1]d}\n\n"
	return fmt.Appendf(buffer, format, lastNumber)
}

// RenderEvent emits the deltas of event, and opens and closes items as their kind changes.
func (renderer *Renderer) RenderEvent(encoder *eventstream.Encoder, event request.Event) {
	renderer.markStarted(encoder)
	renderer.reader.ReadEvent(event, func(delta translation.Delta) { renderer.renderDelta(encoder, delta) })
}

func (renderer *Renderer) renderDelta(encoder *eventstream.Encoder, delta translation.Delta) {
	if renderer.presentation.omitsLogprobs {
		delta.Logprobs = ""
	}
	if delta.Call == nil {
		renderer.selectItem(encoder, kindsByChannel[delta.Channel]).renderDelta(encoder, delta.Text, delta.Logprobs)
		return
	}
	if delta.Call.Index == len(renderer.callItems) {
		renderer.addCallItem(encoder, delta.Call)
	}
	if item := renderer.callItems[delta.Call.Index]; item.kind == customCallKind {
		item.arguments = append(item.arguments, delta.Text...)
	} else if len(delta.Text) > 0 {
		item.renderDelta(encoder, delta.Text, "")
	}
}

// RenderEnd closes the open items and emits response.completed, response.incomplete or response.failed.
func (renderer *Renderer) RenderEnd(encoder *eventstream.Encoder, view request.View) bool {
	if renderer.endEvents == nil {
		renderer.prepareEnd(encoder, view)
	}
	renderer.endEvents[0](encoder)
	renderer.endEvents = renderer.endEvents[1:]
	return len(renderer.endEvents) > 0
}

func (renderer *Renderer) prepareEnd(encoder *eventstream.Encoder, view request.View) {
	renderer.reader.Flush(func(delta translation.Delta) { renderer.renderDelta(encoder, delta) })
	if len(renderer.items) == 0 && view.Result.Failure == nil {
		renderer.markStarted(encoder)
		renderer.selectItem(encoder, textKind)
	}
	renderer.response.applyResult(view.Summary, renderer.presentation.Version)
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
			renderer.endEvents = append(renderer.endEvents, item.listDoneEvents()...)
		}
	}
	renderer.endEvents = append(renderer.endEvents, func(encoder *eventstream.Encoder) { renderer.renderResponse(encoder, eventType) })
}

func (renderer *Renderer) markStarted(encoder *eventstream.Encoder) {
	if !renderer.hasStarted {
		renderer.hasStarted, renderer.response.Status = true, statusInProgress
		renderer.renderResponse(encoder, "response.in_progress")
	}
}

func (renderer *Renderer) addItem(kind *itemKind) *outputItem {
	item := &outputItem{kind: kind, index: len(renderer.items), status: statusInProgress}
	item.id = formatItemID(kind.idPrefix, renderer.id, item.index)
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
		for _, renderEvent := range item.listDoneEvents() {
			renderEvent(encoder)
		}
	}
}

func (renderer *Renderer) addCallItem(encoder *eventstream.Encoder, call *translation.ToolCall) {
	if renderer.toolAliases == nil {
		renderer.toolAliases = readToolAliases(gjson.GetBytes(renderer.presentation.Settings, "tools"))
	}
	kind, alias := functionCallKind, renderer.toolAliases[call.Name]
	if alias.isCustom {
		kind = customCallKind
	}
	renderer.closeOpenItem(encoder)
	item := renderer.addItem(kind)
	item.call, item.alias = call, alias
	renderer.callItems = append(renderer.callItems, item)
	item.renderAdded(encoder)
}

func (renderer *Renderer) listResponseFragments() [][]byte {
	response := renderer.response
	response.Output = make([]itemObject, len(renderer.items))
	for index, item := range renderer.items {
		response.Output[index] = item.buildObject()
	}
	encoded := jsonwrite.Encode(response)
	encoded[len(encoded)-1] = ','
	return append(spliceLogprobs(encoded, renderer.items...), renderer.presentation.Settings[1:])
}

func (renderer *Renderer) renderResponse(encoder *eventstream.Encoder, eventType string) {
	renderObjectEvent(encoder, eventType, `,"response":`, renderer.listResponseFragments)
}
