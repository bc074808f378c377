package lifecycle

import (
	"time"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
)

// Effect is an output of Step: a type of this file.
type Effect interface{ isEffect() }

// Effects on the log and the store.
type (
	// StoreRequest commits a new request, with its first attempt if Server is set.
	StoreRequest struct {
		Server  string
		Profile profile.ID
	}
	// CommitStart commits the next attempt.
	CommitStart struct {
		Start    *request.Start
		IsUrgent bool
	}
	// CommitStop commits the end of an attempt, after its output.
	CommitStop struct {
		Stop     *request.Stop
		IsUrgent bool
	}
	// CommitRestart discards the output of a request without an open attempt.
	CommitRestart struct{ Restart *request.Restart }
	// CommitFinish commits the result. FinalFragment, if set, must commit in the same entry.
	CommitFinish struct {
		Finish        *request.Finish
		FinalFragment *request.Fragment
		IsUrgent      bool
	}
	// Recover reads an inherited request. It may wait behind others, unless an attempt is waiting for its leader.
	Recover struct{ IsAttaching bool }
	// LoadBody reads the body until it succeeds, or sends Aborted if the body is known to be lost.
	LoadBody struct{}
)

// Effects on the runner.
type (
	// StartAttempt runs the committed open attempt. RemainingWait is 0 once the request has a token.
	StartAttempt struct{ RemainingWait time.Duration }
	// AttachAttempt follows the open attempt of an earlier leader from the committed output.
	AttachAttempt struct{}
	// PreemptAttempt is answered by AttemptEnded, Pinned or PreemptionRefused.
	PreemptAttempt struct{}
	// StopAttempt is answered by AttemptEnded.
	StopAttempt struct{}
	// ReleaseAttempt follows the commit of an attempt's end, if this leader followed that attempt.
	ReleaseAttempt struct{}
	// DetachAttempt leaves an attempt, if there is one, to the next leader.
	DetachAttempt struct{}
)

// Effects on the cell.
type (
	// ClaimSlot queues the request without admission. With IsRunning it keeps the slot of its open attempt.
	ClaimSlot struct{ IsRunning, IsPinned bool }
	// BindSlot restricts the later grants to one profile.
	BindSlot struct{ Profile profile.ID }
	// PinSlot reports that the request must not be preempted.
	PinSlot struct{}
	// ReturnSlot frees the granted slot and waits for another.
	ReturnSlot struct{ End cell.AttemptEnd }
	// AbandonSlot is ReturnSlot for an attempt whose runner may still hold its connection.
	AbandonSlot struct{}
	// ReleaseSlot ends the claim.
	ReleaseSlot struct{ End cell.AttemptEnd }
)

// SetTimer asks for DeadlineExpired after Delay, in place of any earlier request.
type SetTimer struct{ Delay time.Duration }

func (StoreRequest) isEffect()   {}
func (CommitStart) isEffect()    {}
func (CommitStop) isEffect()     {}
func (CommitRestart) isEffect()  {}
func (BindSlot) isEffect()       {}
func (CommitFinish) isEffect()   {}
func (Recover) isEffect()        {}
func (LoadBody) isEffect()       {}
func (StartAttempt) isEffect()   {}
func (AttachAttempt) isEffect()  {}
func (PreemptAttempt) isEffect() {}
func (StopAttempt) isEffect()    {}
func (ReleaseAttempt) isEffect() {}
func (DetachAttempt) isEffect()  {}
func (ClaimSlot) isEffect()      {}
func (PinSlot) isEffect()        {}
func (ReturnSlot) isEffect()     {}
func (AbandonSlot) isEffect()    {}
func (ReleaseSlot) isEffect()    {}
func (SetTimer) isEffect()       {}
