package engine

import (
	"context"

	"lengthwise/internal/base/panics"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// GenerateIsolated is Generate, except that a panic outside sink becomes the request's terminal failure.
func (pool *Pool) GenerateIsolated(ctx context.Context, attempt Attempt, sink Sink) (outcome Outcome) {
	err := panics.Catch(func() { outcome = pool.Generate(ctx, attempt, sink) })
	if err != nil {
		pool.options.Logger.Error("an attempt panicked", "id", attempt.ID, "error", err)
		outcome = newFinishedOutcome(&request.Result{Failure: openai.NewInternalFailure()})
		outcome.Interrupted = true
	}
	return outcome
}
