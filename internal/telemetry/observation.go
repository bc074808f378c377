package telemetry

import (
	"time"

	"lengthwise/internal/base/phasetrace"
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
	// UnservedSpec describes a submission that was parsed but not accepted, unless the call is an SDK's retry.
	UnservedSpec *request.Spec
	// Overflows lists the pools that a submission has passed over on its way to a fallback.
	Overflows []Overflow
}

// RecordOutput notes the output that the call has read. It runs for every update.
func (call *Observation) RecordOutput(view request.View) {
	if call.TokenCount = view.TokenCount; call.TimeToFirstToken == 0 && len(view.Output) > 0 {
		call.TimeToFirstToken = max(time.Since(call.StartTime), time.Nanosecond)
		phasetrace.Record(call.ID, phasetrace.Delivered)
	}
}
