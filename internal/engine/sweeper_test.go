package engine

import (
	"testing"
	"time"
)

func TestDelayedPollersAreSpreadOverSweeps(t *testing.T) {
	const pollerCount, period = 100, 10
	var pollCount int
	pollers := make([]scheduledPoller, pollerCount)
	for index := range pollers {
		pollers[index] = scheduledPoller{phase: index, poller: &poller{poll: func() (time.Duration, error) {
			pollCount++
			return period * SweepInterval, nil
		}}}
	}
	pollers = pollDue(pollers, 0)
	for sweepNumber := 1; sweepNumber <= 3*period; sweepNumber++ {
		pollCount = 0
		if pollers = pollDue(pollers, sweepNumber); pollCount != pollerCount/period {
			t.Fatalf("sweep %d: expected %d polls, actual %d", sweepNumber, pollerCount/period, pollCount)
		}
	}
}
