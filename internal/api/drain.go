package api

import (
	"context"
	"time"
)

const (
	// listenerGraceShare of shutdown_grace gives a load balancer time to notice the failed readiness check, and leaves
	// the last accepted call time to receive its request ID. Idle connections keep the listener open, up to
	// maxListenerDelay.
	listenerGraceShare = 0.5
	maxListenerDelay   = 5 * time.Second
	// ReplyGraceShare is the part of shutdown_grace in which replies may finish.
	ReplyGraceShare   = 0.9
	drainPollInterval = 10 * time.Millisecond
)

// Drain lets calls end by themselves, within the grace that began at startTime. Close aborts the streams that remain,
// which then resume elsewhere.
func (server *Server) Drain(startTime time.Time, grace time.Duration) {
	server.BeginDrain()
	listenerDelay := min(time.Duration(listenerGraceShare*float64(grace)), maxListenerDelay)
	for server.GetStatus().ConnectionCount > 0 && time.Since(startTime) < listenerDelay {
		time.Sleep(drainPollInterval)
	}
	ctx, cancel := context.WithDeadline(context.Background(), startTime.Add(time.Duration(ReplyGraceShare*float64(grace))))
	defer cancel()
	server.StopAccepting(ctx)
}
