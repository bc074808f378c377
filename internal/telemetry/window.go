package telemetry

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	shortWindowSeconds = 10
	longWindowSeconds  = 60
	slowestCount       = 8
)

// Activity holds one pool's statistics over two sliding windows of whole seconds.
type Activity struct {
	Last10Seconds Window `json:"last_10s"`
	LastMinute    Window `json:"last_minute"`
}

// MergeActivity adds another replica's statistics.
func (activity *Activity) MergeActivity(other *Activity) {
	activity.Last10Seconds.mergeWindow(&other.Last10Seconds)
	activity.LastMinute.mergeWindow(&other.LastMinute)
}

// Window holds the statistics of the requests that ended in a period. Arrays are indexed like LengthClasses.
type Window struct {
	Counts
	FirstToken  [lengthClassCount]Histogram `json:"first_token"`
	SlotWait    [lengthClassCount]Histogram `json:"slot_wait"`
	Predictions PredictionMatrix            `json:"predictions"`
	// Slowest is sorted by decreasing time to the first token.
	Slowest []SlowRequest `json:"slowest"`
}

// Counts divides requests by outcome. FailedCount excludes cancelled requests and a server's own 4xx responses.
type Counts struct {
	CompletedCount uint64 `json:"completed_count"`
	FailedCount    uint64 `json:"failed_count"`
	RefusedCount   uint64 `json:"refused_count"`
	// UnavailableCount counts submissions that were answered with 503.
	UnavailableCount uint64 `json:"unavailable_count"`
	// TokenCount is the output of the requests that ended.
	TokenCount uint64 `json:"token_count"`
}

// SlowRequest identifies a request whose timeline is worth inspecting.
type SlowRequest struct {
	ID          string  `json:"id"`
	LengthClass string  `json:"length_class"`
	FirstToken  float64 `json:"first_token_ms"`
	SlotWait    float64 `json:"slot_wait_ms"`
	TokenCount  int     `json:"token_count"`
}

func (window *Window) mergeWindow(other *Window) {
	window.CompletedCount += other.CompletedCount
	window.FailedCount += other.FailedCount
	window.RefusedCount += other.RefusedCount
	window.UnavailableCount += other.UnavailableCount
	window.TokenCount += other.TokenCount
	for class := range lengthClassCount {
		window.FirstToken[class].mergeCounts(other.FirstToken[class])
		window.SlotWait[class].mergeCounts(other.SlotWait[class])
	}
	for row := range other.Predictions {
		for column, count := range other.Predictions[row] {
			window.Predictions[row][column] += count
		}
	}
	for _, candidate := range other.Slowest {
		if window.isAmongSlowest(candidate.FirstToken) {
			window.insertSlowRequest(candidate)
		}
	}
}

func (window *Window) isAmongSlowest(firstTokenMilliseconds float64) bool {
	return len(window.Slowest) < slowestCount || firstTokenMilliseconds > window.Slowest[slowestCount-1].FirstToken
}

func (window *Window) insertSlowRequest(slowRequest SlowRequest) {
	index, _ := slices.BinarySearchFunc(window.Slowest, slowRequest, func(left, right SlowRequest) int {
		return cmp.Compare(right.FirstToken, left.FirstToken)
	})
	window.Slowest = slices.Insert(window.Slowest, index, slowRequest)
	window.Slowest = window.Slowest[:min(len(window.Slowest), slowestCount)]
}

// windowRing holds one Window for each recent second of the monotonic clock.
type windowRing struct {
	origin time.Time
	mutex  sync.Mutex
	slots  [longWindowSeconds + 1]struct {
		second int
		window Window
	}
}

func (ring *windowRing) readSecond() int { return int(time.Since(ring.origin) / time.Second) }

// updateWindow calls update on the current second's window.
func (ring *windowRing) updateWindow(update func(*Window)) {
	ring.mutex.Lock()
	defer ring.mutex.Unlock()
	second := ring.readSecond()
	slot := &ring.slots[second%len(ring.slots)]
	if slot.second != second {
		slot.second, slot.window = second, Window{}
	}
	update(&slot.window)
}

// getActivity omits the current second, so that each window has a constant length.
func (ring *windowRing) getActivity() *Activity {
	ring.mutex.Lock()
	defer ring.mutex.Unlock()
	activity, second := &Activity{}, ring.readSecond()
	for index := range ring.slots {
		slot := &ring.slots[index]
		age := second - slot.second
		if age >= 1 && age <= shortWindowSeconds {
			activity.Last10Seconds.mergeWindow(&slot.window)
		}
		if age >= 1 && age <= longWindowSeconds {
			activity.LastMinute.mergeWindow(&slot.window)
		}
	}
	return activity
}
