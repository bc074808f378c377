package engine

import (
	"time"

	"lengthwise/internal/engine/httpstream"
)

const (
	// EarlyTokenCount is the reply length up to which MaxEarlyBatchInterval applies instead of MaxBatchInterval.
	EarlyTokenCount = 256
	// Each interval leaves 50 ms of its target for the time between a client's chunks, 150 or 250 ms, to the
	// difference between two commits. No later stage holds tokens back. See journal/token-budget.md.
	MaxEarlyBatchInterval = 100 * time.Millisecond
	MaxBatchInterval      = 200 * time.Millisecond
	// StarvedBatchInterval gives up those targets, and the prompt delivery of a reply's end, so that a replica that has
	// lost much of its CPU time keeps its streams. See journal/overload-stalls.md.
	StarvedBatchInterval = 2 * MaxBatchInterval
	// MinBatchInterval is the shortest interval that usually covers several tokens. A shorter one has no effect.
	MinBatchInterval = 2 * httpstream.PollInterval
)

// GetPace implements httpstream.Consumer. The first token, and what follows the finish_reason, are read at once.
func (stream *stream) GetPace() httpstream.Pace {
	attempt := &stream.attempt
	pace := httpstream.Pace{
		IsUrgent: stream.tokenCount == 0 || stream.parser.isFinished(), IsOld: attempt.TokenCount > EarlyTokenCount,
		TokenCount: stream.tokenCount,
	}
	if stream.isPreemptionDue() { // It waits for one more token.
		return pace
	}
	pace.IsSuspended = attempt.isReadSuspended()
	if attempt.GetBatchInterval == nil || stream.parser.finishReason != "" {
		return pace
	}
	if interval := attempt.GetBatchInterval(); interval == StarvedBatchInterval {
		pace.BatchInterval, pace.IsOld = interval, true
	} else if interval >= MinBatchInterval {
		if pace.BatchInterval = min(interval, MaxBatchInterval); attempt.TokenCount+stream.tokenCount <= EarlyTokenCount {
			pace.BatchInterval = min(interval, MaxEarlyBatchInterval)
		}
	}
	return pace
}

func (attempt *Attempt) isReadSuspended() bool {
	return attempt.IsReadSuspended != nil && attempt.IsReadSuspended()
}
