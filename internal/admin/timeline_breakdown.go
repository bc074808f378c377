package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
	"lengthwise/internal/telemetry"
)

const (
	// minOverheadMilliseconds is the shortest delay that an explanation mentions.
	minOverheadMilliseconds = 20
	// minSilentMilliseconds is the same for silences, which include the prefill after each pause.
	minSilentMilliseconds = 1000
)

// Breakdown divides a Timeline's Duration, in milliseconds. Its fields sum to it.
type Breakdown struct {
	Accepting float64 `json:"accepting_ms"`
	Queued    float64 `json:"queued_ms"`
	// Prefill is the time in attempts before the first token.
	Prefill    float64 `json:"prefill_ms"`
	Generating float64 `json:"generating_ms"`
	// Silent is the time in attempts, after the first token, in which no output was stored.
	Silent float64 `json:"silent_ms"`
	Paused float64 `json:"paused_ms"`
}

// TimelineInterval is a period in milliseconds since a Timeline's ReceiveTime.
type TimelineInterval struct {
	StartOffset float64 `json:"start_ms"`
	EndOffset   float64 `json:"end_ms"`
}

func (interval TimelineInterval) getDuration() float64 {
	return max(0, interval.EndOffset-interval.StartOffset)
}

func (interval TimelineInterval) intersect(other TimelineInterval) TimelineInterval {
	return TimelineInterval{max(interval.StartOffset, other.StartOffset), min(interval.EndOffset, other.EndOffset)}
}

func (server *Server) handleDeliveryCall(_ context.Context, _ string, payload []byte) ([]byte, error) {
	if len(payload) != len(request.ID{}) {
		return nil, fmt.Errorf("request ID has %d bytes, expected %d", len(payload), len(request.ID{}))
	}
	return json.Marshal(server.options.Recorder.FindDelivery(request.ID(payload)))
}

// gatherDeliveries asks all members, because a request does not record which of them served its client.
func (server *Server) gatherDeliveries(ctx context.Context, id request.ID) []memberReply[telemetry.Delivery] {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	const kind = transport.KindDeliveryTimeline
	return callMembers(ctx, server, kind, id[:], func(context.Context) (telemetry.Delivery, error) {
		return server.options.Recorder.FindDelivery(id), nil
	})
}

// computeBreakdown sets Breakdown. omittedSilence sums the silences before those in Silences, and omittedPause the
// pauses within a telemetry.PhaseOmitted.
func (timeline *Timeline) computeBreakdown(omittedSilence, omittedPause float64) {
	breakdown, beforeFirstToken := &timeline.Breakdown, TimelineInterval{EndOffset: timeline.Duration}
	if timeline.FirstToken != nil {
		beforeFirstToken.EndOffset = *timeline.FirstToken
	}
	for _, phase := range timeline.Phases {
		duration := phase.getDuration()
		switch phase.Kind {
		case telemetry.PhaseAccepting:
			breakdown.Accepting += duration
			continue
		case telemetry.PhaseQueued:
			breakdown.Queued += duration
			continue
		case telemetry.PhasePaused:
			breakdown.Paused += duration
			continue
		case telemetry.PhaseOmitted:
			breakdown.Paused += min(duration, omittedPause)
			duration -= min(duration, omittedPause)
		}
		prefill := min(duration, phase.intersect(beforeFirstToken).getDuration())
		breakdown.Prefill += prefill
		breakdown.Generating += duration - prefill
	}
	silent := omittedSilence
	for _, silence := range timeline.Silences {
		silent += silence.getDuration()
	}
	breakdown.Silent = min(silent, breakdown.Generating) // The clocks of two leaders can differ.
	breakdown.Generating -= breakdown.Silent
}

