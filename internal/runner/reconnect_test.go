package runner_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/testing/testutil"
)

// connectionFault describes one connection from a replica to a runner. Its stalls begin stallDelay after the dial.
type connectionFault struct {
	latency, stallDelay, callStall, reportStall time.Duration
}

// injectFaults gives each later connection to a runner the result of nextFault. Like a proxy, the relay delivers a
// stalled connection's bytes even after the replica has closed it. It never stalls the runner's greeting.
func (w *world) injectFaults(nextFault func() connectionFault) {
	var mutex sync.Mutex
	w.wrapConnection = func(runnerEnd net.Conn) net.Conn {
		mutex.Lock()
		defer mutex.Unlock()
		fault := nextFault()
		stallTime := time.Now().Add(fault.stallDelay)
		computeDelay := func(stall time.Duration) time.Duration {
			if time.Now().Before(stallTime) {
				return fault.latency
			}
			return max(fault.latency, time.Until(stallTime.Add(stall)))
		}
		return relayConnection(runnerEnd, fault.latency,
			func() time.Duration { return computeDelay(fault.callStall) },
			func() time.Duration { return computeDelay(fault.reportStall) })
	}
}

// relayConnection returns the replica's end of a connection whose bytes are delayed in each direction.
func relayConnection(
	runnerEnd net.Conn, greetingDelay time.Duration, computeCallDelay, computeReportDelay func() time.Duration,
) net.Conn {
	replicaEnd, relayEnd := net.Pipe()
	go relayBytes(runnerEnd, relayEnd, func(int) time.Duration { return computeCallDelay() })
	go relayBytes(relayEnd, runnerEnd, func(readCount int) time.Duration {
		if readCount == 0 {
			return greetingDelay
		}
		return computeReportDelay()
	})
	return replicaEnd
}

func relayBytes(destination, source net.Conn, computeDelay func(readCount int) time.Duration) {
	type chunk struct {
		data        []byte
		arrivalTime time.Time
	}
	chunks := make(chan chunk, 4096)
	go func() {
		defer destination.Close()
		for next := range chunks {
			time.Sleep(time.Until(next.arrivalTime))
			if len(next.data) > 0 {
				_, _ = destination.Write(next.data)
			}
		}
	}()
	defer close(chunks)
	buffer := make([]byte, 16<<10)
	for readCount := 0; ; readCount++ {
		byteCount, err := source.Read(buffer)
		delay := computeDelay(readCount)
		if chunks <- (chunk{append([]byte{}, buffer[:byteCount]...), time.Now().Add(delay)}); err != nil {
			return
		}
	}
}

// scriptFaults applies faults to the first connections, in order.
func (w *world) scriptFaults(faults ...connectionFault) {
	w.injectFaults(func() (fault connectionFault) {
		if len(faults) > 0 {
			fault, faults = faults[0], faults[1:]
		}
		return fault
	})
}

// commitUntilEnd acknowledges the output as it arrives, and releases the attempt after its End.
func (l *leader) commitUntilEnd() {
	for !l.hasEnded() && l.t.Context().Err() == nil {
		l.Acknowledge(uint64(len(l.getCommitted().output)))
		time.Sleep(50 * time.Millisecond)
	}
	l.Release()
}

func TestLateAttachOfAnAbandonedConnectionHasNoEffect(t *testing.T) {
	for _, holder := range []string{"sidecar", "previous leader"} {
		t.Run(holder, func(t *testing.T) {
			runInWorld(t, func(t *testing.T, w *world) {
				server := map[string]string{"sidecar": sidecarServer, "previous leader": plainServer}[holder]
				first := w.start(w.startReplica("a"), w.newStart(server, 500, schemaFields))
				faults := []connectionFault{
					{stallDelay: 500 * time.Millisecond, callStall: 3 * time.Second, reportStall: 3 * time.Second},
					{callStall: 4 * time.Second},
				}
				if server == plainServer {
					// The first connection is the idle one to the sidecar, and the runner waits only 2 s.
					faults = []connectionFault{{}, {callStall: 4 * time.Second}}
				}
				w.scriptFaults(faults...)
				second := w.attach(w.startReplica("b"), "a", first.getCommitted())
				go second.commitUntilEnd()
				second.expectWholeReply(500)
				testutil.ExpectEqual(t, "generations", 1, w.requestCount.Load())
			})
		})
	}
}

