package telemetry

import (
	"cmp"
	"strings"
	"time"

	"lengthwise/internal/request"
)

// Values of Phase.Kind.
const (
	// PhaseAccepting covers the upload, the search for a leader and the admission, including any failover.
	PhaseAccepting = "accepting"
	// PhaseQueued is a wait for the first slot, and PhasePaused for a later one.
	PhaseQueued  = "queued"
	PhasePaused  = "paused"
	PhaseAttempt = "attempt"
	// PhaseOmitted covers old attempts that the request's bounded history no longer holds.
	PhaseOmitted = "omitted"
)

// Phase is an interval of a request's life.
type Phase struct {
	Kind  string    `json:"kind"`
	Start time.Time `json:"-"`
	End   time.Time `json:"-"`

	// The other fields describe a PhaseAttempt.
	AttemptNumber int    `json:"attempt_number,omitempty"`
	Server        string `json:"server,omitempty"`
	// StopReason is finished, preempted, client_disconnected, replica_unreachable, server_failed, server_busy or
	// leader_changed, or empty while the attempt runs.
	StopReason       string `json:"stop_reason,omitempty"`
	PrefixTokenCount int    `json:"prefix_token_count,omitempty"`
	// UnreachableReplica is set with StopReasonUnreachable.
	UnreachableReplica string `json:"unreachable_replica,omitempty"`
}

// GetReceiveTime returns when a replica received the request, at the latest its acceptance.
// For a request that a replica of cluster version 1 received, that is the creation of its ID.
func GetReceiveTime(summary *request.Summary) time.Time {
	return time.UnixMicro(min(cmp.Or(summary.Spec.GetReceiveTime(), request.ID(summary.Id).Time().UnixMicro()), summary.AcceptTime))
}

// ListPhases divides the time from a request's receipt to its result, or to now, into contiguous phases.
// A time that precedes its predecessor, because two leaders' clocks differ, is moved up to it.
func ListPhases(summary *request.Summary, now time.Time) []Phase {
	var phases []Phase
	position, endTime := GetReceiveTime(summary).UnixMicro(), cmp.Or(summary.FinishTime, now.UnixMicro())
	appendPhase := func(phase Phase, end int64) {
		if end = max(end, position); end > position || phase.Kind == PhaseAttempt {
			phase.Start, phase.End = time.UnixMicro(position), time.UnixMicro(end)
			phases, position = append(phases, phase), end
		}
	}
	appendWait := func(end int64) {
		kind := PhasePaused
		if summary.StartTime == 0 || end <= summary.StartTime {
			kind = PhaseQueued
		}
		appendPhase(Phase{Kind: kind}, end)
	}
	appendPhase(Phase{Kind: PhaseAccepting}, summary.GetQueueTime())
	omittedCount := int(summary.AttemptCount) - len(summary.Attempts)
	for index, attempt := range summary.Attempts {
		if index == 0 && omittedCount > 0 {
			appendWait(min(cmp.Or(summary.StartTime, attempt.StartTime), attempt.StartTime))
			appendPhase(Phase{Kind: PhaseOmitted}, attempt.StartTime)
		}
		appendWait(attempt.StartTime)
		appendPhase(Phase{
			Kind: PhaseAttempt, AttemptNumber: omittedCount + index + 1, Server: attempt.Server,
			StopReason: DescribeStop(attempt), PrefixTokenCount: int(attempt.PrefixTokenCount),
			UnreachableReplica: attempt.UnreachableReplica,
		}, cmp.Or(attempt.StopTime, endTime))
	}
	appendWait(endTime)
	return phases
}

// The values of Phase.StopReason for an attempt that was stopped because no client read the request.
const (
	StopReasonDisconnected = "client_disconnected"
	// StopReasonUnreachable applies if the leader did not reach the client's replica.
	StopReasonUnreachable = "replica_unreachable"
)

// DescribeStop returns the value of Phase.StopReason. attempt may be nil.
func DescribeStop(attempt *request.Attempt) string {
	if attempt.GetUnreachableReplica() != "" {
		return StopReasonUnreachable
	}
	if attempt.GetIsReaderless() {
		return StopReasonDisconnected
	}
	return FormatStopReason(attempt.GetStopReason())
}

// FormatStopReason returns the name of reason in Phase.StopReason.
func FormatStopReason(reason request.StopReason) string {
	if reason == request.StopReason_NOT_STOPPED {
		return ""
	}
	return strings.ToLower(reason.String())
}
