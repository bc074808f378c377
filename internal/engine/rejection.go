package engine

import (
	"errors"
	"regexp"
	"strings"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// streamPattern matches the rejection of a parameter that an engine supports only without a stream. It may also match
// quoted input, which only repeats the rejection.
var streamPattern = regexp.MustCompile(`(?i)\bstream(ing)?\b`)

// avoidRejection changes the plan and returns true if the server has rejected a parameter that the client's own API
// would not have. The attempt then sends its request again. The server has generated nothing.
func (plan *attemptPlan) avoidRejection(attempt *Attempt, outcome *Outcome) bool {
	spec, failure := attempt.Spec, outcome.Result.GetFailure()
	message, parameter := failure.GetMessage(), ""
	rejection, isRejected := errors.AsType[*openai.Error](outcome.Err)
	if isRejected && errors.Is(outcome.Err, errContinuationRejected) {
		message, parameter = rejection.Message, rejection.Param
	}
	switch {
	case !plan.omitsTemplateArguments && rejectsThinkingSwitch(spec, message):
		plan.omitsTemplateArguments = true
	case !plan.ignoresTokenLimit && failure.GetCode() == openai.CodeContextExceeded &&
		openai.HasTrait(spec, openai.TraitLenientLimit):
		plan.ignoresTokenLimit = true // If the prompt itself is too long, the second rejection says so.
	case plan.seed != 0 && (parameter == "seed" || strings.Contains(message, "seed")):
		plan.seed = 0 // Otherwise no answer could be continued. A discarded start is then drawn again.
	case plan.requiresStream || !plan.rules.IsUnstreamed() || !outcome.IsRejected || !streamPattern.MatchString(message):
		return false
	case !plan.omitsStream:
		plan.omitStream(spec)
	case plan.adapter == adapter.Generic: // A generation server needs to support only streams.
		plan.omitsStream, plan.requiresStream = false, true
	default:
		return false
	}
	return true
}

// rejectsThinkingSwitch reports whether the server has refused a request only for switching reasoning off, which the
// Messages API does by default. vLLM refuses every template argument for Mistral's tokenizers, which have no switch,
// and a hosted provider may refuse every unknown parameter.
func rejectsThinkingSwitch(spec *request.Spec, message string) bool {
	isNamed := strings.Contains(adapter.SummarizeError(message), "chat_template") ||
		strings.Contains(message, "chat_template_kwargs")
	return isNamed &&
		openai.GetParameter(spec.Body, "chat_template_kwargs").Raw == openai.ThinkingDisabledArguments
}
