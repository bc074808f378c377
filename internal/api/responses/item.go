package responses

import (
	"cmp"
	"encoding/json"

	"lengthwise/internal/api/translation"
)

// itemKind holds the names in which the kinds of output item differ.
type itemKind struct {
	itemType, idPrefix, role string
	// partType is the type of the item's one content part, or empty if it has none.
	partType              string
	deltaEvent, doneEvent string
	// doneField is the field of doneEvent that holds the whole text.
	doneField string
}

var (
	textKind = &itemKind{
		itemType: "message", idPrefix: "msg", role: "assistant", partType: "output_text",
		deltaEvent: "response.output_text.delta", doneEvent: "response.output_text.done", doneField: "text",
	}
	refusalKind = &itemKind{
		itemType: "message", idPrefix: "msg", role: "assistant", partType: "refusal",
		deltaEvent: "response.refusal.delta", doneEvent: "response.refusal.done", doneField: "refusal",
	}
	reasoningKind = &itemKind{
		itemType: "reasoning", idPrefix: "rs", partType: "reasoning_text",
		deltaEvent: "response.reasoning_text.delta", doneEvent: "response.reasoning_text.done", doneField: "text",
	}
	functionCallKind = &itemKind{
		itemType: "function_call", idPrefix: "fc",
		deltaEvent: "response.function_call_arguments.delta", doneEvent: "response.function_call_arguments.done", doneField: "arguments",
	}
	customCallKind = &itemKind{
		itemType: "custom_tool_call", idPrefix: "ctc",
		deltaEvent: "response.custom_tool_call_input.delta", doneEvent: "response.custom_tool_call_input.done", doneField: "input",
	}
)

// outputItem accumulates one element of a response's output.
type outputItem struct {
	kind   *itemKind
	id     string
	index  int
	status string
	// locationFields are the JSON members that name the item in its delta and part events.
	locationFields string
	text           []byte
	// logprobs is a bare list, which spliceLogprobs inserts.
	logprobs []byte
	// call is set for a tool call, and alias if its tool is custom or in a namespace.
	call  *translation.ToolCall
	alias toolAlias
	// arguments collects a custom tool's call, from which text is extracted at the end.
	arguments []byte
}

type itemObject struct {
	ID        string       `json:"id"`
	Type      string       `json:"type"`
	Status    string       `json:"status"`
	Role      string       `json:"role,omitzero"`
	Summary   []partObject `json:"summary,omitzero"`
	Content   []partObject `json:"content,omitzero"`
	CallID    string       `json:"call_id,omitzero"`
	Name      *string      `json:"name,omitzero"`
	Arguments *string      `json:"arguments,omitzero"`
	Namespace string       `json:"namespace,omitzero"`
	Input     *string      `json:"input,omitzero"`
}

type partObject struct {
	Type        string            `json:"type"`
	Text        *string           `json:"text,omitzero"`
	Refusal     *string           `json:"refusal,omitzero"`
	Annotations []json.RawMessage `json:"annotations,omitzero"`
	Logprobs    []json.RawMessage `json:"logprobs,omitzero"`
}

func (item *outputItem) buildObject() itemObject {
	object := itemObject{ID: item.id, Type: item.kind.itemType, Status: item.status, Role: item.kind.role}
	if item.call != nil {
		object.CallID, object.Name, object.Namespace = cmp.Or(item.call.ID, item.id), new(item.getToolName()), item.alias.namespace
		if item.kind == customCallKind {
			object.Input = new(string(item.text))
		} else {
			object.Arguments = new(string(item.text))
		}
		return object
	}
	object.Content = []partObject{item.buildPart()}
	if item.kind == reasoningKind {
		object.Summary = []partObject{}
	}
	return object
}

func (item *outputItem) getToolName() string { return cmp.Or(item.alias.name, item.call.Name) }

func (item *outputItem) buildPart() partObject {
	part := partObject{Type: item.kind.partType, Text: new(string(item.text))}
	switch item.kind {
	case refusalKind:
		part.Refusal, part.Text = part.Text, nil
	case textKind:
		part.Annotations, part.Logprobs = []json.RawMessage{}, []json.RawMessage{}
	}
	return part
}