func TestLateStartOfAnAbandonedConnectionHasNoEffect(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		const stall = 2 * runner.SidecarDetachTimeout // The runner has forgotten the unknown attempt by then.
		w.scriptFaults(connectionFault{stallDelay: 20 * time.Millisecond, callStall: stall, reportStall: stall})
		reply := w.start(w.startReplica("a"), w.newStart(sidecarServer, 500, ""))
		reply.waitForEnd(request.StopReason_SERVER_FAILED, time.Second)
		reply.Release()
		time.Sleep(2 * stall)
		testutil.ExpectEqual(t, "starts", 0, w.sidecar.GetStatus().StartCount)
	})
}

func TestSupersededLeaderReceivesAnEnd(t *testing.T) {
	runOnBothRunners(t, func(t *testing.T, w *world, server string) {
		a, start := w.startReplica("a"), w.newStart(server, 100, "")
		expectSuperseded := func(superseded *leader) {
			t.Helper()
			end := superseded.waitForEnd(request.StopReason_LEADER_CHANGED, 50*time.Millisecond)
			testutil.ExpectEqual(t, "is runner lost", true, end.IsRunnerLost)
			superseded.Release()
		}
		replaced, fenced := w.start(a, start), w.start(a, w.newStart(server, 100, ""))
		time.Sleep(100 * time.Millisecond)
		repeated := w.start(a, start)
		expectSuperseded(replaced)
		successor := w.attach(w.startReplica("b"), "a", repeated.getCommitted())
		expectSuperseded(repeated)
		expectSuperseded(fenced)
		expectSuperseded(w.start(a, w.newStart(server, 100, "")))
		successor.expectWholeReply(100)
		w.attach(a, "a", fenced.getCommitted()).expectWholeReply(100)
		testutil.ExpectEqual(t, "generations", 2, w.requestCount.Load())
	})
}

type suspectedServer struct{}

func (suspectedServer) GetServerProgressCount() uint64 { return 0 }
func (suspectedServer) IsServerSuspected() bool        { return true }
func (suspectedServer) HasLongPrefill() bool           { return false }
func (suspectedServer) HasFreeSlot() bool              { return false }

func TestDetachReachesARunnerThatWasBrieflySilent(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		w.scriptFaults(connectionFault{stallDelay: 1150 * time.Millisecond, reportStall: 600 * time.Millisecond})
		a := w.startReplica("a")
		w.start(a, w.newStart(sidecarServer, 5000, schemaFields)) // Its heartbeats keep the connection open.
		detached := a.Start(w.newStart(sidecarServer, 5000, ""),
			runner.Observer{OnUpdate: func(*runner.Update) {}, Evidence: suspectedServer{}})
		time.Sleep(1200 * time.Millisecond)
		detached.Detach()
		time.Sleep(runner.SidecarDetachTimeout + 2*time.Second)
		testutil.ExpectEqual(t, "expired attempts", 1, w.sidecar.GetStatus().ExpiredCount)
	})
}

// drawFaults returns faults that never cut the link for a detach timeout, until isHealed is set.
func drawFaults(random *rand.Rand, isHealed *atomic.Bool) func() connectionFault {
	drawDuration := func(minimum, maximum time.Duration) time.Duration {
		return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
	}
	uselessCount := 2 // The first connection works for long enough to pin the first replies.
	return func() connectionFault {
		fault := connectionFault{latency: drawDuration(0, 40*time.Millisecond)}
		if isHealed.Load() {
			return fault
		}
		if uselessCount++; uselessCount > 2 || random.IntN(3) == 0 {
			uselessCount, fault.stallDelay = 0, drawDuration(400*time.Millisecond, 2*time.Second)
		}
		fault.reportStall = drawDuration(1200*time.Millisecond, 8*time.Second)
		if random.IntN(4) > 0 {
			fault.callStall = drawDuration(0, 8*time.Second)
		}
		return fault
	}
}

