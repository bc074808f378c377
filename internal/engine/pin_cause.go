package engine

import (
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// FindPinCause returns one of the request.PinCause values if CanPreempt is false for spec, and otherwise "".
func (pool *Pool) FindPinCause(spec *request.Spec) string {
	switch {
	case pool.CanPreempt(spec):
		return ""
	case !pool.HasContinuingServer(), pool.isProbeInconclusive():
		return request.PinCauseContinuation
	case pool.getCutPolicy(spec, false).continuesText && openai.HasTrait(spec, openai.HistoryTraits):
		return request.PinCauseSampling
	case pool.getCutPolicy(spec, false).continuesText && !openai.HasTrait(spec, openai.TraitFinalAssistantMessage):
		return request.PinCauseModelDefault
	case openai.HasTrait(spec, openai.TraitConstrained):
		return request.PinCauseGrammar
	default:
		return request.PinCauseParameters
	}
}
