package translation

import (
	"bytes"
	"cmp"

	"github.com/tidwall/gjson"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// Channel is the part of a reply that a Delta extends.
type Channel uint8

// The channels of a reply.
const (
	Text Channel = iota
	Reasoning
	Refusal
	ToolArguments
)

// Delta is an addition to choice 0.
type Delta struct {
	Channel Channel
	Text    []byte
	// Logprobs is a JSON array, or empty.
	Logprobs string
	// Call is set for ToolArguments. A call's first Delta may have no Text.
	Call *ToolCall
}

// ToolCall identifies one call. Index counts the calls from 0. ID may be empty.
type ToolCall struct {
	Index    int
	ID, Name string
}

// DeltaReader splits a reply's events into deltas. It withholds two things until it knows more:
// whitespace that may only separate reasoning from a tool call, and a call whose name may be incomplete.
// Its zero value is ready for use.
type DeltaReader struct {
	// WithholdsNothing reproduces the event numbers of streams that were created before the reader withheld anything.
	WithholdsNothing bool
	// TrimsAnswer removes the line feeds between reasoning and text, which belong to the chat template.
	TrimsAnswer bool

	followsReasoning  bool
	indexer           openai.ToolCallIndexer
	calls             []*ToolCall
	isInText          bool
	pendingWhitespace []Delta
	pendingCall       *ToolCall
}

// ReadEvent calls visit for each delta that event completes. It does not allocate for plain text or reasoning.
func (reader *DeltaReader) ReadEvent(event request.Event, visit func(Delta)) {
	switch event.Kind {
	case request.TextEvent:
		reader.addDelta(Delta{Channel: Text, Text: event.Data}, visit)
	case request.ReasoningContentEvent, request.ReasoningEvent:
		reader.addDelta(Delta{Channel: Reasoning, Text: event.Data}, visit)
	case request.ChunkEvent:
		reader.readChoice(gjson.GetBytes(event.Data, "choices.0"), visit)
	}
}

// Flush calls visit for what is still withheld at the end of the reply.
func (reader *DeltaReader) Flush(visit func(Delta)) {
	reader.releaseCall(visit)
	if len(reader.calls) == 0 {
		reader.releaseWhitespace(visit)
	}
}

func (reader *DeltaReader) readChoice(choice gjson.Result, visit func(Delta)) {
	delta := choice.Get("delta")
	addText := func(channel Channel, text string, logprobs gjson.Result) {
		if !logprobs.IsArray() {
			logprobs = gjson.Result{}
		}
		if text != "" || logprobs.Get("0").Exists() {
			reader.addDelta(Delta{Channel: channel, Text: []byte(text), Logprobs: logprobs.Raw}, visit)
		}
	}
	addText(Reasoning, cmp.Or(delta.Get("reasoning_content").Str, delta.Get("reasoning").Str), gjson.Result{})
	addText(Text, delta.Get("content").Str, choice.Get("logprobs.content"))
	addText(Refusal, delta.Get("refusal").Str, gjson.Result{})
	for _, toolCall := range delta.Get("tool_calls").Array() {
		reader.readToolCall(toolCall, visit)
	}
}

func (reader *DeltaReader) readToolCall(toolCall gjson.Result, visit func(Delta)) {
	index, isNew := reader.indexer.GetIndex(toolCall)
	if isNew {
		reader.releaseCall(visit)
		reader.pendingCall = &ToolCall{Index: index}
		reader.calls = append(reader.calls, reader.pendingCall)
	}
	call := reader.calls[index]
	call.ID, call.Name = cmp.Or(call.ID, toolCall.Get("id").Str), openai.MergeFunctionName(call.Name, toolCall.Get("function.name").Str)
	if arguments := toolCall.Get("function.arguments").Str; arguments != "" || reader.WithholdsNothing {
		reader.addDelta(Delta{Channel: ToolArguments, Text: []byte(arguments), Call: call}, visit)
	}
}

func (reader *DeltaReader) addDelta(delta Delta, visit func(Delta)) {
	isText := delta.Channel == Text
	if isText && reader.followsReasoning && reader.TrimsAnswer {
		if delta.Text = bytes.TrimLeft(delta.Text, "\n"); len(delta.Text) == 0 {
			return
		}
	}
	reader.followsReasoning = delta.Channel == Reasoning
	if isText && !reader.isInText && !reader.WithholdsNothing && len(bytes.TrimSpace(delta.Text)) == 0 {
		reader.pendingWhitespace = append(reader.pendingWhitespace, delta)
		return
	}
	if reader.releaseCall(visit); isText {
		reader.releaseWhitespace(visit)
	}
	reader.isInText, reader.pendingWhitespace = isText, nil
	visit(delta)
}

func (reader *DeltaReader) releaseWhitespace(visit func(Delta)) {
	for _, delta := range reader.pendingWhitespace {
		visit(delta)
	}
	reader.pendingWhitespace = nil
}

func (reader *DeltaReader) releaseCall(visit func(Delta)) {
	if call := reader.pendingCall; call != nil {
		reader.pendingCall, reader.isInText = nil, false
		visit(Delta{Channel: ToolArguments, Call: call})
	}
}