func TestRandomReconnectsEndEveryStreamWithExactOutput(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runInWorld(t, func(t *testing.T, w *world) { checkRandomReconnects(t, w, seed) })
		})
	}
}

func checkRandomReconnects(t *testing.T, w *world, seed uint64) {
	const pinnedTokenCount, shortTokenCount, shortCount = 800, 30, 20
	var isHealed atomic.Bool
	w.injectFaults(drawFaults(rand.New(rand.NewPCG(seed, 0)), &isHealed))
	random, a := rand.New(rand.NewPCG(seed, 1)), w.startReplica("a")
	a.batchInterval.Store(random.Int64N(int64(100 * time.Millisecond)))
	startReply := func(tokenCount int, fields string) *leader {
		reply := w.start(a, w.newStart(sidecarServer, tokenCount, fields))
		go reply.commitUntilEnd()
		return reply
	}
	pinned := startReply(pinnedTokenCount, schemaFields)
	var shortReplies []*leader
	for range shortCount {
		time.Sleep(time.Duration(random.Int64N(int64(1500 * time.Millisecond))))
		reply := startReply(shortTokenCount, []string{"", schemaFields}[random.IntN(2)])
		interrupt := []func(){reply.Stop, reply.Preempt, func() {}, func() {}}[random.IntN(4)]
		time.AfterFunc(time.Duration(random.Int64N(int64(time.Second))), interrupt)
		shortReplies = append(shortReplies, reply)
	}
	pinned.expectWholeReply(pinnedTokenCount)
	isHealed.Store(true)
	time.Sleep(20 * time.Second)
	for index, reply := range shortReplies {
		if !reply.hasEnded() {
			t.Fatalf("reply %d: expected an End, actual none", index)
		}
		if reply.end.Reason == request.StopReason_FINISHED {
			reply.expectWholeReply(shortTokenCount)
		}
		testutil.ExpectEqual(t, "text", formatReply(int(reply.tokenCount)), openai.ExtractText(reply.output))
		if cause := reply.end.Error; strings.Contains(cause, "offset") || strings.Contains(cause, "later leader") {
			t.Errorf("reply %d: expected no effect of an abandoned connection, actual %v", index, reply.end)
		}
	}
	status := w.sidecar.GetStatus()
	testutil.ExpectInRange(t, "starts", 1, 1+shortCount, status.StartCount)
	testutil.ExpectInRange(t, "attaches", 3, 1000, status.AttachCount)
	testutil.ExpectEqual(t, "remaining attempts", 0, status.AttemptCount+int(w.runningCount.Load()))
}

func TestDialsToACrashedSidecarBackOff(t *testing.T) {
	runInWorld(t, func(t *testing.T, w *world) {
		connections := make(chan net.Conn, 1)
		w.wrapConnection = func(connection net.Conn) net.Conn {
			connections <- connection
			return connection
		}
		lost := w.start(w.startReplica("a"), w.newStart(sidecarServer, 500, ""))
		time.Sleep(time.Second)
		w.refusesConnections.Store(true)
		testutil.RequireNoError(t, (<-connections).Close())
		lost.waitForEnd(request.StopReason_SERVER_FAILED, 50*time.Millisecond)
		time.Sleep(5 * time.Second)
		const maxDialCount = 20
		if count := w.refusedDialCount.Load(); count > maxDialCount {
			t.Errorf("%d dials in 5 s, expected at most %d", count, maxDialCount)
		}
	})
}
