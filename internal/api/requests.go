package api

import (
	"encoding/json"
	"net/http"
	"strings"

	"lengthwise/internal/api/completion"
	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

type requestStatus struct {
	ID           string `json:"id"`
	Object       string `json:"object"`
	Model        string `json:"model"`
	Status       string `json:"status"`
	OutputText   string `json:"output_text"`
	OutputTokens int    `json:"output_tokens"`
	// Estimated names OutputTokens unless a server has reported that count.
	Estimated       []string        `json:"estimated,omitempty"`
	FinishReason    *string         `json:"finish_reason"`
	Error           *openai.Error   `json:"error"`
	Usage           json.RawMessage `json:"usage"`
	AttemptCount    uint32          `json:"attempt_count"`
	PreemptionCount uint32          `json:"preemption_count"`
	Timings         requestTimings  `json:"timings"`
	// Result is the non-streaming response body of a completed request.
	Result json.RawMessage `json:"result"`
}

// requestTimings holds Unix seconds and durations from acceptance. A field is null before its event.
type requestTimings struct {
	AcceptedAt                   *float64 `json:"accepted_at"`
	StartedAt                    *float64 `json:"started_at"`
	FirstTokenAt                 *float64 `json:"first_token_at"`
	FinishedAt                   *float64 `json:"finished_at"`
	QueueMilliseconds            *float64 `json:"queue_ms"`
	TimeToFirstTokenMilliseconds *float64 `json:"time_to_first_token_ms"`
	TotalMilliseconds            *float64 `json:"total_ms"`
}

type deletion struct {
	ID      string `json:"id"`
	Object  string `json:"object"`
	Deleted bool   `json:"deleted"`
}

func requireID(next handler) handler {
	return func(call *call) error {
		id, ok := request.ParseID(call.request.PathValue("id"))
		if !ok {
			return request.ErrNotFound
		}
		call.setRequestID(id)
		return next(call)
	}
}

func getRequest(call *call) error {
	return call.writeView(call.pollView, func(id request.ID,
		view request.View) []byte {
		return jsonwrite.Encode(buildRequestStatus(id, view))
	})
}

func streamRequest(call *call) error {
	resumeAfter, err := parseLastEventID(call.request.Header)
	if err != nil {
		return err
	}
	return call.streamRetrieved(resumeAfter, newRenderer)
}

func cancelRequest(call *call) error {
	if err := call.backend.Cancel(call.request.Context(), call.observation.Caller, call.observation.ID); err != nil {
		return err
	}
	return getRequest(call)
}

// releaseRequest returns no status, because a status call would count as reading.
func releaseRequest(call *call) error {
	if err := call.backend.Release(call.request.Context(), call.observation.Caller, call.observation.ID); err != nil {
		return err
	}
	call.writeHeader(http.StatusNoContent)
	return nil
}

func deleteRequest(call *call) error {
	if err := call.backend.Delete(call.request.Context(), call.observation.Caller, call.observation.ID); err != nil {
		return err
	}
	return call.writeResult(EncodeDeletion(call.request.URL.Path, call.observation.ID.String()))
}

// EncodeDeletion returns the answer to a successful DELETE of urlPath.
func EncodeDeletion(urlPath, requestID string) []byte {
	object := "request"
	if strings.HasPrefix(urlPath, "/v1/responses/") {
		object = "response"
	}
	return jsonwrite.Encode(deletion{ID: requestID, Object: object, Deleted: true})
}

func buildRequestStatus(id request.ID, view request.View) requestStatus {
	status := requestStatus{
		ID: id.String(), Object: "request", Model: view.GetSpec().GetServedModel(),
		Status:       strings.ToLower(view.Status.String()),
		OutputText:   openai.ExtractText(view.Output),
		AttemptCount: view.AttemptCount, PreemptionCount: view.PreemptionCount,
		Timings: buildTimings(view.Summary),
	}
	var isExact bool
	if status.OutputTokens, isExact = completion.CountFirstChoiceTokens(view); !isExact {
		status.Estimated = []string{"output_tokens"}
	}
	if failure := view.Result.GetFailure(); failure != nil {
		status.Error = openai.ConvertFailure(failure)
	} else if view.Result != nil {
		status.FinishReason, status.Result = &view.Result.FinishReason, completion.BuildResult(id, view)
	}
	if usage := view.Result.GetUsage(); usage != nil {
		status.Usage = completion.EncodeUsage(usage)
	}
	return status
}

func buildTimings(summary *request.Summary) (timings requestTimings) {
	convertTime := func(microseconds int64) (unixSeconds, elapsedMilliseconds *float64) {
		if microseconds == 0 {
			return nil, nil
		}
		elapsed := max(microseconds-summary.GetQueueTime(), 0) // Successive leaders' clocks may be skewed.
		return new(float64(microseconds) / 1e6), new(float64(elapsed) / 1e3)
	}
	timings.AcceptedAt, _ = convertTime(summary.AcceptTime)
	timings.StartedAt, timings.QueueMilliseconds = convertTime(summary.StartTime)
	timings.FirstTokenAt, timings.TimeToFirstTokenMilliseconds = convertTime(summary.FirstTokenTime)
	timings.FinishedAt, timings.TotalMilliseconds = convertTime(summary.FinishTime)
	return timings
}
