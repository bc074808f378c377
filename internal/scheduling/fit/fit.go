// Package fit decides which profiles of a pool a request may use, and which of those it prefers. It performs no I/O.
//
// A request's first delivered token binds it to one profile. Before that, a profile is judged by what could go wrong
// there: its context may be too short, a rollout may remove its last server, or a lost server may end the reply.
package fit

import (
	"cmp"
	"slices"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
)

const (
	// promptSafetyFactor allows for the error of a prompt's estimated size.
	promptSafetyFactor = 2
	// minReplyTokenCount is the room that a reply without a token limit needs in any case. ampleReplyTokenCount is
	// the room that it is assumed never to fill, whatever its prediction.
	minReplyTokenCount, ampleReplyTokenCount = 256, 16384
	// maxOverflowProbability bounds the predicted probability that a reply fills the context that it is given.
	maxOverflowProbability = 0.05
	// reportTokenCount is the predicted median length from which a reply is likely to be a report.
	reportTokenCount = 1024
	// minSuccessorShare is the part of the slots from which a rollout's new profiles take all likely reports. Below it
	// they may be a canary, and could not hold the reports of a full pool within max_slowdown.
	minSuccessorShare = 0.25
)

// Rank tells how well a profile suits a request.
type Rank uint8

const (
	// Unusable must not run the request.
	Unusable Rank = iota
	// Fallback may run the request if no preferred profile has a spare slot.
	Fallback
	// Preferred has no drawback.
	Preferred
)

// Binding ties a request that has output to the profile that generated it.
type Binding struct {
	IsBound bool
	// Profile is 0 for output of release 0.4, which no profile takes until one has been selected for it.
	Profile profile.ID
}

// Request is what the choice of a profile depends on.
type Request struct {
	Spec *request.Spec
	Binding
	// IsAccepted is set once the request can no longer be refused.
	IsAccepted bool
	// MinContextLength exceeds every context that the request has exceeded, or is 0.
	MinContextLength int
}

// CanRestart reports whether the committed output of a request may be discarded, because its client gets none of it
// before the result.
func CanRestart(spec *request.Spec) bool { return openai.HasTrait(spec, openai.TraitUnstreamed) }

// Option is a profile that has servers, although they may be out of service.
type Option struct {
	*catalog.Profile
	// HasStableServer is set if an active server of the profile is not preemptible.
	HasStableServer bool
}

// Pool compares the profiles of one pool. It is immutable, and the zero value has none.
type Pool struct {
	options          []Option
	maxContextLength int
}

// NewPool keeps options.
func NewPool(options []Option) Pool {
	pool := Pool{options: options}
	for _, option := range options {
		pool.maxContextLength = max(pool.maxContextLength, option.ContextLength)
	}
	return pool
}

// GetMaxContextLength returns the longest context of any profile, or 0 if none reports one.
func (pool *Pool) GetMaxContextLength() int { return pool.maxContextLength }

// CountUsableProfiles returns the number of profiles that may run candidate and have an active server.
func (pool *Pool) CountUsableProfiles(candidate *Request) (count int) {
	for _, option := range pool.options {
		if option.SlotCount > 0 && pool.RankProfile(candidate, option.ID) != Unusable {
			count++
		}
	}
	return count
}

func (pool *Pool) findOption(id profile.ID) *Option {
	if index := slices.IndexFunc(pool.options, func(option Option) bool { return option.ID == id }); index >= 0 {
		return &pool.options[index]
	}
	return nil
}

// RankProfile is Unusable for a profile without servers.
func (pool *Pool) RankProfile(candidate *Request, id profile.ID) Rank {
	option := pool.findOption(id)
	switch {
	case option == nil, candidate.IsBound && candidate.Profile != id:
		return Unusable
	case !option.IsolatesCallers() && openai.HasTrait(candidate.Spec, openai.TraitIsolated):
		return Unusable
	case candidate.IsBound, len(pool.options) == 1:
		return Preferred
	}
	rank := min(pool.rankContext(candidate, option), pool.rankAge(candidate, option))
	if pool.hasSaferProfile(candidate.Spec, option) {
		return min(rank, Fallback)
	}
	return rank
}

// hasSaferProfile reports whether a reply that could not move from option would be safer on another profile.
func (pool *Pool) hasSaferProfile(spec *request.Spec, option *Option) bool {
	policy := interruption.DecideForRequest(option.Profile.Profile, spec)
	return policy != interruption.Continue && slices.ContainsFunc(pool.options, func(other Option) bool {
		return other.SlotCount > 0 && (other.HasStableServer && !option.HasStableServer ||
			interruption.DecideForRequest(other.Profile.Profile, spec) > policy)
	})
}

