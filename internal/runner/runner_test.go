package runner_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/testing/testutil"
)

func TestSuccessorContinuesTheSameGeneration(t *testing.T) {
	for name, successorName := range map[string]string{"same replica": "a", "other replica": "b"} {
		t.Run(name, func(t *testing.T) {
			runOnBothRunners(t, func(t *testing.T, w *world, server string) {
				replicas := map[string]*replica{"a": w.startReplica("a"), "b": w.startReplica("b")}
				first := w.start(replicas["a"], w.newStart(server, 200, schemaFields))
				time.Sleep(time.Second)
				state := first.getCommitted()
				first.Acknowledge(uint64(len(state.output)))
				time.Sleep(1500 * time.Millisecond) // This output is received and never committed.
				first.Detach()
				time.Sleep(time.Second)
				second := w.attach(replicas[successorName], "a", state)
				second.expectWholeReply(200)
				testutil.ExpectEqual(t, "pinned", true, second.isPinned)
				testutil.ExpectEqual(t, "generations", 1, w.requestCount.Load())
			})
		})
	}
}

func TestSuccessorReceivesAnEndThatWasNotCommitted(t *testing.T) {
	runOnBothRunners(t, func(t *testing.T, w *world, server string) {
		first := w.start(w.startReplica("a"), w.newStart(server, 5, ""))
		first.expectWholeReply(5)
		w.attach(w.startReplica("b"), "a", committed{target: first.target}).expectWholeReply(5)
		testutil.ExpectEqual(t, "generations", 1, w.requestCount.Load())
	})
}

func TestHigherTermFencesEveryCallOfTheShard(t *testing.T) {
	runOnBothRunners(t, func(t *testing.T, w *world, server string) {
		a, b := w.startReplica("a"), w.startReplica("b")
		first, other := w.start(a, w.newStart(server, 50, "")), w.start(a, w.newStart(server, 50, ""))
		time.Sleep(100 * time.Millisecond)
		second := w.attach(b, "a", first.getCommitted())
		time.Sleep(100 * time.Millisecond)
		first.Stop()
		other.Stop()
		w.start(a, w.newStart(server, 50, ""))
		time.Sleep(100 * time.Millisecond)
		w.attach(b, "a", other.getCommitted()).expectWholeReply(50)
		second.expectWholeReply(50)
		testutil.ExpectEqual(t, "generations", 2, w.requestCount.Load())
	})
}

func TestSidecarServesANewClusterWithLowerTerms(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		w.start(w.startReplica("a"), w.newStart(sidecarServer, 5, "")).expectWholeReply(5)
		b, start := w.startReplica("b"), w.newStart(sidecarServer, 5, "")
		b.clusterID, start.Target.Term = "second", 1
		w.start(b, start).expectWholeReply(5)
	})
}

func TestRepeatedStartStartsNothing(t *testing.T) {
	runOnBothRunners(t, func(t *testing.T, w *world, server string) {
		a, start := w.startReplica("a"), w.newStart(server, 20, "")
		w.start(a, start)
		time.Sleep(100 * time.Millisecond)
		w.start(a, start).expectWholeReply(20)
		testutil.ExpectEqual(t, "generations", 1, w.requestCount.Load())
	})
}

func TestUnknownAttemptNeverStartsLater(t *testing.T) {
	runOnBothRunners(t, func(t *testing.T, w *world, server string) {
		a, start := w.startReplica("a"), w.newStart(server, 20, "")
		attached := w.attach(a, "a", committed{target: start.Target})
		attached.waitForEnd(request.StopReason_LEADER_CHANGED, 50*time.Millisecond)
		attached.Release()
		start.Target.Term++
		w.start(a, start).waitForEnd(request.StopReason_LEADER_CHANGED, 50*time.Millisecond)
		testutil.ExpectEqual(t, "generations", 0, w.requestCount.Load())
	})
}

func TestAttachAtAnUnknownOffsetGetsNoResult(t *testing.T) {
	runOnBothRunners(t, func(t *testing.T, w *world, server string) {
		a := w.startReplica("a")
		first := w.start(a, w.newStart(server, 5, ""))
		first.expectWholeReply(5)
		state := first.getCommitted()
		state.output = state.output[:1]
		w.attach(a, "a", state).waitForEnd(request.StopReason_LEADER_CHANGED, time.Second)
	})
}

