package lifecycle

import (
	"cmp"
	"time"

	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
)

func (Admitted) applyTo(machine *Machine, _ time.Duration) {
	machine.state = Accepting
	machine.emit(StoreRequest{Server: machine.slot.server, Profile: machine.slot.profile})
}

func (NotStored) applyTo(machine *Machine, _ time.Duration) {
	machine.releaseSlot(cell.EndUnused)
	machine.state = Done
}

func (event Inherited) applyTo(machine *Machine, _ time.Duration) {
	if machine.abort == nil {
		machine.history.isAttached = event.CanAttach && machine.view.Status == request.Status_RUNNING
		machine.claimSlot(machine.history.isAttached)
	}
	machine.emit(Recover{IsAttaching: machine.history.isAttached})
}

func (event Recovered) applyTo(machine *Machine, now time.Duration) {
	switch machine.view = event.View; {
	case machine.history.isAttached:
		machine.state = Running
		machine.emit(AttachAttempt{})
		machine.interruptAttempt()
	case machine.view.Status == request.Status_RUNNING:
		machine.commitStop(now, request.StopReason_LEADER_CHANGED, false)
	default:
		machine.proceed(now)
	}
}

func (BodyLoaded) applyTo(machine *Machine, now time.Duration) {
	if machine.hasBody = true; machine.state == Loading {
		machine.proceed(now)
	}
}

func (event Committed) applyTo(machine *Machine, now time.Duration) {
	if machine.state == Stopping || machine.state == Finishing {
		machine.emit(ReleaseAttempt{})
	}
	switch machine.view = event.View; {
	case machine.view.IsFinished():
		machine.state = Done
	case machine.view.Status == request.Status_RUNNING:
		machine.startAttempt(now)
	default:
		machine.proceed(now)
	}
}

func (event Granted) applyTo(machine *Machine, now time.Duration) {
	if !machine.slot.isClaimed {
		return
	}
	machine.slot = slotState{isClaimed: true, server: event.Server, profile: event.Profile, isOnlyServer: event.IsOnlyServer}
	if machine.state == Waiting {
		machine.proceed(now)
	}
}

func (Preempted) applyTo(machine *Machine, _ time.Duration) {
	if machine.slot.server == "" || machine.slot.isRevoked {
		return // The attempt has ended meanwhile.
	}
	if machine.slot.isRevoked = true; machine.state == Running {
		machine.interruptAttempt()
	}
}

func (Pinned) applyTo(machine *Machine, _ time.Duration) {
	if !machine.isPinned && machine.slot.isClaimed {
		machine.emit(PinSlot{})
	}
	machine.isPinned, machine.slot.isRevoked = true, false
}

func (PreemptionRefused) applyTo(machine *Machine, now time.Duration) {
	if !machine.yields() {
		Pinned{}.applyTo(machine, now)
	} else if machine.state == Running {
		machine.slot.needsDiscard = true
		machine.interruptAttempt()
	}
}

// yields reports whether the request gives up its slot even if that discards its withheld output.
func (machine *Machine) yields() bool { return machine.view.Spec.LowPriority && !machine.isPinned }

func (event ReaderLost) applyTo(machine *Machine, now time.Duration) {
	if !machine.isReaderless && machine.canPreempt() {
		machine.isReaderless, machine.unreachableReplica = true, event.UnreachableReplica
		machine.reconsider(now)
	}
}

func (ReaderReturned) applyTo(machine *Machine, now time.Duration) {
	if machine.isReaderless = false; machine.state == Suspended {
		machine.proceed(now)
	}
}

func (event Aborted) applyTo(machine *Machine, now time.Duration) {
	if machine.abort == nil {
		machine.abort = event.Failure
		machine.reconsider(now)
	}
}

func (DeadlineExpired) applyTo(machine *Machine, now time.Duration) {
	if machine.state == Waiting || machine.state == Loading {
		machine.proceed(now)
	}
}

func (Fenced) applyTo(machine *Machine, _ time.Duration) {
	machine.emit(DetachAttempt{})
	machine.state = Done
}

// reconsider acts on a new reason to give up the slot. A state that waits for a commit acts after it.
func (machine *Machine) reconsider(now time.Duration) {
	switch machine.state {
	case Running:
		machine.interruptAttempt()
	case Waiting, Loading, Suspended:
		machine.proceed(now)
	}
}

// proceed selects the next state of a request that has no open attempt and no record in flight.
func (machine *Machine) proceed(now time.Duration) {
	remainingWait, hasDeadline := machine.computeRemainingWait(now)
	failure := cmp.Or(machine.abort, machine.findObstacle())
	if failure == nil && hasDeadline && remainingWait <= 0 {
		failure = cmp.Or(machine.history.rejection, newStartTimeoutFailure(machine.view.Spec.Model, machine.getMaxWait()))
	}
	switch {
	case failure != nil:
		machine.commitFailure(now, failure, cell.EndUnused)
	case machine.history.needsRestart && machine.view.IsBound():
		machine.commitRestart()
	case machine.isReaderless, machine.shouldAwaitEndOfLosses():
		machine.releaseSlot(cell.EndUnused)
		machine.state = Suspended
	case !machine.hasBody:
		if machine.releaseSlot(cell.EndUnused); machine.state != Loading {
			machine.emit(LoadBody{})
		}
		machine.state = Loading
	case machine.slot.server != "":
		machine.commitStart(now)
	default:
		machine.claimSlot(false)
		machine.state = Waiting
	}
	if hasDeadline && (machine.state == Waiting || machine.state == Loading) {
		machine.emit(SetTimer{Delay: remainingWait})
	}
}

// restartGracePeriod extends max_wait for a request that the gateway has taken from a working server before its first
// token. After a server's failure, a request waits as long as a new one.
const restartGracePeriod = time.Minute

// computeRemainingWait returns the time until the request fails for lack of a slot. A reply with output never does.
func (machine *Machine) computeRemainingWait(now time.Duration) (remainingWait time.Duration, hasDeadline bool) {
	switch view := machine.view; {
	case view.StartTime == 0:
		return machine.getMaxWait() - measureSince(view.AcceptClock, now), true
	case view.FirstTokenTime == 0 && view.FailureCount > 0:
		return machine.getMaxWait() - measureSince(view.WaitClock, now), true
	case view.FirstTokenTime == 0:
		return machine.getMaxWait() + restartGracePeriod - measureSince(view.WaitClock, now), true
	default:
		return 0, false
	}
}

// getMaxWait returns the bound that admitted the request. Every later cell schedules it by at most that bound.
func (machine *Machine) getMaxWait() time.Duration {
	return cmp.Or(time.Duration(machine.view.Spec.MaxWait)*time.Microsecond, machine.pool.GetLimits().MaxWait)
}

func (machine *Machine) canPreempt() bool {
	if server, exists := machine.findAttemptProfile(); exists {
		return !machine.isPinned && interruption.MayPreempt(server, machine.view.Spec)
	}
	return !machine.isPinned && machine.view.Spec.Continuable
}

func (machine *Machine) claimSlot(isRunning bool) {
	if machine.slot.isClaimed {
		return
	}
	if machine.slot = (slotState{isClaimed: true}); isRunning {
		machine.slot.server, machine.slot.profile = machine.view.GetLastAttempt().Server, getAttemptProfile(machine.view)
	}
	machine.emit(ClaimSlot{IsRunning: isRunning, IsPinned: machine.isPinned})
}

func (machine *Machine) releaseSlot(end cell.AttemptEnd) {
	if machine.slot.isClaimed {
		machine.slot = slotState{}
		machine.emit(ReleaseSlot{End: end})
	}
}
