package runner_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// No later connection reaches the sidecar before the Start does, so only its age shows that it is stale.
func TestStartThatItsLeaderHasGivenUpNeverReachesTheEngine(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		w.scriptFaults(connectionFault{stallDelay: time.Second, callStall: 3 * time.Second, reportStall: 3 * time.Second})
		a := w.startReplica("a")
		time.Sleep(time.Second)
		w.losesHandshakes.Store(true)
		abandoned := w.start(a, w.newStart(sidecarServer, 5, ""))
		abandoned.waitForEnd(request.StopReason_SERVER_FAILED, time.Second)
		abandoned.Release()
		time.Sleep(10 * time.Second)
		testutil.ExpectEqual(t, "starts that the sidecar has received", 1, w.sidecar.GetStatus().StartCount)
		testutil.ExpectEqual(t, "generations", 0, w.requestCount.Load())
		testutil.ExpectEqual(t, "running attempts", 0, w.sidecar.GetStatus().RunningCount)
	})
}

func TestStartOnIdleLinkIsConfirmedWhateverTheRoundTrip(t *testing.T) {
	for _, latency := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond} {
		runInWorld(t, func(t *testing.T, w *world) {
			w.scriptFaults(connectionFault{latency: latency})
			a := w.startReplica("a")
			time.Sleep(time.Minute)
			w.start(a, w.newStart(sidecarServer, 5, "")).expectWholeReply(5)
		})
	}
}

// expectNoGenerationAfterEnd returns whether the attempt reached the engine before its leader gave it up.
func (w *world) expectNoGenerationAfterEnd(abandoned *leader, earlierCount int64) (hasStarted bool) {
	w.t.Helper()
	abandoned.waitForEnd(request.StopReason_SERVER_FAILED, time.Minute)
	expectedCount := w.requestCount.Load()
	abandoned.Release()
	time.Sleep(10 * time.Second)
	testutil.ExpectEqual(w.t, "generations after the leader has given up", 0, w.requestCount.Load()-expectedCount)
	return expectedCount > earlierCount
}

// The calls take longer than the silence after which a leader gives up, while another reply keeps the reports flowing.
// Then the reports stop, at each stage of the confirmation.
func TestCongestedLinkStartsNoAttemptThatItsLeaderHasGivenUp(t *testing.T) {
	const callDelay = 1500 * time.Millisecond
	startCount := 0
	for silenceDelay := 250 * time.Millisecond; silenceDelay < 6*callDelay; silenceDelay += callDelay / 3 {
		runInWorld(t, func(t *testing.T, w *world) {
			var currentCallDelay, currentReportDelay atomic.Int64
			w.wrapConnection = func(runnerEnd net.Conn) net.Conn {
				return relayConnection(runnerEnd, 0,
					func() time.Duration { return time.Duration(currentCallDelay.Load()) },
					func() time.Duration { return time.Duration(currentReportDelay.Load()) })
			}
			a := w.startReplica("a")
			w.start(a, w.newStart(sidecarServer, 1000, ""))
			time.Sleep(time.Second)
			currentCallDelay.Store(int64(callDelay))
			abandoned := w.start(a, w.newStart(sidecarServer, 1000, ""))
			time.Sleep(silenceDelay)
			w.losesHandshakes.Store(true)
			currentReportDelay.Store(int64(20 * time.Second))
			if w.expectNoGenerationAfterEnd(abandoned, 1) {
				startCount++
			}
		})
	}
	if startCount == 0 {
		t.Errorf("expected a start in spite of callDelay=%s, actual none", callDelay)
	}
}

// The greeting arrives shortly before the leader gives up, and no report follows it.
func TestLateGreetingStartsNoAttemptThatItsLeaderHasGivenUp(t *testing.T) {
	for dialDelay := 500 * time.Millisecond; dialDelay < time.Second; dialDelay += 100 * time.Millisecond {
		runInWorld(t, func(t *testing.T, w *world) {
			w.dialDelay = dialDelay
			w.wrapConnection = func(runnerEnd net.Conn) net.Conn {
				w.losesHandshakes.Store(true)
				return relayConnection(runnerEnd, 0,
					func() time.Duration { return 250 * time.Millisecond }, func() time.Duration { return 20 * time.Second })
			}
			w.expectNoGenerationAfterEnd(w.start(w.startReplica("a"), w.newStart(sidecarServer, 5, "")), 0)
		})
	}
}
