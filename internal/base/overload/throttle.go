package overload

import (
	"sync"
	"time"
)

const (
	// A refusal leaves throttleKeptShare of the submissions in progress, and at least minThrottleLimit. Every other
	// answer adds throttleGrowth, so the limit is back after about seven round trips.
	throttleKeptShare, throttleGrowth = 0.7, 0.05
	minThrottleLimit                  = 8
	// throttleDuration without a refusal, here or there, removes the limit.
	throttleDuration = time.Second
)

// Throttle bounds the submissions in progress at another process once that refuses some for lack of CPU time. It would
// otherwise spend that time on receiving and refusing the excess. The zero value has no limit.
type Throttle struct {
	mutex       sync.Mutex
	activeCount int
	limit       float64
	// cutTime is when the limit last fell, and endTime when it ceases to apply.
	cutTime, endTime time.Time
}

// TryEnter returns false if the submission should be refused without being sent. Otherwise Leave must follow.
func (throttle *Throttle) TryEnter() bool {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	if now := time.Now(); now.Before(throttle.endTime) && float64(throttle.activeCount) >= throttle.limit {
		throttle.endTime = now.Add(throttleDuration)
		return false
	}
	throttle.activeCount++
	return true
}

// Leave ends a submission that entered at startTime. isRefused reports a refusal for lack of CPU time.
func (throttle *Throttle) Leave(startTime time.Time, isRefused bool) {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	now, activeCount := time.Now(), float64(throttle.activeCount)
	throttle.activeCount--
	if !now.Before(throttle.endTime) {
		throttle.limit = activeCount
	}
	if !isRefused {
		throttle.limit += throttleGrowth
		return
	}
	if throttle.endTime = now.Add(throttleDuration); !startTime.Before(throttle.cutTime) { // It has met the last cut.
		throttle.limit, throttle.cutTime = max(throttleKeptShare*min(throttle.limit, activeCount), minThrottleLimit), now
	}
}
