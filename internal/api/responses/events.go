package responses

import (
	"encoding/json"
	"strconv"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/base/jsonwrite"
)

// beginEvent starts an event's JSON object. fields starts with a comma.
func beginEvent(encoder *eventstream.Encoder, eventType, fields string) {
	number := encoder.BeginEvent(eventType)
	encoder.AppendString(`{"type":"`)
	encoder.AppendString(eventType)
	encoder.AppendString(`","sequence_number":`)
	encoder.AppendInt(number)
	encoder.AppendString(fields)
}

func endEvent(encoder *eventstream.Encoder) {
	encoder.AppendString("}")
	encoder.EndEvent()
}

// renderObjectEvent emits an event whose fields end with the name of object.
func renderObjectEvent(encoder *eventstream.Encoder, eventType, fields string, object []byte) {
	beginEvent(encoder, eventType, fields)
	encoder.AppendBytes(object)
	endEvent(encoder)
}

func (item *outputItem) renderItemEvent(encoder *eventstream.Encoder, eventType string, object itemObject) {
	renderObjectEvent(encoder, eventType, `,"output_index":`+strconv.Itoa(item.index)+`,"item":`, jsonwrite.Encode(object))
}

func (item *outputItem) renderPartEvent(encoder *eventstream.Encoder, eventType string) {
	if item.kind.partType != "" {
		renderObjectEvent(encoder, eventType, item.locationFields+`,"part":`, jsonwrite.Encode(item.buildPart()))
	}
}

func (item *outputItem) renderAdded(encoder *eventstream.Encoder) {
	object := item.buildObject()
	object.Content = object.Content[:0] // The SDKs append the part when they receive its own event.
	item.renderItemEvent(encoder, "response.output_item.added", object)
	item.renderPartEvent(encoder, "response.content_part.added")
}

func (item *outputItem) renderDelta(encoder *eventstream.Encoder, text []byte, logprobs string) {
	item.text = append(item.text, text...)
	beginEvent(encoder, item.kind.deltaEvent, item.locationFields)
	encoder.AppendString(`,"delta":`)
	encoder.AppendQuoted(text)
	if logprobs != "" {
		encoder.AppendString(`,"logprobs":`)
		encoder.AppendString(logprobs)
		for _, logprob := range gjson.Parse(logprobs).ForEach {
			item.logprobs = append(item.logprobs, json.RawMessage(logprob.Raw))
		}
	} else if item.kind == textKind {
		encoder.AppendString(`,"logprobs":[]`)
	}
	endEvent(encoder)
}

func (item *outputItem) renderDone(encoder *eventstream.Encoder) {
	if item.kind == customCallKind {
		item.renderDelta(encoder, extractCustomInput(item.arguments), "")
	}
	beginEvent(encoder, item.kind.doneEvent, item.locationFields+`,"`+item.kind.doneField+`":`)
	encoder.AppendQuoted(item.text)
	switch item.kind {
	case textKind:
		encoder.AppendString(`,"logprobs":`)
		encoder.AppendBytes(jsonwrite.Encode(item.logprobs))
	case functionCallKind:
		encoder.AppendString(`,"name":`)
		encoder.AppendQuoted([]byte(item.getToolName()))
	}
	endEvent(encoder)
	item.renderPartEvent(encoder, "response.content_part.done")
	item.renderItemEvent(encoder, "response.output_item.done", item.buildObject())
}
