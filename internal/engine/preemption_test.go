package engine

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestPreemptionCommitsTokensThatAreStillInSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := make(pacedServer, 1)
		pool, state := startVirtualPool(t, Options{}, server), newChatRequest(t, "")
		pool.SetCoalescing(MaxCoalescingInterval)
		server <- pace{tokenCount: 1000, prefill: 2 * time.Millisecond, interval: 2 * time.Millisecond}
		ctx, stop := context.WithTimeout(t.Context(), 1191*time.Millisecond)
		defer stop()
		state.Server = virtualServer
		requireReason(t, request.StopReason_PREEMPTED, pool.Generate(ctx, state.Attempt, state))
		testutil.ExpectEqual(t, "committed tokens", 595, state.TokenCount)
	})
}
