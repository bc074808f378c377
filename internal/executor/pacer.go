package executor

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// batchInterval is the longest time that a token waits for its proposal.
	batchInterval = 10 * time.Millisecond
	// clusterUrgentRate is the number of immediate proposals per second that the
	// replicas share. Every replica processes every proposal, so above this rate
	// urgent records are batched too. See journal/token-commit.md.
	clusterUrgentRate = 1000
	urgentBurst       = 8
)

// pacer decides when a replica's proposers flush. It flushes all of them
// together, so that their entries share one message per peer and one fsync.
type pacer struct {
	flushAll      func()
	urgentLimiter *rate.Limiter
	// sweepCount is the number of sweeps in progress. A flush follows each.
	sweepCount atomic.Int32

	mutex         sync.Mutex
	timer         *time.Timer
	lastFlushTime time.Time
	// deadline is zero unless a flush is scheduled.
	deadline time.Time
}

func newPacer(flushAll func()) *pacer {
	created := &pacer{flushAll: flushAll, urgentLimiter: rate.NewLimiter(clusterUrgentRate, urgentBurst)}
	created.timer = time.AfterFunc(time.Hour, created.flush)
	created.timer.Stop()
	return created
}

// setLeaderCount divides clusterUrgentRate among the replicas that lead a shard.
func (pacer *pacer) setLeaderCount(leaderCount int) {
	pacer.urgentLimiter.SetLimit(rate.Limit(clusterUrgentRate / float64(max(leaderCount, 1))))
}

// requestUrgentFlush returns true if the caller may flush now, and otherwise schedules an early flush.
func (pacer *pacer) requestUrgentFlush() bool {
	if pacer.urgentLimiter.Allow() {
		return true
	}
	pacer.scheduleFlush(min(batchInterval, time.Duration(float64(time.Second)/float64(pacer.urgentLimiter.Limit()))))
	return false
}

// flushAfter postpones a new flush until sweep has returned, or for batchInterval at most.
func (pacer *pacer) flushAfter(sweep func()) {
	pacer.mutex.Lock()
	pacer.lastFlushTime = time.Now()
	pacer.mutex.Unlock()
	pacer.sweepCount.Add(1)
	sweep()
	pacer.sweepCount.Add(-1)
	pacer.flush()
}

func (pacer *pacer) flush() {
	pacer.mutex.Lock()
	pacer.timer.Stop()
	pacer.lastFlushTime, pacer.deadline = time.Now(), time.Time{}
	pacer.mutex.Unlock()
	pacer.flushAll()
}

// scheduleFlush ensures a flush at most interval after the previous one, so an idle replica flushes at once.
func (pacer *pacer) scheduleFlush(interval time.Duration) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	deadline := pacer.lastFlushTime.Add(interval)
	if pacer.deadline.IsZero() || deadline.Before(pacer.deadline) {
		pacer.deadline = deadline
		pacer.timer.Reset(time.Until(deadline))
	}
}
