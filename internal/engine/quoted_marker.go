package engine

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// These errors report a continuation that the server has stopped at an opening marker, which the reply only quotes.
var (
	errMarkerInReasoning = errors.New("the reasoning quotes its opening marker")
	errMarkerInAnswer    = errors.New("the answer quotes the opening marker of reasoning")
)

// recordingSink keeps what an attempt has committed, so that its next request can continue from there.
type recordingSink struct {
	Sink
	events     request.Output
	tokenCount int
	isPinned   bool
	// pendingTokenCount is 1 from the gateway's own closing marker to the next Append, which includes it.
	pendingTokenCount int
}

func (sink *recordingSink) Append(events request.Output, tokenCount int, pinned bool) bool {
	tokenCount, sink.pendingTokenCount = tokenCount+sink.pendingTokenCount, 0
	sink.events, sink.tokenCount = append(sink.events, events...), sink.tokenCount+tokenCount
	sink.isPinned = sink.isPinned || pinned
	return sink.Sink.Append(events, tokenCount, sink.isPinned)
}

// needsMarkerStop reports whether a continuation should stop at an opening marker. SGLang's parser removes the first
// one of each request, and the reply's own is in the prefix.
func (plan *attemptPlan) needsMarkerStop() bool {
	return plan.adapter == adapter.SGLang && plan.prefix.HasOpeningMarker()
}

// continuePastQuotedMarkers is runContinuation with one more request after each stop at an opening marker.
func (pool *Pool) continuePastQuotedMarkers(ctx context.Context, attempt Attempt, plan attemptPlan, sink Sink) Outcome {
	if plan.stopsAtMarker = plan.needsMarkerStop(); !plan.stopsAtMarker {
		return pool.runContinuation(ctx, attempt, plan, sink)
	}
	// No request can follow a stop inside a call, or an answer under a grammar, that the client has seen.
	plan.defersCalls, plan.defersAll = true, !attempt.Spec.Continuable
	recorder := &recordingSink{Sink: sink, tokenCount: attempt.TokenCount}
	for {
		switch outcome := pool.runContinuation(ctx, attempt, plan, recorder); {
		case errors.Is(outcome.Err, errMarkerInAnswer) && attempt.Spec.Continuable:
			plan.stopsAtMarker, plan.prefix.DisablesReasoningParser, plan.prefix.IsReasoningClosed = false, true, true
		case errors.Is(outcome.Err, errMarkerInAnswer):
			// SGLang starts a grammar only after a closing marker that it has generated, so the reasoning stays open.
			// All output is text, and so is withheld for separateReasoning.
			plan.stopsAtMarker, plan.prefix.DisablesReasoningParser = false, true
		case plan.prefix.DisablesReasoningParser && !plan.prefix.IsReasoningClosed && outcome.Result.GetFinishReason() != "":
			return separateReasoning(outcome, plan.prefix.Markers.Closing)
		case !errors.Is(outcome.Err, errMarkerInReasoning):
			return outcome
		}
		attempt.Output, attempt.TokenCount = slices.Concat(attempt.Output, recorder.events), recorder.tokenCount
		plan.prefix.Text, plan.prefix.Reasoning = openai.ExtractChannels(attempt.Output)
		if plan.prefix.IsReasoningClosed && !plan.prefix.HasAnswer() {
			attempt.TokenCount, recorder.pendingTokenCount = attempt.TokenCount+1, 1
		}
		// The callers remedy a startError from their own prefix, which is now outdated.
		plan.prefix.TokenCount, plan.startChecks, recorder.events = attempt.TokenCount, startChecks{}, nil
		if limit := plan.adapter.GetTokenLimit(attempt.Spec); limit > 0 && attempt.TokenCount >= limit {
			return pool.endAtPrefix(ctx, &attempt, &plan)
		}
	}
}

// separateReasoning does the work of SGLang's disabled parser on a finished reply: it relabels the text before
// closingMarker, and removes the marker. The request fails unless the marker precedes all calls.
func separateReasoning(outcome Outcome, closingMarker string) Outcome {
	events := outcome.FinalOutput
	text, _ := openai.ExtractChannels(events[:findEndOfText(events, 0)])
	// Both positions are relative to the text of the next event.
	reasoningEnd := strings.Index(text, closingMarker)
	if reasoningEnd < 0 {
		return newGatewayErrorOutcome("server_lost",
			"The generation was interrupted, and its constrained output cannot be continued past a reasoning marker.")
	}
	var separated request.Output
	for answerStart := reasoningEnd + len(closingMarker); answerStart > 0; {
		event, size := events.DecodeEvent()
		text, _ = openai.ExtractChannels(events[:size])
		reasoning, answer := text[:min(max(0, reasoningEnd), len(text))], text[min(answerStart, len(text)):]
		separated, events = appendRelabeledEvent(separated, event, reasoning, answer), events[size:]
		reasoningEnd, answerStart = reasoningEnd-len(text), answerStart-len(text)
	}
	outcome.FinalOutput = slices.Concat(separated, events)
	return outcome
}

// appendRelabeledEvent appends event with reasoning and answer instead of its text. A chunk keeps its logprobs.
func appendRelabeledEvent(events request.Output, event request.Event, reasoning, answer string) request.Output {
	if event.Kind == request.ChunkEvent {
		choice := readChoice(gjson.GetBytes(event.Data, "choices.0"), false, false)
		if choice.text = (gjson.Result{}); answer != "" {
			choice.text = gjson.Parse(jsonwrite.Quote(answer))
		}
		if reasoning != "" {
			choice.reasoningFields = jsonwrite.AppendField(nil, `"reasoning_content"`, jsonwrite.Quote(reasoning))
		}
		return events.Append(event.Kind, encodeChunk(choice.appendJSON(nil, true), nil))
	}
	if reasoning != "" {
		events = events.Append(request.ReasoningContentEvent, []byte(reasoning))
	}
	if answer != "" {
		events = events.Append(request.TextEvent, []byte(answer))
	}
	return events
}

func (stream *stream) hasStoppedAtMarker() bool {
	return stream.stopsAtMarker && stream.buffer.matchedStop == nil &&
		gjson.Get("{"+string(stream.parser.finalStopFields)+"}", "matched_stop").Str == stream.plan.prefix.Markers.Opening
}

// endAtMarker commits the reasoning, with the marker if that belongs to it. Other held output is generated again.
func (stream *stream) endAtMarker() Outcome {
	cause := errMarkerInAnswer
	if stream.buffer.channel == channelReasoning {
		marker := payload{reasoning: []byte(stream.plan.prefix.Markers.Opening), reasoningKind: request.ReasoningContentEvent}
		stream.addPayload(&marker, max(1, stream.parser.reportedTokenCount-stream.tokenCount))
		if stream.buffer.matchedStop != nil {
			return stream.finishReply()
		}
		stream.buffer.releaseAll()
		cause = errMarkerInReasoning
	} else {
		stream.buffer.discardAfterReasoning()
	}
	if err := stream.Flush(); err != nil {
		return stream.buildOutcome(err)
	}
	return newFailedOutcome(cause)
}

// discardAfterReasoning releases the held events up to the last one with reasoning, and removes the others.
func (buffer *outputBuffer) discardAfterReasoning() {
	for index, event := range slices.Backward(buffer.held) {
		start := len(buffer.events) - event.encodedLength
		if _, reasoning := openai.ExtractChannels(buffer.events[start:]); reasoning != "" {
			break
		}
		buffer.held, buffer.events = buffer.held[:index], buffer.events[:start]
		buffer.heldTokenCount -= event.tokenCount
	}
	buffer.releaseAll()
}
