package engine

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/request"
)

var errMissingTokenIDs = errors.New("the event stream ended between the finish_reason and the token IDs")

// callFilter corrects SGLang's streaming tool parsers from a reply's token IDs. They complete a truncated call, and
// discard text that shares a chunk with the start of a call. A nil filter corrects nothing.
type callFilter struct {
	model             string
	parser            *chunkParser
	prefix            adapter.Prefix
	hasSeveralChoices bool
	// received is indexed by choice.
	received []*receivedOutput
}

func newCallFilter(model string, parser *chunkParser, plan *attemptPlan, body *adapter.Body) *callFilter {
	if plan.adapter != adapter.SGLang || body.AddedEventBytes == 0 {
		return nil
	}
	return &callFilter{model: model, parser: parser, prefix: plan.prefix, hasSeveralChoices: body.HasSeveralChoices}
}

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

func (filter *callFilter) recordPayload(payload *payload, buffer *outputBuffer) {
	if filter == nil {
		return
	}
	getReceived := func(choiceIndex int64) *receivedOutput {
		for int64(len(filter.received)) <= choiceIndex {
			filter.received = append(filter.received, &receivedOutput{hasReasoning: filter.prefix.Reasoning != ""})
		}
		return filter.received[choiceIndex]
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
		buffer.holdsAll = buffer.holdsAll || choice.finishReason != ""
	}
}

// hasLostTokenIDs reports whether err has cut a finished reply before the IDs that repairCalls needs. They
// precede the usage, if the server sends them at all.
func (filter *callFilter) hasLostTokenIDs(err error) bool {
	return filter != nil && filter.parser.rawOutputIDs == "" && !filter.parser.hasFinalUsage &&
		!errors.Is(err, errDone) && slices.ContainsFunc(filter.received, (*receivedOutput).needsTokenIDs)
}

// repairCalls corrects a finished reply, whose last output had policy. Restored text goes before the withheld calls, or
// else after the relayed ones.
func (filter *callFilter) repairCalls(outcome *Outcome, policy interruption.Policy, send adapter.PostFunc) {
	if filter == nil || outcome.Result.GetFinishReason() == "" {
		return
	}
	var err error
	post := func(path string, body []byte) (response []byte, _ error) {
		if err == nil { // Otherwise every choice could wait for a timeout.
			response, err = send(path, body)
		}
		return response, err
	}
	for index, received := range filter.received {
		var rawTokenIDs string
		if received.needsTokenIDs() {
			rawTokenIDs = gjson.Get(filter.parser.rawOutputIDs, strconv.Itoa(index)).Raw
		}
		answer := filter.detokenizeAnswer(received, rawTokenIDs, post)
		parsed := adapter.ParseCalls(answer, filter.parser.clientBody, post)
		switch {
		case policy == interruption.Regenerate && filter.mayHaveLostMarker(received, answer) &&
			filter.replaceWithheldCalls(outcome, parsed.Get("calls").Array()):
		case filter.hasLostMarkerInCall(index, answer, parsed),
			received.endsInCall() && filter.endsInsideCall(index, rawTokenIDs, answer, parsed, post):
			filter.endChoiceWithLength(outcome, index)
		}
		if text := filter.findDroppedText(received, answer, parsed); text != "" {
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
func (filter *callFilter) detokenizeAnswer(output *receivedOutput, rawTokenIDs string, post adapter.PostFunc) string {
	if rawTokenIDs == "" {
		return ""
	}
	answer, prefix := adapter.Detokenize(filter.model, rawTokenIDs, post), &filter.prefix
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

// findDroppedText returns what the stream lacks of the text before the first call, with the whitespace around it.
// The result then does not depend on the boundaries of chunks, which a cut shifts. It returns "" in doubt, so that
// neither reasoning nor markup becomes text.
func (filter *callFilter) findDroppedText(output *receivedOutput, answer string, parsed gjson.Result) string {
	text, isKnown := adapter.FindTextBeforeCall(answer, parsed)
	trimmed := strings.TrimLeftFunc(text, unicode.IsSpace)
	received := strings.TrimLeftFunc(string(output.textBeforeCall), unicode.IsSpace)
	dropped, isPrefix := strings.CutPrefix(trimmed, received)
	switch {
	case !isKnown || !isPrefix || output.hasTextAfterCall:
		return ""
	case received != "":
		return dropped
	case !filter.prefix.HasAnswer() && markupPattern.MatchString(dropped): // It may be an empty block of reasoning.
		return ""
	default: // The stream may also lack some of the leading whitespace.
		return text[min(len(text)-len(trimmed), len(output.textBeforeCall)):]
	}
}
