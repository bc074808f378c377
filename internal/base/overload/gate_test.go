package overload

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
)

// model is a gate before one processor, which serves the admitted submissions in order, in virtual time.
type model struct {
	t    *testing.T
	gate *Gate
	// foreignDelay is added to every sample, and pause lengthens the next one.
	foreignDelay, pause atomic.Int64
	streamCount         atomic.Int64
	// extraSlowdown is the time that other processes run for each unit of this one's CPU time.
	extraSlowdown atomic.Int64
	// commitLatency follows the work of each submission, and uses no CPU.
	commitLatency time.Duration

	mutex                        sync.Mutex
	busyUntil                    time.Time
	maxDelay, workTime           time.Duration
	completedCount, refusalCount int
}

const submissionCost = time.Millisecond

func runModel(t *testing.T, test func(*model)) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{t: t}
		m.gate = NewGate(func() time.Duration {
			delay := time.Duration(m.pause.Swap(0) + m.foreignDelay.Load())
			m.gate.SetStreamLoad(StreamLoad{Count: int(m.streamCount.Load())}, false)
			time.Sleep(sampleInterval + delay)
			return delay + m.useProcessor(0)
		}, m.readCPUTime)
		m.gate.streams.processorCount = 1
		var runner sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		runner.Go(func() { m.gate.Run(ctx) })
		defer runner.Wait()
		defer cancel()
		test(m)
	})
}

func (m *model) readCPUTime() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return (m.workTime - max(time.Until(m.busyUntil), 0)) / time.Duration(1+m.extraSlowdown.Load())
}

// useProcessor returns the time for which the work waited.
func (m *model) useProcessor(cost time.Duration) time.Duration {
	cost *= time.Duration(1 + m.extraSlowdown.Load())
	m.mutex.Lock()
	delay := max(time.Until(m.busyUntil), 0)
	m.busyUntil, m.maxDelay = time.Now().Add(delay+cost), max(m.maxDelay, delay)
	m.workTime += cost
	m.mutex.Unlock()
	time.Sleep(delay + cost)
	return delay
}

func (m *model) submit() {
	err := m.gate.Enter(m.t.Context(), Client)
	if err == nil {
		m.useProcessor(submissionCost)
		time.Sleep(m.commitLatency)
		m.gate.Leave(Client)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if errors.Is(err, ErrSaturated) {
		m.refusalCount++
	} else {
		m.completedCount++
	}
}

// offerLoad sends loadFactor times the processor's capacity, and returns once every submission has ended.
func (m *model) offerLoad(loadFactor float64, duration time.Duration) {
	m.mutex.Lock()
	m.completedCount, m.refusalCount, m.maxDelay = 0, 0, 0
	m.mutex.Unlock()
	var clients sync.WaitGroup
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		clients.Go(m.submit)
		time.Sleep(time.Duration(float64(submissionCost) / loadFactor))
	}
	clients.Wait()
}

func (m *model) fillGate(origin Origin) (leave func()) {
	const count = 100
	for range count {
		testutil.RequireNoError(m.t, m.gate.Enter(m.t.Context(), origin))
	}
	m.foreignDelay.Store(int64(2 * targetDelay))
	time.Sleep(3 * time.Second)
	return func() {
		for range count {
			m.gate.Leave(origin)
		}
	}
}

func TestOverloadKeepsThroughputAndBoundsDelay(t *testing.T) {
	for _, commitLatency := range []time.Duration{0, 100 * time.Millisecond} {
		runModel(t, func(m *model) {
			m.commitLatency = commitLatency
			m.offerLoad(3, 5*time.Second)
			testutil.ExpectInRange(t, "completions", 4500, 5500, m.completedCount)
			m.mutex.Lock()
			testutil.ExpectInRange(t, "longest scheduling delay", 0, 250*time.Millisecond, m.maxDelay)
			m.mutex.Unlock()
			m.offerLoad(0.8, time.Second)
			m.offerLoad(0.8, time.Second)
			testutil.ExpectEqual(t, "refusals after the overload", 0, m.refusalCount)
		})
	}
}

func TestTransientDelayRefusesNothing(t *testing.T) {
	for name, disturb := range map[string]func(*model){
		"none":          func(*model) {},
		"process pause": func(m *model) { m.pause.Store(int64(3 * time.Second)) },
		"long task":     func(m *model) { m.useProcessor(300 * time.Millisecond) },
		"busy machine":  func(m *model) { m.foreignDelay.Store(int64(3 * targetDelay)) },
		"burst":         func(m *model) { time.Sleep(time.Millisecond); m.submitAtOnce(400) },
	} {
		runModel(t, func(m *model) {
			m.commitLatency = 10 * time.Millisecond
			var disturbance sync.WaitGroup
			disturbance.Go(func() {
				time.Sleep(2 * time.Second)
				disturb(m)
			})
			m.offerLoad(0.5, 6*time.Second)
			disturbance.Wait()
			testutil.ExpectEqual(t, "refusals after "+name, 0, m.refusalCount)
		})
	}
}

