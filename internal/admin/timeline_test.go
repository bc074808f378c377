package admin

import (
	"strings"
	"testing"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/telemetry"
	"lengthwise/internal/testing/testutil"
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

// generateTokens adds one token at start, every 100 ms after it, and at end.
func (script *requestScript) generateTokens(start, end int) {
	for offset := start; offset < end+100; offset += 100 {
		script.ApplyFragment(newEntry(min(offset, end)), request.Fragment{Attempt: script.AttemptCount, TokenCount: 1})
	}
}

func (script *requestScript) startAttempt(start int) {
	script.ApplyStart(newEntry(start), &request.Start{Attempt: script.AttemptCount + 1})
}

func (script *requestScript) runAttempt(start, firstToken, end int, reason request.StopReason) {
	script.startAttempt(start)
	script.generateTokens(firstToken, end)
	script.endAttempt(end, reason)
}

// endAttempt ends the request if reason is FINISHED.
func (script *requestScript) endAttempt(end int, reason request.StopReason) {
	if number := script.AttemptCount; reason == request.StopReason_FINISHED {
		script.ApplyFinish(newEntry(end), &request.Finish{Attempt: number, Result: &request.Result{}})
	} else {
		script.ApplyStop(newEntry(end), &request.Stop{Attempt: number, Reason: reason})
	}
}

func TestTimelineAccountsForWholeDuration(t *testing.T) {
	script := acceptRequest(800)
	script.runAttempt(2300, 2440, 9000, request.StopReason_PREEMPTED)
	script.startAttempt(11_000)
	script.generateTokens(11_000, 12_000)
	script.endAttempt(14_300, request.StopReason_SERVER_FAILED)
	script.runAttempt(14_800, 14_900, 30_000, request.StopReason_FINISHED)
	// The silences are the failing server's and the next prefill.
	timeline := buildTimeline(script.View, "", []memberReply[telemetry.Delivery]{
		{member: Member{Name: "gw1"}},
		{member: Member{Name: "gw2"}, value: telemetry.Delivery{Delay: 1400 * time.Millisecond}},
	}, receiveTime)
	expected := Breakdown{Accepting: 800, Queued: 1500, Prefill: 140, Generating: 22_660, Silent: 2400, Paused: 2500}
	if timeline.Breakdown != expected || timeline.Duration != 30_000 || len(timeline.Silences) != 2 {
		t.Errorf("expected %+v in 30 s with 2 silences, actual %+v", expected, timeline)
	}
	const explanation = "The upload, the search for a leader and admission took 800 ms. It waited 1.5 s for a slot, " +
		"and the server took 140 ms to the first token. Replication and delivery through gw2 added 1.4 s. It was " +
		"paused 2 times, for 2.5 s, by 1 preemption and 1 server failure. For 2.4 s it held a slot without output. " +
		"It completed after 30 s, with 230 tokens."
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
	if expected := (Breakdown{Prefill: 100, Generating: 8000, Silent: 3900, Paused: 28_000}); timeline.Breakdown != expected ||
		!strings.Contains(timeline.Explanation, explanation) {
		t.Errorf("expected %+v and %q, actual %+v and %q",
			expected, explanation, timeline.Breakdown, timeline.Explanation)
	}
}

func TestTimelineShowsHangWhileItLastsAndAfterwards(t *testing.T) {
	script := acceptRequest(0)
	script.startAttempt(0)
	script.generateTokens(100, 3100)
	testutil.ExpectEqual(t, "breakdown during the hang", Breakdown{Prefill: 100, Generating: 3000, Silent: 6900},
		buildTimeline(script.View, "", nil, receiveTime.Add(10*time.Second)).Breakdown)
	script.generateTokens(24_100, 27_100)
	script.endAttempt(27_100, request.StopReason_FINISHED)
	testutil.ExpectEqual(t, "breakdown after the hang", Breakdown{Prefill: 100, Generating: 6000, Silent: 21_000},
		buildTimeline(script.View, "", nil, receiveTime.Add(time.Minute)).Breakdown)
}