func TestDetachedAttemptStopsAfterTheTimeout(t *testing.T) {
	runOnBothRunners(t, func(t *testing.T, w *world, server string) {
		timeout, a := runner.ReplicaDetachTimeout, w.startReplica("a")
		first := w.start(a, w.newStart(server, 10_000, ""))
		time.Sleep(time.Second)
		if runner.IsSidecar(server) {
			timeout = runner.SidecarDetachTimeout
			w.network.Crash("a")
			a.Close()
		} else {
			first.Detach()
			testutil.ExpectEqual(t, "has detached attempts", true, a.HasDetachedAttempts(0))
		}
		time.Sleep(timeout - 1500*time.Millisecond)
		testutil.ExpectEqual(t, "generations before the timeout", 1, w.runningCount.Load())
		time.Sleep(1550 * time.Millisecond)
		testutil.ExpectEqual(t, "generations after the timeout", 0, w.runningCount.Load())
		testutil.ExpectEqual(t, "has detached attempts", false, a.HasDetachedAttempts(0))
	})
}

func TestPreemptionEndsOnlyAReplyThatCanContinue(t *testing.T) {
	runOnBothRunners(t, func(t *testing.T, w *world, server string) {
		a := w.startReplica("a")
		text, schema := w.start(a, w.newStart(server, 50, "")), w.start(a, w.newStart(server, 50, schemaFields))
		time.Sleep(200 * time.Millisecond)
		text.Preempt()
		schema.Preempt()
		text.waitForEnd(request.StopReason_PREEMPTED, 10*time.Millisecond)
		schema.expectWholeReply(50)
		testutil.ExpectEqual(t, "refuses preemption", true, schema.refusesPreemption)
	})
}

func TestEngineIsNotReadPastTheRetentionLimit(t *testing.T) {
	runOnBothRunners(t, func(t *testing.T, w *world, server string) {
		const chunkCount, chunkBytes = 100, 32 << 10
		w.generate = func(writer http.ResponseWriter, call *http.Request) {
			for range chunkCount {
				w.sendDelta(writer, call, `{"content":"`+strings.Repeat("x", chunkBytes)+`"}`)
			}
			sendEnding(writer)
		}
		reply := w.start(w.startReplica("a"), w.newStart(server, chunkCount, ""))
		time.Sleep(time.Minute)
		testutil.ExpectInRange(t, "unacknowledged bytes",
			runner.MaxRetainedBytes, runner.MaxRetainedBytes+2*chunkBytes, len(reply.getCommitted().output))
		for deadline := time.Now().Add(10 * time.Second); !reply.hasEnded() && time.Now().Before(deadline); {
			reply.Acknowledge(uint64(len(reply.getCommitted().output)))
			time.Sleep(10 * time.Millisecond)
		}
		reply.waitForEnd(request.StopReason_FINISHED, time.Second)
		testutil.ExpectEqual(t, "token count", chunkCount, reply.tokenCount)
	})
}

func TestRejectionIsLeftToTheLeader(t *testing.T) {
	for status, isMisconfigured := range map[int]bool{http.StatusBadRequest: false, http.StatusNotFound: true} {
		runOnBothRunners(t, func(t *testing.T, w *world, server string) {
			w.generate = func(writer http.ResponseWriter, _ *http.Request) { http.Error(writer, "no", status) }
			end := w.start(w.startReplica("a"), w.newStart(server, 5, "")).
				waitForEnd(request.StopReason_SERVER_FAILED, time.Second)
			testutil.ExpectEqual(t, "status", uint32(status), end.Rejection.GetHttpStatus())
			testutil.ExpectEqual(t, "is misconfigured", isMisconfigured, end.IsMisconfigured)
		})
	}
}

