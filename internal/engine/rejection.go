package engine

import (
	"errors"
	"regexp"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// streamPattern matches the rejection of a parameter that an engine supports only without a stream. It may also match
// quoted input, which only repeats the rejection.
var streamPattern = regexp.MustCompile(`(?i)\bstream(ing)?\b`)

// avoidRejection changes the plan and returns true if the server has rejected a parameter that the client's own API
// would not have. The attempt then sends its request again. The server has generated nothing.
func (plan *attemptPlan) avoidRejection(spec *request.Spec, outcome *Outcome) bool {
	exceedsContext := outcome.Result.GetFailure().GetCode() == openai.CodeContextExceeded
	message, parameter := outcome.Result.GetFailure().GetMessage(), outcome.Result.GetFailure().GetParam()
	isContinuationRejected := errors.Is(outcome.Err, errContinuationRejected)
	if rejection, ok := errors.AsType[*openai.Error](outcome.Err); ok && isContinuationRejected {
		message, parameter = rejection.Message, rejection.Param
	}
	mayRejectSalt := plan.adapter == adapter.Generic || plan.adapter == adapter.VLLM // vLLM's engine V0 has no salt.
	switch {
	case !plan.omitsTemplateArguments && rejectsThinkingSwitch(spec, message):
		plan.omitsTemplateArguments = true
	case !plan.ignoresTokenLimit && exceedsContext && openai.HasTrait(spec, openai.TraitLenientLimit):
		plan.ignoresTokenLimit = true // If the prompt itself is too long, the second rejection says so.
	case !plan.omitsCacheSalt && mayRejectSalt && strings.Contains(message+parameter, "cache_salt"):
		plan.omitsCacheSalt = true
	case plan.seed != 0 && strings.Contains(message+parameter, "seed"),
		plan.seed != 0 && plan.adapter == adapter.Generic && isContinuationRejected: // It may not name the field.
		plan.seed = 0
	case !plan.omitsStream && plan.policy.isUnstreamed && outcome.IsRejected && streamPattern.MatchString(message):
		plan.omitsStream, plan.policy.continuesText, plan.policy.continuesReasoning = true, false, false
	default:
		return false
	}
	return true
}

// rejectsThinkingSwitch reports whether the server has refused a request only for switching reasoning off, which the
// Messages API does by default. vLLM refuses every template argument for Mistral's tokenizers, which have no switch.
func rejectsThinkingSwitch(spec *request.Spec, message string) bool {
	return strings.Contains(adapter.SummarizeError(message), "chat_template") &&
		gjson.GetBytes(spec.Body, "chat_template_kwargs").Raw == openai.ThinkingDisabledArguments
}