// isShort is false for a profile that reports no context length.
func (pool *Pool) isShort(option *Option) bool {
	return option.ContextLength > 0 && option.ContextLength < pool.maxContextLength
}

// rankContext lets the longest context take any request, because only a server knows a prompt's exact size.
func (pool *Pool) rankContext(candidate *Request, option *Option) Rank {
	if option.ContextLength < min(candidate.MinContextLength, pool.maxContextLength) {
		return Unusable
	}
	if !pool.isShort(option) {
		return Preferred
	}
	spec := candidate.Spec
	policy := interruption.DecideForRequest(option.Profile.Profile, spec)
	// After filling the context, such a reply is generated again on a longer one. The result of several choices has
	// only the finish reason of the first, so a leader cannot always tell that.
	canRepeat := spec.ChoiceCount <= 1 && (policy == interruption.Regenerate || CanRestart(spec))
	room := option.ContextLength - int(spec.PromptTokenCount)
	certainRoom := option.ContextLength - promptSafetyFactor*int(spec.PromptTokenCount)
	tokenLimit := cmp.Or(int(spec.MaxTokenCount), option.DefaultTokenLimit)
	isLikelyToFit := func(room int) bool {
		if tokenLimit > 0 { // Engines reject a token limit that exceeds the context.
			return tokenLimit <= room
		}
		return room >= minReplyTokenCount && computeSurvival(spec, room) <= maxOverflowProbability
	}
	switch {
	case isLikelyToFit(certainRoom) && (tokenLimit > 0 || canRepeat),
		tokenLimit == 0 && certainRoom >= ampleReplyTokenCount:
		return Preferred
	case canRepeat && cmp.Or(tokenLimit, minReplyTokenCount) <= room,
		policy == interruption.Continue && isLikelyToFit(room):
		return Fallback
	default:
		return Unusable
	}
}

// rankAge keeps requests off a profile that a rollout replaces, so that its replies end before its last server does.
func (pool *Pool) rankAge(candidate *Request, option *Option) Rank {
	successorSlotCount := 0
	for index := range pool.options {
		if other := &pool.options[index]; supersedes(other, option) && pool.rankContext(candidate, other) != Unusable {
			successorSlotCount += other.SlotCount
		}
	}
	switch {
	case successorSlotCount == 0:
		return Preferred
	case !candidate.IsAccepted && isLikelyReport(candidate.Spec) &&
		float64(successorSlotCount) >= minSuccessorShare*float64(successorSlotCount+option.SlotCount):
		return Unusable
	default:
		return Fallback
	}
}

// IsSuperseded reports whether a profile with servers has a successor with an active server.
func (pool *Pool) IsSuperseded(id profile.ID) bool {
	option := pool.findOption(id)
	return option != nil && slices.ContainsFunc(pool.options, func(other Option) bool {
		return other.SlotCount > 0 && supersedes(&other, option)
	})
}

// supersedes is false for profiles of the same weights, which can differ for good, as in their context length, and for
// servers of an unknown revision.
func supersedes(newer, older *Option) bool {
	return newer.FirstVersion > older.FirstVersion && newer.TextObstacle != profile.ObstacleUnprovenLabel &&
		(newer.Revision != older.Revision || newer.Model != older.Model)
}

func isLikelyReport(spec *request.Spec) bool {
	return (spec.MaxTokenCount == 0 || spec.MaxTokenCount > reportTokenCount) &&
		computeSurvival(spec, reportTokenCount) >= 0.5
}

func computeSurvival(spec *request.Spec, tokenCount int) float64 {
	var distribution predictor.Distribution
	copy(distribution[:], spec.Survival)
	return distribution.ComputeSurvival(tokenCount)
}

// CountOverflowSlots returns 0 unless the prompt of spec may exceed the context of a profile although a longer one
// exists. Otherwise it returns the number of slots with a longer context, and at least 1.
func (pool *Pool) CountOverflowSlots(spec *request.Spec, id profile.ID) (count int) {
	option := pool.findOption(id)
	if option == nil || !pool.isShort(option) ||
		promptSafetyFactor*int(spec.PromptTokenCount)+int(spec.MaxTokenCount) <= option.ContextLength {
		return 0
	}
	for _, other := range pool.options {
		if other.ContextLength > option.ContextLength {
			count += other.SlotCount
		}
	}
	return max(1, count)
}
