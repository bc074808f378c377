package responses

import (
	"cmp"
	"math"
	"net/http"
	"slices"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/api/translation"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const (
	statusQueued     = "queued"
	statusInProgress = "in_progress"
	statusCompleted  = "completed"
	statusIncomplete = "incomplete"
	statusFailed     = "failed"
	statusCancelled  = "cancelled"
)

// incompleteReasons maps the endings of an incomplete response to its incomplete_details.reason.
var incompleteReasons = map[translation.Ending]string{translation.Truncated: "max_output_tokens", translation.Filtered: "content_filter"}

type responseObject struct {
	ID                string             `json:"id"`
	Object            string             `json:"object"`
	CreatedAt         int64              `json:"created_at"`
	CompletedAt       *int64             `json:"completed_at"`
	Model             string             `json:"model"`
	ServiceTier       string             `json:"service_tier,omitempty"`
	Status            string             `json:"status"`
	Error             *responseError     `json:"error"`
	IncompleteDetails *incompleteDetails `json:"incomplete_details"`
	Instructions      *string            `json:"instructions"`
	Output            []itemObject       `json:"output"`
	Usage             *usageObject       `json:"usage"`
}

// responseError has the gateway's or the server's own code in Type, because the SDKs allow only a closed set in Code.
type responseError struct {
	Code    string `json:"code"`
	Type    string `json:"type"`
	Message string `json:"message"`
}

type incompleteDetails struct {
	Reason string `json:"reason"`
}

type usageObject struct {
	InputTokens  int64 `json:"input_tokens"`
	OutputTokens int64 `json:"output_tokens"`
	TotalTokens  int64 `json:"total_tokens"`
	InputDetails struct {
		CachedTokens     int64 `json:"cached_tokens"`
		CacheWriteTokens int64 `json:"cache_write_tokens"`
	} `json:"input_tokens_details"`
	OutputDetails struct {
		ReasoningTokens int64 `json:"reasoning_tokens"`
	} `json:"output_tokens_details"`
	Estimated []string `json:"estimated,omitempty"`
}

// BuildResponse returns the Response object of a view in any status.
func BuildResponse(id request.ID, view request.View, presentation Presentation) []byte {
	renderer := NewRenderer(id, view.Spec, presentation)
	eventstream.NewCursor(renderer, math.MaxInt).Advance(nil, view)
	if view.Status == request.Status_QUEUED {
		renderer.response.Status = statusQueued
	} else if view.Result == nil {
		renderer.response.Status = statusInProgress
	}
	return slices.Concat(renderer.listResponseFragments()...)
}

func (response *responseObject) applyResult(summary *request.Summary, version int) {
	result := summary.Result
	switch reason := incompleteReasons[translation.ClassifyEnding(result.FinishReason)]; {
	case result.Failure != nil:
		response.Status, response.Error = statusFailed, convertFailure(result.Failure, version)
		if result.Failure.Code == openai.CodeCancelled {
			response.Status = statusCancelled
		}
	case reason != "":
		response.Status, response.IncompleteDetails = statusIncomplete, &incompleteDetails{Reason: reason}
	default:
		response.Status, response.CompletedAt = statusCompleted, new(summary.FinishTime/1e6)
	}
	if result.Usage != nil {
		response.Usage = convertUsage(result.Usage)
	}
}

func convertFailure(failure *request.Failure, version int) *responseError {
	code := "server_error"
	switch {
	case failure.HttpStatus == http.StatusTooManyRequests:
		code = "rate_limit_exceeded"
	case failure.Code == openai.CodeContextExceeded && version >= 3:
		code = failure.Code
	case openai.IsRejection(failure):
		code = "invalid_prompt"
	}
	return &responseError{Code: code, Type: cmp.Or(failure.Code, failure.Type), Message: failure.Message}
}

func convertUsage(stored *request.Usage) *usageObject {
	usage := &usageObject{InputTokens: int64(stored.PromptTokenCount), OutputTokens: int64(stored.CompletionTokenCount)}
	usage.TotalTokens = usage.InputTokens + usage.OutputTokens
	usage.InputDetails.CachedTokens = gjson.GetBytes(stored.Details, "prompt_tokens_details.cached_tokens").Int()
	usage.InputDetails.CacheWriteTokens = gjson.GetBytes(stored.Details, "prompt_tokens_details.cache_write_tokens").Int()
	usage.OutputDetails.ReasoningTokens = gjson.GetBytes(stored.Details, "completion_tokens_details.reasoning_tokens").Int()
	usage.Estimated = stored.ListEstimates(request.CountNames{
		Input: "input_tokens", Cached: "cached_tokens", Output: "output_tokens", Reasoning: "reasoning_tokens",
	})
	return usage
}
