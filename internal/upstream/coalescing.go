package upstream

import (
	"context"
	"time"
)

const (
	// CoalescingThreshold is the reply length in tokens past which SetCoalescing applies.
	CoalescingThreshold = 256
	// MaxCoalescingInterval bounds the argument of SetCoalescing.
	MaxCoalescingInterval = 250 * time.Millisecond

	// coalescingGranularity aligns the streams' timers, so that one thread wake-up serves many.
	coalescingGranularity = 10 * time.Millisecond
)

// getCoalescingInterval returns 0 for a short reply, an attempt's first token and the end of a reply.
func (stream *stream) getCoalescingInterval() time.Duration {
	if stream.tokenCount == 0 || stream.attempt.TokenCount+stream.tokenCount <= CoalescingThreshold || stream.parser.finishReason != "" {
		return 0
	}
	return time.Duration(stream.pool.coalescingInterval.Load())
}

// waitForCoalescing lets tokens accumulate in the socket, so that one read returns several.
func (stream *stream) waitForCoalescing(ctx context.Context, connection *connection) {
	interval := stream.getCoalescingInterval()
	if interval <= 0 || connection.hasBacklog() {
		return
	}
	connection.socket.suppressWakeups()
	if interval > coalescingGranularity {
		interval -= (time.Since(stream.pool.startTime) + interval) % coalescingGranularity
	}
	if stream.coalescingTimer == nil {
		stream.coalescingTimer = time.NewTimer(interval)
	} else {
		stream.coalescingTimer.Reset(interval)
	}
	select {
	case <-stream.coalescingTimer.C:
	case <-ctx.Done():
	}
}
