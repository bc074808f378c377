package engine

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// getPromptTokenCount returns the server's count without the prefix, or 0 if it has reported none.
func (stream *stream) getPromptTokenCount() uint32 {
	count := cmp.Or(stream.parser.usage.Get("prompt_tokens").Int(), stream.parser.timedPromptTokenCount)
	return uint32(max(0, min(count, maxTokenCount)-int64(stream.attempt.TokenCount)))
}

// resolvePromptTokenCount prefers an earlier attempt's count, and falls back to the estimate.
func (stream *stream) resolvePromptTokenCount() uint32 {
	return cmp.Or(stream.attempt.PromptTokenCount, stream.getPromptTokenCount(), stream.attempt.Spec.PromptTokenCount)
}

// countRegeneratedTokens returns the number of committed tokens whose text was not committed. A running count includes
// the tokens that the server still withholds, so the continuation's prompt is shorter than the counts imply.
func (stream *stream) countRegeneratedTokens() int {
	actualCount := int(stream.getPromptTokenCount())
	if actualCount == 0 || !stream.pool.records.getCommonAdapter().CountsTokens {
		return 0
	}
	return min(max(0, int(stream.resolvePromptTokenCount())-actualCount), stream.attempt.TokenCount)
}

// buildUsage moves the prefix, which the server counted as prompt, to the completion.
// Without usage from the server it returns the estimated prompt size and the counted tokens.
func (stream *stream) buildUsage() *request.Usage {
	attempt, parser := &stream.attempt, &stream.parser
	tokenCount := parser.reportedTokenCount
	if tokenCount == 0 || stream.buffer.matchedStop != nil { // The server may have gone on after the stop string.
		tokenCount = stream.tokenCount
	}
	usage := &request.Usage{
		PromptTokenCount:     stream.resolvePromptTokenCount(),
		CompletionTokenCount: uint32(attempt.TokenCount - stream.countRegeneratedTokens() + tokenCount),
	}
	details := []byte{'{'}
	appendDetail := func(key, value gjson.Result) {
		switch {
		case isEmptyValue(value), key.Str == "", key.Str == "total_tokens", key.Str == "prompt_tokens", key.Str == "completion_tokens":
		case attempt.TokenCount == 0 && parser.hasFinalUsage:
			details = jsonwrite.AppendField(details, key.Raw, value.Raw)
		default:
			details = stream.appendContinuedDetail(details, key, value)
		}
	}
	for key, value := range parser.usage.ForEach {
		appendDetail(key, value)
	}
	if isEmptyValue(parser.usage.Get("prompt_tokens_details")) {
		appendDetail(gjson.Parse(`"prompt_tokens_details"`), gjson.Parse(parser.promptDetails))
	}
	if len(details) > 1 {
		usage.Details = jsonwrite.AppendRaw(details, "}")
	}
	return usage
}

// appendContinuedDetail copies a field of a continuation's usage, and adds the prefix's reasoning to reasoning_tokens.
func (stream *stream) appendContinuedDetail(data []byte, key, value gjson.Result) []byte {
	switch data = jsonwrite.AppendKey(data, key.Raw); {
	case key.Str == "reasoning_tokens" && value.Type == gjson.Number:
		return strconv.AppendInt(data, stream.sumReasoningTokens(value.Int()), 10)
	case key.Str == "cached_tokens" && value.Type == gjson.Number: // The server's count includes the prefix.
		return strconv.AppendInt(data, min(value.Int(), int64(stream.resolvePromptTokenCount())), 10)
	case (key.Str == "completion_tokens_details" || key.Str == "prompt_tokens_details") && value.IsObject():
		data = append(data, '{')
		for innerKey, innerValue := range value.ForEach {
			data = stream.appendContinuedDetail(data, innerKey, innerValue)
		}
		return append(data, '}')
	default:
		return append(data, value.Raw...)
	}
}

