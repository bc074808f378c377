package runner_test

import (
	"bytes"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/engine"
	"lengthwise/internal/engine/health"
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/testing/testutil"
)

func (w *world) partitionSidecar(replica string) {
	w.network.Partition([]string{replica}, []string{"sidecar"})
}

func TestKilledSidecarFailsItsAttemptsAtOnce(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		runInWorld(t, func(t *testing.T, w *world) {
			a := w.startReplica("a")
			reply := w.start(a, w.newStart(sidecarServer, 500, ""))
			pinned := w.start(a, w.newStart(sidecarServer, 500, schemaFields))
			time.Sleep(time.Second)
			if w.network.Crash("sidecar"); restarts {
				w.startSidecar()
			}
			end := reply.waitForEnd(request.StopReason_SERVER_FAILED, 50*time.Millisecond)
			testutil.ExpectEqual(t, "is unreached", false, end.IsUnreached)
			testutil.ExpectEqual(t, "the runner may still have the attempt", !restarts, end.IsRunnerLost)
			next := w.start(a, w.newStart(sidecarServer, 5, ""))
			if restarts {
				end = pinned.waitForEnd(end.Reason, time.Millisecond)
				next.expectWholeReply(5)
			} else {
				testutil.ExpectEqual(t, "is unreached", true, next.waitForEnd(end.Reason, 150*time.Millisecond).IsUnreached)
				end = pinned.waitForEnd(end.Reason, 5200*time.Millisecond) // A refused connection does not prove the exit.
			}
			testutil.ExpectEqual(t, "the pinned reply is unreached", false, end.IsUnreached)
			testutil.ExpectEqual(t, "the runner may still have the pinned reply", !restarts, end.IsRunnerLost)
		})
	}
}

func TestSilentSidecarIsLostAndStopsTheAttemptWhenItReturns(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		reply := w.start(w.startReplica("a"), w.newStart(sidecarServer, 5000, ""))
		time.Sleep(time.Second)
		w.partitionSidecar("a")
		end := reply.waitForEnd(request.StopReason_SERVER_FAILED, 950*time.Millisecond)
		testutil.ExpectEqual(t, "is runner lost", true, end.IsRunnerLost)
		reply.Release()
		w.network.Heal()
		time.Sleep(1500 * time.Millisecond)
		testutil.ExpectEqual(t, "running generations", 0, w.runningCount.Load())
	})
}

func TestSilentLeaderCannotKeepASlot(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		w.start(w.startReplica("a"), w.newStart(sidecarServer, 5000, ""))
		time.Sleep(time.Second)
		w.partitionSidecar("a")
		time.Sleep(runner.SidecarDetachTimeout + 200*time.Millisecond)
		testutil.ExpectEqual(t, "running generations", 0, w.runningCount.Load())
	})
}

func TestPinnedReplySurvivesAShortPartition(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		reply := w.start(w.startReplica("a"), w.newStart(sidecarServer, 500, schemaFields))
		time.Sleep(time.Second)
		w.partitionSidecar("a")
		time.Sleep(2 * time.Second)
		w.network.Heal()
		reply.expectWholeReply(500)
		testutil.ExpectEqual(t, "generations", 1, w.requestCount.Load())
	})
}

func TestSuccessorWaitsForAPinnedReplyThroughAShortPartition(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		b, first := w.startReplica("b"), w.start(w.startReplica("a"), w.newStart(sidecarServer, 500, schemaFields))
		time.Sleep(time.Second)
		w.partitionSidecar("b")
		second := w.attach(b, "", first.getCommitted())
		time.Sleep(2 * time.Second)
		w.network.Heal()
		second.expectWholeReply(500)
	})
}

func TestDeposedLeaderLeavesItsAttemptWhenTheLinkReturns(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		first := w.start(w.startReplica("a"), w.newStart(sidecarServer, 500, ""))
		time.Sleep(time.Second)
		w.partitionSidecar("a")
		time.Sleep(50 * time.Millisecond)
		first.Detach()
		time.Sleep(time.Second)
		w.network.Heal()
		time.Sleep(1500 * time.Millisecond)
		w.attach(w.startReplica("b"), "", first.getCommitted()).expectWholeReply(500)
	})
}

func TestStopSurvivesTheLossOfItsConnection(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		reply := w.start(w.startReplica("a"), w.newStart(sidecarServer, 5000, schemaFields))
		time.Sleep(time.Second)
		w.partitionSidecar("a")
		reply.Stop()
		time.Sleep(2 * time.Second)
		w.network.Heal()
		reply.waitForEnd(request.StopReason_PREEMPTED, 2*time.Second)
	})
}

