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
	if actualCount == 0 || !stream.plan.adapter.CountsTokens {
		return 0
	}
	return min(max(0, int(stream.resolvePromptTokenCount())-actualCount), stream.attempt.TokenCount)
}

// countOwnTokens returns the number of tokens that this request to the server has generated for the client.
func (stream *stream) countOwnTokens() (tokenCount int, isEstimated bool) {
	parser := &stream.parser
	switch {
	case parser.reportedTokenCount == 0:
		return stream.tokenCount, stream.tokenCount > 0 || !parser.hasFinalCount
	case stream.buffer.matchedStop != nil: // The server may have gone on after the stop string.
		return stream.tokenCount, stream.mayHavePassedStop || !parser.hasRunningCount && !parser.hasFinalCount
	case parser.hasFinalCount:
		return parser.reportedTokenCount, false
	default:
		return max(parser.reportedTokenCount, stream.tokenCount, stream.countTokensToLimit()), true
	}
}

// countTokensToLimit returns the tokens after which the server ends this request with "length", if it has done so and
// that number is known, and otherwise 0. llama.cpp sends no chunk, and so no count, for some tokens of a call.
func (stream *stream) countTokensToLimit() int {
	server, limit := &stream.attempt.Profile, stream.plan.adapter.GetTokenLimit(stream.attempt.Spec)
	if !stream.hasServerReportedLength || stream.hasSeveralChoices || !stream.plan.adapter.CountsTokens {
		return 0
	}
	limit = min(limit, cmp.Or(server.MaxTokenLimit, limit))
	if server.ContextLength > 0 {
		limit = min(limit, server.ContextLength-int(stream.resolvePromptTokenCount()))
	}
	return limit - stream.attempt.TokenCount
}

// buildUsage moves the prefix, which the server counted as prompt, to the completion. It marks each count that the
// servers have not reported.
func (stream *stream) buildUsage() *request.Usage {
	attempt, parser := &stream.attempt, &stream.parser
	tokenCount, isEstimated := stream.countOwnTokens()
	regeneratedCount := stream.countRegeneratedTokens()
	// A prefix has one token for each chunk without running counts. A shorter prompt may also be encoded differently.
	isPrefixEstimated := attempt.TokenCount > 0 &&
		(!parser.hasRunningCount && !stream.plan.adapter.CountsTokens || regeneratedCount > 0)
	isPromptCounted := attempt.PromptTokenCount > 0 || attempt.TokenCount == 0 && stream.getPromptTokenCount() > 0
	usage := &request.Usage{
		PromptTokenCount:     stream.resolvePromptTokenCount(),
		CompletionTokenCount: uint32(attempt.TokenCount - regeneratedCount + tokenCount),
		IsInputEstimated:     !isPromptCounted,
		IsOutputEstimated:    isEstimated || isPrefixEstimated,
	}
	details := []byte{'{'}
	for key, value := range parser.usage.ForEach {
		isCount := key.Str == "total_tokens" || key.Str == "prompt_tokens" || key.Str == "completion_tokens"
		if !isCount && key.Str != "" && !isEmptyValue(value) {
			details = stream.appendDetail(details, key, value, usage)
		}
	}
	promptDetails := parser.promptDetails
	if promptDetails == "" && stream.earlierCache.TokenCount != nil { // SGLang omits a count of 0.
		promptDetails = `{"cached_tokens":0}`
	}
	if promptDetails != "" && isEmptyValue(parser.usage.Get("prompt_tokens_details")) {
		details = stream.appendDetail(details, gjson.Parse(`"prompt_tokens_details"`), gjson.Parse(promptDetails), usage)
	}
	if len(details) > 1 {
		usage.Details = jsonwrite.AppendRaw(details, "}")
	}
	return usage
}

