package store

import (
	"cmp"
	"slices"
	"sync"

	"lengthwise/internal/request"
)

// requestState is a request in memory. Every replica holds every live request,
// so the body and the checkpointed output are evicted unless it has a subscriber.
type requestState struct {
	mutex sync.Mutex
	// view lacks the body and the output of the first evictedSegmentCount segments, unless that is 0.
	view request.View
	// subscribers holds the subscriptions that wait for updates. subscriberCount includes the others.
	subscribers     []*Subscription
	subscriberCount int32
	// mayBeBuffered is set from the opening of the request's outputBuffer until the next flushBuffer.
	mayBeBuffered bool
	// visibleCopy is the output that subscribers last read, if view has discarded outputs.
	visibleCopy request.Output
	// isDirty reports a change since the last checkpoint captured the request.
	isDirty bool
	// isDeleted marks a tombstone.
	isDeleted bool
	// isReplaced reports that a snapshot replaced the shard's state, so view no longer advances.
	isReplaced bool
	// isPresentationEvicted reports that only the first segment has Spec.Presentation.
	isPresentationEvicted bool
	segmentCount          uint32
	evictedSegmentCount   uint32
	// storedByteCount is the size of the prefix of view.Output that segments hold.
	storedByteCount int
	expiryClock     int64
	// byteCount is the size of a live request's body, presentation and output, in memory or not.
	byteCount int64
	// keptBody holds the body of a request with Spec.KeepsBody until its first checkpoint.
	keptBody []byte
	// loadEntry counts a live request. It is guarded by the mutex of the shard.
	loadEntry *loadEntry
	// files belongs to the holder of the shard's writePermit.
	files requestFiles
}

// wakeSubscribers requires that the caller holds mutex.
func (state *requestState) wakeSubscribers() {
	for _, subscriber := range state.subscribers {
		subscriber.signalUpdate()
	}
}

// evict releases a large presentation and, unless the request has a subscriber, the body and the stored output.
// The caller holds mutex, and the request has at least one segment.
func (state *requestState) evict() {
	state.evictPresentation()
	if state.subscriberCount > 0 {
		return
	}
	if state.evictedSegmentCount == 0 {
		state.view.Summary = state.view.WithSpec(state.view.Spec.WithBody(nil))
	}
	state.view.Output, state.visibleCopy = append(request.Output(nil), state.getUnstoredOutput()...), nil
	state.evictedSegmentCount, state.storedByteCount = state.segmentCount, 0
}

// reload undoes evict. The caller holds mutex.
func (state *requestState) reload(evicted content) {
	if state.evictedSegmentCount == 0 {
		return
	}
	if !state.view.IsFinished() {
		state.view.Summary = state.view.WithSpec(state.view.Spec.WithBody(evicted.body))
	}
	// The output may be shared, so the first append must copy it.
	state.view.Output = append(slices.Clip(evicted.output), state.view.Output...)
	state.evictedSegmentCount, state.storedByteCount = 0, state.storedByteCount+len(evicted.output)
}

func (state *requestState) getUnstoredOutput() request.Output {
	return state.view.Output[state.storedByteCount:]
}

// hasExpired reports whether expiryClock, which is 0 for live requests, has passed at clock.
func hasExpired(expiryClock, clock int64) bool {
	return expiryClock != 0 && expiryClock <= clock
}

// measureSpec returns the size of the body and the presentation, wherever they are stored.
func measureSpec(spec *request.Spec) int64 {
	// A spec in format 2 has no ChunkedByteCount. A digest of 16 bytes names a chunk of 8 KiB on average.
	const chunkBytesPerDigestByte = 512
	chunkedByteCount := cmp.Or(int(spec.ChunkedByteCount), len(spec.BodyChunks)*chunkBytesPerDigestByte)
	return int64(len(spec.Body) + len(spec.Presentation) + chunkedByteCount)
}
