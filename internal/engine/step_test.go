package engine

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

func TestRequestsOfOneAttemptAreNumbered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attemptLog bytes.Buffer
		server := newSimulatedServer(t, simserver.Options{Quirks: simserver.Quirks{BuffersToolCalls: true}, Log: simserver.NewAttemptLog(&attemptLog)})
		pool := startVirtualPool(t, testOptions{Adapter: adapter.VLLM}, server)
		state := newSimulatedRequest(t, simtext.Reply{Nonce: 1, TokenCount: 12, CallTokenCount: 10})
		state.onAppend = func() bool { return state.TokenCount != 2 }
		requireReason(t, request.StopReason_PREEMPTED, state.runAttempt(t, pool, virtualServer))
		requireSuccess(t, state.runAttempt(t, pool, virtualServer))
		synctest.Wait()
		testutil.ExpectEqual(t, "Close", nil, server.Close())
		var steps []int
		err := simserver.ReadAttemptLog(&attemptLog, func(record simserver.AttemptRecord) {
			if record.AttemptNumber == 2 && record.OutputTokenCount > 0 {
				steps = append(steps, record.Step)
			}
		})
		testutil.ExpectEqual(t, "steps that generated tokens, and the error", "[0 1 2] <nil>", fmt.Sprint(steps, err))
	})
}
