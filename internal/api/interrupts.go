package api

import (
	"context"
	"time"
)

// interruptSource merges a call's keep-alive ticks and its cancellation into one
// channel. A timer channel in a select would update the timer heap for every token.
type interruptSource struct {
	signals      chan struct{}
	ctx          context.Context
	tickInterval time.Duration
	timer        *time.Timer
	stopWatching func() bool
}

func (call *call) startInterrupts() *interruptSource {
	source := &interruptSource{signals: make(chan struct{}, 1), ctx: call.request.Context(), tickInterval: call.server.options.KeepAliveInterval / 2}
	source.timer = time.AfterFunc(source.tickInterval, source.sendSignal)
	source.stopWatching = context.AfterFunc(source.ctx, source.sendSignal)
	return source
}

func (source *interruptSource) sendSignal() {
	select {
	case source.signals <- struct{}{}:
	default:
	}
}

// scheduleTick must follow each received signal. It returns false if the call was cancelled.
func (source *interruptSource) scheduleTick() bool {
	source.timer.Reset(source.tickInterval)
	return source.ctx.Err() == nil
}

func (source *interruptSource) stop() {
	source.timer.Stop()
	source.stopWatching()
}
