package lifecycle

import (
	"cmp"
	"time"
)

const lostContextCause = "the remaining servers have a shorter context than its earlier one, and the reply exceeds it"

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

// deferEnd applies to every reply that has filled a context which is not known to be short, because a grant reflects
// only one cell at an earlier time. It records the current comparison in the slot. While that is pending it frees the
// slot and returns true, because a result could truncate the reply, and another attempt could repeat it for no gain.
func (machine *Machine) deferEnd(now time.Duration, event AttemptEnded) bool {
	slot, history, comparison := &machine.slot, &machine.history, event.Context
	if history.deferredEnd == nil {
		if slot.hasShortContext || !machine.hasFilledContext(event) {
			return false
		}
		history.deferralDeadline = now + maxEndDeferral
	}
	mayHaveShortContext := slot.mayHaveShortContext
	if machine.abort == nil && comparison.IsPending && !comparison.IsShort() && now < history.deferralDeadline {
		machine.releaseSlot(classifyEnd(event.End))
		// An unreleased attempt delays the shutdown of its replica, but the next leader can end a pinned reply only with it.
		if machine.view.GetLastAttempt().Runner != nil && !event.IsPinned && !machine.view.Pinned {
			machine.emit(ReleaseAttempt{})
		}
		slot.mayHaveShortContext, history.deferredEnd = mayHaveShortContext, new(event)
		return true
	}
	// An unknown length alone is no reason for another attempt, because a cell of an earlier release reports none.
	mayHaveShortContext = mayHaveShortContext && comparison.MayBeShort() || machine.abort != nil && comparison.IsPending
	slot.hasShortContext = comparison.IsShort() || mayHaveShortContext && machine.isUsageBelowLongestContext(event)
	slot.mayHaveShortContext, history.deferredEnd = mayHaveShortContext || slot.hasShortContext, nil
	return false
}

// isUsageBelowLongestContext applies to a full context whose length no cell reports, as that of a removed server.
func (machine *Machine) isUsageBelowLongestContext(event AttemptEnded) bool {
	end, comparison := event.End, event.Context
	return comparison.Length == 0 && comparison.MaxLength > 0 && machine.view.Spec.ChoiceCount <= 1 &&
		!end.MayHaveFilledContext(machine.view.Summary, comparison.MaxLength)
}

func (machine *Machine) hasFilledContext(event AttemptEnded) bool {
	end, comparison := event.End, event.Context
	if end.IsContextFull || end.IsContextChecked || comparison.Length == 0 && !comparison.IsPending {
		return end.IsContextFull
	}
	return end.MayHaveFilledContext(machine.view.Summary, comparison.Length)
}

// hasFilledShorterContext reports whether the reply has filled a shorter context than that of an earlier attempt.
// A result would then truncate it, even if the pool no longer has a longer context.
func (machine *Machine) hasFilledShorterContext(event AttemptEnded) bool {
	length := cmp.Or(machine.view.GetLastAttempt().GetContextLength(), uint32(event.Context.Length))
	return length > 0 && length < machine.view.MaxContextLength && machine.hasFilledContext(event)
}

// isAbortedAtShortContext reports whether the abort is the outcome of a finished attempt, whose reply may be truncated.
func (machine *Machine) isAbortedAtShortContext(event AttemptEnded) bool {
	slot := &machine.slot
	return machine.abort != nil && (slot.mayHaveShortContext || slot.hasShortContext) && machine.hasFilledContext(event)
}
