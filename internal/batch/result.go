package batch

import (
	"encoding/json"
	"fmt"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const statusOK, minErrorStatus, statusBadGateway = 200, 400, 502

// Result is the outcome of one line.
type Result struct {
	index int
	// record is one line of an output or error file, without its line feed.
	record               []byte
	isSuccess, isExpired bool
	usage                Usage
}

// GetSize returns the size of the result in its file.
func (result Result) GetSize() int { return len(result.record) + 1 }

type resultRecord struct {
	ID       string `json:"id"`
	CustomID string `json:"custom_id"`
	// Line is set in the error file.
	Line     int32           `json:"line,omitempty"`
	Response *resultResponse `json:"response"`
	Error    *Interruption   `json:"error"`
}

type resultResponse struct {
	StatusCode int             `json:"status_code"`
	RequestID  string          `json:"request_id"`
	Body       json.RawMessage `json:"body"`
}

// Interruption tells why a line has no response.
type Interruption struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (interruption *Interruption) Error() string { return interruption.Message }

// The reasons for which a line has no response.
var (
	ErrCancelled = &Interruption{"batch_cancelled", "The batch was cancelled before this request completed."}
	ErrExpired   = &Interruption{"batch_expired", "The completion window ended before this request completed."}
	ErrInputLost = &Interruption{"input_lost", "No replica has this part of the input file."}
)

// LineName identifies a line in its result.
type LineName struct {
	BatchID  request.ID
	Line     Line
	CustomID string
}

// FormatKey returns the idempotency key of one request for the line. A line has a further generation only once the
// request of the previous one can give it no result. No client can use the key, because a header has no line feed.
func (name LineName) FormatKey(generation int) string {
	return request.FormatHomeKey(name.BatchID.Partition(), fmt.Sprintf("%s\n%d\n%d", name.BatchID, name.Line.Index, generation))
}

func (name LineName) newResult(record resultRecord) Result {
	record.ID, record.CustomID = fmt.Sprintf("%s_%d", FormatID("batch_req_", name.BatchID), name.Line.Number), name.CustomID
	isSuccess := record.Response != nil && record.Response.StatusCode == statusOK
	if !isSuccess {
		record.Line = name.Line.Number
	}
	// The encoder compacts the body, which can repeat a server's white space.
	encoded := jsonwrite.EncodeCompact(record)
	return Result{index: int(name.Line.Index), record: encoded, isSuccess: isSuccess, isExpired: record.Error == ErrExpired}
}

// NewSuccess returns the result of a completed request, whose response has the given body.
func (name LineName) NewSuccess(id request.ID, body []byte, usage *request.Usage) Result {
	result := name.newResult(resultRecord{Response: &resultResponse{statusOK, id.String(), body}})
	result.usage = Usage{
		InputTokenCount:     int64(usage.GetPromptTokenCount()),
		CachedTokenCount:    gjson.GetBytes(usage.GetDetails(), "prompt_tokens_details.cached_tokens").Int(),
		OutputTokenCount:    int64(usage.GetCompletionTokenCount()),
		ReasoningTokenCount: gjson.GetBytes(usage.GetDetails(), "completion_tokens_details.reasoning_tokens").Int(),
	}
	return result
}

// NewFailure returns the result of a request that failed, or that was not accepted and so has no requestID.
func (name LineName) NewFailure(requestID string, err *openai.Error) Result {
	status := err.Status
	if status < minErrorStatus {
		status = statusBadGateway
	}
	return name.newResult(resultRecord{Response: &resultResponse{status, requestID, err.EncodeBody()}})
}

// NewInterruption returns the result of a line without a response.
func (name LineName) NewInterruption(reason *Interruption) Result {
	return name.newResult(resultRecord{Error: reason})
}

// ShouldRepeat reports whether a request has failed for a reason that does not concern its line, which then runs again.
func ShouldRepeat(summary *request.Summary, generation int) bool {
	const maxLossCount = 3
	switch summary.Result.GetFailure().GetCode() {
	case "cancelled", "start_timeout":
		return true
	case "generation_timeout": // That time includes the wait for idle slots.
		return summary.Spec.LowPriority
	case "server_lost", "prompt_lost", "model_removed", "continuation_unsupported", request.CodeDamaged:
		return generation < maxLossCount
	default:
		return false
	}
}
