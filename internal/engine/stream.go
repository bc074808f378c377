package engine

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/sse"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/httpstream"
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
	errSinkClosed     = errors.New("the sink closed the attempt")
	errOutputTooLarge = errors.New("output too large")
	// errDone reports the [DONE] event, and errStopMatched a generation that continues after a stop string.
	errDone        = errors.New("[DONE] event")
	errStopMatched = errors.New("stop string matched")
)

// continuity tells what becomes of a stream's next output. A stream leaves outputContinuable at most once.
type continuity uint8

const (
	// outputContinuable is committed, and a later attempt can continue from it.
	outputContinuable continuity = iota
	// outputWithheld is committed with the result, and generated again after a cut.
	outputWithheld
	// outputPinned is committed, and a cut ends the request in an error.
	outputPinned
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
	// maxCutTokenCount is the last tokenCount at which a cut keeps the sampler's state.
	maxCutTokenCount int

	continuity continuity
	// hasReasoning and hasAnswer are set once the reply has output on that channel.
	hasReasoning, hasAnswer bool
	hasToolCalls            bool
	// hasText is set once the reply has more than whitespace as text. Unlike hasAnswer, it also follows a pinned reply.
	hasText bool
	// hasPassedStart is set once checkStart no longer applies.
	hasPassedStart bool
	// hasRestoredAnswers is set once restoreHiddenAnswers has examined all hidden tokens.
	hasRestoredAnswers bool
	// hasSeveralChoices is set if a choice that has not started could be missing from a cut stream.
	hasSeveralChoices bool

	openingMatcher, closingMatcher markerMatcher
	// stopsAtMarker is adapter.Body.StopsAtMarker.
	stopsAtMarker bool
	// hasLateLogprobs is set if a text's logprobs follow in the next chunk. pending applies only with it.
	hasLateLogprobs bool
	pending         pendingText
	// received is indexed by choice. It is filled only on SGLang, for a request with tools.
	received []*receivedOutput
	// isInQuotedBlock is set between the markers that restoreQuotedMarker restores.
	isInQuotedBlock bool
	// splitsTokens is adapter.Body.SplitsTokens. With it, endsInWord is set after a letter or a digit.
	splitsTokens, endsInWord bool

	// finishTimer calls cancel if the stream stays open after the reply has finished.
	finishTimer *time.Timer
	cancel      context.CancelFunc
}

func newStream(pool *Pool, attempt Attempt, plan attemptPlan, body adapter.Body, progress *stall.Stream, sink Sink) *stream {
	isChat := attempt.Spec.Endpoint == request.Endpoint_CHAT
	buffer := newOutputBuffer(&plan, body.Stops, isChat)
	buffer.isOnlyMatcher = body.OmitsStops
	unanswered := newUnansweredChoices(&attempt, &plan)
	return &stream{
		pool: pool, attempt: attempt, plan: plan, sink: sink, progress: progress,
		decoder: sse.Decoder{MaxEventBytes: pool.options.MaxEventBytes + body.AddedEventBytes},
		parser: chunkParser{
			isChat: isChat, keepsTimings: body.KeepsTimings, omitsTokenIDs: body.AddedEventBytes > 0,
			hidesReasoning: body.HidesReasoning, omitsCallLogprobs: openai.HasTrait(attempt.Spec, openai.TraitTextLogprobs),
			clientBody: attempt.Spec.Body, mayOmitArguments: plan.adapter == adapter.Generic, unanswered: unanswered,
		},
		buffer:       buffer,
		outputBytes:  len(attempt.Output),
		hasReasoning: plan.prefix.Reasoning != "", hasAnswer: plan.prefix.HasAnswer(), hasText: plan.prefix.HasAnswer(),
		hasLateLogprobs: plan.adapter == adapter.SGLang && body.OffersTools && plan.policy.continuesText &&
			gjson.GetBytes(attempt.Spec.Body, "logprobs").Bool(),
		hasSeveralChoices: body.HasSeveralChoices,
		openingMatcher:    newMarkerMatcher(plan.policy.refusesMarkedText, plan.prefix.Markers.Opening, plan.prefix.Text),
		closingMatcher: newMarkerMatcher(plan.policy.refusesClosingMarker, plan.prefix.Markers.Closing,
			cmp.Or(plan.prefix.Text, plan.prefix.Reasoning)),
		splitsTokens: body.SplitsTokens, stopsAtMarker: body.StopsAtMarker,
		maxCutTokenCount: pool.getMaxRestorableTokenCount(attempt.Spec) - attempt.TokenCount,
	}
}

