package engine

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestPreemptionCommitsTokensThatAreStillInSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := make(pacedServer, 1)
		pool, state := startVirtualPool(t, testOptions{}, server), newChatRequest(t, "")
		state.setBatchInterval(MaxBatchInterval)
		server <- pace{tokenCount: 1000, prefill: 2 * time.Millisecond, interval: 2 * time.Millisecond}
		ctx, stop := context.WithTimeout(t.Context(), 1191*time.Millisecond)
		defer stop()
		state.Server = virtualServer
		requireReason(t, request.StopReason_PREEMPTED, pool.Generate(ctx, state.Attempt, state))
		testutil.ExpectEqual(t, "committed tokens", 595, state.TokenCount)
	})
}

func TestDuePreemptionEndsSuspendedStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := make(pacedServer, 1)
		pool, state := startVirtualPool(t, testOptions{}, server), newChatRequest(t, `,"tools":[{"type":"function"}]`)
		server <- referencePace
		var isSuspended atomic.Bool
		state.Preemption, state.IsReadSuspended = new(Preemption), isSuspended.Load
		state.onAppend = func() bool { isSuspended.Store(true); return true }
		time.AfterFunc(time.Second, func() {
			testutil.ExpectEqual(t, "may cancel at once", false, state.Preemption.Request())
		})
		time.AfterFunc(time.Minute, func() { isSuspended.Store(false) })
		startTime := time.Now()
		requireReason(t, request.StopReason_PREEMPTED, state.runAttempt(t, pool, virtualServer))
		testutil.ExpectInRange(t, "duration", time.Second, 2*time.Second, time.Since(startTime))
	})
}
