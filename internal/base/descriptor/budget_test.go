package descriptor

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestLimitsFollowProcessLimit(t *testing.T) {
	for limit, expected := range map[int][2]int{1024: {313, 64}, 20_000: {11_250, 1250}, maxLimit: {50_000, 8192}} {
		budget := NewBudget(limit)
		if actual := [2]int{budget.GetClientLimit(), budget.GetIdleLimit()}; actual != expected {
			t.Errorf("client and idle limits for limit=%d: expected %v, actual %v", limit, expected, actual)
		}
	}
}

func TestAcceptedRequestsGetLastDescriptors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, clientCount, generationCount := NewBudget(1024), 0, 0
		for budget.TryAcquire() {
			clientCount++
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for budget.Acquire(ctx) == nil {
			generationCount++
		}
		if clientCount != 420 || generationCount != 28 {
			t.Errorf("expected 420 clients and 28 generations, actual %d and %d", clientCount, generationCount)
		}
		budget.Release()
		if budget.TryAcquire() || budget.Acquire(t.Context()) != nil {
			t.Error("expected a released descriptor to go to a generation, not to a client")
		}
	})
}
