package engine

import (
	"bytes"
	"context"
	"errors"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// slotReleaseMargin is added to the two token intervals in which a server notices a closed connection.
const slotReleaseMargin = 30 * time.Millisecond

// startError reports a continuation whose first output may differ from the uncut reply's. None of it is committed.
type startError string

func (err startError) Error() string { return string(err) }

const (
	errPossibleRestart      startError = "the continuation may have started a new turn"
	errReasoningAfterAnswer startError = "the server continues the answer as reasoning"
	errHiddenTokens         startError = "the server has not sent the first tokens of the continuation"
)

// startChecks selects the checks of a continuation's first output. An engine's parsers take it for the start of a reply.
type startChecks struct {
	// checksPromptSize enables errPossibleRestart.
	checksPromptSize bool
	// checksChannel enables errReasoningAfterAnswer, and checksTokenCount errHiddenTokens.
	checksChannel, checksTokenCount bool
}

// checkStart precedes the relay of a payload with tokens.
func (stream *stream) checkStart(payload *payload) error {
	checks, prefix := &stream.plan.startChecks, &stream.plan.prefix
	if stream.hasPassedStart {
		return nil
	}
	// A parser may relay whitespace before it decides on the start. The buffer holds that, unless the reply is pinned.
	isFirst := stream.tokenCount == 0
	stream.hasPassedStart = !isBlank(payload.text) || len(payload.text) == 0 || payload.hasToolCalls
	// Each word is at least one token, so a higher count means merged tokens or ones that a parser has removed.
	wordCount := len(bytes.Fields(payload.text)) + len(bytes.Fields(payload.reasoning))
	mayHideTokens := stream.parser.reportedTokenCount-stream.tokenCount > max(1, wordCount)
	hasClosedBlock := prefix.Reasoning != "" || prefix.HasEmptyReasoning
	growth := int(stream.getPromptTokenCount()) - int(stream.resolvePromptTokenCount())
	switch {
	case isFirst && checks.checksPromptSize && (growth >= minTurnMarkerTokenCount || stream.getPromptTokenCount() == 0):
		return errPossibleRestart
	case isFirst && checks.checksChannel && len(payload.reasoning) > 0 && (!hasClosedBlock || !mayHideTokens):
		return errReasoningAfterAnswer
	case checks.checksTokenCount && mayHideTokens:
		return errHiddenTokens
	default:
		return nil
	}
}

// hasHiddenAllTokens reports whether a finished continuation has sent at most whitespace, but generated more than
// that and its final token.
func (stream *stream) hasHiddenAllTokens() bool {
	hiddenCount := stream.parser.reportedTokenCount - stream.tokenCount
	return stream.plan.checksTokenCount && !stream.hasPassedStart && stream.buffer.matchedStop == nil &&
		(hiddenCount > 1 || hiddenCount == 1 && stream.parser.finishReason == "length")
}

// runCheckedContinuation repeats a chat's continuation, with the remedy for each startError, until none occurs.
// It returns errPossibleRestart to the caller.
func (pool *Pool) runCheckedContinuation(ctx context.Context, attempt Attempt, plan attemptPlan, sink Sink) Outcome {
	plan.checksChannel = plan.prefix.HasAnswer()
	plan.checksTokenCount = plan.prefix.HasAnswer() && plan.adapter.MayHideFirstTokens
	for hasCommittedPlainText := false; ; plan.checksPromptSize = false {
		// A generic server may reject a seed, so it gets one only when an unchecked request may follow.
		if plan.checksTokenCount && (plan.adapter != adapter.Generic || hasCommittedPlainText) {
			// The requests that replace a discarded start must repeat its sample. A second draw would make every start
			// that looks like hidden tokens, such as a tool call, less likely than the model has it. For that reason
			// a later attempt from the same prefix has the same seed too.
			plan.seed = 1 + int(xxhash.Sum64String(attempt.ID.String()+plan.prefix.Text)%math.MaxInt32)
		}
		outcome := pool.continuePastQuotedMarkers(ctx, attempt, plan, sink)
		cause, isStartError := errors.AsType[startError](outcome.Err)
		switch {
		case !isStartError, cause == errPossibleRestart:
			return outcome
		case !pool.waitForSlotRelease(ctx):
			return Outcome{Reason: request.StopReason_PREEMPTED}
		case cause == errReasoningAfterAnswer && plan.prefix.Reasoning == "" && !plan.prefix.HasEmptyReasoning:
			plan.prefix.HasEmptyReasoning, plan.prefix.Encoding = true, adapter.EncodingMarkers
			if pool.prober.getProfile().Reasoning == string(adapter.EncodingClosingMarker) {
				plan.prefix.Encoding = adapter.EncodingClosingMarker
			}
		case cause == errHiddenTokens:
			text, failure := pool.commitNextTokens(ctx, &attempt, &plan, sink, !hasCommittedPlainText)
			if failure.Reason != request.StopReason_NOT_STOPPED {
				return failure
			}
			hasCommittedPlainText = hasCommittedPlainText || !hiddenStartPattern.MatchString(text)
			plan.checksTokenCount = text != "" // Nothing is known about the position after committed text.
		default:
			return outcome
		}
	}
}

// waitForSlotRelease separates a closed stream from the next request in its slot. It returns false when ctx ends.
func (pool *Pool) waitForSlotRelease(ctx context.Context) bool {
	return timing.Sleep(ctx, 2*pool.stalls.GetStatus().TokenInterval+slotReleaseMargin)
}

// restoreQuotedMarker relabels the text after an opening marker in a continued answer. SGLang takes the first opening
// marker of each attempt for the start of the reasoning, and the reply's own marker is in the prefix. Only a request
// that does not stop at the marker needs this.
func (stream *stream) restoreQuotedMarker(payload *payload) {
	markers := &stream.plan.prefix.Markers
	var text []byte
	if !stream.isInQuotedBlock {
		text = append(text, markers.Opening...)
	}
	text = append(text, payload.reasoning...)
	if stream.isInQuotedBlock = len(payload.text) == 0; !stream.isInQuotedBlock {
		text = append(append(text, markers.Closing...), payload.text...)
	}
	if payload.text, payload.reasoning = text, nil; payload.chunk != nil {
		payload.chunk = relabelChunk(payload.chunk, string(text))
	}
}

func (stream *stream) hasQuotedMarker(payload *payload) bool {
	if len(payload.reasoning) == 0 && (!stream.isInQuotedBlock || len(payload.text) == 0) || stream.attempt.isProbe() {
		return false
	}
	return stream.hasAnswer && stream.plan.prefix.HasOpeningMarker() ||
		stream.hasText && !stream.hasToolCalls && stream.hasDisabledThinking()
}

// hasDisabledThinking reports whether the gateway has switched SGLang's reasoning off for a Messages request. Its parser
// then sees no opening marker before a quoted one, and the client would not receive what follows.
func (stream *stream) hasDisabledThinking() bool {
	spec := stream.attempt.Spec
	return stream.plan.adapter == adapter.SGLang && openai.HasTrait(spec, openai.TraitLenientLimit) &&
		gjson.GetBytes(spec.Body, "chat_template_kwargs").Raw == openai.ThinkingDisabledArguments
}
