package httpstream

import (
	"testing"
	"time"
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
