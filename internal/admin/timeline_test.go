package admin

import (
	"strings"
	"testing"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/telemetry"
)

// requestScript applies log records at offsets in milliseconds from the request's receipt.
type requestScript struct{ request.View }

var receiveTime = time.UnixMilli(1_800_000_000_000)

func newEntry(offset int) *request.Entry {
	return &request.Entry{WallTime: receiveTime.UnixMicro() + int64(offset)*1000}
}

func acceptRequest(offset int) *requestScript {
	id := request.NewID(0, receiveTime)
	return &requestScript{request.NewView(newEntry(offset), &request.Accept{Id: id[:], Spec: &request.Spec{}}, 1)}
}

// runAttempt ends the request if reason is FINISHED.
func (script *requestScript) runAttempt(start, firstToken, end int, reason request.StopReason) {
	number := script.AttemptCount + 1
	script.ApplyStart(newEntry(start), &request.Start{Attempt: number})
	script.ApplyFragment(newEntry(firstToken), request.Fragment{Attempt: number, TokenCount: 400})
	if reason == request.StopReason_FINISHED {
		script.ApplyFinish(newEntry(end), &request.Finish{Attempt: number, Result: &request.Result{}})
	} else {
		script.ApplyStop(newEntry(end), &request.Stop{Attempt: number, Reason: reason})
	}
}

func TestTimelineAccountsForWholeDuration(t *testing.T) {
	script := acceptRequest(800)
	script.runAttempt(2300, 2440, 9000, request.StopReason_PREEMPTED)
	script.runAttempt(11_000, 11_000, 14_300, request.StopReason_SERVER_FAILED)
	script.runAttempt(14_800, 14_900, 30_000, request.StopReason_FINISHED)
	// The gap covers the failing server's silence, the pause and the next prefill. Two readers saw it.
	gaps := []telemetry.Interval{{Start: newEntry(12_000).WallTime, End: newEntry(14_900).WallTime}}
	timeline := buildTimeline(script.View, "", []memberReply[telemetry.Delivery]{
		{member: Member{Name: "gw1"}, value: telemetry.Delivery{Silences: gaps}},
		{member: Member{Name: "gw2"}, value: telemetry.Delivery{Delay: 1400 * time.Millisecond, Silences: gaps}},
	}, receiveTime)
	expected := Breakdown{Accepting: 800, Queued: 1500, Prefill: 140, Generating: 22_660, Silent: 2400, Paused: 2500}
	if timeline.Breakdown != expected || timeline.Duration != 30_000 || len(timeline.Silences) != 2 {
		t.Errorf("expected %+v in 30 s with 2 silences, actual %+v", expected, timeline)
	}
	const explanation = "The upload, the search for a leader and admission took 800 ms. It waited 1.5 s for a slot, " +
		"and the server took 140 ms to the first token. Replication and delivery through gw2 added 1.4 s. It was " +
		"paused 2 times, for 2.5 s, by 1 preemption and 1 server failure. For 2.4 s it held a slot while its client " +
		"got no output. It completed after 30 s, with 1,200 tokens."
	if timeline.Explanation != explanation {
		t.Errorf("expected %q, actual %q", explanation, timeline.Explanation)
	}
}

func TestTimelineSumsPausesOfOmittedAttempts(t *testing.T) {
	script := acceptRequest(0)
	for index := range 40 {
		reason := request.StopReason_PREEMPTED
		if index == 0 {
			reason = request.StopReason_LEADER_CHANGED
		}
		script.runAttempt(1000*index, 1000*index+100, 1000*index+300, reason)
	}
	timeline := buildTimeline(script.View, "", nil, receiveTime.Add(40*time.Second))
	const explanation = "paused 40 times, for 28 s, by 39 preemptions and 1 other interruption."
	if expected := (Breakdown{Prefill: 100, Generating: 11_900, Paused: 28_000}); timeline.Breakdown != expected ||
		!strings.Contains(timeline.Explanation, explanation) {
		t.Errorf("expected %+v and %q, actual %+v and %q",
			expected, explanation, timeline.Breakdown, timeline.Explanation)
	}
}
