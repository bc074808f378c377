package responses

import (
	"cmp"
	"encoding/json"
	"math"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/eventstream"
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

// incompleteReasons maps the finish reasons of an incomplete response to its incomplete_details.reason.
var incompleteReasons = map[string]string{"length": "max_output_tokens", "content_filter": "content_filter"}

type responseObject struct {
	ID                string             `json:"id"`
	Object            string             `json:"object"`
	CreatedAt         int64              `json:"created_at"`
	CompletedAt       *int64             `json:"completed_at"`
	Model             string             `json:"model"`
	Status            string             `json:"status"`
	Error             *responseError     `json:"error"`
	IncompleteDetails *incompleteDetails `json:"incomplete_details"`
	Instructions      *string            `json:"instructions"`
	Output            []itemObject       `json:"output"`
	Usage             *usageObject       `json:"usage"`
}

type responseError struct {
	Code    string `json:"code"`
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
}

// BuildResponse returns the Response object of a view in any status.
func BuildResponse(id request.ID, view request.View, settings []byte) []byte {
	renderer := NewRenderer(id, view.Spec, settings)
	eventstream.NewCursor(renderer, math.MaxInt).Advance(nil, view)
	if view.Status == request.Status_QUEUED {
		renderer.response.Status = statusQueued
	} else if view.Result == nil {
		renderer.response.Status = statusInProgress
	}
	return renderer.encodeResponse()
}

func (response *responseObject) applyResult(summary *request.Summary) {
	result := summary.Result
	switch reason := incompleteReasons[result.FinishReason]; {
	case result.Failure != nil:
		response.Status = statusFailed
		if result.Failure.Code == statusCancelled {
			response.Status = statusCancelled
		}
		response.Error = &responseError{Code: cmp.Or(result.Failure.Code, result.Failure.Type), Message: result.Failure.Message}
	case reason != "":
		response.Status, response.IncompleteDetails = statusIncomplete, &incompleteDetails{Reason: reason}
	default:
		response.Status, response.CompletedAt = statusCompleted, new(summary.FinishTime/1e6)
	}
	if result.Usage != nil {
		response.Usage = convertUsage(result.Usage)
	}
}

func convertUsage(stored *request.Usage) *usageObject {
	usage := &usageObject{InputTokens: int64(stored.PromptTokenCount), OutputTokens: int64(stored.CompletionTokenCount)}
	usage.TotalTokens = usage.InputTokens + usage.OutputTokens
	usage.InputDetails.CachedTokens = gjson.GetBytes(stored.Details, "prompt_tokens_details.cached_tokens").Int()
	usage.InputDetails.CacheWriteTokens = gjson.GetBytes(stored.Details, "prompt_tokens_details.cache_write_tokens").Int()
	usage.OutputDetails.ReasoningTokens = gjson.GetBytes(stored.Details, "completion_tokens_details.reasoning_tokens").Int()
	return usage
}

// encodeJSON is for this package's types, which hold only strings, integers and validated JSON.
func encodeJSON(value any) []byte {
	encoded, _ := json.Marshal(value)
	return encoded
}
