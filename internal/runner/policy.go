package runner

import (
	"bytes"
	"encoding/json"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/interruption"
)

// encodedProfile is immutable.
type encodedProfile struct {
	profile profile.Profile
	data    []byte
}

// lastProfile saves an encoding and up to three decodings for each start, because consecutive ones mostly share it.
var lastProfile atomic.Pointer[encodedProfile]

// SetProfile gives the attempt the profile of its server.
func (start *Start) SetProfile(server profile.Profile) {
	last := lastProfile.Load()
	if last == nil || last.profile != server {
		last = &encodedProfile{profile: server}
		last.data, _ = json.Marshal(server) // It holds only strings, numbers and booleans.
		lastProfile.Store(last)
	}
	start.Profile = last.data
}

// DecodeProfile returns the argument of SetProfile, or else the zero Profile, which permits no cut.
func (start *Start) DecodeProfile() (server profile.Profile) {
	if last := lastProfile.Load(); last != nil && bytes.Equal(last.data, start.Profile) {
		return last.profile
	}
	if json.Unmarshal(start.Profile, &server) != nil {
		return profile.Profile{}
	}
	lastProfile.Store(&encodedProfile{server, bytes.Clone(start.Profile)})
	return server
}

// restrictForSidecar returns start with the policy's verdict in Spec.Continuable. A sidecar of release 0.4 knows fewer
// obstacles, and would commit the output of an unstreamed reply that can only be generated again.
func (start *Start) restrictForSidecar() *Start {
	if !start.Spec.Continuable || interruption.NewRules(start.DecodeProfile(), start.Spec).MayCut() {
		return start
	}
	restricted := proto.CloneOf(start)
	restricted.Spec.Continuable = false
	return restricted
}

func (state replyState) getPolicy() interruption.Policy {
	switch {
	case state.isPinned:
		return interruption.Fail
	case state.refusesPreemption, state.withheldTokenCount > 0:
		return interruption.Regenerate
	default:
		return interruption.Continue
	}
}

// EncodeTokenLimit returns nil for the zero value.
func EncodeTokenLimit(bound profile.TokenLimitBound) *TokenLimitBound {
	if bound.Minimum == 0 {
		return nil
	}
	return &TokenLimitBound{Minimum: uint32(bound.Minimum), IsExact: bound.IsExact}
}

// Decode returns the argument of EncodeTokenLimit.
func (bound *TokenLimitBound) Decode() profile.TokenLimitBound {
	return profile.TokenLimitBound{Minimum: int(bound.GetMinimum()), IsExact: bound.GetIsExact()}
}
