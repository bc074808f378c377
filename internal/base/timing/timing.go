// Package timing provides sleeps, timeouts and periodic loops that end with a context.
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

// alignment is the grid of periodic calls. Waking an idle process costs more than most steps, so they share the wake-up.
const alignment = 100 * time.Millisecond

// GetTimeUntilAligned returns the time from now until the next wake-up that the periodic calls share.
func GetTimeUntilAligned(now time.Time) time.Duration {
	return now.Truncate(alignment).Add(alignment).Sub(now)
}

// RunPeriodically calls step once per interval until ctx ends. Calls that a slow step misses are dropped.
// The first call is early by up to 100 ms, so that the calls of all loops coincide.
func RunPeriodically(ctx context.Context, interval time.Duration, step func()) {
	next := time.Now().Add(interval)
	next = next.Add(next.Truncate(min(interval, alignment)).Sub(next)) // Add keeps the monotonic reading.
	timer := time.NewTimer(time.Until(next))
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		step()
		next = next.Add(time.Since(next).Truncate(interval) + interval)
		timer.Reset(time.Until(next))
	}
}

// RunNowAndPeriodically calls step once before RunPeriodically.
func RunNowAndPeriodically(ctx context.Context, interval time.Duration, step func()) {
	step()
	RunPeriodically(ctx, interval, step)
}