// explainTimeline says in words where the time went.
func explainTimeline(timeline *Timeline) string {
	var sentences []string
	addSentence := func(format string, arguments ...any) {
		sentences = append(sentences, fmt.Sprintf(format, arguments...))
	}
	breakdown := &timeline.Breakdown
	if breakdown.Accepting >= minOverheadMilliseconds {
		addSentence("The upload, the search for a leader and admission took %s.", FormatDuration(breakdown.Accepting))
	}
	start := "It got a slot at once"
	if breakdown.Queued >= 1 {
		start = "It waited " + FormatDuration(breakdown.Queued) + " for a slot"
	}
	switch {
	case int(timeline.AttemptCount) == timeline.unservedCount:
		addSentence("It got no slot in %s.", FormatDuration(breakdown.Queued))
	case timeline.FirstToken == nil:
		addSentence("%s and has produced no token.", start)
	default:
		addSentence("%s, and the server took %s to the first token.", start, FormatDuration(breakdown.Prefill))
	}
	if timeline.unservedCount > 0 {
		addSentence("While it was queued, servers did not take %s.", formatQuantity(timeline.unservedCount, "attempt"))
	}
	if timeline.DeliveryDelay >= minOverheadMilliseconds {
		addSentence("Replication and delivery through %s added %s.",
			timeline.DeliveryReplica, FormatDuration(timeline.DeliveryDelay))
	}
	if pauseCount, causes := countPauses(timeline); pauseCount > 0 {
		addSentence("It was paused %s, for %s, by %s.",
			formatQuantity(pauseCount, "time"), FormatDuration(breakdown.Paused), strings.Join(causes, " and "))
	}
	if breakdown.Silent >= minSilentMilliseconds {
		addSentence("For %s it held a slot without output.", FormatDuration(breakdown.Silent))
		if timeline.FinishReason == "tool_calls" {
			addSentence("A tool call is withheld until it is complete.")
		}
	}
	outcome := "It is " + timeline.Status
	switch timeline.Status {
	case "completed":
		outcome = "It completed"
	case "failed":
		outcome = "It failed (" + cmp.Or(timeline.ErrorCode, fmt.Sprint("status ", timeline.errorStatus)) + ")"
	}
	addSentence("%s after %s, with %s.",
		outcome, FormatDuration(timeline.Duration), formatQuantity(timeline.TokenCount, "token"))
	if description := pinDescriptions[timeline.PinCause]; description != "" {
		addSentence("It is pinned because of %s.", description)
	}
	return strings.Join(sentences, " ")
}

// countPauses uses the totals, because Phases holds only the latest attempts.
// From the start on, every attempt but the last was interrupted.
func countPauses(timeline *Timeline) (pauseCount int, causes []string) {
	listedCounts := map[string]int{}
	var unreachableReplicas []string
	for _, phase := range timeline.Phases {
		if phase.Kind == telemetry.PhaseAttempt && phase.AttemptNumber > timeline.unservedCount {
			listedCounts[phase.StopReason]++
			if name := phase.UnreachableReplica; name != "" && !slices.Contains(unreachableReplicas, name) {
				unreachableReplicas = append(unreachableReplicas, name)
			}
		}
	}
	pauseCount = int(timeline.AttemptCount) - timeline.unservedCount - listedCounts[""] - listedCounts["finished"]
	otherCount := pauseCount
	addCause := func(count int, noun string) {
		if count > 0 {
			causes, otherCount = append(causes, formatQuantity(count, noun)), otherCount-count
		}
	}
	addCause(int(timeline.PreemptionCount), "preemption")
	addCause(int(timeline.FailureCount), "server failure")
	addCause(listedCounts["server_busy"], "busy server")
	addCause(listedCounts["leader_changed"], "leader change")
	addCause(listedCounts[telemetry.StopReasonDisconnected], "client disconnect")
	if otherCount -= listedCounts[telemetry.StopReasonUnreachable]; len(unreachableReplicas) > 0 {
		causes = append(causes, "the loss of contact with replica "+formatNames(unreachableReplicas))
	}
	addCause(otherCount, "other interruption")
	return pauseCount, causes
}
