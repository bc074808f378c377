package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/telemetry"
)

// timelineBarrierTimeout bounds the wait for a majority, after which the local copy is used.
const timelineBarrierTimeout = time.Second

// Timeline is the body of GET /admin/v1/requests/{id}. It holds no prompt, reply or error message.
// Offsets are milliseconds since ReceiveTime.
type Timeline struct {
	ID     string `json:"id"`
	Model  string `json:"model"`
	Caller string `json:"caller"`
	Shard  int    `json:"shard"`
	// Status is queued, running, paused, completed or failed.
	Status       string `json:"status"`
	FinishReason string `json:"finish_reason,omitempty"`
	ErrorCode    string `json:"error_code,omitempty"`
	Traceparent  string `json:"traceparent,omitempty"`
	// ReceiveTime and AcceptTime are in Unix milliseconds.
	ReceiveTime int64 `json:"receive_time_ms"`
	AcceptTime  int64 `json:"accept_time_ms"`
	// FirstToken is null before the first token. Duration runs to the result or to the present.
	FirstToken       *float64        `json:"first_token_ms"`
	Duration         float64         `json:"duration_ms"`
	PromptTokenCount uint32          `json:"prompt_token_count"`
	TokenCount       int             `json:"token_count"`
	Prediction       PredictedLength `json:"predicted_token_count"`
	IsContinuable    bool            `json:"is_continuable"`
	AttemptCount     uint32          `json:"attempt_count"`
	PreemptionCount  uint32          `json:"preemption_count"`
	FailureCount     uint32          `json:"failure_count"`
	// Phases covers the time from 0 to Duration without gaps.
	Phases    []TimelinePhase `json:"phases"`
	Breakdown Breakdown       `json:"breakdown"`
	// Silences holds the latest parts of attempts, after the first token, in which no output was stored.
	Silences []TimelineInterval `json:"silences"`
	// DeliveryDelay is the time from FirstToken until DeliveryReplica had that token for the client. It
	// is known only after the call has ended, and only while that replica remembers it. See telemetry.Delivery.
	DeliveryDelay   float64 `json:"delivery_delay_ms,omitempty"`
	DeliveryReplica string  `json:"delivery_replica,omitempty"`
	// PinCause is a request.PinCause value if the reply cannot be preempted.
	PinCause    string `json:"pin_cause,omitempty"`
	Explanation string `json:"explanation"`

	errorStatus int
	// unservedCount counts the attempts before the request's start, which no server took.
	unservedCount int
}

// PredictedLength holds quantiles of the reply length that was predicted at acceptance.
type PredictedLength struct {
	P10 int `json:"p10"`
	P50 int `json:"p50"`
	P90 int `json:"p90"`
}

// TimelinePhase is a phase with its offsets.
type TimelinePhase struct {
	telemetry.Phase
	TimelineInterval
}

func (server *Server) getLocalTimeline(call *http.Request) (*Timeline, error) {
	id, isValid := request.ParseID(strings.TrimSpace(call.PathValue("id")))
	if !isValid {
		return nil, newError(http.StatusBadRequest, "invalid request ID %.80q, expected req_ and 48 hexadecimal digits", call.PathValue("id"))
	}
	view, err := server.readRequest(call.Context(), id)
	if err != nil {
		return nil, err
	}
	now, pinCause := time.Now(), server.options.Replica.FindPinCause(view.Spec)
	return buildTimeline(view, pinCause, server.gatherDeliveries(call.Context(), id), now), nil
}

// readRequest answers from the local copy when no majority is reachable, except that absence then proves nothing.
func (server *Server) readRequest(ctx context.Context, id request.ID) (request.View, error) {
	shards := server.options.Store.GetShards()
	if id.Shard() >= len(shards) {
		return request.View{}, request.ErrNotFound
	}
	barrierError := server.waitForMajority(ctx, id.Shard(), timelineBarrierTimeout)
	caller, err := shards[id.Shard()].FindCaller(id)
	if barrierError != nil && errors.Is(err, request.ErrNotFound) {
		err = request.ErrUnavailable
	}
	if err != nil {
		return request.View{}, err
	}
	subscription, err := shards[id.Shard()].Subscribe(caller, id)
	if err != nil {
		return request.View{}, err
	}
	defer subscription.Close()
	return subscription.Read()
}

