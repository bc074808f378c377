package engine

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// streamPattern matches the rejection of a parameter that an engine supports only without a stream. It may also match
// quoted input, which only repeats the rejection.
var streamPattern = regexp.MustCompile(`(?i)\bstream(ing)?\b`)

// avoidRejection changes the plan and returns true if the server has rejected a parameter that the client's own API
// would not have. The attempt then sends its request again. The server has generated nothing.
func (pool *Pool) avoidRejection(ctx context.Context, attempt *Attempt, plan *attemptPlan, outcome *Outcome) bool {
	spec := attempt.Spec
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
	case !plan.omitsCacheSalt && mayRejectSalt && strings.Contains(message+parameter, "cache_salt") &&
		pool.confirmSaltRejection(ctx, attempt, outcome):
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

// confirmSaltRejection reports whether the server also rejects a salted request without any of the caller's input,
// which an error may quote. It returns false for a request with its own cache_salt, which must never be sent unhashed.
// If the server is busy or fails, that replaces outcome, because the client has not sent the rejected field.
func (pool *Pool) confirmSaltRejection(ctx context.Context, attempt *Attempt, outcome *Outcome) bool {
	if attempt.Spec.Caller == request.AnonymousCaller || gjson.GetBytes(attempt.Spec.Body, "cache_salt").Type != gjson.Null {
		return false
	}
	path, input := adapter.ChatPath, `"messages":[{"role":"user","content":"Hi"}]`
	if attempt.Spec.Endpoint == request.Endpoint_COMPLETIONS {
		path, input = completionsPath, `"prompt":"Hi"`
	}
	_, err := pool.newPostFunc(ctx, attempt.Server)(path, fmt.Appendf(nil, `{"model":%s,%s,"max_tokens":1,"cache_salt":"%x"}`,
		jsonwrite.Quote(pool.options.Model), input, openai.ComputeCacheScope(attempt.Spec.Caller, "")))
	rejection, isRejected := errors.AsType[*openai.Error](err)
	switch {
	case isRejected && (rejection.Status == http.StatusBadRequest || rejection.Status == http.StatusUnprocessableEntity):
		return true
	case err == nil:
		return false
	}
	if failure := pool.classifyError(attempt, err, false); failure.Err != nil {
		*outcome = failure
	}
	return false
}

// rejectsThinkingSwitch reports whether the server has refused a request only for switching reasoning off, which the
// Messages API does by default. vLLM refuses every template argument for Mistral's tokenizers, which have no switch.
func rejectsThinkingSwitch(spec *request.Spec, message string) bool {
	return strings.Contains(adapter.SummarizeError(message), "chat_template") &&
		gjson.GetBytes(spec.Body, "chat_template_kwargs").Raw == openai.ThinkingDisabledArguments
}
