package engine

import "lengthwise/internal/engine/adapter"

// Values of Options.Continuation. Options.ReasoningContinuation takes the first, the last or an adapter.Encoding.
const (
	// ContinuationAuto lets a probe decide. In a Profile it means that none has.
	ContinuationAuto = "auto"
	// ContinuationPrefill continues replies without a probe.
	ContinuationPrefill = "prefill"
	// ContinuationNone never continues a reply.
	ContinuationNone = "none"
)

// Profile tells how a server, or a pool as a whole, continues the two channels of a reply. It is part of the peer format.
type Profile struct {
	Continuation string `json:"continuation"`
	Reasoning    string `json:"reasoning"`
}

var unverifiedProfile = Profile{Continuation: ContinuationAuto, Reasoning: ContinuationAuto}

// getMode returns the value that applies to a reply with or without reasoning.
func (profile Profile) getMode(hasReasoning bool) string {
	if hasReasoning && profile.Continuation != ContinuationNone {
		return profile.Reasoning
	}
	return profile.Continuation
}

func (profile Profile) isVerified() bool {
	return profile.getMode(false) != ContinuationAuto && profile.getMode(true) != ContinuationAuto
}

func (profile Profile) mayContinueText() bool { return profile.Continuation != ContinuationNone }

func (profile Profile) mayContinueAll() bool { return profile.getMode(true) != ContinuationNone }

func (profile Profile) continuesReasoning() bool {
	encoding := adapter.Encoding(profile.getMode(true))
	return encoding == adapter.EncodingField || encoding == adapter.EncodingMarkers || encoding == adapter.EncodingClosingMarker
}

// complete returns profile with its unverified values taken from other.
func (profile Profile) complete(other Profile) Profile {
	if profile.Continuation == ContinuationAuto {
		profile.Continuation = other.Continuation
	}
	if profile.Reasoning == ContinuationAuto {
		profile.Reasoning = other.Reasoning
	}
	return profile
}