// sumReasoningTokens adds the prefix's reasoning to the server's newCount. After the answer has begun, newCount is
// ignored: SGLang counts the whole continuation, since it sees no closing marker.
func (stream *stream) sumReasoningTokens(newCount int64) int64 {
	if stream.plan.prefix.HasAnswer() || stream.plan.prefix.IsReasoningClosed {
		newCount = 0
	} else if !stream.parser.hasFinalUsage && stream.buffer.channel == channelReasoning {
		// usage is that of the last fully parsed chunk, and only reasoning has followed it.
		newCount += max(0, int64(stream.tokenCount)-stream.parser.usage.Get("completion_tokens").Int())
	}
	return int64(cmp.Or(stream.prefixReasoningCount, stream.estimatePrefixReasoning())) + newCount
}

// estimatePrefixReasoning divides the committed tokens between the channels, because the log counts only their total.
// It is exact if each event has one token.
func (stream *stream) estimatePrefixReasoning() int {
	prefix := &stream.plan.prefix
	if !prefix.HasAnswer() {
		return prefix.TokenCount
	}
	eventCount, reasoningEventCount := 0, 0
	for events := stream.attempt.Output; len(events) > 0; eventCount++ {
		_, size := events.DecodeEvent()
		if _, reasoning := openai.ExtractChannels(events[:size]); reasoning != "" {
			reasoningEventCount++
		}
		events = events[size:]
	}
	if eventCount == prefix.TokenCount {
		return reasoningEventCount
	}
	return prefix.TokenCount * len(prefix.Reasoning) / (len(prefix.Reasoning) + len(prefix.Text))
}

// countPrefixReasoning replaces the estimate in a finished continuation's usage with the count of the server's
// tokenizer. The reply is complete, so a failure only leaves the estimate.
func (stream *stream) countPrefixReasoning(ctx context.Context, result *request.Result) {
	if stream.attempt.isProbe() || !bytes.Contains(result.GetUsage().GetDetails(), []byte(`"reasoning_tokens"`)) {
		return
	}
	post := stream.pool.newFinalPostFunc(ctx, stream.attempt.Server)
	if count := stream.plan.adapter.CountReasoningTokens(stream.pool.options.Model, stream.plan.prefix, post); count > 0 {
		stream.prefixReasoningCount = count
		result.Usage = stream.buildUsage()
	}
}

// addMissingReasoningCount completes the usage of a reply whose prefix has left no room for a continuation.
func (pool *Pool) addMissingReasoningCount(ctx context.Context, attempt *Attempt, result *request.Result) {
	if result.GetFinishReason() != "length" || len(result.Usage.Details) > 0 {
		return
	}
	prefix := adapter.Prefix{Encoding: adapter.Encoding(pool.prober.getProfile().Reasoning), Markers: pool.options.ReasoningMarkers}
	prefix.Text, prefix.Reasoning = openai.ExtractChannels(attempt.Output)
	post := pool.newFinalPostFunc(ctx, attempt.Server)
	if count := pool.records.getAdapter(attempt.Server).CountReasoningTokens(pool.options.Model, prefix, post); count > 0 {
		result.Usage.Details = fmt.Appendf(nil, `{"completion_tokens_details":{"reasoning_tokens":%d}}`, count)
	}
}

// countPromptAfterStop measures the prompt if the gateway has closed the connection at a stop string before the server
// reported any count. The reply is complete, so a failure only leaves the estimate.
func (stream *stream) countPromptAfterStop(ctx context.Context, result *request.Result) {
	attempt := stream.attempt
	if result.GetUsage() == nil || stream.buffer.matchedStop == nil || !stream.buffer.isOnlyMatcher || attempt.isProbe() ||
		stream.plan.adapter.CountsTokens || attempt.PromptTokenCount > 0 || stream.getPromptTokenCount() > 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), usageTimeout)
	defer cancel()
	if !stream.pool.waitForSlotRelease(ctx) {
		return
	}
	stream.attempt.PromptTokenCount, _ = stream.pool.fetchOriginalPromptSize(ctx, attempt, stream.plan)
	result.Usage = stream.buildUsage()
}
