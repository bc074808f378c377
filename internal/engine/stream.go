package engine

import (
	"context"
	"errors"
	"net/http"
	"time"

	"lengthwise/internal/base/sse"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const (
	// usageTimeout bounds the wait for the usage of a finished reply, and doneTimeout that for any events after it.
	usageTimeout = 2 * time.Second
	doneTimeout  = 250 * time.Millisecond
)

var (
	errPreempted      = errors.New("the gateway has ended the attempt")
	errOutputTooLarge = errors.New("output too large")
	// errDone reports the [DONE] event, and errStopMatched a generation that continues after a stop string.
	errDone        = errors.New("[DONE] event")
	errStopMatched = errors.New("stop string matched")
)

// stream relays one attempt's response to its sink.
type stream struct {
	pool     *Pool
	attempt  Attempt
	plan     attemptPlan
	sink     Sink
	progress *stall.Stream

	decoder sse.Decoder
	parser  chunkParser
	buffer  outputBuffer

	// tokenCount counts this attempt's tokens, held and hidden ones included.
	tokenCount int
	// hiddenTokenCount counts the tokens of hidden reasoning since the last event.
	hiddenTokenCount int
	// prefixReasoningCount is the server's count of the reasoning tokens in the prefix, or 0.
	prefixReasoningCount int
	// withheldTokenCount is the last value that the sink has received.
	withheldTokenCount int
	// outputBytes is the size of the request's committed output.
	outputBytes int
	// hasSeveralChoices is set if a choice that has not started could be missing from a cut stream.
	hasSeveralChoices bool
	hasToolCalls      bool
	// hasServerReportedLength is set if "length" is the server's own finish_reason.
	hasServerReportedLength bool
	// mayHavePassedStop is set if the chunk with a stop string had several tokens, some of which may follow it.
	mayHavePassedStop bool
	// stopsAtMarker is adapter.Body.StopsAtMarker.
	stopsAtMarker bool

	// earlierCache is Attempt.PromptCache before this request.
	earlierCache PromptCache

	cuts  cutTracker
	start startFilter
	// Each of these filters repairs one defect of an engine, and is nil where that cannot occur.
	hiddenAnswers *hiddenAnswerFilter
	calls         *callFilter
	quotedMarkers *quotedMarkerFilter
	lateLogprobs  *lateLogprobsFilter
	words         *wordSplitter

	// finishTimer calls cancel if the stream stays open after the reply has finished.
	finishTimer *time.Timer
	cancel      context.CancelFunc
}

func newStream(pool *Pool, attempt Attempt, plan attemptPlan, body adapter.Body, progress *stall.Stream, sink Sink) *stream {
	isChat := attempt.Spec.Endpoint == request.Endpoint_CHAT
	created := &stream{
		pool: pool, attempt: attempt, plan: plan, sink: sink, progress: progress,
		decoder: sse.Decoder{MaxEventBytes: pool.options.MaxEventBytes + body.AddedEventBytes},
		parser: chunkParser{
			isChat: isChat, keepsTimings: body.KeepsTimings, omitsTokenIDs: body.AddedEventBytes > 0,
			hidesReasoning: body.HidesReasoning, omitsCallLogprobs: openai.HasTrait(attempt.Spec, openai.TraitTextLogprobs),
			clientBody: attempt.Spec.Body, mayOmitArguments: plan.adapter == adapter.Generic,
		},
		buffer:      newOutputBuffer(&plan, body.Stops, isChat),
		outputBytes: len(attempt.Output), hasSeveralChoices: body.HasSeveralChoices, stopsAtMarker: body.StopsAtMarker,
		earlierCache:  attempt.getPromptCache(),
		cuts:          newCutTracker(&attempt, &plan, &body),
		start:         newStartFilter(&attempt, &plan),
		hiddenAnswers: newHiddenAnswerFilter(pool.options.Model, &attempt, &plan, &body),
		quotedMarkers: newQuotedMarkerFilter(&attempt, &plan),
		lateLogprobs:  newLateLogprobsFilter(&attempt, &plan, &body),
	}
	created.buffer.setStopScope(&plan, &body)
	if body.KeepsRunningUsage {
		created.buffer.editEvent = created.addRunningUsage
	}
	created.calls = newCallFilter(pool.options.Model, &created.parser, &plan, &body)
	if created.hiddenAnswers != nil {
		created.parser.observeChoice = created.hiddenAnswers.recordChoice
	}
	if body.SplitsTokens {
		created.words = new(wordSplitter)
	}
	return created
}

func (stream *stream) run(ctx context.Context, httpRequest httpstream.Request) Outcome {
	response, err := stream.sendRequest(ctx, httpRequest)
	if err == nil && response.Status == http.StatusOK || err != nil && !errors.Is(err, httpstream.ErrUnreached) {
		defer stream.recordPromptRead()
	}
	if err != nil {
		return newFailedOutcome(err)
	}
	if response.Status != http.StatusOK {
		defer response.Close()
		return stream.pool.classifyError(&stream.attempt, openai.ParseError(response.Status, response.ReadBody()), false)
	}
	if stream.plan.omitsStream {
		defer response.Close()
		return stream.consumeResponse(ctx, response)
	}
	stream.attempt.Preemption.setResponse(response)
	if err = response.Relay(ctx, stream); stream.finishTimer != nil {
		stream.finishTimer.Stop()
	}
	if errors.Is(err, errDone) {
		defer response.DrainAndClose()
	} else {
		defer response.Close()
	}
	stream.hiddenAnswers.restoreAnswers(stream, stream.pool.newFinalPostFunc(ctx, stream.attempt.Server))
	outcome := stream.buildOutcome(err)
	outcome.PromptTokenCount = stream.getPromptTokenCount()
	outcome.Interrupted = outcome.Result != nil &&
		(errors.Is(err, errStopMatched) || errors.Is(err, errOutputTooLarge) || errors.Is(err, sse.ErrEventTooLarge))
	return outcome
}

// Consume implements httpstream.Consumer.
func (stream *stream) Consume(fragment []byte) error {
	stream.decoder.Feed(fragment)
	for stream.decoder.Next() {
		if err := stream.consumeEvent(stream.decoder.Event()); err != nil {
			return err
		}
	}
	return stream.decoder.Err()
}

func (stream *stream) consumeEvent(event *sse.Event) error {
	switch {
	case string(event.Type) == "error":
		return openai.ParseError(0, event.Data)
	case string(event.Type) == "ping":
		return nil
	case string(event.Data) == "[DONE]":
		return errDone
	}
	var payload payload
	if err := stream.parser.parseChunk(event.Data, &payload); err != nil {
		return err
	}
	if stream.hiddenAnswers.filterPayload(&payload, &stream.buffer) {
		stream.advancePosition(interruption.Deferrable)
	}
	if stream.lateLogprobs != nil {
		return stream.lateLogprobs.joinLogprobs(stream, &payload)
	}
	return stream.consumePayload(&payload)
}

func (stream *stream) consumePayload(payload *payload) error {
	if payload.isEmpty() {
		stream.progress.RecordOpeningEvent()
		return nil
	}
	if stream.buffer.matchedStop != nil {
		return errStopMatched
	}
	tokenCount := 0
	if !payload.isMetadata() {
		if stream.buffer.isReleaseDue && stream.isPreemptionDue() { // The cut precedes payload, whatever it holds.
			stream.buffer.releaseAll()
			return errPreempted
		}
		if err := stream.start.checkPayload(stream, payload); err != nil {
			return err
		}
		stream.quotedMarkers.filterPayload(payload)
		stream.buffer.recordReasoning(payload.reasoning)
		stream.splitChunkAtStop(payload)
		tokenCount = max(payload.estimateTokenCount(stream.parser.isUnstreamed && stream.parser.reportedTokenCount == 0),
			stream.parser.reportedTokenCount-stream.tokenCount)
	}
	stream.tokenCount += tokenCount
	stream.calls.recordPayload(payload, &stream.buffer)
	if stream.parser.hidesReasoning && len(payload.reasoning) > 0 {
		payload.reasoning, stream.cuts.hasHiddenReasoning = nil, true
	}
	if tokenCount += stream.hiddenTokenCount; payload.isEmpty() {
		stream.hiddenTokenCount = tokenCount
		return nil
	}
	if stream.hiddenTokenCount = 0; payload.hasToolCalls {
		stream.progress.RecordToolCall()
		if stream.parser.omitsCallLogprobs && len(payload.text) == 0 {
			stream.buffer.discardTrailingMetadata() // It has the logprobs of the call's markup.
		}
	}
	if stream.cuts.policy == interruption.Continue {
		stream.advancePosition(stream.cuts.classifyPayload(payload))
	}
	if stream.addPayload(payload, tokenCount); stream.buffer.matchedStop != nil {
		stream.mayHavePassedStop = tokenCount > 1 && stream.buffer.isOnlyMatcher && !stream.parser.isUnstreamed
		return stream.endAtStop()
	}
	return nil
}

// endAtStop completes the reply. A server that has the stop strings usually ends it too, which keeps the connection.
func (stream *stream) endAtStop() error {
	hasServerEnded := stream.parser.finishReason != ""
	if !hasServerEnded || stream.parser.finishReason == "length" {
		stream.parser.finishReason = "stop"
	}
	if stream.buffer.isOnlyMatcher && !hasServerEnded {
		return errStopMatched
	}
	return nil
}

// advancePosition applies the interruption policy to the next output, which has the given content.
func (stream *stream) advancePosition(content interruption.Content) {
	cuts := &stream.cuts
	if cuts.policy != interruption.Continue {
		return
	}
	if cuts.position.Uncommitted == 0 && content != 0 {
		cuts.position.PromptTokenCount = int(stream.resolvePromptTokenCount())
	}
	switch cuts.addContent(content, stream.attempt.TokenCount+stream.tokenCount); cuts.policy {
	case interruption.Continue:
	case interruption.Regenerate:
		stream.start.hasPassed, stream.buffer.holdsAll = true, true
	case interruption.Fail:
		stream.start.hasPassed, stream.buffer.holdsWhitespace = true, false
		stream.progress.Pin()
	}
}

// isPreemptionDue reports whether the attempt must end at its next position for a cut.
func (stream *stream) isPreemptionDue() bool {
	return stream.attempt.Preemption.IsDue() && stream.cuts.policy == interruption.Continue &&
		stream.parser.finishReason == ""
}

func (stream *stream) addPayload(payload *payload, tokenCount int) {
	event := outputEvent{Event: request.Event{Kind: request.TextEvent, Data: payload.text}, text: payload.text, tokenCount: tokenCount}
	reasoning := outputEvent{channel: channelReasoning, text: payload.reasoning}
	reasoning.Kind, reasoning.Data = payload.reasoningKind, payload.reasoning
	switch {
	case len(payload.text) == 0 && len(payload.reasoning) > 0:
		event, event.tokenCount = reasoning, tokenCount
	case len(payload.text) == 0:
		event.channel = channelOther
	case len(payload.reasoning) > 0 && payload.chunk == nil:
		reasoning.isIncomplete = true
		if stream.buffer.addEvent(reasoning); stream.buffer.matchedStop != nil {
			return
		}
	}
	// Some of vLLM's parsers withhold the whitespace at the end of the reasoning, also that of a token such as ".\n".
	event.mayEndInsideToken = event.channel == channelReasoning && stream.plan.adapter == adapter.VLLM &&
		endsInPunctuation(event.text)
	mayBeCut := stream.cuts.policy == interruption.Continue
	if payload.chunk != nil {
		event.Event = request.Event{Kind: request.ChunkEvent, Data: payload.chunk}
		event.mayEndInsideToken = event.mayEndInsideToken || mayBeCut && payload.hasUnsentToken()
		event.isIncomplete = stream.hiddenAnswers.mayFollowHiddenStop(payload, &stream.buffer)
	} else if stream.words != nil && mayBeCut {
		stream.words.addEvent(&stream.buffer, event)
		return
	}
	stream.buffer.addEvent(event)
}

// Flush implements httpstream.Consumer. It passes the released events to the sink.
func (stream *stream) Flush() error {
	stream.progress.SetTokenCount(max(stream.tokenCount, stream.parser.reportedTokenCount))
	if stream.outputBytes+len(stream.buffer.events) > stream.pool.options.MaxOutputBytes {
		return errOutputTooLarge
	}
	if stream.parser.finishReason != "" && !stream.hasSeveralChoices {
		stream.restartFinishTimer()
	}
	withheldTokenCount := stream.hiddenTokenCount
	if stream.cuts.policy == interruption.Regenerate || stream.buffer.heldTokenCount > maxHeldEventCount {
		withheldTokenCount += stream.buffer.heldTokenCount
	}
	if withheldTokenCount != stream.withheldTokenCount {
		stream.withheldTokenCount = withheldTokenCount
		stream.sink.SetWithheldTokenCount(withheldTokenCount)
	}
	events, tokenCount := stream.buffer.getReleased()
	// A tool parser may buffer a call without any sign.
	mayHoldTokens := stream.attempt.Spec.OffersTools || len(stream.buffer.held) > 0 ||
		stream.parser.reportedTokenCount > stream.tokenCount
	stream.attempt.Preemption.setMayHoldTokens(mayHoldTokens)
	if heldByteCount := stream.attempt.HeldByteCount; heldByteCount != nil {
		heldByteCount.Store(int64(len(stream.buffer.events) - len(events)))
	}
	if len(events) == 0 {
		if !mayHoldTokens && stream.isPreemptionDue() {
			return errPreempted
		}
		return nil
	}
	stream.outputBytes += len(events)
	if !stream.sink.Append(events, tokenCount, stream.cuts.policy == interruption.Fail) {
		return errPreempted
	}
	if stream.buffer.discardReleased(); len(stream.buffer.held) == 0 && stream.isPreemptionDue() {
		return errPreempted
	}
	return nil
}

func (stream *stream) restartFinishTimer() {
	timeout := usageTimeout
	if stream.parser.hasFinalUsage {
		timeout = doneTimeout
	}
	if stream.finishTimer == nil {
		stream.finishTimer = time.AfterFunc(timeout, stream.cancel)
	} else {
		stream.finishTimer.Reset(timeout)
	}
}