// appendDetail copies a field of the server's usage. It corrects the counts that earlier attempts affect, and marks
// those in usage that remain estimates.
func (stream *stream) appendDetail(data []byte, key, value gjson.Result, usage *request.Usage) []byte {
	isComplete := stream.attempt.TokenCount == 0 && stream.parser.hasFinalUsage
	switch data = jsonwrite.AppendKey(data, key.Raw); {
	case key.Str == "reasoning_tokens" && value.Type == gjson.Number && !isComplete:
		// vLLM counts chunks of reasoning, which are not its tokens once it splits those.
		usage.IsReasoningEstimated = usage.IsOutputEstimated || !stream.parser.hasFinalUsage || stream.words != nil ||
			stream.plan.prefix.Reasoning != "" && stream.prefixReasoningCount == 0
		return strconv.AppendInt(data, stream.sumReasoningTokens(value.Int()), 10)
	case key.Str == "cached_tokens" && value.Type == gjson.Number:
		var count int64
		count, usage.IsCachedEstimated = stream.resolveCachedTokens(value.Int())
		return strconv.AppendInt(data, count, 10)
	case (key.Str == "completion_tokens_details" || key.Str == "prompt_tokens_details") && value.IsObject():
		data = append(data, '{')
		for innerKey, innerValue := range value.ForEach {
			data = stream.appendDetail(data, innerKey, innerValue, usage)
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
	if !bytes.Contains(result.GetUsage().GetDetails(), []byte(`"reasoning_tokens"`)) {
		return
	}
	post := stream.pool.newFinalPostFunc(ctx, stream.attempt.Server)
	if count := stream.plan.adapter.CountReasoningTokens(stream.pool.options.Model, stream.plan.prefix, post); count > 0 {
		stream.prefixReasoningCount = count
		result.Usage = stream.buildUsage()
	}
}

// endAtPrefix ends a reply whose prefix has left no room for a continuation, with what the server would have added.
func (pool *Pool) endAtPrefix(ctx context.Context, attempt *Attempt, plan *attemptPlan) Outcome {
	usage := &request.Usage{
		PromptTokenCount:     cmp.Or(attempt.PromptTokenCount, attempt.Spec.PromptTokenCount),
		CompletionTokenCount: uint32(attempt.TokenCount),
		IsInputEstimated:     attempt.PromptTokenCount == 0, IsOutputEstimated: !plan.adapter.CountsTokens,
	}
	details := []byte{'{'}
	if count := attempt.getPromptCache().TokenCount; count != nil {
		details = jsonwrite.AppendField(details, `"prompt_tokens_details"`, fmt.Sprintf(`{"cached_tokens":%d}`, *count))
	}
	post := pool.newFinalPostFunc(ctx, attempt.Server)
	if count := plan.adapter.CountReasoningTokens(pool.options.Model, plan.prefix, post); count > 0 {
		details = jsonwrite.AppendField(details, `"completion_tokens_details"`,
			fmt.Sprintf(`{"reasoning_tokens":%d}`, count))
		if plan.adapter == adapter.SGLang {
			details = jsonwrite.AppendField(details, `"reasoning_tokens"`, strconv.Itoa(count))
		}
		usage.IsReasoningEstimated = true
	}
	if len(details) > 1 {
		usage.Details = jsonwrite.AppendRaw(details, "}")
	}
	result := &request.Result{FinishReason: "length", Usage: usage}
	if metadata, hasMetadata := pool.fetchWeightMetadata(ctx, attempt, plan, usage); hasMetadata {
		final, isChat := choice{finishReason: result.FinishReason}, attempt.Spec.Endpoint == request.Endpoint_CHAT
		result.FinalChunk = encodeChunk(final.appendJSON(nil, isChat), []rawField{metadata})
	}
	return newFinishedOutcome(result)
}

// countPromptAfterStop measures the prompt if the gateway has closed the connection at a stop string before the server
// reported any count. The reply is complete, so a failure only leaves the estimate.
func (stream *stream) countPromptAfterStop(ctx context.Context, result *request.Result) {
	attempt := stream.attempt
	if result.GetUsage() == nil || stream.buffer.matchedStop == nil || !stream.buffer.isOnlyMatcher ||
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
