package httpstream

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestDelayedPollersAreSpreadOverCycles(t *testing.T) {
	const pollerCount, period = 100, 10
	var pollCount int
	pollers := make([]scheduledPoller, pollerCount)
	for index := range pollers {
		pollers[index] = scheduledPoller{phase: index, poller: &poller{poll: func() (time.Duration, error) {
			pollCount++
			return period * PollInterval, nil
		}}}
	}
	pollers = pollDue(pollers, 0)
	for cycleNumber := 1; cycleNumber <= 3*period; cycleNumber++ {
		pollCount = 0
		if pollers = pollDue(pollers, cycleNumber); pollCount != pollerCount/period {
			t.Fatalf("cycle %d: expected %d polls, actual %d", cycleNumber, pollerCount/period, pollCount)
		}
	}
}

func TestRetainedLoopRunsCyclesWithoutPollers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cycleCount atomic.Int64
		group := pollGroup{runCycle: func(cycle func()) {
			cycleCount.Add(1)
			cycle()
		}}
		group.retainLoop()
		time.Sleep(9*PollInterval + PollInterval/2)
		testutil.ExpectEqual(t, "cycles while retained", 10, cycleCount.Load())
		group.releaseLoop()
		time.Sleep(time.Second)
		testutil.ExpectEqual(t, "cycles after the release", 10, cycleCount.Load())
	})
}
