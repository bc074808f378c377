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
func (m *model) runHandshakes(handshakeCount int) time.Duration {
	const handshakeCost = 2 * time.Millisecond
	startTime := time.Now()
	var clients sync.WaitGroup
	for range handshakeCount {
		clients.Go(func() {
			m.gate.WaitForIntake(Handshake)
			m.useProcessor(handshakeCost)
		})
	}
	clients.Wait()
	return time.Since(startTime)
}

func TestBurstOfHandshakesDoesNotDelayHeartbeats(t *testing.T) {
	runModel(t, func(m *model) {
		testutil.ExpectInRange(t, "duration of the burst", 4*time.Second, 5*time.Second, m.runHandshakes(2000))
		m.mutex.Lock()
		defer m.mutex.Unlock()
		testutil.ExpectInRange(t, "longest wait for the processor", 0, 200*time.Millisecond, m.maxDelay)
	})
}

func TestHandshakesBeyondTheCPUEndInTime(t *testing.T) {
	const headerTimeout = 10 * time.Second
	runModel(t, func(m *model) {
		var violation error
		if duration := m.runHandshakes(6000); duration > headerTimeout {
			violation = fmt.Errorf("last handshake ended after %s, expected at most %s", duration, headerTimeout)
		}
		testutil.ExpectKnownBug(m.t, violation)
	})
}

// The clients retry a 429 twice, as the official SDKs do. refusalCost has the ratio that journal/overload.md measured.
func TestRetryingClientsLeaveNineTenthsOfTheCapacity(t *testing.T) {
	const loadFactor, tryCount, refusalCost = 3, 3, submissionCost / 20
	const warmUpDuration, measuredDuration = 3 * time.Second, 3 * time.Second
	runModel(t, func(m *model) {
		var completedCount atomic.Int64
		var clients sync.WaitGroup
		startTime := time.Now().Add(warmUpDuration)
		for endTime := startTime.Add(measuredDuration); time.Now().Before(endTime); time.Sleep(submissionCost / loadFactor) {
			clients.Go(func() {
				for range tryCount {
					m.gate.WaitForIntake(Screened)
					if !m.gate.RefuseEarly() && m.gate.Enter(m.t.Context(), Client) == nil {
						m.useProcessor(submissionCost)
						m.gate.Leave(Client)
						if now := time.Now(); now.After(startTime) && now.Before(endTime) {
							completedCount.Add(1)
						}
						return
					}
					m.useProcessor(refusalCost)
					time.Sleep(DrawRetryAfter())
				}
			})
		}
		clients.Wait()
		share := float64(completedCount.Load()) * float64(submissionCost) / float64(measuredDuration)
		testutil.ExpectInRange(m.t, "completed share of the capacity", 0.55, 1, share)
		var violation error
		if share < 0.9 {
			violation = fmt.Errorf("completed %.0f%% of the capacity, expected at least 90%%", 100*share)
		}
		testutil.ExpectKnownBug(m.t, violation)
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
