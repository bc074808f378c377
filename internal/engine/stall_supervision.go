package engine

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// smallPromptTokenCount is about the size of the prompts of a description.
const smallPromptTokenCount = 32

// tokenTimeout bounds the request with which the stall detector tests a silent server.
const tokenTimeout = 10 * time.Second

// superviseAttempt starts stall detection.
func (pool *Pool) superviseAttempt(
	attempt *Attempt, plan *attemptPlan, offersTools bool, abort context.CancelCauseFunc,
) *stall.Stream {
	// An abort restarts a withheld reply, so that gets the longer timeout too.
	isAbortCostly := plan.rules.IsUnstreamed() && !plan.rules.Continues(interruption.Answer)
	supervised := stall.Attempt{
		Server:           attempt.Server,
		PromptTokenCount: int(attempt.Spec.PromptTokenCount) + attempt.TokenCount,
		HasOutput:        len(attempt.Output) > 0,
		RemainingWait:    attempt.RemainingWait,
		AlternativeCount: attempt.AlternativeCount,
		MaxAttemptCount:  attempt.MaxAttemptCount,
		IsChat:           attempt.Spec.Endpoint == request.Endpoint_CHAT,
		IsUnstreamed:     plan.omitsStream,
		IsLast:           attempt.IsLast,
		HasTokenCounter:  plan.adapter.HasTokenCounter,
		TokensPerChunk:   pool.countTokensPerChunk(attempt),
		MayBuffer:        offersTools || isAbortCostly,
		IsAbortCostly:    isAbortCostly,
		History:          attempt.StallHistory,
		Evidence:         attempt.Evidence,
		IsReadSuspended:  attempt.isReadSuspended,
		Abort:            abort,
	}
	pool.stalls.AddFirstPrefillSample(smallPromptTokenCount, attempt.DescribedPrefill)
	return pool.stalls.AddStream(supervised)
}

// maxTokensPerChunk bounds the timeout that a client's stream_interval can cause.
const maxTokensPerChunk = 4096

// countTokensPerChunk returns the stream_interval that the attempt sends, or 0. The client's replaces the pool's.
func (pool *Pool) countTokensPerChunk(attempt *Attempt) int {
	if requested := openai.GetParameter(attempt.Spec.Body, "stream_interval"); requested.Exists() {
		return int(min(requested.Int(), maxTokensPerChunk))
	}
	if attempt.isLong() {
		return pool.options.StreamInterval
	}
	return 0
}

// finishedReplyPattern excludes the null of an opening event, which a proxy may send for a request that is still queued.
var finishedReplyPattern = regexp.MustCompile(`"finish_reason"\s*:\s*"(length|stop)"`)

// generateToken uses the silent stream's endpoint, because a base model has no chat template.
func (pool *Pool) generateToken(ctx context.Context, server string, isChat bool) error {
	return pool.generateTokens(ctx, server, isChat, 1, tokenTimeout)
}

func (pool *Pool) generateTokens(ctx context.Context, server string, isChat bool, tokenCount int, timeout time.Duration) error {
	if pool.options.ForwardedEndpoint.IsForwarded() {
		return pool.checkForwarding(ctx, server, timeout)
	}
	text := `"Hi"`
	if tokenCount > 1 {
		text = `"Count from 1 to 100: 1, 2,"`
	}
	endpoint, prompt := request.Endpoint_COMPLETIONS, `"prompt":`+text
	if isChat {
		endpoint, prompt = request.Endpoint_CHAT, `"messages":[{"role":"user","content":`+text+`}]`
	}
	body := fmt.Appendf(nil, `{"model":%s,%s,"max_tokens":%d,"stream":true}`, jsonwrite.Quote(pool.options.Model), prompt, tokenCount)
	events, err := pool.fetchBody(ctx, server, pool.buildHTTPRequest(Attempt{Spec: &request.Spec{Endpoint: endpoint}}, body), timeout)
	if err == nil && !finishedReplyPattern.Match(events) { // The connection broke, or the stream holds an error.
		return fmt.Errorf("server %s: the reply with max_tokens=%d has no finish_reason of length or stop", server, tokenCount)
	}
	return err
}
