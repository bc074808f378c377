package store

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/request"
)

const (
	minRepairDelay = 100 * time.Millisecond
	maxRepairDelay = time.Minute
)

// DamageStatus counts the requests with a damaged record on this replica.
type DamageStatus struct {
	// FoundCount and RepairedCount are totals since the start. PendingCount requests wait for a peer's copy.
	FoundCount, RepairedCount, PendingCount int64
	ScrubbedByteCount                       int64
}

type damagedRequest struct {
	shard int
	id    request.ID
}

type repairSchedule struct {
	attemptTime time.Time
	delay       time.Duration
	// isReportedAgain is set by a report since the last attempt began.
	isReportedAgain bool
	// lostParts were damaged on every voter at the last query.
	lostParts RequestParts
}

// damageList holds the requests that wait for a repair. It is safe for concurrent use.
type damageList struct {
	logger   *slog.Logger
	throttle rate.Sometimes
	added    chan struct{}
	// lossQueries limits the reads that ask the voters to confirm a loss.
	lossQueries *rate.Limiter

	foundCount, repairedCount, scrubbedByteCount atomic.Int64

	mutex   sync.Mutex
	pending map[damagedRequest]repairSchedule
}

func (list *damageList) initialize(logger *slog.Logger) {
	list.logger, list.throttle.Interval = logger, 5*time.Second
	list.added, list.pending = make(chan struct{}, 1), map[damagedRequest]repairSchedule{}
	list.lossQueries = rate.NewLimiter(maxLossQueriesPerSecond, maxLossQueriesPerSecond)
}

func (list *damageList) report(shard int, id request.ID, cause error) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if schedule, isKnown := list.pending[damagedRequest{shard, id}]; isKnown {
		schedule.isReportedAgain = true
		list.pending[damagedRequest{shard, id}] = schedule
		return
	}
	list.pending[damagedRequest{shard, id}] = repairSchedule{attemptTime: time.Now(), delay: minRepairDelay}
	list.foundCount.Add(1)
	list.throttle.Do(func() {
		list.logger.Warn("a stored request is damaged and will be fetched from a peer", "request", id, "error", cause)
	})
	wakeup.Send(list.added)
}

// takeDue returns the requests whose attempt is due, by shard, and doubles their delays.
// It also returns the delay until the next attempt, which is 0 if the list is empty.
func (list *damageList) takeDue() (due map[int][]request.ID, nextDelay time.Duration) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	due, now := map[int][]request.ID{}, time.Now()
	for damaged, schedule := range list.pending {
		if !schedule.attemptTime.After(now) {
			due[damaged.shard] = append(due[damaged.shard], damaged.id)
			schedule.attemptTime, schedule.delay = now.Add(schedule.delay), min(2*schedule.delay, maxRepairDelay)
			schedule.isReportedAgain = false
			list.pending[damaged] = schedule
		}
		if delay := schedule.attemptTime.Sub(now); nextDelay == 0 || delay < nextDelay {
			nextDelay = delay
		}
	}
	return due, nextDelay
}

// remove keeps a request that was reported during the attempt, because that report may be newer than the inspection.
func (list *damageList) remove(shard int, id request.ID) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if !list.pending[damagedRequest{shard, id}].isReportedAgain {
		delete(list.pending, damagedRequest{shard, id})
	}
}

// GetDamageStatus returns the counters of repairs and scrubs.
func (store *Store) GetDamageStatus() DamageStatus {
	list := &store.damage
	list.mutex.Lock()
	defer list.mutex.Unlock()
	return DamageStatus{
		FoundCount: list.foundCount.Load(), RepairedCount: list.repairedCount.Load(),
		PendingCount: int64(len(list.pending)), ScrubbedByteCount: list.scrubbedByteCount.Load(),
	}
}
