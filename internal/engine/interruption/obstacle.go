package interruption

import (
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// findObstacle returns Rules.GetObstacle. A grammar comes last, because it alone leaves the reasoning continuable.
func findObstacle(server profile.Profile, spec *request.Spec, exactTraits openai.Traits) string {
	inexactTraits := openai.Traits(spec.Traits) &^ exactTraits
	switch {
	case !server.ContinuesText:
		return request.PinCauseContinuation
	case !spec.Continuable && !openai.HasTrait(spec, openai.TraitConstrained),
		inexactTraits&(openai.TraitFinalAssistantMessage|openai.TraitWholeResponse) != 0,
		server.HasUnstreamedOnlyData && openai.HasTrait(spec, openai.TraitUnstreamed|openai.TraitUnstreamedBackground):
		return request.PinCauseParameters
	case inexactTraits&openai.TraitUnknownField != 0 && !server.IsOptedIn:
		return request.PinCauseUnknownField
	case inexactTraits&openai.HistoryTraits != 0 && !RestoresFrequencyPenalty(server, spec):
		return request.PinCauseSampling
	case listDefaultPenalties(server)&^exactTraits != 0:
		return request.PinCauseModelDefault
	case inexactTraits&openai.TraitConstrained != 0:
		return request.PinCauseGrammar
	default:
		return ""
	}
}

// RestoresFrequencyPenalty reports whether a continuation restores the request's penalty through logit_bias. That needs
// a model without default penalties, because vLLM's repetition penalty would scale the bias.
func RestoresFrequencyPenalty(server profile.Profile, spec *request.Spec) bool {
	return openai.HasTrait(spec, openai.TraitOnlyFrequencyPenalty) && server.CanTokenize &&
		listDefaultPenalties(server) == 0 && adapter.FindForProfile(server).MaxBiasCount > 0
}

func listDefaultPenalties(server profile.Profile) (traits openai.Traits) {
	if server.HasOutputPenalty {
		traits |= openai.TraitOutputPenalty
	}
	if server.HasRepetitionPenalty {
		traits |= openai.TraitRepetitionPenalty
	}
	return traits
}