// waitForMajority returns nil once this replica has applied everything that shard committed before the call.
func (server *Server) waitForMajority(ctx context.Context, shard int, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return server.options.Node.ReadBarrier(ctx, shard)
}

func buildTimeline(
	view request.View, pinCause string, deliveries []memberReply[telemetry.Delivery], now time.Time,
) *Timeline {
	id, spec, receiveTime := request.ID(view.Id), view.Spec, telemetry.GetReceiveTime(view.Summary)
	computeOffset := func(instant time.Time) float64 {
		return telemetry.ConvertToMilliseconds(max(0, instant.Sub(receiveTime)))
	}
	timeline := &Timeline{
		ID: id.String(), Model: spec.Model, Caller: spec.Caller, Shard: id.Shard(), Status: strings.ToLower(view.Status.String()),
		FinishReason: view.Result.GetFinishReason(), ErrorCode: view.Result.GetFailure().GetCode(), Traceparent: spec.Traceparent,
		ReceiveTime: receiveTime.UnixMilli(), AcceptTime: time.UnixMicro(view.AcceptTime).UnixMilli(),
		PromptTokenCount: spec.PromptTokenCount, TokenCount: view.TokenCount,
		Prediction: PredictedLength{
			P10: telemetry.ComputePredictedLength(spec, 0.1),
			P50: telemetry.ComputePredictedLength(spec, 0.5),
			P90: telemetry.ComputePredictedLength(spec, 0.9),
		},
		IsContinuable: spec.Continuable && !view.Pinned,
		AttemptCount:  view.AttemptCount, PreemptionCount: view.PreemptionCount, FailureCount: view.FailureCount,
		Phases: []TimelinePhase{}, Silences: []TimelineInterval{}, PinCause: pinCause,
	}
	timeline.errorStatus = int(view.Result.GetFailure().GetHttpStatus())
	if view.Pinned && pinCause == "" {
		timeline.PinCause = request.PinCauseOutput
	}
	if view.FirstTokenTime != 0 {
		timeline.FirstToken = new(computeOffset(time.UnixMicro(view.FirstTokenTime)))
	}
	for _, phase := range telemetry.ListPhases(view.Summary, now) {
		timeline.Duration = computeOffset(phase.End)
		timeline.Phases = append(timeline.Phases,
			TimelinePhase{phase, TimelineInterval{computeOffset(phase.Start), timeline.Duration}})
	}
	timeline.unservedCount = countUnservedAttempts(view.Summary)
	for _, reply := range deliveries {
		if delay := telemetry.ConvertToMilliseconds(reply.value.Delay); delay > timeline.DeliveryDelay {
			timeline.DeliveryDelay, timeline.DeliveryReplica = delay, reply.member.Name
		}
	}
	for _, silence := range append(slices.Clip(view.Silences), view.FindOpenSilence(now.UnixMicro())) {
		if silence != nil {
			start, end := time.UnixMicro(silence.StartTime), time.UnixMicro(silence.EndTime)
			timeline.Silences = append(timeline.Silences, TimelineInterval{computeOffset(start), computeOffset(end)})
		}
	}
	timeline.computeBreakdown(float64(view.OmittedSilenceDuration)/1000, float64(view.OmittedPauseDuration)/1000)
	timeline.Explanation = explainTimeline(timeline)
	return timeline
}

// countUnservedAttempts counts the attempts before summary.StartTime, unless the history no longer reaches that far.
func countUnservedAttempts(summary *request.Summary) int {
	if summary.StartTime == 0 {
		return int(summary.AttemptCount)
	}
	for index, attempt := range summary.Attempts {
		if attempt.StartTime == summary.StartTime {
			return int(summary.AttemptCount) - len(summary.Attempts) + index
		}
	}
	return 0
}
