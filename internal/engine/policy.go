package engine

import (
	"math"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// cutPolicy tells from which output of a request a later attempt can continue. Other
// output is withheld until the reply ends if the client can wait for it, and otherwise pins the reply.
type cutPolicy struct {
	continuesText, continuesReasoning bool
	// isUnstreamed means that all other output can be withheld.
	isUnstreamed       bool
	withholdsToolCalls bool
	// neverPins withholds all other output even from a stream.
	neverPins bool
	// refusesMarkedText rules out the continuation of text with the opening marker of reasoning, and
	// refusesClosingMarker that of any output with the closing one.
	refusesMarkedText, refusesClosingMarker bool
}

// getCutPolicy does not start on reasoning that no probe has verified. With committed reasoning, a probe will come first.
func (pool *Pool) getCutPolicy(spec *request.Spec, hasReasoning bool) cutPolicy {
	policy := cutPolicy{
		isUnstreamed:       openai.HasTrait(spec, openai.TraitUnstreamed|openai.TraitUnstreamedBackground),
		withholdsToolCalls: !pool.options.StreamsToolCalls,
	}
	if (spec.Continuable || openai.HasTrait(spec, openai.TraitConstrained)) && pool.CanContinue() {
		policy.continuesText = spec.Continuable || pool.records.getCommonAdapter().ExactTraits&openai.TraitConstrained != 0
		// Engines apply a grammar only after the reasoning.
		profile := pool.prober.getEarlyProfile()
		policy.continuesReasoning = spec.Endpoint == request.Endpoint_CHAT &&
			(profile.continuesReasoning() || hasReasoning && profile.mayContinueAll())
		// On a server without a reasoning parser, the probe has itself continued such text.
		policy.refusesMarkedText = spec.Endpoint == request.Endpoint_CHAT && profile.mayContinueAll()
		// A template splits the continued message at the closing marker, also on a server without a reasoning parser.
		policy.refusesClosingMarker = policy.refusesMarkedText ||
			spec.Endpoint == request.Endpoint_CHAT && pool.records.getCommonAdapter().MayTrimPrefix
	}
	return policy
}

func (policy cutPolicy) allowsPrefix(prefix *adapter.Prefix) bool {
	if prefix.Reasoning != "" {
		return policy.continuesReasoning && (policy.continuesText || !prefix.HasAnswer())
	}
	return policy.continuesText
}

// CanContinue reports whether the pool continues replies at all. It is true while the probe is inconclusive: Generate
// then probes before it continues a reply, so a replica that has just started does not fail the requests it inherits.
func (pool *Pool) CanContinue() bool {
	return pool.prober.getProfile().Continuation != ContinuationNone && pool.records.hasServer(Profile.mayContinueText)
}

// CanContinueOn reports whether a reply with output may be placed on server. If no
// server is left for such a reply, it is true for all, so that the reply ends in an error.
func (pool *Pool) CanContinueOn(server string) bool {
	isEligible := pool.selectEligibilityTest()
	return isEligible(pool.records.getProfile(server)) || !pool.records.hasServer(isEligible)
}

// selectEligibilityTest returns the test that the profile of a server must pass for a continuation.
func (pool *Pool) selectEligibilityTest() func(Profile) bool {
	if pool.prober.getProfile().continuesReasoning() && pool.records.hasServer(Profile.mayContinueAll) {
		return Profile.mayContinueAll
	}
	return Profile.mayContinueText
}

// CanPreempt reports whether a pause leaves the reply's text and the distribution of its remainder unchanged.
func (pool *Pool) CanPreempt(spec *request.Spec) bool {
	return pool.CanPreemptAfter(spec, 0) && pool.HasContinuingServer()
}

// CanPreemptAfter is CanPreempt for a reply of tokenCount tokens, whichever servers are in service. A long reply can
// outgrow the engine's logit_bias.
func (pool *Pool) CanPreemptAfter(spec *request.Spec, tokenCount int) bool {
	return pool.getCutPolicy(spec, false).continuesText && !pool.losesSamplerState(spec, tokenCount) &&
		!pool.isProbeInconclusive()
}

// isProbeInconclusive reports whether the initial probe has ended without a verdict on text. Only a failure then cuts
// a reply.
func (pool *Pool) isProbeInconclusive() bool {
	return pool.prober.getProfile().Continuation == ContinuationAuto && !pool.IsProbing()
}

func (pool *Pool) losesSamplerState(spec *request.Spec, tokenCount int) bool {
	return tokenCount > pool.getMaxRestorableTokenCount(spec)
}

// getMaxRestorableTokenCount returns the size of the longest prefix after which a continuation samples as the uncut
// reply would, or -1 if there is no such prefix.
func (pool *Pool) getMaxRestorableTokenCount(spec *request.Spec) int {
	sampler, engine := pool.prober.getSamplerProfile(), pool.records.getCommonAdapter()
	switch {
	case openai.HasTrait(spec, openai.TraitFinalAssistantMessage&^engine.ExactTraits):
		return -1
	case sampler.restoresFrequencyPenalty(spec, engine):
		return engine.MaxBiasCount
	case (openai.Traits(spec.Traits)|sampler.DefaultTraits)&openai.HistoryTraits&^engine.ExactTraits != 0:
		return -1
	default:
		return math.MaxInt
	}
}

// CanRecover reports whether the request survives the loss of its attempt at any time, unless its output pins it.
func (pool *Pool) CanRecover(spec *request.Spec) bool {
	policy := pool.getCutPolicy(spec, false)
	return policy.continuesText && !pool.losesSamplerState(spec, 0) && pool.HasContinuingServer() || policy.isUnstreamed
}

// CanResume reports whether another attempt can follow output that has not pinned the request.
func (pool *Pool) CanResume(spec *request.Spec, output request.Output) bool {
	policy := pool.getCutPolicy(spec, true)
	mayContinueGrammar := openai.HasTrait(spec, openai.TraitConstrained) && pool.records.isEngineUnknown()
	if len(output) == 0 || policy.continuesText || mayContinueGrammar && pool.CanContinue() {
		return true
	}
	var prefix adapter.Prefix
	prefix.Text, prefix.Reasoning = openai.ExtractChannels(output)
	return policy.allowsPrefix(&prefix)
}