func (m *model) submitAtOnce(count int) {
	var clients sync.WaitGroup
	for range count {
		clients.Go(m.submit)
	}
	clients.Wait()
}

func TestSlowCommitsAloneRefuseNothing(t *testing.T) {
	runModel(t, func(m *model) {
		m.commitLatency = 3 * time.Second
		m.offerLoad(0.5, 5*time.Second)
		testutil.ExpectEqual(t, "refusals", 0, m.refusalCount)
	})
}

func TestPeerSubmissionsDoNotWaitForClients(t *testing.T) {
	runModel(t, func(m *model) {
		leave := m.fillGate(Client)
		defer leave()
		testutil.ExpectEqual(t, "client", ErrSaturated, m.gate.Enter(m.t.Context(), Client))
		testutil.RequireNoError(t, m.gate.Enter(m.t.Context(), Peer))
	})
}

func TestCancelledWaiterHoldsNothing(t *testing.T) {
	runModel(t, func(m *model) {
		leave := m.fillGate(Peer)
		ctx, cancel := context.WithTimeout(m.t.Context(), 100*time.Millisecond)
		defer cancel()
		testutil.ExpectEqual(t, "result", context.DeadlineExceeded, m.gate.Enter(ctx, Peer))
		leave()
		m.gate.mutex.Lock()
		defer m.gate.mutex.Unlock()
		testutil.ExpectEqual(t, "active submissions", 0, m.gate.countActive())
	})
}

func TestRefusalsOfBurstArePacedBySamples(t *testing.T) {
	runModel(t, func(m *model) {
		defer m.fillGate(Peer)()
		var clients sync.WaitGroup
		var mutex sync.Mutex
		countsByTime := map[time.Time]int{}
		for range 2 * maxRefusalsPerSample {
			clients.Go(func() {
				testutil.ExpectEqual(t, "result", ErrSaturated, m.gate.Enter(m.t.Context(), Client))
				mutex.Lock()
				defer mutex.Unlock()
				countsByTime[time.Now()]++
			})
		}
		clients.Wait()
		testutil.ExpectEqual(t, "samples with refusals", 2, len(countsByTime))
	})
}

func TestOversizedBurstIsRefusedWithoutWait(t *testing.T) {
	runModel(t, func(m *model) {
		defer m.fillGate(Peer)()
		var clients sync.WaitGroup
		defer clients.Wait()
		for range minBurstSizePerProcessor + 10 {
			clients.Go(m.submit)
		}
		synctest.Wait()
		m.mutex.Lock()
		defer m.mutex.Unlock()
		testutil.ExpectEqual(m.t, "immediate refusals", 10, m.refusalCount)
	})
}

func TestBurstOfRetriesIsRefusedWithoutWait(t *testing.T) {
	runModel(t, func(m *model) {
		defer m.fillGate(Peer)()
		testutil.ExpectEqual(t, "result", ErrSaturated, m.gate.Enter(m.t.Context(), Client))
		time.Sleep(burstDuration) // The empty queue is normal again.
		var clients sync.WaitGroup
		defer clients.Wait()
		for range minRetryBurstSize + 10 {
			clients.Go(m.submit)
		}
		synctest.Wait()
		m.mutex.Lock()
		defer m.mutex.Unlock()
		testutil.ExpectEqual(m.t, "immediate refusals", 10, m.refusalCount)
	})
}

// The limit admits 32 submissions every 100 ms, so the burst takes longer than burstDuration.
func TestShrinkingQueueRefusesNothing(t *testing.T) {
	runModel(t, func(m *model) {
		m.fillGate(Peer)()
		m.commitLatency = 100 * time.Millisecond
		m.submitAtOnce(450)
		testutil.ExpectEqual(t, "refusals", 0, m.refusalCount)
	})
}

func TestFullStandingQueueRefusesWithoutWait(t *testing.T) {
	runModel(t, func(m *model) {
		defer m.fillGate(Peer)()
		testutil.ExpectEqual(t, "result", ErrSaturated, m.gate.Enter(m.t.Context(), Client))
		testutil.ExpectEqual(t, "early refusal while the queue has room", false, m.gate.RefuseEarly())
		var clients sync.WaitGroup
		defer clients.Wait()
		for range minLimit / queueDivisor {
			clients.Go(m.submit)
		}
		synctest.Wait()
		startTime := time.Now()
		testutil.ExpectEqual(t, "early refusal", true, m.gate.RefuseEarly())
		testutil.ExpectEqual(t, "result", ErrSaturated, m.gate.Enter(m.t.Context(), Client))
		testutil.ExpectEqual(t, "virtual time of the refusal", 0, time.Since(startTime))
	})
}

func TestIntakeIsPacedOnlyWhileSaturated(t *testing.T) {
	runModel(t, func(m *model) {
		measureIntake := func() time.Duration {
			startTime := time.Now()
			for range 4 * relaxedCredit {
				m.gate.WaitForIntake(Screened)
			}
			return time.Since(startTime)
		}
		defer m.fillGate(Peer)()
		testutil.ExpectEqual(t, "virtual time before any submission waits", 0, measureIntake())
		testutil.ExpectEqual(t, "result", ErrSaturated, m.gate.Enter(m.t.Context(), Client))
		samplePeriod := sampleInterval + 2*targetDelay
		testutil.ExpectInRange(t, "virtual time while saturated", 2*samplePeriod, 4*samplePeriod, measureIntake())
	})
}