func (stream *stream) run(ctx context.Context, httpRequest httpstream.Request) Outcome {
	if stream.plan.omitsStream { // Nothing will show the first token, so the request counts as started.
		stream.sink.SetWithheldTokenCount(request.UnknownWithheldTokenCount)
	}
	response, err := stream.pool.client.Send(ctx, stream.attempt.Server, httpRequest)
	if err != nil {
		return newFailedOutcome(err)
	}
	if response.Status != http.StatusOK {
		defer response.Close()
		return stream.pool.classifyError(&stream.attempt, openai.ParseError(response.Status, response.ReadBody()), false)
	}
	if stream.plan.omitsStream {
		defer response.Close()
		return stream.consumeResponse(response.ReadBodyUpTo(stream.pool.options.MaxOutputBytes))
	}
	if err = response.Relay(ctx, stream); stream.finishTimer != nil {
		stream.finishTimer.Stop()
	}
	if errors.Is(err, errDone) {
		defer response.DrainAndClose()
	} else {
		defer response.Close()
	}
	stream.restoreHiddenAnswers(ctx)
	outcome := stream.buildOutcome(err)
	outcome.PromptTokenCount, outcome.hasReasoning = stream.getPromptTokenCount(), stream.hasReasoning
	outcome.Interrupted = outcome.Result != nil &&
		(errors.Is(err, errStopMatched) || errors.Is(err, errOutputTooLarge) || errors.Is(err, sse.ErrEventTooLarge))
	return outcome
}