func TestLongPrefillIsNoLoss(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		w.generate = func(writer http.ResponseWriter, call *http.Request) {
			time.Sleep(8 * time.Second)
			w.sendDelta(writer, call, `{"content":" 0"}`)
			sendEnding(writer)
		}
		w.start(w.startReplica("a"), w.newStart(sidecarServer, 1, "")).expectWholeReply(1)
	})
}

func TestLostPeerIsALeaderChange(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		first := w.start(w.startReplica("a"), w.newStart(plainServer, 5000, ""))
		second := w.attach(w.startReplica("b"), "a", first.getCommitted())
		time.Sleep(100 * time.Millisecond)
		w.network.Partition([]string{"a"}, []string{"b"})
		testutil.ExpectEqual(
			t,
			"is runner lost",
			true,
			second.waitForEnd(request.StopReason_LEADER_CHANGED, time.Second).IsRunnerLost,
		)
		time.Sleep(runner.ReplicaDetachTimeout)
		testutil.ExpectEqual(t, "running generations", 0, w.runningCount.Load())
	})
}

func TestSidecarEnforcesTheSlotLimit(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		a, b := w.startReplica("a"), w.startReplica("b")
		var last *leader
		for range slotCount {
			last = w.start(a, w.newStart(sidecarServer, 500, ""))
		}
		time.Sleep(100 * time.Millisecond)
		w.start(b, w.newStart(sidecarServer, 5, "")).waitForEnd(request.StopReason_SERVER_BUSY, 10*time.Millisecond)
		last.Stop()
		last.waitForEnd(request.StopReason_PREEMPTED, 10*time.Millisecond)
		w.start(b, w.newStart(sidecarServer, 5, "")).expectWholeReply(5)
	})
}

func TestSidecarCountsASlotPerChoice(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		a := w.startReplica("a")
		triple := w.start(a, w.newStart(sidecarServer, 500, `,"n":3`))
		w.start(a, w.newStart(sidecarServer, 5, `,"n":2`)).waitForEnd(request.StopReason_SERVER_BUSY, 10*time.Millisecond)
		single := w.start(a, w.newStart(sidecarServer, 50, ""))
		w.start(a, w.newStart(sidecarServer, 5, "")).waitForEnd(request.StopReason_SERVER_BUSY, 10*time.Millisecond)
		triple.Stop()
		triple.waitForEnd(request.StopReason_PREEMPTED, 50*time.Millisecond)
		next := w.start(a, w.newStart(sidecarServer, 500, `,"n":3`))
		single.expectWholeReply(50)
		testutil.ExpectEqual(t, "three more choices have ended", false, next.hasEnded())
	})
}

func TestSidecarBatchesAllButTheFirstToken(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		const tokenCount = 1000
		a := w.startReplica("a")
		a.batchInterval.Store(int64(time.Second))
		time.Sleep(200 * time.Millisecond)
		startTime := time.Now()
		var replies []*leader
		for range slotCount {
			replies = append(replies, w.start(a, w.newStart(sidecarServer, tokenCount, "")))
			time.Sleep(7 * time.Millisecond)
		}
		first := replies[0]
		first.expectWholeReply(tokenCount)
		const networkDelay = 10 * time.Millisecond
		testutil.ExpectInRange(t, "first token", 0, tokenInterval+networkDelay, first.outputTimes[0].Sub(startTime))
		// The end of a reply this long may wait for its batch.
		endDelay := time.Since(startTime) - tokenCount*tokenInterval
		testutil.ExpectInRange(t, "delay of the end", 0, engine.MaxBatchInterval+networkDelay, endDelay)
		for index, outputTime := range first.outputTimes[1:] {
			limit := engine.MaxBatchInterval
			if outputTime.Sub(startTime) < 256*tokenInterval {
				limit = engine.MaxEarlyBatchInterval
			}
			testutil.ExpectInRange(t, "gap", 0, limit, outputTime.Sub(first.outputTimes[index]))
		}
		testutil.ExpectInRange(t, "packets for 4,000 tokens", 1, 170, w.sidecar.GetStatus().PacketCount)
	})
}

func TestIdleLinkSendsNothing(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		reply := w.start(w.startReplica("a"), w.newStart(sidecarServer, 5, ""))
		reply.expectWholeReply(5)
		reply.Release()
		time.Sleep(2 * time.Second)
		writeCount := w.network.CountWrites([]string{"a", "sidecar"})
		time.Sleep(time.Minute)
		testutil.ExpectEqual(t, "writes", writeCount, w.network.CountWrites([]string{"a", "sidecar"}))
	})
}

