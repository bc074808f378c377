package timing

import (
	"context"
	"errors"
	"runtime"
	"time"
)

// schedulingRoundCount exceeds the wake-ups of a call on a new connection with TLS.
const schedulingRoundCount = 20

// WithScheduledTimeout is context.WithTimeout for a call whose expiry counts as evidence against another process.
// The timeout consists of schedulingRoundCount intervals, each of which ends with a pass through the run queue. So the
// time for which this process is stopped, or lets its runnable goroutines wait, extends it. It sets no deadline.
func WithScheduledTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	interval := timeout / schedulingRoundCount
	timer := time.AfterFunc(timeout-(schedulingRoundCount-1)*interval, func() {
		for range schedulingRoundCount - 1 {
			if runtime.Gosched(); !Sleep(ctx, interval) {
				return
			}
		}
		runtime.Gosched()
		cancel(context.DeadlineExceeded)
	})
	return scheduledContext{ctx}, func() {
		timer.Stop()
		cancel(nil)
	}
}

type scheduledContext struct{ context.Context }

// Err tells an expiry from a cancellation, as the contexts of context.WithTimeout do.
func (ctx scheduledContext) Err() error {
	err := ctx.Context.Err()
	if err != nil && errors.Is(context.Cause(ctx.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}
