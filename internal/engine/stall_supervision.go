package engine

import (
	"context"

	"lengthwise/internal/engine/stall"
)

// smallPromptTokenCount is about the size of the probe's prompt. Replicas share their prefill estimate for it.
const smallPromptTokenCount = 32

// superviseAttempt starts stall detection. mayBuffer is set if the engine may generate without sending.
func (pool *Pool) superviseAttempt(attempt *Attempt, mayBuffer bool, abort context.CancelCauseFunc) *stall.Stream {
	supervised := stall.Attempt{
		Server:           attempt.Server,
		PromptTokenCount: int(attempt.Spec.PromptTokenCount) + attempt.TokenCount,
		HasOutput:        len(attempt.Output) > 0,
		RemainingWait:    attempt.RemainingWait,
		AlternativeCount: max(0, len(*pool.servers.Load())-1),
		IsLast:           attempt.IsLast,
		MayBuffer:        mayBuffer,
		History:          attempt.StallHistory,
		Evidence:         attempt.Evidence,
		IsReadSuspended:  attempt.isReadSuspended,
		Abort:            abort,
	}
	if attempt.isProbe() { // Aborting a probe costs nothing.
		supervised.FirstTokenTimeout = attempt.RemainingWait
		supervised.PromptTokenCount = max(supervised.PromptTokenCount, smallPromptTokenCount)
	}
	return pool.stalls.AddStream(supervised)
}
