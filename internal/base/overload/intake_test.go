package overload

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// runHandshakes starts handshakeCount handshakes at once, and returns the time until the last has ended.
func (m *model) runHandshakes(handshakeCount int) (duration time.Duration, completedCount int64) {
	const handshakeCost = 2 * time.Millisecond
	startTime := time.Now()
	var clients sync.WaitGroup
	var count atomic.Int64
	for range handshakeCount {
		clients.Go(func() {
			if m.gate.WaitForIntake(Handshake) {
				m.useProcessor(handshakeCost)
				count.Add(1)
			}
		})
	}
	clients.Wait()
	return time.Since(startTime), count.Load()
}

func TestBurstOfHandshakesDoesNotDelayHeartbeats(t *testing.T) {
	runModel(t, func(m *model) {
		duration, completedCount := m.runHandshakes(2000)
		testutil.ExpectInRange(t, "duration of the burst", 4*time.Second, 5*time.Second, duration)
		testutil.ExpectEqual(t, "completed handshakes", 2000, completedCount)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		testutil.ExpectInRange(t, "longest wait for the processor", 0, 200*time.Millisecond, m.maxDelay)
	})
}

func TestHandshakesBeyondTheCPUEndInTime(t *testing.T) {
	const headerTimeout = 10 * time.Second
	runModel(t, func(m *model) {
		duration, completedCount := m.runHandshakes(6000)
		testutil.ExpectInRange(t, "time until the last handshake has ended", 0, headerTimeout, duration)
		testutil.ExpectInRange(t, "completed handshakes", 3500, 4500, completedCount)
	})
}

func TestOpenConnectionsPrecedeHandshakes(t *testing.T) {
	runModel(t, func(m *model) {
		var clients sync.WaitGroup
		defer clients.Wait()
		clients.Go(func() { m.runHandshakes(2000) })
		time.Sleep(time.Second)
		startTime := time.Now()
		var calls sync.WaitGroup
		for range 500 {
			calls.Go(func() { m.gate.WaitForIntake(Unscreened) })
		}
		calls.Wait()
		testutil.ExpectInRange(t, "wait of the calls", 0, 150*time.Millisecond, time.Since(startTime))
	})
}

// floodIntake starts calls of class at loadFactor times what the processor carries.
func (m *model) floodIntake(class Class, loadFactor float64, duration time.Duration) {
	cost := time.Duration(intakeCosts[class]) * intakeUnit
	var calls sync.WaitGroup
	defer calls.Wait()
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(10 * time.Millisecond) {
		for range int(loadFactor * float64(10*time.Millisecond/cost)) {
			calls.Go(func() {
				if m.gate.WaitForIntake(class) {
					m.useProcessor(cost)
				}
			})
		}
	}
}

func TestCallsGetBoundedSliceOfSlowProcessor(t *testing.T) {
	runModel(t, func(m *model) {
		m.extraSlowdown.Store(6) // As with a seventh of a core.
		m.offerLoad(0.3, 3*time.Second)
		m.mutex.Lock()
		m.maxDelay = 0
		m.mutex.Unlock()
		m.floodIntake(Screened, 0.5, time.Second)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		testutil.ExpectInRange(t, "longest wait for the processor", 0, 5*intakeSlice, m.maxDelay)
	})
}

func TestSubmissionsYieldToWaitingHandshakes(t *testing.T) {
	runModel(t, func(m *model) {
		var load sync.WaitGroup
		defer load.Wait()
		load.Go(func() { m.offerLoad(3, 8*time.Second) })
		time.Sleep(3 * time.Second)
		startTime := time.Now()
		var handshakes sync.WaitGroup
		handshakes.Go(func() { m.floodIntake(Handshake, 100, 30*time.Millisecond) }) // It needs 3 s of CPU time.
		handshakes.Wait()
		testutil.ExpectInRange(t, "duration of the handshakes", 0, 3500*time.Millisecond, time.Since(startTime))
	})
}

// The clients retry a 429 twice, as the official SDKs do.
func TestRetryingClientsLeaveNineTenthsOfTheCapacity(t *testing.T) {
	const loadFactor, warmUpDuration, measuredDuration = 3, 3 * time.Second, 3 * time.Second
	runModel(t, func(m *model) {
		clients := &retryingClients{model: m, maxCallCount: maxSDKCallCount}
		defer clients.workers.Wait()
		clients.offerLoad(loadFactor, warmUpDuration)
		share := clients.offerLoad(loadFactor, measuredDuration)
		testutil.ExpectInRange(m.t, "completed share of the capacity", 0.55, 1, share)
		var violation error
		if share < 0.9 {
			violation = fmt.Errorf("completed %.0f%% of the capacity, expected at least 90%%", 100*share)
		}
		testutil.ExpectKnownBug(m.t, `% of the capacity`, violation)
	})
}

func TestClientsThatRetryAtOnceStarveNobody(t *testing.T) {
	runModel(t, func(m *model) {
		var clients sync.WaitGroup
		defer clients.Wait()
		for endTime, index := time.Now().Add(time.Second), 0; index < 200; index++ {
			clients.Go(func() {
				for startTime := time.Now(); startTime.Before(endTime); startTime = time.Now() {
					m.gate.WaitForIntake(Handshake)
					testutil.ExpectInRange(t, "wait", 0, 100*time.Millisecond, time.Since(startTime))
					time.Sleep(time.Millisecond)
				}
			})
		}
	})
}
