package engine

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
)

var errMissingTokenIDs = errors.New("the event stream ended between the finish_reason and the token IDs")

// receivedOutput describes what one request's stream has held for a choice, for a comparison with its token IDs.
type receivedOutput struct {
	textBeforeCall []byte
	// hasReasoning covers only what precedes the first call.
	hasReasoning, hasCall                   bool
	hasTextAfterCall, hasReasoningAfterCall bool
	// arguments are those of all calls. The ones of the call with lastCallIndex start at lastCallOffset.
	arguments      []byte
	lastCallIndex  int64
	lastCallOffset int
	// stopFields is choice.stopFields, except for choice 0.
	stopFields []byte
}

func (received *receivedOutput) endsInCall() bool {
	return received.hasCall && !received.hasTextAfterCall
}

// needsTokenIDs reports whether only the raw output can show that the calls are intact.
func (received *receivedOutput) needsTokenIDs() bool {
	return received.endsInCall() || received.hasCall && !received.hasReasoning
}

func (received *receivedOutput) addDelta(text []byte, hasReasoning bool, calls gjson.Result) {
	if received.hasCall {
		received.hasTextAfterCall = received.hasTextAfterCall || !isBlank(text)
		received.hasReasoningAfterCall = received.hasReasoningAfterCall || hasReasoning
	} else {
		received.textBeforeCall = append(received.textBeforeCall, text...)
		received.hasReasoning = received.hasReasoning || hasReasoning
	}
	for _, call := range calls.Array() {
		if index := call.Get("index").Int(); index != received.lastCallIndex {
			received.lastCallIndex, received.lastCallOffset = index, len(received.arguments)
		}
		received.hasCall, received.arguments = true, append(received.arguments, call.Get("function.arguments").Str...)
	}
}

func (stream *stream) recordReceivedOutput(payload *payload) {
	getReceived := func(choiceIndex int64) *receivedOutput {
		for int64(len(stream.received)) <= choiceIndex {
			stream.received = append(stream.received, &receivedOutput{hasReasoning: stream.plan.prefix.Reasoning != ""})
		}
		return stream.received[choiceIndex]
	}
	if len(payload.reasoning) > 0 { // The chunk lacks hidden reasoning.
		getReceived(payload.reasoningChoiceIndex).addDelta(nil, true, gjson.Result{})
	}
	if !payload.isOpaque {
		getReceived(0).addDelta(payload.text, false, gjson.GetBytes(payload.chunk, "choices.0.delta.tool_calls"))
		return
	}
	for _, value := range gjson.GetBytes(payload.chunk, "choices").ForEach {
		choice := readChoice(value, false, false)
		received := getReceived(choice.index)
		received.addDelta([]byte(choice.text.Str), choice.reasoning.Exists(), choice.toolCalls)
		received.stopFields = choice.stopFields
		// Restored text must precede its choice's finish_reason. SGLang sends all of those at the end of the stream.
		stream.buffer.holdsAll = stream.buffer.holdsAll || choice.finishReason != ""
	}
}

// hasLostTokenIDs reports whether err has cut a finished reply before the IDs that repairCalls needs. They
// precede the usage, if the server sends them at all.
func (stream *stream) hasLostTokenIDs(err error) bool {
	return stream.parser.rawOutputIDs == "" && !stream.parser.hasFinalUsage && stream.buffer.matchedStop == nil &&
		!errors.Is(err, errDone) && slices.ContainsFunc(stream.received, (*receivedOutput).needsTokenIDs)
}

