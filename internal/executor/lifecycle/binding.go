package lifecycle

import (
	"cmp"
	"time"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/fit"
)

const (
	lostContextCause = "the remaining servers have a shorter context than its earlier one, and the reply exceeds it"
	lostProfileCause = "its slot is on a server that would not generate the same text"
)

// ProfileLost reports that the profile of a waiting request has no server, while another could run it from the start.
type ProfileLost struct{}

func (ProfileLost) applyTo(machine *Machine, now time.Duration) {
	if machine.state == Waiting && machine.view.IsBound() && fit.CanRestart(machine.view.Spec) {
		machine.history.needsRestart = true
		machine.proceed(now)
	}
}

// GetMinContextLength returns fit.Request.MinContextLength.
func (machine *Machine) GetMinContextLength() int { return machine.history.minContextLength }

// CanContinueOn reports whether a server of profile id continues the committed output as its own server would have.
// Another profile can do that if a server has been described anew. Output of release 0.4 has no profile to compare.
func (machine *Machine) CanContinueOn(id profile.ID) bool {
	view := machine.view
	if len(view.Output) == 0 || id == profile.ID(view.ProfileId) {
		return true
	}
	candidate, exists := machine.pool.FindProfile(id)
	if own, isKnown := machine.pool.FindProfile(profile.ID(view.ProfileId)); !exists ||
		view.ProfileId != 0 && (!isKnown || !own.HasSameText(candidate)) {
		return false
	}
	position := interruption.LocateOutput(view.Output, view.TokenCount, view.Pinned)
	return interruption.Decide(candidate, view.Spec, position) != interruption.Fail
}

// decidePolicy returns the policy of the request's answer on the server of its slot or its last attempt. For an attempt
// of release 0.4, which has no profile, the runner has the last word.
func (machine *Machine) decidePolicy() interruption.Policy {
	view := machine.view
	switch server, exists := machine.findAttemptProfile(); {
	case exists:
		return interruption.DecideForRequest(server, view.Spec)
	case view.Spec.Continuable:
		return interruption.Continue
	default:
		return interruption.Fail
	}
}

func (machine *Machine) findAttemptProfile() (server profile.Profile, exists bool) {
	return machine.pool.FindProfile(cmp.Or(machine.slot.profile, getAttemptProfile(machine.view)))
}

func getAttemptProfile(view request.View) profile.ID {
	return profile.ID(view.GetLastAttempt().GetProfileId())
}

// getContextLength returns that of the last attempt's server, or 0.
func (machine *Machine) getContextLength() int {
	server, _ := machine.pool.FindProfile(getAttemptProfile(machine.view))
	return cmp.Or(server.ContextLength, int(machine.view.GetLastAttempt().ContextLength))
}

// needsLongerContext reports whether the request has exceeded a context that is not the pool's longest, and may leave
// its profile. For any other, the server's answer is the result.
func (machine *Machine) needsLongerContext(event AttemptEnded) bool {
	end, view := event.End, machine.view
	if !end.IsContextFull && end.Rejection.GetCode() != openai.CodeContextExceeded {
		return false
	}
	contextLength, hasProfile := machine.getContextLength(), getAttemptProfile(view) != 0
	if contextLength >= machine.pool.GetLimits().MaxContextLength {
		return false
	}
	if hasProfile {
		return !event.HasOutput || fit.CanRestart(view.Spec)
	}
	return !event.HasOutput && end.Rejection != nil || contextLength > 0 && !machine.isPinned
}

// leaveShortContext discards the rejection. The prompt may be valid, so the result is start_timeout, which clients
// retry, if no longer context starts the request in time.
func (machine *Machine) leaveShortContext(now time.Duration, event AttemptEnded) {
	history := &machine.history
	history.minContextLength, history.rejection = machine.getContextLength()+1, nil
	history.needsRestart = event.HasOutput && fit.CanRestart(machine.view.Spec)
	history.lastError = "its server has a shorter context than others, and the request exceeds it"
	machine.releaseSlot(cell.EndContextExceeded)
	machine.commitStop(now, request.StopReason_SERVER_BUSY, event.End.Rejection != nil)
}

// hasFilledShorterContext reports whether a reply of release 0.4 has filled a shorter context than that of an earlier
// attempt, so that a result would truncate it.
func (machine *Machine) hasFilledShorterContext(event AttemptEnded) bool {
	if !event.End.IsContextFull {
		return false
	}
	length := machine.getContextLength()
	return length > 0 && length < int(machine.view.MaxContextLength)
}

// commitRestart discards the output, and with it all that the machine knows of that reply.
func (machine *Machine) commitRestart() {
	view, history := machine.view, &machine.history
	history.needsRestart, history.tokenCount, history.promptTokenCount = false, 0, 0
	machine.releaseSlot(cell.EndUnused)
	machine.state, machine.isPinned = Stopping, false
	machine.emit(CommitRestart{Restart: &request.Restart{
		Serial: view.Serial, Attempt: view.AttemptCount, ByteCount: uint64(len(view.Output)),
	}})
}
