package engine

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/tidwall/gjson"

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
	plan.policy.withholdsToolCalls = true // No request can follow a stop inside a call that the client has seen.
	recorder := &recordingSink{Sink: sink, tokenCount: attempt.TokenCount}
	for {
		switch outcome := pool.runContinuation(ctx, attempt, plan, recorder); {
		case errors.Is(outcome.Err, errMarkerInAnswer) && attempt.Spec.Continuable:
			plan.stopsAtMarker, plan.prefix.DisablesReasoningParser, plan.prefix.IsReasoningClosed = false, true, true
		case errors.Is(outcome.Err, errMarkerInAnswer) && recorder.isPinned:
			return newQuotedMarkerOutcome()
		case errors.Is(outcome.Err, errMarkerInAnswer):
			// SGLang starts a grammar only after a closing marker that it has generated, so the reasoning stays open.
			// All output is withheld for separateReasoning.
			plan.stopsAtMarker, plan.prefix.DisablesReasoningParser, plan.policy.isUnstreamed = false, true, true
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
			return newLengthOutcome(&attempt)
		}
	}
}

// separateReasoning does the work of SGLang's disabled parser on a finished reply: it relabels the text before
// closingMarker, and removes the marker. The request fails unless plain text events lead up to it.
func separateReasoning(outcome Outcome, closingMarker string) Outcome {
	var text []byte
	for events := outcome.FinalOutput; len(events) > 0; {
		event, size := events.DecodeEvent()
		if event.Kind != request.TextEvent {
			break
		}
		text, events = append(text, event.Data...), events[size:]
		reasoning, answer, isClosed := bytes.Cut(text, []byte(closingMarker))
		if !isClosed {
			continue
		}
		var separated request.Output
		if len(reasoning) > 0 {
			separated = separated.Append(request.ReasoningContentEvent, reasoning)
		}
		if len(answer) > 0 {
			separated = separated.Append(request.TextEvent, answer)
		}
		outcome.FinalOutput = slices.Concat(separated, events)
		return outcome
	}
	return newQuotedMarkerOutcome()
}

func newQuotedMarkerOutcome() Outcome {
	return newGatewayErrorOutcome("server_lost",
		"The generation was interrupted, and its constrained output cannot be continued past a reasoning marker.")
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
