package request

import (
	"testing"

	"google.golang.org/protobuf/proto"
)

var testEntry = &Entry{WallTime: 1000, Clock: 50}

func newRunningView() View {
	return NewView(testEntry, &Accept{Spec: &Spec{Body: []byte("prompt")}, Server: "a"}, 1)
}

func newTextFragment(attempt uint32) Fragment {
	return Fragment{Attempt: attempt, TokenCount: 1, Events: Output(nil).Append(TextEvent, []byte("word"))}
}

func TestRecordsOfClosedAttemptAreFenced(t *testing.T) {
	view := newRunningView()
	if view.ApplyStart(testEntry, &Start{Attempt: 2}) {
		t.Error("expected no start while an attempt is open")
	}
	view.ApplyStop(testEntry, &Stop{Attempt: 1, Reason: StopReason_PREEMPTED})
	if view.ApplyFragment(testEntry, newTextFragment(1)) {
		t.Error("expected no output while paused")
	}
	view.ApplyStart(testEntry, &Start{Attempt: 2, Server: "b"})
	if view.ApplyFragment(testEntry, newTextFragment(1)) || view.ApplyStop(testEntry, &Stop{Attempt: 1}) || view.ApplyFinish(testEntry, &Finish{Attempt: 1}) {
		t.Error("expected attempt 2 to fence the records of attempt 1")
	}
	if !view.ApplyFragment(testEntry, newTextFragment(2)) || view.TokenCount != 1 {
		t.Errorf("expected 1 token from attempt 2, actual %d", view.TokenCount)
	}
}

func TestFirstResultWinsAndDropsPrompt(t *testing.T) {
	view := newRunningView()
	published, expected := view.Summary, view.CloneVT()
	view.ApplyFinish(testEntry, &Finish{Attempt: 1, Result: &Result{FinishReason: "stop"}})
	if view.ApplyFinish(testEntry, &Finish{Attempt: 1, Result: &Result{Failure: &Failure{}}}) || view.ApplyStart(testEntry, &Start{Attempt: 2}) {
		t.Error("expected no transition after the result")
	}
	if view.Status != Status_COMPLETED || view.Spec.Body != nil {
		t.Errorf("expected COMPLETED without a body, actual %s with %q", view.Status, view.Spec.Body)
	}
	if !proto.Equal(published, expected) {
		t.Errorf("published summary was modified: %v", published)
	}
}

func TestStopCountsOnlyServedAttempts(t *testing.T) {
	testCases := []struct {
		name                 string
		stop                 *Stop
		expectedStatus       Status
		expectedFailureCount uint32
	}{
		{"server failure", &Stop{Attempt: 1, Reason: StopReason_SERVER_FAILED}, Status_PAUSED, 1},
		{"refused connection", &Stop{Attempt: 1, Reason: StopReason_SERVER_FAILED, Unserved: true}, Status_QUEUED, 0},
		{"busy server", &Stop{Attempt: 1, Reason: StopReason_SERVER_BUSY, Unserved: true}, Status_QUEUED, 0},
		{"preemption", &Stop{Attempt: 1, Reason: StopReason_PREEMPTED}, Status_PAUSED, 0},
		{"leader change", &Stop{Attempt: 1, Reason: StopReason_LEADER_CHANGED}, Status_PAUSED, 0},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			view := newRunningView()
			view.ApplyStop(testEntry, testCase.stop)
			if view.Status != testCase.expectedStatus || view.FailureCount != testCase.expectedFailureCount {
				t.Errorf("expected %s with %d failures, actual %s with %d", testCase.expectedStatus, testCase.expectedFailureCount, view.Status, view.FailureCount)
			}
			if (view.StartTime == 0) != (view.Status == Status_QUEUED) {
				t.Errorf("status %s has start time %d", view.Status, view.StartTime)
			}
		})
	}
}

func TestHealthyAttemptWithOutputExcusesEarlierFailures(t *testing.T) {
	view := newRunningView()
	for index, step := range []struct {
		reason               StopReason
		hasOutput            bool
		expectedSuspectCount int
	}{
		{StopReason_SERVER_FAILED, false, 1},
		{StopReason_SERVER_FAILED, true, 2},
		{StopReason_PREEMPTED, false, 2},
		{StopReason_SERVER_BUSY, true, 2},
		{StopReason_PREEMPTED, true, 0},
		{StopReason_SERVER_FAILED, true, 1},
		{StopReason_LEADER_CHANGED, false, 1},
		{StopReason_LEADER_CHANGED, true, 0},
	} {
		if step.hasOutput {
			view.ApplyFragment(testEntry, newTextFragment(view.AttemptCount))
		}
		view.ApplyStop(testEntry, &Stop{Attempt: view.AttemptCount, Reason: step.reason})
		view.ApplyStart(testEntry, &Start{Attempt: view.AttemptCount + 1, Server: "a"})
		if actual := view.CountSuspectFailures(); actual != step.expectedSuspectCount {
			t.Errorf("suspect failures after step %d (%s): expected %d, actual %d", index, step.reason, step.expectedSuspectCount, actual)
		}
	}
	if view.FailureCount != 3 {
		t.Errorf("FailureCount: expected 3, actual %d", view.FailureCount)
	}
}

func TestAttemptHistoryIsBounded(t *testing.T) {
	view := newRunningView()
	for attempt := uint32(1); attempt < 100; attempt++ {
		view.ApplyStop(testEntry, &Stop{Attempt: attempt, Reason: StopReason_PREEMPTED})
		view.ApplyStart(testEntry, &Start{Attempt: attempt + 1})
	}
	if view.AttemptCount != 100 || len(view.Attempts) != attemptHistoryLimit {
		t.Errorf("expected %d of 100 attempts, actual %d of %d", attemptHistoryLimit, len(view.Attempts), view.AttemptCount)
	}
}
