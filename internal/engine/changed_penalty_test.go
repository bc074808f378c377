package engine

import (
	"errors"
	"sync/atomic"
	"testing"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestRemovedDefaultPenaltyAllowsPreemption(t *testing.T) {
	var isRemoved atomic.Bool
	pool, _, server := startSampledPool(t, adapter.SGLang, func(_ int, isNeutral bool) (float64, float64) {
		if isNeutral || isRemoved.Load() {
			return 0, -100
		}
		return 0, -99.8
	})
	state := newChatRequest(t, "")
	testutil.ExpectEqual(t, "can preempt with the penalty", false, pool.CanPreempt(state.Spec))
	isRemoved.Store(true)
	pool.ReportServerDown(server.URL)
	attempt := Attempt{ID: request.ID{1}, Number: 1, Server: server.URL, Spec: state.Spec}
	requireSuccess(t, pool.GenerateIsolated(t.Context(), attempt, state))
	var violation error
	if !pool.CanPreempt(state.Spec) {
		violation = errors.New("expected preemption after the only server has restarted without its penalty")
	}
	testutil.ExpectKnownBug(t, violation)
}
