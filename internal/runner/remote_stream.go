package runner

import (
	"sync"
	"sync/atomic"
	"time"
)

// earlyAcknowledgementBytes is the committed output that is acknowledged without waiting for a heartbeat.
const earlyAcknowledgementBytes = MaxRetainedBytes / 8

// remoteStream is a leader's end of an attempt on a runner in another process. It implements Handle.
// It records what the leader has asked for, so that the link can ask again on its next connection.
type remoteStream struct {
	link     *link
	number   uint64
	target   *Target
	observer Observer
	// isStartedHere is false for the attempt of an earlier leader.
	isStartedHere bool

	// deliveryMutex serializes the calls of OnUpdate. No Handle method needs it.
	deliveryMutex sync.Mutex
	// receivedOffset is the size of the output that the observer has.
	receivedOffset, acknowledgedOffset atomic.Uint64
	// isClosed is set once the observer must receive nothing more.
	isClosed, isPinned atomic.Bool
	// hasEndedUnpinned is set once the runner has reported an end that it forgets by itself within seconds.
	hasEndedUnpinned atomic.Bool

	// link.mutex guards the remaining fields. start is nil for an attach, and once it has been sent.
	start *Start
	// isOpen is set once the current connection has carried the start or an attach.
	isOpen, isPending bool
	// awaitsReceipt is set once the current connection has carried the release.
	awaitsReceipt bool
	// incarnation is that of the runner that first received the stream, or 0.
	incarnation                                    uint64
	isPreempted, isStopped, isReleased, isDetached bool
	sentOffset                                     uint64
	evidence, sentEvidence                         evidenceValues
	// No silence ends the stream before tickCount reaches leaseEndTickCount.
	tickCount, leaseEndTickCount int
	// requestedLease is what the next call grants, or 0.
	requestedLease time.Duration
}

type evidenceValues struct {
	progressCount                    uint64
	isSuspected, hasFreeSlot, isFull bool
	hasLongPrefill                   bool
}

// Acknowledge implements Handle. The link's next heartbeat carries the offset.
func (stream *remoteStream) Acknowledge(byteOffset uint64) {
	stream.acknowledgedOffset.Store(byteOffset)
}

// Preempt implements Handle.
func (stream *remoteStream) Preempt() { stream.requestCall(&stream.isPreempted, true) }

// Stop implements Handle.
func (stream *remoteStream) Stop() { stream.requestCall(&stream.isStopped, true) }

// Release implements Handle. For an attempt that has ended it waits for the link's next packet.
func (stream *remoteStream) Release() {
	stream.requestCall(&stream.isReleased, !stream.isClosed.Swap(true))
}

// Detach implements Handle.
func (stream *remoteStream) Detach() {
	stream.isClosed.Store(true)
	stream.requestCall(&stream.isDetached, false)
}

func (stream *remoteStream) requestCall(flag *bool, isUrgent bool) {
	link := stream.link
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if *flag || link.streams[stream.number] != stream {
		return
	}
	*flag = true
	// A runner that never got the stream needs no call, and one that lost its connection has detached it.
	if stream.start != nil && stream.isReleased || !stream.isOpen && stream.isDetached && !stream.isReleased {
		delete(link.streams, stream.number)
		return
	}
	if link.markPendingLocked(stream); isUrgent {
		link.flushLocked()
	}
}

// deliverUpdate returns false if update does not continue the output that the observer has.
func (stream *remoteStream) deliverUpdate(update *Update) bool {
	stream.deliveryMutex.Lock()
	defer stream.deliveryMutex.Unlock()
	if stream.isClosed.Load() {
		return true
	}
	if update.ByteOffset != stream.receivedOffset.Load() {
		return false
	}
	stream.receivedOffset.Add(uint64(len(update.Events)))
	stream.isPinned.Store(update.Pinned)
	if update.End != nil {
		stream.isClosed.Store(true)
		stream.hasEndedUnpinned.Store(!update.Pinned)
	}
	stream.observer.OnUpdate(update)
	return true
}

// deliverEnd ends the attempt for the observer without the runner's report.
func (stream *remoteStream) deliverEnd(end *End) {
	stream.deliveryMutex.Lock()
	defer stream.deliveryMutex.Unlock()
	if !stream.isClosed.Swap(true) {
		stream.observer.OnUpdate(&Update{ByteOffset: stream.receivedOffset.Load(), Pinned: stream.isPinned.Load(), End: end})
	}
}

// refreshLocked reads the observer's evidence, and reports whether the runner needs a call before the next heartbeat.
func (stream *remoteStream) refreshLocked() bool {
	if stream.isClosed.Load() {
		return false
	}
	if evidence := stream.observer.Evidence; evidence != nil {
		stream.evidence.isSuspected, stream.evidence.hasFreeSlot = evidence.IsServerSuspected(), evidence.HasFreeSlot()
		if !stream.link.isSidecar { // A sidecar sees the progress of all streams of its server.
			stream.evidence.progressCount = evidence.GetServerProgressCount()
			stream.evidence.hasLongPrefill = evidence.HasLongPrefill()
		}
	}
	stream.evidence.isFull = stream.observer.isSuspended()
	return stream.evidence != stream.sentEvidence ||
		stream.acknowledgedOffset.Load() >= stream.sentOffset+earlyAcknowledgementBytes
}

// takeCallLocked returns the stream's next call on a connection to the runner with incarnation.
func (stream *remoteStream) takeCallLocked(incarnation uint64) *Call {
	call := &Call{
		StreamNumber: stream.number, AcknowledgedOffset: stream.acknowledgedOffset.Load(),
		Preempt: stream.isPreempted, Stop: stream.isStopped, Release: stream.isReleased, Detach: stream.isDetached,
		LeaseMilliseconds: stream.grantLeaseLocked(),
	}
	switch {
	case stream.isOpen:
	case stream.start != nil: // It is sent only once, because a runner forgets an attempt after its timeout.
		call.Start, stream.start = stream.start, nil
	default:
		call.Attach = &Attach{Target: stream.target, ByteOffset: stream.receivedOffset.Load()}
	}
	if values := stream.evidence; values != stream.sentEvidence {
		call.Evidence = &Evidence{
			ServerProgressCount: values.progressCount, IsServerSuspected: values.isSuspected,
			HasFreeSlot: values.hasFreeSlot, IsLeaderFull: values.isFull, HasLongPrefill: values.hasLongPrefill,
		}
	}
	stream.isOpen, stream.incarnation = true, incarnation
	stream.sentOffset, stream.sentEvidence = call.AcknowledgedOffset, stream.evidence
	return call
}
