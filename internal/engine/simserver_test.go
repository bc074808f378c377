package engine

import (
	"fmt"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

func newSimulatedServer(t *testing.T, options simserver.Options) *simserver.Server {
	server, err := simserver.New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	return server
}

func serveSimulatedServer(t *testing.T, options simserver.Options) string {
	options.TimeScale = 100
	server := httptest.NewServer(newSimulatedServer(t, options))
	t.Cleanup(server.Close)
	return server.URL
}

func newSimulatedRequest(t *testing.T, reply simtext.Reply) *testRequest {
	return newChatRequest(t, string(reply.AppendField([]byte(","))))
}

// completeAndVerify runs attempts until one finishes, and verifies the text and its token count.
func (state *testRequest) completeAndVerify(t *testing.T, pool *testPool, server string, reply simtext.Reply) {
	var outcome Outcome
	for outcome.Result == nil && state.Number <= reply.TokenCount {
		outcome = state.runAttempt(t, pool, server)
	}
	verifier := simtext.NewVerifier(reply)
	testutil.ExpectEqual(t, "verification error", nil, verifier.AppendString(state.getText()))
	testutil.ExpectEqual(t, "verified tokens", reply.TokenCount, verifier.GetTokenCount())
	testutil.ExpectEqual(t, "completion tokens", reply.TokenCount, int(outcome.Result.GetUsage().GetCompletionTokenCount()))
}

func TestNonDeterministicReplySurvivesEveryCut(t *testing.T) {
	for name, quirks := range map[string]simserver.Quirks{
		"plain":                    {},
		"merged chunks":            {RequireBothFlags: true, TrimPrefix: true, TokensPerChunk: 3},
		"trailing spaces":          {TrailingSpaces: true},
		"trailing spaces, trimmed": {TrailingSpaces: true, TrimPrefix: true},
	} {
		for _, mode := range simserver.ListCutModes() {
			t.Run(fmt.Sprintf("%s/%s", name, mode), func(t *testing.T) {
				server := serveSimulatedServer(t, simserver.Options{Quirks: quirks, Faults: simserver.Faults{CutAfterTokenCount: 16, CutMode: mode}})
				reply := simtext.Reply{Nonce: 1, TokenCount: 60}
				state := newSimulatedRequest(t, reply)
				state.completeAndVerify(t, newTestPool(t, testOptions{}), server, reply)
				testutil.ExpectEqual(t, "at least 3 failed attempts", true, state.FailureCount >= 3)
			})
		}
	}
}

// Streams move between a poll loop and their own goroutine at every change of coalescing, and when the pool closes.
func TestConcurrentStreamsSurviveReadModeChanges(t *testing.T) {
	const concurrentCount = 32
	server, pool := serveSimulatedServer(t, simserver.Options{SlotCount: concurrentCount}), newTestPool(t, testOptions{})
	var streams sync.WaitGroup
	for index := range concurrentCount {
		reply := simtext.Reply{Nonce: uint64(index), TokenCount: 3 * EarlyTokenCount}
		state := newSimulatedRequest(t, reply)
		state.GetBatchInterval = func() time.Duration { return time.Duration(len(state.appendTimes)/4%2) * MinBatchInterval }
		closePool := sync.OnceFunc(func() { streams.Go(pool.Close) })
		state.onAppend = func() bool {
			if state.TokenCount > reply.TokenCount-50 {
				closePool()
			}
			return len(state.appendTimes)%100 != 0
		}
		streams.Go(func() { state.completeAndVerify(t, pool, server, reply) })
	}
	streams.Wait()
}