func TestWrongSecretReachesNeitherRunnerNorEngine(t *testing.T) {
	for _, secret := range []string{"", "another long secret"} {
		runInWorld(t, func(t *testing.T, w *world) {
			a := w.startReplicaWithSecret("a", secret)
			end := w.start(a, w.newStart(sidecarServer, 5, "")).waitForEnd(request.StopReason_SERVER_FAILED, time.Second)
			if !end.IsUnreached || !strings.Contains(end.Error, "LENGTHWISE_SIDECAR_SECRET") {
				t.Errorf("secret=%q: expected an unreached attempt whose error names the variable, actual %v", secret, end)
			}
			testutil.ExpectErrorContains(t, a.pool.GetChecker().CheckHealth(t.Context(), sidecarServer, ""), "secret mismatch")
			testutil.ExpectEqual(t, "generations", 0, w.requestCount.Load())
		})
	}
}

func TestSidecarSendsThePoolsKeyAndTheTraceContext(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		start := w.newStart(sidecarServer, 1, "")
		start.Spec.Traceparent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
		w.start(w.startReplica("a"), start).expectWholeReply(1)
		testutil.ExpectEqual(t, "key", "Bearer engine-key", w.lastHeader.Load().Get("Authorization"))
		testutil.ExpectEqual(t, "trace context", start.Spec.Traceparent, w.lastHeader.Load().Get("Traceparent"))
	})
}

func TestHealthCheckReachesTheEngineThroughTheSidecar(t *testing.T) {
	faults := map[string]func(*world){
		"its engine":    func(w *world) { w.network.Crash("engine") },
		"shutting down": func(w *world) { w.drainSidecar() },
	}
	for cause, inject := range faults {
		runInWorld(t, func(t *testing.T, w *world) {
			a := w.startReplica("a")
			w.start(a, w.newStart(sidecarServer, 500, schemaFields))
			testutil.RequireNoError(t, a.pool.GetChecker().CheckHealth(t.Context(), sidecarServer, health.LoadSource("")))
			inject(w)
			time.Sleep(10 * time.Millisecond)
			testutil.ExpectErrorContains(t, a.pool.GetChecker().CheckHealth(t.Context(), sidecarServer, ""), cause)
		})
	}
}

func TestFullLeaderSuspendsItsAttempts(t *testing.T) {
	runOnBothRunners(t, func(t *testing.T, w *world, server string) {
		var isFull atomic.Bool
		reply := &leader{t: t, done: make(chan struct{})}
		reply.Handle = w.startReplica("a").Start(w.newStart(server, 500, ""),
			runner.Observer{OnUpdate: reply.recordUpdate, IsFull: &isFull})
		time.Sleep(time.Second)
		isFull.Store(true)
		time.Sleep(time.Minute)
		testutil.ExpectInRange(t, "tokens", 45, 60, reply.getCommitted().tokenCount)
		isFull.Store(false)
		reply.expectWholeReply(500)
	})
}

func TestStartDoesNotWaitForDialThatBeganDuringPartition(t *testing.T) {
	for _, partitionDuration := range []time.Duration{0, time.Second} {
		runInWorld(t, func(t *testing.T, w *world) {
			w.losesHandshakes.Store(true)
			a := w.startReplica("a")
			time.Sleep(partitionDuration)
			w.losesHandshakes.Store(false)
			w.start(a, w.newStart(sidecarServer, 20, "")).expectWholeReply(20)
		})
	}
}

// A successor has an older part of the output, which the sidecar must not have joined with later tokens.
func TestBatchedTextIsJoinedButNeverAfterItWasSent(t *testing.T) {
	for batchInterval, maxEventCount := range map[time.Duration]int{10 * time.Millisecond: 500, time.Second: 140} {
		runInWorld(t, func(t *testing.T, w *world) {
			a, b := w.startReplica("a"), w.startReplica("b")
			a.batchInterval.Store(int64(batchInterval))
			b.batchInterval.Store(int64(batchInterval))
			time.Sleep(200 * time.Millisecond)
			first := w.start(a, w.newStart(sidecarServer, 500, ""))
			time.Sleep(time.Second)
			committed := first.getCommitted()
			time.Sleep(time.Second)
			second := w.attach(b, "a", committed)
			second.expectWholeReply(500)
			eventCount := 0
			for range second.output.Events() {
				eventCount++
			}
			testutil.ExpectInRange(t, "events", maxEventCount/2, maxEventCount, eventCount)
			testutil.ExpectEqual(t, "the first leader's events are kept", true,
				bytes.HasPrefix(second.output, first.getCommitted().output))
		})
	}
}

func TestSuspendedAttemptEndsWhenItIsStopped(t *testing.T) {
	runOnBothRunners(t, func(t *testing.T, w *world, server string) {
		var isFull atomic.Bool
		isFull.Store(true)
		reply := &leader{t: t, done: make(chan struct{})}
		reply.Handle = w.startReplica("a").Start(w.newStart(server, 5000, ""),
			runner.Observer{OnUpdate: reply.recordUpdate, IsFull: &isFull})
		time.Sleep(10 * time.Second)
		reply.Stop()
		reply.waitForEnd(request.StopReason_PREEMPTED, 50*time.Millisecond)
	})
}
