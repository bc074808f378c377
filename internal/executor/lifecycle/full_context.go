package lifecycle

import "time"

// maxEndDeferral exceeds a cell's wait for its servers' context lengths, so it applies only if a cell is silent.
const maxEndDeferral = 90 * time.Second

// IsEndDeferred reports whether a reply that has filled its context waits for ContextCompared.
func (machine *Machine) IsEndDeferred() bool {
	return machine.state == Running && machine.history.deferredEnd != nil
}

// NeedsLongestContext reports whether the next attempt must run on a server with the longest context.
func (machine *Machine) NeedsLongestContext() bool { return machine.history.needsLongestContext }

func (event ContextCompared) applyTo(machine *Machine, now time.Duration) {
	if machine.IsEndDeferred() {
		machine.history.deferredEnd.Context = event.Context
		machine.history.deferredEnd.applyTo(machine, now)
	}
}

// deferEnd applies to a reply that has filled a context which its grant could not compare with the others. It records
// the current comparison in the slot. While that is pending it frees the slot and returns true, because a result could
// truncate the reply, and another attempt could generate it again for no gain.
func (machine *Machine) deferEnd(now time.Duration, event AttemptEnded) bool {
	slot, history, comparison := &machine.slot, &machine.history, event.Context
	if history.deferredEnd == nil {
		if !slot.mayHaveShortContext || slot.hasShortContext || !machine.hasFilledContext(event) {
			return false
		}
		history.deferralDeadline = now + maxEndDeferral
	}
	canMove := machine.abort == nil && !event.IsPinned && !machine.view.Pinned
	if canMove && comparison.IsPending && !comparison.IsShort() && now < history.deferralDeadline {
		machine.releaseSlot(classifyEnd(event.End))
		if machine.view.GetLastAttempt().Runner != nil { // An unreleased attempt would delay the shutdown of its replica.
			machine.emit(ReleaseAttempt{})
		}
		history.deferredEnd = new(event)
		return true
	}
	slot.mayHaveShortContext = comparison.MayBeShort()
	slot.hasShortContext, history.deferredEnd = comparison.IsShort(), nil
	return false
}

func (machine *Machine) hasFilledContext(event AttemptEnded) bool {
	end, comparison := event.End, event.Context
	if end.IsContextFull || end.IsContextChecked || comparison.Length == 0 && !comparison.IsPending {
		return end.IsContextFull
	}
	return end.MayHaveFilledContext(machine.view.Summary, comparison.Length)
}
