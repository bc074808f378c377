package engine

import (
	"bytes"
	"context"
	"errors"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/probe"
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

// startFilter applies startChecks to one stream.
type startFilter struct {
	startChecks
	// hasClosedBlock is set if the prompt has a closed block of reasoning, so that an opening marker is a quotation.
	hasClosedBlock bool
	// hasPassed is set once the checks no longer apply.
	hasPassed bool
}

func newStartFilter(attempt *Attempt, plan *attemptPlan) startFilter {
	return startFilter{startChecks: plan.startChecks, hasClosedBlock: plan.prefix.Reasoning != "" ||
		plan.prefix.HasEmptyReasoning || plan.checksChannel && hasDisabledThinking(attempt.Spec, plan.adapter)}
}

// checkPayload precedes the relay of a payload with tokens.
func (filter *startFilter) checkPayload(stream *stream, payload *payload) error {
	if filter.hasPassed {
		return nil
	}
	// A parser may relay whitespace before it decides on the start. The buffer holds that, unless the reply is pinned.
	isFirst := stream.tokenCount == 0
	filter.hasPassed = !isBlank(payload.text) || len(payload.text) == 0 || payload.hasToolCalls
	// Each word is at least one token, so a higher count means merged tokens or ones that a parser has removed.
	wordCount := len(bytes.Fields(payload.text)) + len(bytes.Fields(payload.reasoning))
	mayHideTokens := stream.parser.reportedTokenCount-stream.tokenCount > max(1, wordCount)
	growth := int(stream.getPromptTokenCount()) - int(stream.resolvePromptTokenCount())
	switch {
	case isFirst && filter.checksPromptSize && (growth >= probe.MinTurnMarkerTokenCount || stream.getPromptTokenCount() == 0):
		return errPossibleRestart
	case isFirst && filter.checksChannel && len(payload.reasoning) > 0 && (!filter.hasClosedBlock || !mayHideTokens):
		return errReasoningAfterAnswer
	case filter.checksTokenCount && mayHideTokens:
		return errHiddenTokens
	default:
		return nil
	}
}

// hasHiddenAllTokens reports whether a finished continuation has sent at most whitespace, but generated more than
// that and its final token.
func (filter *startFilter) hasHiddenAllTokens(stream *stream) bool {
	hiddenCount := stream.parser.reportedTokenCount - stream.tokenCount
	return filter.checksTokenCount && !filter.hasPassed && stream.buffer.matchedStop == nil &&
		(hiddenCount > 1 || hiddenCount == 1 && stream.parser.finishReason == "length")
}

// runCheckedContinuation repeats a chat's continuation, with the remedy for each startError, until none occurs.
// It returns errPossibleRestart to the caller.
func (pool *Pool) runCheckedContinuation(ctx context.Context, attempt Attempt, plan attemptPlan, sink Sink) Outcome {
	plan.checksChannel = plan.prefix.HasAnswer()
	plan.checksTokenCount = plan.prefix.HasAnswer() && plan.adapter.MayHideFirstTokens
	for ; ; plan.checksPromptSize = false {
		if plan.checksTokenCount {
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
			if attempt.Profile.ReasoningEncoding == profile.EncodingClosingMarker {
				plan.prefix.Encoding = adapter.EncodingClosingMarker
			}
		case cause == errHiddenTokens:
			text, failure := pool.commitNextTokens(ctx, &attempt, &plan, sink)
			if failure.Reason != request.StopReason_NOT_STOPPED {
				return failure
			}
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
