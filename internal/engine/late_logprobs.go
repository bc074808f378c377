package engine

import (
	"bytes"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/openai"
)

// lateLogprobsFilter makes one event of a text and its logprobs, so that no cut separates them. On SGLang with tools,
// they follow in the next chunk.
type lateLogprobsFilter struct {
	// text is that of the last chunk, if its logprobs may follow, and reportedTokenCount that chunk's running count.
	text               []byte
	reportedTokenCount int
}

func newLateLogprobsFilter(attempt *Attempt, plan *attemptPlan, body *adapter.Body) *lateLogprobsFilter {
	if plan.adapter != adapter.SGLang || !body.OffersTools || !plan.rules.Continues(interruption.Answer) ||
		!openai.GetParameter(attempt.Spec.Body, "logprobs").Bool() {
		return nil
	}
	return new(lateLogprobsFilter)
}

// joinLogprobs replaces stream.consumePayload.
func (filter *lateLogprobsFilter) joinLogprobs(stream *stream, next *payload) error {
	parser, pending := &stream.parser, *filter
	*filter = lateLogprobsFilter{}
	switch nextCount := parser.reportedTokenCount; {
	case len(pending.text) == 0:
	case next.chunk != nil && next.isMetadata() && nextCount == pending.reportedTokenCount:
		next.text, next.chunk = pending.text, relabelChunk(next.chunk, string(pending.text))
	default:
		parser.reportedTokenCount = pending.reportedTokenCount
		err := stream.consumePayload(&payload{text: pending.text})
		if parser.reportedTokenCount = nextCount; err != nil {
			return err
		}
	}
	if next.chunk == nil && len(next.text) > 0 && len(next.reasoning) == 0 && parser.finishReason == "" {
		*filter = lateLogprobsFilter{bytes.Clone(next.text), parser.reportedTokenCount}
		return nil
	}
	return stream.consumePayload(next)
}
