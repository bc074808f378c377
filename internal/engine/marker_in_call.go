package engine

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
)

// mayHaveLostMarker reports whether SGLang has taken an opening marker in answer for the start of reasoning. It does so
// with the first one of a reply without reasoning, and then completes the arguments that precede it.
func (filter *callFilter) mayHaveLostMarker(received *receivedOutput, answer string) bool {
	marker := filter.prefix.Markers.Opening
	return !received.hasReasoning && marker != "" && strings.Contains(answer, marker)
}

// hasLostMarkerInCall reports whether the streamed arguments of a choice lack such a marker. parsed is the response of
// SGLang's parser for whole replies to answer.
func (filter *callFilter) hasLostMarkerInCall(choiceIndex int, answer string, parsed gjson.Result) bool {
	received, marker := filter.received[choiceIndex], filter.prefix.Markers.Opening
	if received.hasReasoning {
		return false
	}
	// A marker in the text before the calls damages none of them.
	text, _ := adapter.FindTextBeforeCall(answer, parsed)
	rawCalls := answer[len(text):]
	return received.hasReasoningAfterCall ||
		marker != "" && strings.Count(rawCalls, marker) > strings.Count(string(received.arguments), marker)
}

// replaceWithheldCalls replaces the events from the first call on with the calls of SGLang's parser for whole replies.
// It returns false if parsedCalls lacks one.
func (filter *callFilter) replaceWithheldCalls(outcome *Outcome, parsedCalls []gjson.Result) bool {
	streamedCalls := filter.parser.toolCallIndexers[0]
	if filter.hasSeveralChoices || !streamedCalls.HasCalls() ||
		len(parsedCalls) < streamedCalls.CountCalls() {
		return false
	}
	events := slices.Clone(outcome.FinalOutput[:findEndOfText(outcome.FinalOutput, 0)])
	for index, call := range parsedCalls {
		id := fmt.Sprint(streamedCalls.GetID(0), "_", index)
		if index < streamedCalls.CountCalls() {
			id = streamedCalls.GetID(index)
		}
		replacement := choice{deltaFields: fmt.Appendf(nil,
			`"tool_calls":[{"index":%d,"id":%s,"type":"function","function":{"name":%s,"arguments":%s}}]`,
			index, jsonwrite.Quote(id), jsonwrite.Quote(call.Get("name").Str), jsonwrite.Quote(call.Get("parameters").Str))}
		events = events.Append(request.ChunkEvent, encodeChunk(replacement.appendJSON(nil, true), nil))
	}
	outcome.FinalOutput = events
	return true
}
