package engine

import (
	"context"
	"errors"
	"fmt"

	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// continueReply runs an attempt from committed output.
func (pool *Pool) continueReply(ctx context.Context, attempt Attempt, plan attemptPlan, sink Sink) Outcome {
	if plan.rules.Decide(interruption.LocateOutput(attempt.Output, attempt.TokenCount, false)) == interruption.Fail {
		return newUnsupportedOutcome()
	}
	if err := pool.recountPrefix(ctx, &attempt, &plan); err != nil {
		return attributeFailure(ctx, attempt.Server, pool.classifyError(&attempt, err, false))
	}
	attempt.Spec = plan.adapter.ApplyTokenLimits(attempt.Spec, attempt.getTokenLimits(), attempt.TokenCount)
	switch limit := plan.adapter.GetTokenLimit(attempt.Spec); {
	case limit > 0 && attempt.TokenCount >= limit:
		return pool.endAtPrefix(ctx, &attempt, &plan)
	case attempt.Spec.Endpoint != request.Endpoint_CHAT: // No template is involved.
		return pool.runContinuation(ctx, attempt, plan, sink)
	case !attempt.Profile.IsProbed:
		return pool.runCheckedContinuation(ctx, attempt, plan, sink)
	default:
		return pool.runGuardedContinuation(ctx, attempt, plan, sink)
	}
}

// runGuardedContinuation probes the server again if its continuation looks like a new turn, because its engine may
// have been replaced without a visible outage. A correct continuation can look like that too.
func (pool *Pool) runGuardedContinuation(ctx context.Context, attempt Attempt, plan attemptPlan, sink Sink) Outcome {
	// Without prompt sizes, nothing in the continuation would show a new turn.
	if plan.adapter.CountsTokens || attempt.PromptTokenCount > 0 {
		guardedPlan, guard := plan, newRestartGuard(sink, attempt.Output)
		guardedPlan.checksPromptSize = attempt.PromptTokenCount > 0
		outcome := guard.endAttempt(pool.runCheckedContinuation(ctx, attempt, guardedPlan, guard))
		if !guard.hasRestarted && !errors.Is(outcome.Err, errPossibleRestart) {
			return outcome
		}
		if !pool.waitForSlotRelease(ctx) {
			return Outcome{Reason: request.StopReason_PREEMPTED}
		}
	}
	hasReasoning := plan.prefix.Reasoning != ""
	switch isExact, err := pool.prober.CheckContinuation(ctx, attempt.Server, attempt.Profile, hasReasoning); {
	case err != nil:
		return attributeFailure(ctx, attempt.Server, newFailedOutcome(err))
	case !isExact: // This counts toward max_attempts, because a new description may give the same profile.
		err = fmt.Errorf("server %s no longer continues replies as its profile says", attempt.Server)
		return Outcome{Reason: request.StopReason_SERVER_FAILED, CannotContinue: true, Err: err}
	default:
		return pool.runCheckedContinuation(ctx, attempt, plan, sink)
	}
}

// runContinuation ends a reply that has filled the context as the server would have. A token limit that
// no longer fits, because the prefix was encoded in more tokens, is first replaced by the end of the context.
func (pool *Pool) runContinuation(ctx context.Context, attempt Attempt, plan attemptPlan, sink Sink) Outcome {
	outcome := pool.runAttempt(ctx, attempt, plan, sink)
	switch {
	case !errors.Is(outcome.Err, errContextExceeded):
	case plan.adapter.GetTokenLimit(attempt.Spec) > 0 && !plan.ignoresTokenLimit:
		plan.ignoresTokenLimit = true
		return pool.runContinuation(ctx, attempt, plan, sink)
	case plan.adapter.ReservesContextEnd: // The uncut reply may have had a few more tokens.
		outcome = newGatewayErrorOutcome("server_lost",
			"The generation was interrupted too near the end of the server's context to be continued.")
	default:
		outcome = pool.endAtPrefix(ctx, &attempt, &plan)
		outcome.IsContextFull = true
	}
	return outcome
}

func newUnsupportedOutcome() Outcome {
	return newFinishedOutcome(&request.Result{Failure: openai.NewContinuationUnsupportedFailure()})
}