// repairCalls corrects SGLang's streaming tool parsers. They complete a truncated call, and discard text that shares a
// chunk with the start of a call. That text goes before the withheld calls, or else after the relayed ones.
func (stream *stream) repairCalls(ctx context.Context, outcome *Outcome) {
	if outcome.Result.GetFinishReason() == "" || len(stream.received) == 0 {
		return
	}
	var err error
	post := func(path string, body []byte) (response []byte, _ error) {
		if err == nil { // Otherwise every choice could wait for a timeout.
			response, err = stream.pool.newFinalPostFunc(ctx, stream.attempt.Server)(path, body)
		}
		return response, err
	}
	for index, received := range stream.received {
		var rawTokenIDs string
		if received.needsTokenIDs() {
			rawTokenIDs = gjson.Get(stream.parser.rawOutputIDs, strconv.Itoa(index)).Raw
		}
		answer := stream.detokenizeAnswer(received, rawTokenIDs, post)
		parsed := adapter.ParseCalls(answer, stream.attempt.Spec.Body, post)
		switch {
		case stream.mayHaveLostMarker(received, answer) && stream.replaceWithheldCalls(outcome, parsed.Get("calls").Array()):
		case stream.hasLostMarkerInCall(index, answer, parsed),
			received.endsInCall() && stream.endsInsideCall(index, rawTokenIDs, answer, parsed, post):
			stream.endChoiceWithLength(outcome, index)
		}
		if text := stream.findDroppedText(received, answer, parsed); text != "" {
			outcome.FinalOutput = insertTextBeforeCall(outcome.FinalOutput, int64(index), text)
		}
	}
}

// findEndOfText returns the offset of the choice's first call or finish_reason in events, or else their length.
func findEndOfText(events request.Output, choiceIndex int64) int {
	endsText := func(value gjson.Result) bool {
		choice := readChoice(value, false, false)
		return choice.index == choiceIndex && (choice.toolCalls.Exists() || choice.finishReason != "")
	}
	offset := 0
	for offset < len(events) {
		event, size := events[offset:].DecodeEvent()
		if event.Kind == request.ChunkEvent && slices.ContainsFunc(gjson.GetBytes(event.Data, "choices").Array(), endsText) {
			break
		}
		offset += size
	}
	return offset
}

func insertTextBeforeCall(events request.Output, choiceIndex int64, text string) request.Output {
	offset := findEndOfText(events, choiceIndex)
	restored := request.Output{}.Append(request.TextEvent, []byte(text))
	if choiceIndex != 0 {
		added := choice{index: choiceIndex, text: gjson.Parse(jsonwrite.Quote(text))}
		restored = request.Output{}.Append(request.ChunkEvent, encodeChunk(added.appendJSON(nil, true), nil))
	}
	return slices.Concat(events[:offset], restored, events[offset:])
}

// detokenizeAnswer returns a choice's raw output after its reasoning, or "" if that is unknown.
func (stream *stream) detokenizeAnswer(output *receivedOutput, rawTokenIDs string, post adapter.PostFunc) string {
	if rawTokenIDs == "" {
		return ""
	}
	answer, prefix := adapter.Detokenize(stream.pool.options.Model, rawTokenIDs, post), &stream.plan.prefix
	if prefix.HasAnswer() || prefix.IsReasoningClosed {
		return answer
	}
	return removeReasoning(answer, output.hasReasoning, prefix.Markers)
}

// removeReasoning returns the answer in a raw output, or "" if its reasoning is open. An empty block is not streamed, so
// it can exist without hasReasoning.
func removeReasoning(output string, hasReasoning bool, markers adapter.Markers) string {
	start := strings.TrimSpace(output)
	isOpened := strings.HasPrefix(start, markers.Opening) && (markers.Opening != "" || strings.Contains(start, markers.Closing))
	if hasReasoning || isOpened || strings.HasPrefix(start, markers.Closing) {
		_, output, _ = strings.Cut(output, markers.Closing)
	}
	return output
}

// findDroppedText returns "" in doubt, so that neither reasoning nor markup becomes text.
func (stream *stream) findDroppedText(output *receivedOutput, answer string, parsed gjson.Result) string {
	received := strings.TrimLeftFunc(string(output.textBeforeCall), unicode.IsSpace)
	dropped, isPrefix := strings.CutPrefix(adapter.FindTextBeforeCall(answer, parsed), received)
	switch {
	case !isPrefix || dropped == "" || output.hasTextAfterCall:
		return ""
	case received != "":
		return dropped
	case !stream.plan.prefix.HasAnswer() && markupPattern.MatchString(dropped): // It may be an empty block of reasoning.
		return ""
	default: // The stream may also lack some of the leading whitespace.
		whitespace, _, _ := strings.Cut(answer, dropped)
		return whitespace[min(len(whitespace), len(output.textBeforeCall)):] + dropped
	}
}
