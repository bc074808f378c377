// Package deferral lets a callee tell all of its callers that its answer is deferred, as that of a submission which
// waits for a slot. They then extend their timeouts, and release what they hold for the callee's CPU time.
package deferral

import (
	"context"
	"sync/atomic"
	"time"
)

type observerKey struct{}

// observedContext calls observe for the first Report.
type observedContext struct {
	context.Context
	observe     func(time.Duration)
	hasObserved atomic.Bool
}

func (ctx *observedContext) Value(key any) any {
	if key == (observerKey{}) {
		return ctx
	}
	return ctx.Context.Value(key)
}

// WithObserver returns a context that passes its first Report to observe. That may happen on any goroutine,
// and observe must not block.
func WithObserver(parent context.Context, observe func(maxDelay time.Duration)) context.Context {
	return &observedContext{Context: parent, observe: observe}
}

// Report tells the observers of ctx and of its ancestors that the answer is up to maxDelay later than usual.
func Report(ctx context.Context, maxDelay time.Duration) {
	if observed, exists := ctx.Value(observerKey{}).(*observedContext); exists {
		if !observed.hasObserved.Swap(true) {
			observed.observe(maxDelay)
		}
		Report(observed.Context, maxDelay)
	}
}

// WithTimeout is context.WithTimeout, except that the first Report restarts the timeout after its delay.
// The context has no deadline of its own, and context.Cause returns context.DeadlineExceeded after the timeout.
func WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	extend := func(maxDelay time.Duration) {
		if timer.Stop() {
			timer.Reset(maxDelay + timeout)
		}
	}
	return WithObserver(ctx, extend), func() {
		timer.Stop()
		cancel(context.Canceled)
	}
}
