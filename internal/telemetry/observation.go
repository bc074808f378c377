package telemetry

import (
	"time"

	"lengthwise/internal/request"
)

// Observation describes one finished HTTP call. Route, Status and Model have bounded cardinality.
type Observation struct {
	// Route is the matched pattern, such as "POST /v1/chat/completions", or "unmatched".
	Route  string
	Status int
	// ErrorCode is the code of the error response or terminal error event, if any.
	ErrorCode string
	// RefusalCause is set if the call was refused for load or for a budget, with 429 or 503. It has few values.
	RefusalCause string
	// Aborted reports that the response did not reach its end.
	Aborted bool
	Stream  bool
	// Resumed reports that the call continued a stream after a given event.
	Resumed bool
	Caller  string
	// Model is a configured model, or empty if the call named none.
	Model string
	// ID is zero if the call reached no request.
	ID          request.ID
	Traceparent string
	StartTime   time.Time
	// TimeToFirstToken is the time from StartTime until the call first saw output, or 0 if it saw none.
	TimeToFirstToken time.Duration
	Duration         time.Duration
	// TokenCount is the request's output token count when the call ended.
	TokenCount int
	// Summary is the last state of the request that the call read, or nil.
	Summary *request.Summary
}
