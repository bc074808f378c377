package executor

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/engine/httpstream"
)

const (
	// batchInterval is the longest time that an urgent record waits for its proposal.
	batchInterval = replication.MaxPacingInterval
	// deferredInterval is the same for other records. The next poll cycle normally proposes them earlier.
	deferredInterval = 2 * httpstream.PollInterval
	// clusterUrgentRate is the number of immediate proposals per second that the replicas
	// share. A quorum processes each at once, so above this rate they are batched too.
	clusterUrgentRate = 2000
	urgentBurst       = 8
	// A replica paces once its urgent records have exceeded pacingFactor times its share of that
	// rate for pacingDelay longer than they have not. It then proposes only at that share, on a timer.
	pacingFactor = 3
	pacingDelay  = time.Second
)

// pacer decides when a replica's proposers flush. It flushes all of them
// together, so that their entries share one message per peer and one fsync.
type pacer struct {
	flushAll      func(isPaced bool)
	urgentLimiter *rate.Limiter
	// cycleCount is the number of poll cycles in progress. A flush follows each.
	cycleCount atomic.Int32
	// isBusy is set while poll cycles run. Only then are records deferred: with few streams, packets are cheap.
	isBusy atomic.Bool
	// isPaced follows urgentRecordCount, which counts since the last updateLoad.
	isPaced           atomic.Bool
	urgentRecordCount atomic.Int64

	mutex                        sync.Mutex
	timer                        *time.Timer
	lastFlushTime, lastCycleTime time.Time
	// deadline is zero unless a flush is scheduled.
	deadline time.Time
	// overloadDuration rises to pacingDelay while the urgent records exceed their limit, and otherwise falls to 0.
	overloadDuration time.Duration
}

func newPacer(flushAll func(isPaced bool)) *pacer {
	created := &pacer{flushAll: flushAll, urgentLimiter: rate.NewLimiter(clusterUrgentRate, urgentBurst)}
	created.timer = time.AfterFunc(time.Hour, created.flush)
	created.timer.Stop()
	return created
}

// updateLoad runs every monitorInterval. It divides clusterUrgentRate among the replicas
// that lead a shard, decides whether to pace, and notices that polling has ended.
func (pacer *pacer) updateLoad(leaderCount int) {
	limit := clusterUrgentRate / float64(max(leaderCount, 1))
	pacer.urgentLimiter.SetLimit(rate.Limit(limit))
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	step := -monitorInterval
	if float64(pacer.urgentRecordCount.Swap(0)) > pacingFactor*limit*monitorInterval.Seconds() {
		step = monitorInterval
	}
	pacer.overloadDuration = min(max(pacer.overloadDuration+step, 0), pacingDelay)
	pacer.isPaced.Store(pacer.overloadDuration == pacingDelay || pacer.isPaced.Load() && pacer.overloadDuration > 0)
	if pacer.cycleCount.Load() == 0 && time.Since(pacer.lastCycleTime) > deferredInterval {
		pacer.isBusy.Store(false)
	}
}

// requestUrgentFlush returns true if the caller may flush now, and otherwise schedules an early flush.
func (pacer *pacer) requestUrgentFlush() bool {
	if pacer.isPaced.Load() {
		return false
	}
	if pacer.urgentLimiter.Allow() {
		return true
	}
	pacer.scheduleFlush(pacer.computeUrgentInterval())
	return false
}

func (pacer *pacer) computeUrgentInterval() time.Duration {
	return min(batchInterval, time.Duration(float64(time.Second)/float64(pacer.urgentLimiter.Limit())))
}

// flushAfter proposes the output of a poll cycle together, unless the replica paces.
func (pacer *pacer) flushAfter(cycle func()) {
	if pacer.isPaced.Load() {
		cycle()
		return
	}
	pacer.mutex.Lock()
	pacer.lastFlushTime = time.Now()
	pacer.lastCycleTime = pacer.lastFlushTime
	pacer.cycleCount.Add(1)
	pacer.isBusy.Store(true)
	pacer.mutex.Unlock()
	cycle()
	pacer.cycleCount.Add(-1)
	pacer.flush()
}

func (pacer *pacer) flush() {
	pacer.mutex.Lock()
	pacer.timer.Stop()
	pacer.lastFlushTime, pacer.deadline = time.Now(), time.Time{}
	pacer.mutex.Unlock()
	pacer.flushAll(pacer.isPaced.Load())
}

// scheduleFlush ensures a flush at most interval after the previous one, so an idle replica flushes at once.
func (pacer *pacer) scheduleFlush(interval time.Duration) {
	if pacer.isPaced.Load() {
		interval = pacer.computeUrgentInterval()
	}
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	deadline := pacer.lastFlushTime.Add(interval)
	if pacer.deadline.IsZero() || deadline.Before(pacer.deadline) {
		pacer.deadline = deadline
		pacer.timer.Reset(time.Until(deadline))
	}
}