// Consume implements httpstream.Consumer.
func (stream *stream) Consume(fragment []byte) error {
	stream.decoder.Feed(fragment)
	for stream.decoder.Next() {
		err := stream.consumeEvent(stream.decoder.Event())
		if err == nil && stream.attempt.isProbe() { // A probe needs every position at which the reply can be cut.
			err = stream.Flush()
		}
		if err != nil {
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
	// A restored answer must precede its choice's finish_reason.
	stream.buffer.holdsAll = stream.buffer.holdsAll || stream.parser.hasFinishedHiddenChoice
	if stream.hasLateLogprobs {
		return stream.joinLateLogprobs(&payload)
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
		if err := stream.checkStart(payload); err != nil {
			return err
		}
		if stream.hasQuotedMarker(payload) {
			stream.restoreQuotedMarker(payload)
		}
		stream.hasText = stream.hasText || !isBlank(payload.text)
		stream.splitChunkAtStop(payload)
		tokenCount = max(1, stream.parser.reportedTokenCount-stream.tokenCount)
	}
	stream.tokenCount += tokenCount
	if stream.parser.omitsTokenIDs && stream.plan.adapter == adapter.SGLang {
		stream.recordReceivedOutput(payload)
	}
	if stream.parser.hidesReasoning && len(payload.reasoning) > 0 {
		// The reasoning is not stored, so nothing after it can be continued.
		payload.reasoning, stream.plan.policy.continuesText = nil, false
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
	if stream.continuity == outputContinuable && !stream.acceptsCutAfter(payload) {
		stream.endContinuity(payload)
	}
	if stream.addPayload(payload, tokenCount); stream.buffer.matchedStop != nil {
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

// acceptsCutAfter reports whether a later attempt can continue from the reply with payload, and notes its channels.
func (stream *stream) acceptsCutAfter(payload *payload) bool {
	policy := &stream.plan.policy
	// Text that is split inside tokens lags its logprobs, which a continuation would repeat.
	if payload.hasToolCalls || payload.isOpaque || stream.splitsTokens && gjson.GetBytes(payload.chunk, "choices.0.logprobs").Exists() {
		return false
	}
	if len(payload.reasoning) > 0 {
		isFirst := !stream.hasReasoning
		stream.hasReasoning = true
		if !policy.continuesReasoning || stream.hasAnswer || isFirst && !stream.plan.adapter.CanContinueReasoning(stream.attempt.Spec) {
			return false
		}
	}
	if stream.tokenCount > stream.maxCutTokenCount && !stream.attempt.isProbe() {
		return false
	}
	if stream.openingMatcher.addText(payload.text) ||
		stream.closingMatcher.addText(payload.reasoning) || stream.closingMatcher.addText(payload.text) {
		return false
	}
	if stream.hasAnswer = stream.hasAnswer || !isBlank(payload.text); stream.hasAnswer {
		return policy.continuesText
	}
	if payload.isMetadata() { // The buffer holds a marker's logprobs, so they need not pin a stream before its answer.
		return policy.continuesText || policy.continuesReasoning && !policy.isUnstreamed && payload.hasUnsentToken()
	}
	return true // The buffer holds leading whitespace until the next event decides.
}

func (stream *stream) endContinuity(payload *payload) {
	policy := &stream.plan.policy
	stream.hasPassedStart = true
	if policy.isUnstreamed || policy.neverPins || payload.hasToolCalls && policy.withholdsToolCalls && !stream.hasSeveralChoices {
		stream.continuity, stream.buffer.holdsAll = outputWithheld, true
		return
	}
	stream.continuity, stream.buffer.holdsWhitespace = outputPinned, false
	stream.progress.Pin()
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
	if payload.chunk != nil {
		event.Event = request.Event{Kind: request.ChunkEvent, Data: payload.chunk}
		event.mayEndInsideToken = event.mayEndInsideToken || stream.continuity == outputContinuable && payload.hasUnsentToken()
		event.isIncomplete = stream.mayFollowHiddenStop(payload)
	} else if stream.splitsTokens && stream.continuity == outputContinuable {
		stream.addUnalignedEvent(event)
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
	if stream.continuity == outputWithheld || stream.buffer.heldTokenCount > maxHeldEventCount {
		withheldTokenCount += stream.buffer.heldTokenCount
	}
	if withheldTokenCount != stream.withheldTokenCount {
		stream.withheldTokenCount = withheldTokenCount
		stream.sink.SetWithheldTokenCount(withheldTokenCount)
	}
	events, tokenCount := stream.buffer.getReleased()
	if heldByteCount := stream.attempt.HeldByteCount; heldByteCount != nil {
		heldByteCount.Store(int64(len(stream.buffer.events) - len(events)))
	}
	if len(events) == 0 {
		return nil
	}
	if stream.outputBytes += len(events); !stream.sink.Append(events, tokenCount, stream.continuity == outputPinned) {
		return errSinkClosed
	}
	stream.buffer.discardReleased()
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

// buildOutcome interprets the error that ended the stream. After its
// finish_reason a single choice is complete, however the stream then ends.
func (stream *stream) buildOutcome(err error) Outcome {
	options := &stream.pool.options
	switch _, isStartError := errors.AsType[startError](err); {
	case isStartError:
		return newFailedOutcome(err)
	case errors.Is(err, errSinkClosed):
		return Outcome{Reason: request.StopReason_PREEMPTED}
	case errors.Is(err, errOutputTooLarge):
		return newGatewayErrorOutcome("output_too_large", "The reply exceeds the output limit of %d bytes.", options.MaxOutputBytes)
	case errors.Is(err, sse.ErrEventTooLarge):
		return newGatewayErrorOutcome("event_too_large", "The server sent an event over the limit of %d bytes.", options.MaxEventBytes)
	case stream.hasStoppedAtMarker():
		return stream.endAtMarker()
	case stream.parser.isFinished() && stream.hasHiddenAllTokens():
		return newFailedOutcome(errHiddenTokens)
	case stream.parser.isFinished() && stream.hasHiddenAnswer():
		return newFailedOutcome(errHiddenAnswer)
	case stream.parser.isFinished() && stream.hasLostTokenIDs(err):
		return newFailedOutcome(errMissingTokenIDs)
	case stream.parser.isFinished() && (!stream.hasSeveralChoices || errors.Is(err, errDone)):
		return stream.finishReply()
	case errors.Is(err, errDone), errors.Is(err, io.EOF):
		return newFailedOutcome(errors.New("the event stream ended without a finish_reason"))
	default:
		return stream.pool.classifyError(&stream.attempt, err, stream.tokenCount > 0)
	}
}

func (stream *stream) finishReply() Outcome {
	if stream.parser.finishReason != "length" {
		stream.buffer.removeFinalStop()
	}
	if stop := stream.buffer.matchedStop; stop != nil {
		stream.parser.setStopReason(string(stop))
	}
	stream.correctFinishReason()
	outcome := newFinishedOutcome(&request.Result{
		FinishReason: stream.parser.finishReason, Usage: stream.buildUsage(), FinalChunk: stream.parser.buildFinalChunk(),
	})
	// Whatever is still held is no position to continue from, so it commits with the result.
	if stream.buffer.releaseAll(); stream.attempt.isProbe() {
		_ = stream.Flush() // The sample tells whether it has had too much.
	} else {
		outcome.FinalOutput, outcome.FinalTokenCount = stream.buffer.getReleased()
	}
	return outcome
}
