package engine

import (
	"errors"
	"io"

	"lengthwise/internal/base/sse"
	"lengthwise/internal/request"
)

// buildOutcome interprets the error that ended the stream. After its
// finish_reason a single choice is complete, however the stream then ends.
func (stream *stream) buildOutcome(err error) Outcome {
	options := &stream.pool.options
	switch _, isStartError := errors.AsType[startError](err); {
	case isStartError:
		return newFailedOutcome(err)
	case errors.Is(err, errPreempted):
		return Outcome{Reason: request.StopReason_PREEMPTED}
	case errors.Is(err, errOutputTooLarge):
		return newGatewayErrorOutcome("output_too_large",
			"The reply exceeds the output limit of %d bytes.", options.MaxOutputBytes)
	case errors.Is(err, sse.ErrEventTooLarge):
		return newGatewayErrorOutcome("event_too_large",
			"The server sent an event over the limit of %d bytes.", options.MaxEventBytes)
	case stream.hasStoppedAtMarker():
		return stream.endAtMarker()
	case stream.parser.isFinished() && stream.start.hasHiddenAllTokens(stream):
		return newFailedOutcome(errHiddenTokens)
	case stream.parser.isFinished() && stream.hiddenAnswers.lacksAnswer(stream):
		return newFailedOutcome(errHiddenAnswer)
	case stream.parser.isFinished() && stream.buffer.matchedStop == nil && stream.calls.hasLostTokenIDs(err):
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
	if stream.hasServerReportedLength = stream.parser.finishReason == "length"; !stream.hasServerReportedLength {
		stream.buffer.removeFinalStop()
	}
	if stop := stream.buffer.matchedStop; stop != nil {
		stream.parser.setStopReason(string(stop))
	}
	stream.correctFinishReason()
	outcome := newFinishedOutcome(&request.Result{
		FinishReason: stream.parser.finishReason, Usage: stream.buildUsage(),
		FinalChunk: stream.parser.buildFinalChunk(),
	})
	// Whatever is still held is no position to continue from, so it commits with the result.
	stream.buffer.releaseAll()
	outcome.FinalOutput, outcome.FinalTokenCount = stream.buffer.getReleased()
	return outcome
}
