package engine

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/engine/stall"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

const virtualServer = "http://server:80"

// startVirtualPool serves handler at virtualServer, on an in-memory network inside a synctest bubble.
func startVirtualPool(t *testing.T, options testOptions, handler http.Handler) *testPool {
	network := memnet.New(memnet.Options{})
	listener, err := network.Listen(strings.TrimPrefix(virtualServer, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	options.Dial = network.NewDialer("gateway")
	return newTestPool(t, options)
}

// pace gives the delay before each of tokenCount tokens. From changeIndex on, if positive, it is changedInterval.
type pace struct {
	tokenCount        int
	prefill, interval time.Duration
	changeIndex       int
	changedInterval   time.Duration
}

var referencePace = pace{tokenCount: 50, prefill: 130 * time.Millisecond, interval: 30 * time.Millisecond}

func (pace pace) changeInterval(index int, interval time.Duration) pace {
	pace.changeIndex, pace.changedInterval = index, interval
	return pace
}

// pacedServer takes the pace of each request from its channel.
type pacedServer chan pace

func (server pacedServer) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	_, _ = io.Copy(io.Discard, httpRequest.Body)
	pace := <-server
	writeAndFlush(writer, roleEvent)
	delay := pace.prefill
	for index := range pace.tokenCount {
		if index > 0 && index == pace.changeIndex {
			delay, pace.interval = pace.changedInterval, pace.changedInterval
		}
		for due := time.Now().Add(delay); time.Now().Before(due); {
			select {
			case <-time.After(min(time.Second, time.Until(due))):
				writeAndFlush(writer, ": ping\n\n")
			case <-httpRequest.Context().Done():
				return
			}
		}
		writeAndFlush(writer, encodeTokens(fmt.Sprintf(" w%d", index)))
		delay = pace.interval
	}
	writeAndFlush(writer, ending)
}

// startPacedPool returns a pool and a function that runs one attempt at a given pace.
// A warm pool has observed replies at referencePace.
func startPacedPool(t *testing.T, options testOptions, warm bool) (*testPool, func(*testRequest, pace) Outcome) {
	server := make(pacedServer, 1)
	pool := startVirtualPool(t, options, server)
	runAtPace := func(state *testRequest, pace pace) Outcome {
		state.AlternativeCount = max(1, state.AlternativeCount)
		server <- pace
		return state.runAttempt(t, pool, virtualServer)
	}
	for index := 0; warm && index < 32; index++ {
		requireSuccess(t, runAtPace(newChatRequest(t, ""), referencePace))
	}
	return pool, runAtPace
}

func TestStallIsDetectedInTime(t *testing.T) {
	testCases := []struct {
		name, fields string
		options      testOptions
		warm         bool
		pace         pace
		limit        time.Duration
	}{
		{name: "hang", warm: true, pace: referencePace.changeInterval(2, time.Hour), limit: 2400 * time.Millisecond},
		{name: "hang in the pool's first request", pace: referencePace.changeInterval(2, time.Hour), limit: 2400 * time.Millisecond},
		{name: "hang before the first token", warm: true, pace: pace{tokenCount: 1, prefill: time.Hour}, limit: 2200 * time.Millisecond},
		{name: "configured stall timeout", options: testOptions{StallTimeout: time.Second / 2}, pace: referencePace.changeInterval(2, time.Hour), limit: time.Second},
		{name: "configured first token timeout", options: testOptions{FirstTokenTimeout: time.Second / 2}, pace: pace{tokenCount: 1, prefill: time.Hour}, limit: time.Second},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool, runAtPace := startPacedPool(t, testCase.options, testCase.warm)
				startTime := time.Now()
				outcome := runAtPace(newChatRequest(t, testCase.fields), testCase.pace)
				if elapsed := time.Since(startTime); !errors.Is(outcome.Err, stall.ErrStalled) || elapsed > testCase.limit {
					t.Errorf("expected ErrStalled within %s, actual %v after %s", testCase.limit, outcome.Err, elapsed)
				}
				t.Logf("after %s: %v", time.Since(startTime), outcome.Err)
				testutil.ExpectEqual(t, "stall count", 1, pool.GetStatus().StallCount)
			})
		})
	}
}
