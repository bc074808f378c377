package simulator

import (
	"container/heap"
	"time"
)

type event struct {
	offset   time.Duration
	sequence uint64
	callback func()
}

// eventHeap orders events by time, then by creation.
type eventHeap []*event

func (events eventHeap) Len() int { return len(events) }

func (events eventHeap) Less(left, right int) bool {
	if events[left].offset != events[right].offset {
		return events[left].offset < events[right].offset
	}
	return events[left].sequence < events[right].sequence
}

func (events eventHeap) Swap(left, right int) {
	events[left], events[right] = events[right], events[left]
}

func (events *eventHeap) Push(value any) { *events = append(*events, value.(*event)) }

func (events *eventHeap) Pop() any {
	last := (*events)[len(*events)-1]
	*events = (*events)[:len(*events)-1]
	return last
}

// virtualEpoch is the time that schedulers see at offset 0.
var virtualEpoch = time.Unix(0, 0)

// virtualClock runs callbacks in virtual time.
type virtualClock struct {
	now        time.Duration
	events     eventHeap
	eventCount uint64
}

func (clock *virtualClock) getTime() time.Time { return virtualEpoch.Add(clock.now) }

func (clock *virtualClock) callAfter(delay time.Duration, callback func()) {
	clock.eventCount++
	heap.Push(&clock.events, &event{offset: clock.now + max(0, delay), sequence: clock.eventCount, callback: callback})
}

func (clock *virtualClock) callPeriodically(period time.Duration, callback func()) {
	clock.callAfter(period, func() {
		callback()
		clock.callPeriodically(period, callback)
	})
}

func (clock *virtualClock) runNextEvent() {
	next := heap.Pop(&clock.events).(*event)
	clock.now = next.offset
	next.callback()
}

// wakeTimer calls its callback at the earliest requested time. The callback must request any later time again.
type wakeTimer struct {
	clock    *virtualClock
	callback func()
	isSet    bool
	offset   time.Duration
}

func (timer *wakeTimer) requestWake(offset time.Duration) {
	if timer.isSet && timer.offset <= offset {
		return
	}
	timer.isSet, timer.offset = true, offset
	timer.clock.callAfter(offset-timer.clock.now, func() {
		if timer.isSet && timer.offset == offset {
			timer.isSet = false
			timer.callback()
		}
	})
}
