package runner

import (
	"context"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/wakeup"
)

// A call's lease is the time from its RunnerClock in which no silence makes the leader give up the attempt.
const (
	// defaultLease is less than the shortest silence after which a leader gives up an attempt.
	defaultLease = (suspectedTickCount - 1) * tickInterval
	// leaseMarginTickCount covers a first tick that is due at once, and a late tick that the next one follows closely.
	leaseMarginTickCount = 2
	maxLease             = (pinnedLostTickCount - leaseMarginTickCount) * tickInterval
)

// startConfirmation keeps each request of an attempt from its server until a recent call shows that a leader still
// follows it. A pause, a partition, a dial or a probe can delay the request until its leader has run it elsewhere.
// Each call echoes the runner's own clock, which bounds its age without synchronized clocks.
type startConfirmation struct {
	// changed signals a new follower or a recent call.
	changed chan struct{}
	// isAwaited is set during waitForLeader, which is no stall of the server.
	isAwaited atomic.Bool

	// The attempt's mutex guards the remaining fields.
	requestedLease time.Duration
	// expiryClock is the last readClock at which the latest call is recent.
	expiryClock uint64
	// expectedCaller is the follower whose next call the attempt waits for, or nil.
	expectedCaller *follower
}

func (confirmation *startConfirmation) initialize(starter *follower) {
	confirmation.changed, confirmation.expectedCaller = make(chan struct{}, 1), starter
	confirmation.requestedLease = defaultLease
}

// waitForLeader returns once a leader is known to follow the attempt, or ctx has ended.
func (attempt *attempt) waitForLeader(ctx context.Context) {
	attempt.confirmation.isAwaited.Store(true)
	defer attempt.confirmation.isAwaited.Store(false)
	for ctx.Err() == nil && !attempt.tryConfirmLeader(ctx) {
		select {
		case <-attempt.confirmation.changed:
		case <-ctx.Done():
		}
	}
}

// tryConfirmLeader asks a leader in another process for a call if the last one is too old.
func (attempt *attempt) tryConfirmLeader(ctx context.Context) bool {
	attempt.mutex.Lock()
	confirmation, current := &attempt.confirmation, attempt.follower
	// A pinned reply has no successor, and goes on without a leader.
	isConfirmed := attempt.state.isPinned || attempt.runner.readClock() <= confirmation.expiryClock
	if !isConfirmed && current != nil && current.session != nil && confirmation.expectedCaller != current {
		confirmation.requestCallLocked(current)
	}
	attempt.mutex.Unlock()
	if isConfirmed || current == nil || current.session != nil {
		return isConfirmed
	}
	return current.observer.ConfirmLeadership == nil || current.observer.ConfirmLeadership(ctx)
}

func (confirmation *startConfirmation) requestCallLocked(caller *follower) {
	confirmation.expectedCaller = caller
	caller.session.sendReport(&Report{
		StreamNumber: caller.streamNumber, NeedsConfirmation: true,
		LeaseMilliseconds: uint32(confirmation.requestedLease.Milliseconds()),
	})
}

// readClock returns Report.clock.
func (runner *Runner) readClock() uint64 {
	return uint64(time.Since(runner.startTime).Milliseconds()) + 1
}

// confirmStart extends the confirmation if call is recent. An attempt that waits for one otherwise asks for another.
func (session *session) confirmStart(caller *follower, call *Call) {
	if !caller.lockIfCurrent() {
		return
	}
	defer caller.attempt.mutex.Unlock()
	confirmation := &caller.attempt.confirmation
	grantedLease := time.Duration(call.LeaseMilliseconds) * time.Millisecond
	lease := max(grantedLease, defaultLease)
	switch age := time.Duration(session.runner.readClock()-call.RunnerClock) * time.Millisecond; {
	case age <= lease:
		confirmation.extendLocked(call.RunnerClock + uint64(lease.Milliseconds()))
	case confirmation.expectedCaller == caller:
		// A round trip that exceeds the lease must not delay the attempt for ever.
		confirmation.requestedLease = max(confirmation.requestedLease, 2*grantedLease)
		confirmation.requestCallLocked(caller)
	}
}

func (confirmation *startConfirmation) extendLocked(expiryClock uint64) {
	confirmation.expiryClock, confirmation.expectedCaller = expiryClock, nil
	wakeup.Send(confirmation.changed)
}

// repeatCall answers Report.needs_confirmation. If the leader has given up the attempt, the call releases it.
func (link *link) repeatCall(stream *remoteStream, request *Report) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	stream.requestedLease = min(time.Duration(request.LeaseMilliseconds)*time.Millisecond, maxLease)
	link.markPendingLocked(stream)
	link.flushLocked()
}

// grantLeaseLocked returns Call.lease_milliseconds for the stream's next call.
func (stream *remoteStream) grantLeaseLocked() uint32 {
	lease := stream.requestedLease
	if stream.requestedLease = 0; lease > defaultLease {
		endTickCount := stream.tickCount + int(lease/tickInterval) + leaseMarginTickCount
		stream.leaseEndTickCount = max(stream.leaseEndTickCount, endTickCount)
	}
	return uint32(lease.Milliseconds())
}

// backdateGreetingLocked returns the RunnerClock for the calls that precede a connection's first report. A greeting does
// not end the link's silence, so it must not begin a lease. The runner's arithmetic reverses an underflow.
func (link *link) backdateGreetingLocked(clock uint64) uint64 {
	return clock - uint64(link.silentTickCount)*uint64(tickInterval.Milliseconds())
}