func TestUrgentAndNewRequestsPassIntakeBacklog(t *testing.T) {
	runModel(t, func(m *model) {
		defer m.fillGate(Peer)()
		testutil.ExpectEqual(t, "result", ErrSaturated, m.gate.Enter(m.t.Context(), Client))
		var clients sync.WaitGroup
		defer clients.Wait()
		addBacklog := func() {
			for range 5 * relaxedCredit {
				clients.Go(func() { m.gate.WaitForIntake(Screened) })
			}
			synctest.Wait()
		}
		expectShortWait := func(name string, class Class) {
			startTime := time.Now()
			m.gate.WaitForIntake(class)
			testutil.ExpectInRange(t, name, 0, sampleInterval+2*targetDelay, time.Since(startTime))
		}
		addBacklog()
		expectShortWait("wait of the newest submission", Screened)
		addBacklog()
		clients.Go(func() { expectShortWait("wait of an urgent call between two backlogs", Urgent) })
		synctest.Wait()
		addBacklog()
	})
}

// The late thread delays each sample, but the processor has time left.
func TestStallsOfOneCoreRefuseNothing(t *testing.T) {
	const coreCount = 8
	runModel(t, func(m *model) {
		m.commitLatency = 400 * time.Millisecond
		m.streamCount.Store(1000)
		m.foreignDelay.Store(int64(combineDelays(80*time.Millisecond, 0, coreCount)))
		m.offerLoad(0.5, 10*time.Second)
		testutil.ExpectEqual(t, "refusals", 0, m.refusalCount)
	})
	testutil.ExpectEqual(t, "delay in the run queue", time.Second, combineDelays(0, time.Second, coreCount))
}

// The host withholds a third of the time, and each submission waits for other processes far longer than it computes.
func TestRepeatedStallsOfIdleProcessRefuseNothing(t *testing.T) {
	for _, stallDuration := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond} {
		runModel(t, func(m *model) {
			m.commitLatency = 400 * time.Millisecond
			var load sync.WaitGroup
			load.Go(func() { m.offerLoad(0.3, 10*time.Second) })
			for endTime := time.Now().Add(10 * time.Second); time.Now().Before(endTime); time.Sleep(3 * stallDuration) {
				m.pause.Store(int64(stallDuration))
			}
			load.Wait()
			testutil.ExpectEqual(t, "refusals with stalls of "+stallDuration.String(), 0, m.refusalCount)
		})
	}
}

func TestOnlyConsecutiveIdleSamplesMakeRoom(t *testing.T) {
	const activeCount = 1000
	gate := NewGate(nil, nil)
	gate.streams.processorCount, gate.queues[Client].activeCount, gate.limit = 2, activeCount, minLimit
	for _, delay := range []time.Duration{0, 2 * idleDelay, 0} {
		gate.addSample(sample{delay: delay})
		testutil.ExpectEqual(t, "room after a delay of "+delay.String(), false, gate.countActive() < gate.limit)
	}
	gate.addSample(sample{delay: idleDelay})
	testutil.ExpectEqual(t, "room of an idle process", 2*idleAdmissionsPerProcessor, gate.limit-activeCount)
}

// Each burst exceeds a standing queue, but not a normal one.
func TestOccasionalBurstsDoNotProlongOverload(t *testing.T) {
	runModel(t, func(m *model) {
		m.offerLoad(3, 3*time.Second)
		var load sync.WaitGroup
		load.Go(func() { m.offerLoad(0.1, 4*time.Second) })
		m.foreignDelay.Store(int64(2 * targetDelay))
		for range 5 {
			m.submitAtOnce(200)
			time.Sleep(600 * time.Millisecond)
		}
		load.Wait()
		testutil.ExpectInRange(t, "refusals after the overload", 0, 200, m.refusalCount)
	})
}

func TestAllowanceFollowsOnlyOwnWork(t *testing.T) {
	runModel(t, func(m *model) {
		defer m.fillGate(Peer)()
		testutil.ExpectEqual(t, "result", ErrSaturated, m.gate.Enter(m.t.Context(), Client))
		m.pause.Store(int64(time.Second))
		time.Sleep(1200 * time.Millisecond)
		testutil.ExpectEqual(t, "allowance after a pause", 0, m.gate.GetAllowance())
		m.useProcessor(400 * time.Millisecond)
		time.Sleep(sampleInterval)
		testutil.ExpectInRange(t, "allowance after long work", 3*time.Second, maxAllowance, m.gate.GetAllowance())
		testutil.ExpectEqual(t, "starvation", true, m.gate.IsStarved())
		time.Sleep(2 * saturationHoldTime)
		testutil.ExpectEqual(t, "allowance afterwards", 0, m.gate.GetAllowance())
	})
}
