package timing

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestScheduledTimeoutOfIdleProcessIsExact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Second + 7
		startTime := time.Now()
		ctx, cancel := WithScheduledTimeout(t.Context(), timeout)
		defer cancel()
		if <-ctx.Done(); time.Since(startTime) != timeout || !errors.Is(ctx.Err(), context.DeadlineExceeded) {
			t.Errorf("ended after %s with %v, expected %s and an exceeded deadline", time.Since(startTime), ctx.Err(), timeout)
		}
		ctx, cancel = WithScheduledTimeout(t.Context(), timeout)
		if cancel(); !errors.Is(ctx.Err(), context.Canceled) {
			t.Errorf("error after cancel=%v, expected %v", ctx.Err(), context.Canceled)
		}
	})
}

// Each step of the call keeps the only processor for longer than the whole timeout.
func TestScheduledTimeoutOutlastsTheStepsOfAStarvedCall(t *testing.T) {
	const timeout, stepCount = 100 * time.Microsecond, 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := WithScheduledTimeout(t.Context(), timeout)
	defer cancel()
	for range stepCount {
		for startTime := time.Now(); time.Since(startTime) < 2*timeout; {
			continue
		}
		runtime.Gosched()
	}
	if ctx.Err() != nil {
		t.Errorf("expired within %d passes through the run queue, expected %d", stepCount, schedulingRoundCount)
	}
	<-ctx.Done()
}
