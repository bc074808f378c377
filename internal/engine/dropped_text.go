package engine

import (
	"context"
	"errors"
	"slices"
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
	textBeforeCall                          []byte
	hasReasoning, hasCall, hasTextAfterCall bool
}

func (received *receivedOutput) mayLackText() bool {
	return received.hasCall && !received.hasTextAfterCall
}

func (stream *stream) recordReceivedOutput(payload *payload) {
	recordChoice := func(index int64, text []byte, hasReasoning, hasCall bool) {
		for int64(len(stream.received)) <= index {
			stream.received = append(stream.received, &receivedOutput{hasReasoning: stream.plan.prefix.Reasoning != ""})
		}
		received := stream.received[index]
		if received.hasCall {
			received.hasTextAfterCall = received.hasTextAfterCall || !isBlank(text)
		} else {
			received.textBeforeCall = append(received.textBeforeCall, text...)
		}
		received.hasReasoning, received.hasCall = received.hasReasoning || hasReasoning, received.hasCall || hasCall
	}
	if !payload.isOpaque {
		recordChoice(0, payload.text, len(payload.reasoning) > 0, payload.hasToolCalls)
		return
	}
	for _, value := range gjson.GetBytes(payload.chunk, "choices").ForEach {
		choice := readChoice(value, false, false)
		recordChoice(choice.index, []byte(choice.text.Str), choice.reasoning.Exists() || stream.parser.hidesReasoning,
			choice.toolCalls.Exists())
		// Restored text must precede its choice's finish_reason. SGLang sends all of those at the end of the stream.
		stream.buffer.holdsAll = stream.buffer.holdsAll || choice.finishReason != ""
	}
}

// hasLostTokenIDs reports whether err has cut a finished reply before the IDs that restoreDroppedText needs. They
// precede the usage, if the server sends them at all.
func (stream *stream) hasLostTokenIDs(err error) bool {
	return stream.parser.rawOutputIDs == "" && !stream.parser.hasFinalUsage && stream.buffer.matchedStop == nil &&
		!errors.Is(err, errDone) && slices.ContainsFunc(stream.received, (*receivedOutput).mayLackText)
}

// restoreDroppedText adds the text that SGLang's streaming tool parsers discard if it shares a chunk with the start of
// a call. It goes before the withheld calls, or else after the relayed ones.
func (stream *stream) restoreDroppedText(ctx context.Context, outcome *Outcome) {
	if outcome.Result.GetFinishReason() == "" || stream.parser.rawOutputIDs == "" {
		return
	}
	var err error
	post := func(path string, body []byte) (response []byte, _ error) {
		if err == nil { // Otherwise every choice could wait for a timeout.
			response, err = stream.pool.newFinalPostFunc(ctx, stream.attempt.Server)(path, body)
		}
		return response, err
	}
	for index, tokenIDs := range gjson.Parse(stream.parser.rawOutputIDs).Array() {
		if index >= len(stream.received) || !stream.received[index].mayLackText() {
			continue
		}
		if text := stream.findDroppedText(stream.received[index], tokenIDs.Raw, post); text != "" {
			outcome.FinalOutput = insertTextBeforeCall(outcome.FinalOutput, int64(index), text)
		}
	}
}

// insertTextBeforeCall inserts text before the choice's first call or finish_reason in events, or else at their end.
func insertTextBeforeCall(events request.Output, choiceIndex int64, text string) request.Output {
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
	restored := request.Output{}.Append(request.TextEvent, []byte(text))
	if choiceIndex != 0 {
		added := choice{index: choiceIndex, text: gjson.Parse(jsonwrite.Quote(text))}
		restored = request.Output{}.Append(request.ChunkEvent, encodeChunk(added.appendJSON(nil, true), nil))
	}
	return slices.Concat(events[:offset], restored, events[offset:])
}

// findDroppedText returns "" in doubt, so that neither reasoning nor markup becomes text.
func (stream *stream) findDroppedText(output *receivedOutput, rawTokenIDs string, post adapter.PostFunc) string {
	answer := adapter.Detokenize(stream.pool.options.Model, rawTokenIDs, post)
	received := strings.TrimLeftFunc(string(output.textBeforeCall), unicode.IsSpace)
	if prefix := &stream.plan.prefix; !prefix.HasAnswer() {
		if _, remainder, isClosed := strings.Cut(answer, prefix.Markers.Closing); isClosed {
			answer = remainder
		} else if output.hasReasoning {
			return ""
		}
	}
	if answer == "" {
		return ""
	}
	dropped, isPrefix := strings.CutPrefix(adapter.FindTextBeforeCall(answer, stream.attempt.Spec.Body, post), received)
	switch {
	case !isPrefix || dropped == "":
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
