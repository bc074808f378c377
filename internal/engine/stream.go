package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"lengthwise/internal/base/sse"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

var (
	errSinkClosed     = errors.New("the sink closed the attempt")
	errOutputTooLarge = errors.New("output too large")
	// errDone reports the [DONE] event, and errStopMatched a stop string that the gateway matched.
	errDone        = errors.New("[DONE] event")
	errStopMatched = errors.New("stop string matched")
)

// stream relays one attempt's response to its sink.
type stream struct {
	pool     *Pool
	attempt  Attempt
	sink     Sink
	progress *stall.Stream

	decoder sse.Decoder
	parser  chunkParser
	buffer  outputBuffer

	// tokenCount counts this attempt's tokens, held ones included.
	tokenCount int
	// outputBytes is the size of the request's output over all attempts.
	outputBytes int
	pinned      bool
	// requiresDone is set if a choice that has not started could be missing from a cut stream.
	requiresDone bool
}

func newStream(pool *Pool, attempt Attempt, body requestBody, continuable bool, progress *stall.Stream, sink Sink) *stream {
	return &stream{
		pool: pool, attempt: attempt, sink: sink, progress: progress,
		decoder:      sse.Decoder{MaxEventBytes: pool.options.MaxEventBytes},
		parser:       chunkParser{isChat: attempt.Spec.Endpoint == request.Endpoint_CHAT, keepsTimings: body.keepsTimings},
		buffer:       newOutputBuffer(body.prefix, body.stops, continuable),
		outputBytes:  len(attempt.Output),
		requiresDone: body.hasSeveralChoices,
	}
}

func (stream *stream) run(ctx context.Context, httpRequest httpstream.Request) Outcome {
	response, err := stream.pool.client.Send(ctx, stream.attempt.Server, httpRequest)
	if err != nil {
		return newFailedOutcome(err)
	}
	if response.Status != http.StatusOK {
		defer response.Close()
		return classifyServerError(openai.ParseError(response.Status, response.ReadBody()), false)
	}
	err = response.Relay(ctx, stream)
	if errors.Is(err, errDone) {
		defer response.DrainAndClose()
	} else {
		defer response.Close()
	}
	outcome := stream.buildOutcome(err)
	outcome.PromptTokenCount = stream.getPromptTokenCount()
	outcome.Interrupted = outcome.Result != nil && (errors.Is(err, errStopMatched) || errors.Is(err, errOutputTooLarge) || errors.Is(err, sse.ErrEventTooLarge))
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
	payload, err := stream.parser.parseChunk(event.Data)
	if err != nil || payload.isEmpty() {
		return err
	}
	tokenCount := max(1, stream.parser.reportedTokenCount-stream.tokenCount)
	if len(payload.text) == 0 && !payload.pinned {
		tokenCount = 0 // Only metadata.
	}
	stream.tokenCount += tokenCount
	if payload.pinned {
		stream.pinned = true
		stream.progress.Pin()
	}
	if stream.buffer.addPayload(payload, tokenCount) {
		stream.parser.finishReason = "stop"
		return errStopMatched
	}
	return nil
}

// Flush implements httpstream.Consumer. It passes the released events to the sink.
func (stream *stream) Flush() error {
	stream.progress.SetTokenCount(max(stream.tokenCount, stream.parser.reportedTokenCount))
	events, tokenCount := stream.buffer.getReleased()
	if len(events) == 0 {
		return nil
	}
	if stream.outputBytes += len(events); stream.outputBytes > stream.pool.options.MaxOutputBytes {
		return errOutputTooLarge
	}
	if !stream.sink.Append(events, tokenCount, stream.pinned) {
		return errSinkClosed
	}
	stream.buffer.discardReleased()
	return nil
}

// buildOutcome interprets the error that ended the stream. After its
// finish_reason a single choice is complete, however the stream then ends.
func (stream *stream) buildOutcome(err error) Outcome {
	switch {
	case errors.Is(err, errSinkClosed):
		return Outcome{Reason: request.StopReason_PREEMPTED}
	case errors.Is(err, errOutputTooLarge):
		return newGatewayErrorOutcome("output_too_large", "The reply exceeds the output limit of %d bytes.", stream.pool.options.MaxOutputBytes)
	case errors.Is(err, sse.ErrEventTooLarge):
		return newGatewayErrorOutcome("event_too_large", "The server sent an event over the limit of %d bytes.", stream.pool.options.MaxEventBytes)
	case stream.parser.isFinished() && (!stream.requiresDone || errors.Is(err, errDone)):
		return stream.finishReply()
	case errors.Is(err, errDone), errors.Is(err, io.EOF):
		return newFailedOutcome(errors.New("the event stream ended without a finish_reason"))
	}
	if serverError, ok := errors.AsType[*openai.Error](err); ok {
		return classifyServerError(serverError, stream.tokenCount > 0)
	}
	return newFailedOutcome(err)
}

func (stream *stream) finishReply() Outcome {
	stream.buffer.releaseAll()
	if err := stream.Flush(); err != nil {
		return stream.buildOutcome(err)
	}
	if stream.parser.hasTimings {
		stream.pool.isLlamaCpp.Store(true)
	}
	return newFinishedOutcome(&request.Result{
		FinishReason: stream.parser.finishReason, Usage: stream.buildUsage(), FinalChunk: stream.parser.buildFinalChunk(),
	})
}

// getPromptTokenCount returns the server's count without the prefix, or 0 if it has reported none.
func (stream *stream) getPromptTokenCount() uint32 {
	count := cmp.Or(stream.parser.usage.Get("prompt_tokens").Int(), stream.parser.timedPromptTokenCount)
	return uint32(max(0, min(count, maxTokenCount)-int64(stream.attempt.TokenCount)))
}

// buildUsage moves the prefix, which the server counted as prompt, to the completion.
// Without usage from the server it returns the estimated prompt size and the counted tokens.
func (stream *stream) buildUsage() *request.Usage {
	prefixCount := int64(stream.attempt.TokenCount)
	usage := &request.Usage{
		PromptTokenCount:     cmp.Or(stream.attempt.PromptTokenCount, stream.getPromptTokenCount(), stream.attempt.Spec.PromptTokenCount),
		CompletionTokenCount: uint32(stream.attempt.TokenCount + stream.tokenCount),
	}
	var details []byte
	for key, value := range stream.parser.usage.ForEach {
		switch count := min(value.Int(), maxTokenCount); key.Str {
		case "", "total_tokens", "prompt_tokens":
		case "completion_tokens":
			if count > 0 {
				usage.CompletionTokenCount = uint32(count + prefixCount)
			}
		default:
			// A continuation's cached token count would include the prefix.
			if !isEmptyValue(value) && (prefixCount == 0 || key.Str != "prompt_tokens_details") {
				details = appendField(details, key.Raw, value.Raw)
			}
		}
	}
	if len(details) > 0 {
		usage.Details = fmt.Appendf(nil, "{%s}", details)
	}
	return usage
}
