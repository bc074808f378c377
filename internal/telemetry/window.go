package telemetry

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// ShortWindowSeconds is the length of Activity.Last10Seconds.
	ShortWindowSeconds = 10
	// LongWindowSeconds is the length of Activity.LastMinute.
	LongWindowSeconds = 60
	trendMinutes      = 60
	slowestCount      = 8
)

// Activity holds one pool's statistics over two sliding windows of whole seconds.
type Activity struct {
	Last10Seconds Window `json:"last_10s"`
	LastMinute    Window `json:"last_minute"`
	// LastHour includes the current minute.
	LastHour Trend `json:"last_hour"`
	// Load counts the requests that were refused for capacity, and after CountAcceptedLoad also the accepted ones.
	Load LoadHistory `json:"load,omitempty"`
	// AcceptedLoad is the same on all replicas of a partition, so it is not summed.
	AcceptedLoad LoadHistory `json:"accepted_load,omitempty"`
}

// CountAcceptedLoad completes the statistics of one partition, so that they can be merged with another's.
func (activity *Activity) CountAcceptedLoad() {
	activity.Load.mergeSamples(activity.AcceptedLoad, addSamples)
	activity.AcceptedLoad = nil
}

// MergeActivity adds another replica's statistics.
func (activity *Activity) MergeActivity(other *Activity) {
	activity.Last10Seconds.mergeWindow(&other.Last10Seconds)
	activity.LastMinute.mergeWindow(&other.LastMinute)
	activity.LastHour.mergeTrend(&other.LastHour)
	activity.Load.mergeSamples(other.Load, addSamples)
	activity.AcceptedLoad.mergeSamples(other.AcceptedLoad, selectFullerSample)
}

// Window holds the statistics of the requests that ended in a period. Arrays are indexed like LengthClasses.
type Window struct {
	Counts
	FirstToken [lengthClassCount]Histogram `json:"first_token"`
	SlotWait   [lengthClassCount]Histogram `json:"slot_wait"`
	// TokenTime is the mean time per token of each completed request, pauses included.
	TokenTime [lengthClassCount]Histogram `json:"token_time"`
	// Overhead is the part of a call's time to the first token that passed before acceptance or after generation.
	Overhead Histogram `json:"overhead"`
	Trend    Trend     `json:"trend"`
	// Refusals divides RefusedCount by cause.
	Refusals    CauseCounts `json:"refusals"`
	RefusedWork RefusedWork `json:"refused_work"`
	// Pins counts the accepted requests that cannot be preempted, by request.PinCause value.
	Pins CauseCounts `json:"pins"`
	// SuspendedTime is set for NoModel only. See MonitorSuspensions.
	SuspendedTime time.Duration    `json:"suspended_ns"`
	Predictions   PredictionMatrix `json:"predictions"`
	// Slowest is sorted by decreasing time to the first token.
	Slowest []SlowRequest `json:"slowest"`
}

// CauseCounts counts events by their cause.
type CauseCounts map[string]uint64

func (counts *CauseCounts) addCount(cause string, count uint64) {
	if *counts == nil {
		*counts = CauseCounts{}
	}
	(*counts)[cause] += count
}

// MergeCounts adds other to counts.
func (counts *CauseCounts) MergeCounts(other CauseCounts) {
	for cause, count := range other {
		counts.addCount(cause, count)
	}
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
		window.TokenTime[class].mergeCounts(other.TokenTime[class])
		window.RefusedWork.Counts[class] += other.RefusedWork.Counts[class]
	}
	window.RefusedWork.TokenCount += other.RefusedWork.TokenCount
	window.SuspendedTime += other.SuspendedTime
	window.Overhead.mergeCounts(other.Overhead)
	window.Trend.mergeTrend(&other.Trend)
	window.Refusals.MergeCounts(other.Refusals)
	window.Pins.MergeCounts(other.Pins)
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

// windowRing holds one Window for each recent second of the monotonic clock, and one Trend for each minute.
type windowRing struct {
	origin time.Time
	mutex  sync.Mutex
	slots  [LongWindowSeconds + 1]struct {
		second int
		window Window
	}
	trends [trendMinutes]struct {
		minute int
		trend  Trend
	}
	acceptedLoad, refusedLoad loadRing
}

func (ring *windowRing) readSecond() int { return int(time.Since(ring.origin) / time.Second) }

// updateWindow calls update on the current second's window.
func (ring *windowRing) updateWindow(update func(*Window)) { ring.updateEarlierWindow(0, update) }

// updateEarlierWindow calls update on the window of the time that is age ago, or on the oldest one.
func (ring *windowRing) updateEarlierWindow(age time.Duration, update func(*Window)) {
	ring.mutex.Lock()
	defer ring.mutex.Unlock()
	second := max(0, ring.readSecond()-min(int(age/time.Second), LongWindowSeconds-1))
	slot := &ring.slots[second%len(ring.slots)]
	if slot.second != second {
		slot.second, slot.window = second, Window{}
	}
	update(&slot.window)
}

// updateTrend calls update on the trends of the current second and of the current minute.
func (ring *windowRing) updateTrend(update func(*Trend)) { ring.updateEarlierTrend(0, update) }

// updateEarlierTrend is updateTrend with the second of updateEarlierWindow.
func (ring *windowRing) updateEarlierTrend(age time.Duration, update func(*Trend)) {
	ring.updateEarlierWindow(age, func(window *Window) {
		update(&window.Trend)
		minute := ring.readSecond() / 60
		slot := &ring.trends[minute%trendMinutes]
		if slot.minute != minute {
			slot.minute, slot.trend = minute, Trend{}
		}
		update(&slot.trend)
	})
}

func (ring *windowRing) recordArrival(age time.Duration, tokenCount float64) {
	ring.updateEarlierTrend(age, func(trend *Trend) {
		trend.ArrivalCount++
		trend.ArrivalTokenCount += tokenCount
	})
}

// getActivity omits the current second, so that each window has a constant length.
func (ring *windowRing) getActivity() *Activity {
	activity := &Activity{Load: ring.refusedLoad.getHistory(), AcceptedLoad: ring.acceptedLoad.getHistory()}
	ring.mutex.Lock()
	defer ring.mutex.Unlock()
	second := ring.readSecond()
	for index := range ring.slots {
		slot := &ring.slots[index]
		age := second - slot.second
		if age >= 1 && age <= ShortWindowSeconds {
			activity.Last10Seconds.mergeWindow(&slot.window)
		}
		if age >= 1 && age <= LongWindowSeconds {
			activity.LastMinute.mergeWindow(&slot.window)
		}
	}
	for index := range ring.trends {
		if slot := &ring.trends[index]; second/60-slot.minute < trendMinutes {
			activity.LastHour.mergeTrend(&slot.trend)
		}
	}
	return activity
}
