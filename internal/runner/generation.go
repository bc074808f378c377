package runner

import (
	"cmp"
	"context"
	"errors"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/engine"
	"lengthwise/internal/engine/health"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/request"
)

// crashCheckTimeout bounds the delay that End.has_server_crashed adds to a failure. A crashed engine refuses at once.
const crashCheckTimeout = 250 * time.Millisecond

var errUnhealthy = errors.New("the server failed its health check")

// generate runs the attempt on its server, and returns once the connection is closed.
func (attempt *attempt) generate(ctx context.Context) *End {
	start := attempt.job.start
	history := start.History
	stalls := stall.NewHistory(
		int(history.GetPrefillStallCount()), history.GetPrefillStallServers(), int(history.GetDecodeStallCount()))
	attempt.stalls = stalls
	// Without a history, an earlier leader may have run an attempt.
	cache := &engine.PromptCache{WasPromptRead: history.GetWasPromptRead() || history == nil && attempt.number > 1}
	if history != nil {
		cache.TokenCount = history.CachedTokenCount
	}
	models := &modelCheck{attempt: attempt}
	outcome := attempt.runGeneration(ctx, stalls, cache, models.getFunc())
	end := convertOutcome(&outcome)
	models.completeEnd(end)
	prefillStallCount, prefillStallServers, decodeStallCount := stalls.GetStalls()
	end.History = &History{
		PromptTokenCount:  cmp.Or(history.GetPromptTokenCount(), outcome.PromptTokenCount),
		PrefillStallCount: uint32(prefillStallCount), PrefillStallServers: prefillStallServers,
		DecodeStallCount: uint32(decodeStallCount),
		WasPromptRead:    cache.WasPromptRead, CachedTokenCount: cache.TokenCount,
	}
	end.HasServerCrashed = end.Reason == request.StopReason_SERVER_FAILED && !end.IsUnreached && end.Rejection == nil &&
		!errors.Is(outcome.Err, stall.ErrStalled) && attempt.needsCrashCheck() && attempt.isHealthCheckRefused(ctx)
	return end
}

// needsCrashCheck reports whether a crash would count differently from another failure: before any output, or
// after new tokens, which could otherwise reset the count of earlier failures.
func (attempt *attempt) needsCrashCheck() bool {
	if !attempt.hasOutput() {
		return true
	}
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	start := attempt.job.start
	return start.NeedsHealthCheck && start.FailureResetTokenCount > 0 &&
		attempt.output.getEnd().tokenCount > start.TokenCount
}

func (attempt *attempt) runGeneration(
	ctx context.Context, stalls *stall.History, cache *engine.PromptCache, checkModel func(string) error,
) engine.Outcome {
	if attempt.waitForLeader(ctx); ctx.Err() != nil { // This keeps the usual round trip out of the measured prefill.
		return engine.Outcome{Reason: request.StopReason_PREEMPTED, Unreached: true}
	}
	if descriptors := attempt.runner.options.Descriptors; descriptors != nil {
		if descriptors.Acquire(ctx) != nil {
			return engine.Outcome{Reason: request.StopReason_PREEMPTED, Unreached: true}
		}
		defer descriptors.Release()
	}
	start := attempt.job.start
	// A reverse proxy answers alike for an engine that was down and for one that the request has crashed.
	if start.NeedsHealthCheck && attempt.isHealthCheckRefused(ctx) {
		return engine.Outcome{Reason: request.StopReason_SERVER_FAILED, Err: errUnhealthy, Unreached: true}
	}
	return attempt.job.pool.GenerateIsolated(ctx, engine.Attempt{
		ID:               attempt.id,
		Number:           int(attempt.number),
		Server:           start.Target.Server,
		Profile:          attempt.profile,
		TokenLimit:       start.TokenLimit.Decode(),
		DescribedPrefill: time.Duration(start.DescribedPrefillNanoseconds),
		Spec:             start.Spec,
		Output:           start.Output,
		TokenCount:       int(start.TokenCount),
		MaxAttemptCount:  int(start.MaxAttemptCount),
		IsLast:           start.IsLast,
		RemainingWait:    time.Duration(start.RemainingWaitNanoseconds),
		AlternativeCount: int(start.AlternativeCount),
		StallHistory:     stalls,
		Evidence:         attempt,
		PromptTokenCount: start.History.GetPromptTokenCount(),
		PromptCache:      cache,
		IsReadSuspended:  attempt.isReadSuspended,
		GetBatchInterval: func() time.Duration { return attempt.source.Load().getBatchInterval() },
		WaitForLeader:    attempt.waitForLeader,
		CheckModel:       checkModel,
		Preemption:       &attempt.preemption,
		HeldByteCount:    &attempt.withheld.ByteCount,
	}, attempt)
}

func convertOutcome(outcome *engine.Outcome) *End {
	if outcome.IsRejected {
		rejection := outcome.Result.Failure
		return &End{
			Reason: request.StopReason_SERVER_FAILED, Error: rejection.Message,
			Rejection: rejection, IsMisconfigured: outcome.IsMisconfigured,
		}
	}
	end := &End{
		Reason: outcome.Reason, Result: outcome.Result,
		FinalEvents: outcome.FinalOutput, FinalTokenCount: uint32(outcome.FinalTokenCount),
		IsUnreached: outcome.Unreached, CannotContinue: outcome.CannotContinue, IsInterrupted: outcome.Interrupted,
		IsContextFull: outcome.IsContextFull, IsContextChecked: true, TokenLimit: EncodeTokenLimit(outcome.TokenLimit),
		IsRelocated:    errors.Is(outcome.Err, stall.ErrRelocated),
		IsUnresponsive: errors.Is(outcome.Err, stall.ErrUnresponsive),
	}
	if outcome.Err != nil {
		end.Error = outcome.Err.Error()
	}
	return end
}

// isHealthCheckRefused excludes a check without an answer, which a partition or a long prefill also causes.
func (attempt *attempt) isHealthCheckRefused(ctx context.Context) bool {
	ctx, cancel := timing.WithScheduledTimeout(ctx, crashCheckTimeout)
	defer cancel()
	err := attempt.job.pool.GetChecker().CheckHealth(ctx, attempt.job.start.Target.Server, "")
	return err != nil && !errors.Is(err, health.ErrUnreachable) && !errors.Is(err, health.ErrUnanswered)
}

// hasOutput reports whether this attempt has generated anything.
func (attempt *attempt) hasOutput() bool {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	return attempt.output.getEnd().byteOffset > uint64(len(attempt.job.start.Output)) ||
		attempt.state.withheldTokenCount > 0
}
