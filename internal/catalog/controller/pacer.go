package controller

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"lengthwise/internal/base/wakeup"
)

const (
	// These bound the concurrent connections. A new server's first identification has its own permits, so that it does
	// not wait behind silent hosts.
	maxFirstIdentificationCount    = 256
	maxRepeatedIdentificationCount = 512
	maxDescriptionCount            = 256

	// minPollInterval applies to a server that does not answer, and answeringPollInterval to one that is kept out of
	// service for another reason.
	minPollInterval       = 250 * time.Millisecond
	answeringPollInterval = time.Second
	// maxPollRate is the number of polls per second of all servers that have been out of service for long.
	maxPollRate = 100
	// ageDivisor bounds a server's interval to that fraction of the time for which it has been out of service.
	ageDivisor = 2
	// batchInterval aligns rare polls, because waking an idle process costs more than a poll.
	batchInterval = time.Second
	// wakeupCount is the number of polls that each returning server causes at once.
	wakeupCount = 4
)

type permitPool = *semaphore.Weighted

// pacer bounds the cost of the inspections. See journal/catalog.md.
type pacer struct {
	firstPermits, repeatedPermits, descriptionPermits permitPool
	waitingCount                                      atomic.Int64
	// wakeups ends the longest wait.
	wakeups chan struct{}
}

func newPacer() *pacer {
	return &pacer{
		firstPermits:       semaphore.NewWeighted(maxFirstIdentificationCount),
		repeatedPermits:    semaphore.NewWeighted(maxRepeatedIdentificationCount),
		descriptionPermits: semaphore.NewWeighted(maxDescriptionCount),
		wakeups:            make(chan struct{}),
	}
}

func (pacer *pacer) selectPermits(isFirst bool) permitPool {
	if isFirst {
		return pacer.firstPermits
	}
	return pacer.repeatedPermits
}

// waitForPoll delays the next poll of a server that has been out of service for age.
func (pacer *pacer) waitForPoll(ctx context.Context, age, minInterval time.Duration) {
	fairInterval := time.Duration(pacer.waitingCount.Add(1)) * time.Second / maxPollRate
	defer pacer.waitingCount.Add(-1)
	interval := max(minInterval, min(fairInterval, age/ageDivisor))
	dueTime := time.Now().Add(interval*3/4 + rand.N(interval/2))
	if interval >= 4*batchInterval {
		dueTime = dueTime.Add(dueTime.Truncate(batchInterval).Sub(dueTime)) // Add keeps the monotonic reading.
	}
	timer := time.NewTimer(time.Until(dueTime))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-pacer.wakeups:
	case <-ctx.Done():
	}
}

// wakeOthers follows the return of a server. Servers often return together, and each of them wakes further ones.
func (pacer *pacer) wakeOthers() {
	for range wakeupCount {
		wakeup.Send(pacer.wakeups)
	}
}