func TestCrashIsToldFromAFailedRequest(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		runOnBothRunners(t, func(t *testing.T, w *world, server string) {
			w.generate = func(http.ResponseWriter, *http.Request) {
				if crashes {
					w.network.Crash("engine")
				}
				panic(http.ErrAbortHandler)
			}
			end := w.start(w.startReplica("a"), w.newStart(server, 5, "")).
				waitForEnd(request.StopReason_SERVER_FAILED, time.Second)
			testutil.ExpectEqual(t, "has server crashed", crashes, end.HasServerCrashed)
		})
	}
}

func TestStallIsRecordedInTheHistory(t *testing.T) {
	runOnBothRunners(t, func(t *testing.T, w *world, server string) {
		w.generate = func(writer http.ResponseWriter, call *http.Request) {
			for range 20 {
				w.sendDelta(writer, call, `{"content":" x"}`)
			}
			<-call.Context().Done()
		}
		start := w.newStart(server, 50, "")
		start.History = &runner.History{DecodeStallCount: 1, PromptTokenCount: 7}
		end := w.start(w.startReplica("a"), start).waitForEnd(request.StopReason_SERVER_FAILED, 5*time.Second)
		testutil.ExpectEqual(t, "stall count", 2, end.History.DecodeStallCount)
		testutil.ExpectEqual(t, "prompt token count", 7, end.History.PromptTokenCount)
		testutil.ExpectEqual(t, "is runner lost", false, end.IsRunnerLost)
	})
}

func TestDrainPreemptsOnlyContinuableRepliesPastTheirQuantum(t *testing.T) {
	runOnBothRunners(t, func(t *testing.T, w *world, server string) {
		a := w.startReplica("a")
		short, long := w.start(a, w.newStart(server, 40, "")), w.start(a, w.newStart(server, 500, ""))
		schema := w.start(a, w.newStart(server, 300, schemaFields))
		time.Sleep(100 * time.Millisecond)
		refusal := request.StopReason_LEADER_CHANGED
		if runner.IsSidecar(server) {
			refusal = request.StopReason_SERVER_FAILED
			w.drainSidecar()
		} else {
			a.GetLocalRunner().BeginDrain()
		}
		time.Sleep(10 * time.Millisecond)
		late := w.start(a, w.newStart(server, 5, ""))
		testutil.ExpectEqual(t, "is unreached", true, late.waitForEnd(refusal, 10*time.Millisecond).IsUnreached)
		for _, running := range []*leader{short, long, schema} {
			running.mutex.Lock()
			testutil.ExpectEqual(t, "the server is leaving", runner.IsSidecar(server), running.isServerLeaving)
			running.mutex.Unlock()
		}
		if short.expectWholeReply(40); runner.IsSidecar(server) { // Only a leader knows whether another server exists.
			long.expectWholeReply(500)
		} else {
			long.waitForEnd(request.StopReason_PREEMPTED, time.Minute)
			testutil.ExpectEqual(t, "tokens before the preemption", quantumTokenCount, long.tokenCount)
		}
		schema.expectWholeReply(300)
		for _, ended := range []*leader{short, long, schema, late} {
			ended.Release()
		}
		time.Sleep(1200 * time.Millisecond)
		testutil.ExpectEqual(t, "attempts", 0, a.GetLocalRunner().GetStatus().AttemptCount+w.sidecar.GetStatus().AttemptCount)
	})
}

func TestIsolatedReplicaStopsTheAttemptsOfItsSuccessor(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		a := w.startReplica("a")
		first := w.start(a, w.newStart(plainServer, 500, ""))
		second := w.attach(w.startReplica("b"), "a", first.getCommitted())
		time.Sleep(time.Second)
		a.isIsolated.Store(true)
		second.waitForEnd(request.StopReason_LEADER_CHANGED, 200*time.Millisecond)
	})
}

func TestOnlyAPreviousLeaderGivesUpALongReply(t *testing.T) {
	runOnBothRunners(t, func(t *testing.T, w *world, server string) {
		first := w.start(w.startReplica("a"), w.newStart(server, 500, ""))
		second := w.attach(w.startReplica("b"), "a", first.getCommitted())
		if runner.IsSidecar(server) {
			second.expectWholeReply(500)
			return
		}
		second.waitForEnd(request.StopReason_PREEMPTED, time.Minute)
		testutil.ExpectEqual(t, "tokens before the preemption", quantumTokenCount, second.tokenCount)
	})
}
