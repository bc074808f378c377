package store

import (
	"slices"
	"sync"

	"lengthwise/internal/request"
)

// requestState is a request in memory. Every replica holds every live request,
// so the body and the checkpointed output are evicted unless it has a subscriber.
type requestState struct {
	mutex sync.Mutex
	// view lacks the body and the first evictedByteCount bytes of output while isEvicted.
	view        request.View
	subscribers []*Subscription
	// isDirty reports a change since the last checkpoint captured the request.
	isDirty   bool
	isEvicted bool
	// isDeleted marks a tombstone.
	isDeleted bool
	// isReplaced reports that a snapshot replaced the shard's state, so view no longer advances.
	isReplaced       bool
	evictedByteCount int
	storedByteCount  int
	segmentCount     uint32
	expiryClock      int64
}

// wakeSubscribers requires that the caller holds mutex.
func (state *requestState) wakeSubscribers() {
	for _, subscriber := range state.subscribers {
		subscriber.signalUpdate()
	}
}

// evict releases the body and the stored output, unless the request has a subscriber.
// The caller holds mutex, and the request has at least one segment.
func (state *requestState) evict() {
	if len(state.subscribers) > 0 {
		return
	}
	if !state.isEvicted {
		state.view.Summary = state.view.WithSpec(state.view.Spec.WithBody(nil))
	}
	var capacity int
	if state.isEvicted && state.view.Status == request.Status_RUNNING {
		// A long reply adds about as much in each checkpoint interval.
		capacity = len(state.view.Output) * 9 / 8
	}
	state.view.Output = append(make(request.Output, 0, capacity), state.getUnstoredOutput()...)
	state.isEvicted, state.evictedByteCount = true, state.storedByteCount
}

// reload undoes evict with the values of stored. The caller holds mutex.
func (state *requestState) reload(stored request.View) {
	if !state.isEvicted {
		return
	}
	if !state.view.IsFinished() {
		state.view.Summary = state.view.WithSpec(stored.Spec)
	}
	state.view.Output = slices.Concat(stored.Output[:state.evictedByteCount], state.view.Output)
	state.isEvicted, state.evictedByteCount = false, 0
}

func (state *requestState) getUnstoredOutput() request.Output {
	return state.view.Output[state.storedByteCount-state.evictedByteCount:]
}

// hasExpired reports whether expiryClock, which is 0 for live requests, has passed at clock.
func hasExpired(expiryClock, clock int64) bool {
	return expiryClock != 0 && expiryClock <= clock
}
