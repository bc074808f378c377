package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// continueReply runs an attempt from committed output, on a server that is first identified and verified.
func (pool *Pool) continueReply(ctx context.Context, attempt Attempt, plan attemptPlan, sink Sink) Outcome {
	spec := attempt.Spec
	plan.prefix.TokenCount = attempt.TokenCount
	plan.prefix.Text, plan.prefix.Reasoning = openai.ExtractChannels(attempt.Output)
	hasReasoning := plan.prefix.Reasoning != ""
	plan.adapter = pool.identifyServer(ctx, attempt.Server)
	// Identifying the server can show that the pool mixes engines, which changes the policy.
	if plan.policy = pool.getCutPolicy(spec, hasReasoning); !plan.policy.allowsPrefix(&plan.prefix) {
		if !plan.policy.continuesText && pool.CanResume(spec, attempt.Output) { // Only a grammar depends on the engine.
			err := fmt.Errorf("%w: the engine is unknown", httpstream.ErrUnreached)
			return attributeFailure(ctx, attempt.Server, newFailedOutcome(err))
		}
		return newUnsupportedOutcome()
	}
	limits, err := pool.resolveTokenLimits(ctx, &attempt, plan)
	if err == nil {
		err = pool.recountPrefix(ctx, &attempt, &plan)
	}
	if err != nil {
		return attributeFailure(ctx, attempt.Server, pool.classifyError(&attempt, err, false))
	}
	attempt.Spec = plan.adapter.ApplyTokenLimits(spec, limits, attempt.TokenCount)
	if limit := plan.adapter.GetTokenLimit(attempt.Spec); limit > 0 && attempt.TokenCount >= limit {
		return newLengthOutcome(&attempt)
	}
	if spec.Endpoint != request.Endpoint_CHAT { // No template is involved.
		return pool.runContinuation(ctx, attempt, plan, sink)
	}
	// Without prompt sizes, nothing in the continuation would show that another engine now starts a new turn.
	needsProbe := pool.options.Continuation == ContinuationAuto && !plan.adapter.CountsTokens && attempt.PromptTokenCount == 0
	profile, failure := pool.prober.verifyServer(ctx, attempt.Server, hasReasoning, needsProbe)
	switch mode := profile.getMode(hasReasoning); {
	case failure.Reason != request.StopReason_NOT_STOPPED:
		return failure
	case mode == ContinuationNone:
		return pool.requeueContinuation(attempt.Server, hasReasoning)
	case mode == ContinuationAuto:
		plan.prefix.Encoding = plan.adapter.Encodings[0]
		if poolProfile := pool.prober.getProfile(); poolProfile.continuesReasoning() {
			plan.prefix.Encoding = adapter.Encoding(poolProfile.Reasoning)
		}
		return pool.runGuardedContinuation(ctx, attempt, plan, sink)
	default:
		plan.prefix.Encoding = adapter.Encoding(profile.Reasoning)
		return pool.runVerifiedContinuation(ctx, attempt, plan, sink)
	}
}

// runVerifiedContinuation probes the server again if its continuation looks like a new turn. It may have been replaced.
func (pool *Pool) runVerifiedContinuation(ctx context.Context, attempt Attempt, plan attemptPlan, sink Sink) Outcome {
	if pool.options.Continuation != ContinuationAuto || plan.hasRepeatedProbe {
		return pool.runCheckedContinuation(ctx, attempt, plan, sink)
	}
	plan.checksPromptSize = attempt.PromptTokenCount > 0
	guard := newOpeningGuard(sink, attempt.Output)
	outcome := guard.endAttempt(pool.runCheckedContinuation(ctx, attempt, plan, guard))
	if !guard.hasRestarted && !errors.Is(outcome.Err, errPossibleRestart) {
		return outcome
	}
	if !pool.waitForSlotRelease(ctx) {
		return Outcome{Reason: request.StopReason_PREEMPTED}
	}
	pool.records.forgetServer(attempt.Server)
	plan.startChecks, plan.hasRepeatedProbe = startChecks{}, true
	return pool.continueReply(ctx, attempt, plan, sink)
}

// runContinuation ends a reply that has filled the context as the server would have. A token limit that
// no longer fits, because the prefix was encoded in more tokens, is first replaced by the end of the context.
func (pool *Pool) runContinuation(ctx context.Context, attempt Attempt, plan attemptPlan, sink Sink) Outcome {
	outcome := pool.runAttempt(ctx, attempt, plan, sink)
	switch {
	case errors.Is(outcome.Err, errContinuationRejected):
		pool.records.forgetServer(attempt.Server)
	case !errors.Is(outcome.Err, errContextExceeded):
	case plan.adapter.GetTokenLimit(attempt.Spec) > 0 && !plan.ignoresTokenLimit:
		plan.ignoresTokenLimit = true
		return pool.runContinuation(ctx, attempt, plan, sink)
	default:
		outcome = newLengthOutcome(&attempt)
		outcome.IsContextFull = true
	}
	return outcome
}

// runGuardedContinuation continues a reply on a server that no probe could verify.
func (pool *Pool) runGuardedContinuation(ctx context.Context, attempt Attempt, plan attemptPlan, sink Sink) Outcome {
	guard := &restartGuard{Sink: sink, committed: attempt.Output}
	outcome := guard.endAttempt(pool.runCheckedContinuation(ctx, attempt, plan, guard))
	if guard.hasRestarted {
		hasReasoning := plan.prefix.Reasoning != ""
		pool.prober.recordRestart(attempt.Server, hasReasoning)
		outcome = pool.requeueContinuation(attempt.Server, hasReasoning)
		outcome.Interrupted = true
	}
	return outcome
}

// requeueContinuation returns the request to the queue if another server may continue it.
func (pool *Pool) requeueContinuation(server string, hasReasoning bool) Outcome {
	mayContinue := func(profile Profile) bool { return profile.getMode(hasReasoning) != ContinuationNone }
	if pool.CanContinueOn(server) || !pool.CanContinue() || !pool.records.hasServer(mayContinue) {
		return newUnsupportedOutcome()
	}
	err := fmt.Errorf("server %s cannot continue a reply", server)
	return Outcome{Reason: request.StopReason_SERVER_BUSY, CannotContinue: true, Err: err}
}

func newUnsupportedOutcome() Outcome {
	return newFinishedOutcome(&request.Result{Failure: openai.NewContinuationUnsupportedFailure()})
}

func newLengthOutcome(attempt *Attempt) Outcome {
	return newFinishedOutcome(&request.Result{FinishReason: "length", Usage: &request.Usage{
		PromptTokenCount:     cmp.Or(attempt.PromptTokenCount, attempt.Spec.PromptTokenCount),
		CompletionTokenCount: uint32(attempt.TokenCount),
	}})
}
