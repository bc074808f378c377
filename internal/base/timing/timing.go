// Package timing provides sleeps and periodic loops that end with a context. It starts no goroutines.
package timing

import (
	"context"
	"time"
)

// Sleep blocks for duration, if that is positive. It returns false, possibly earlier, if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// SleepUntil is Sleep with a deadline instead of a duration.
func SleepUntil(ctx context.Context, deadline time.Time) bool {
	return Sleep(ctx, time.Until(deadline))
}

// RunPeriodically calls step after each interval until ctx ends. Ticks that a slow step misses are dropped.
func RunPeriodically(ctx context.Context, interval time.Duration, step func()) {
	for ticks := time.Tick(interval); ; step() {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

// RunNowAndPeriodically calls step once before RunPeriodically.
func RunNowAndPeriodically(ctx context.Context, interval time.Duration, step func()) {
	step()
	RunPeriodically(ctx, interval, step)
}
