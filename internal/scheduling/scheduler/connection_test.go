package scheduler

import (
	"testing"
	"time"

	"lengthwise/internal/request"
)

func TestIdleConnectionSelectsServer(t *testing.T) {
	testCases := []struct {
		name, source string
		stopReason   request.StopReason
		preference   Preference
		// runningCount jobs run on the connected server, and 4 on a third. The least-loaded server is empty.
		runningCount int
		expected     string
	}{
		{"at the mean load", "replica", request.StopReason_FINISHED, PreferenceNormal, 2, "connected"},
		{"above the mean load", "replica", request.StopReason_FINISHED, PreferenceNormal, 3, "empty"},
		{"another replica's connection", "other", request.StopReason_FINISHED, PreferenceNormal, 1, "empty"},
		{"closed connection", "replica", request.StopReason_PREEMPTED, PreferenceNormal, 0, "empty"},
		{"failing server", "replica", request.StopReason_FINISHED, PreferenceFailing, 1, "empty"},
	}
	for _, testCase := range testCases {
		now := time.Unix(1000, 0)
		scheduler := New(Options{}, now)
		for _, name := range []string{"empty", "connected", "third"} {
			scheduler.SetServer(name, 8)
		}
		scheduler.SetPlacement("connected", Placement{Preference: testCase.preference})
		for index := range 4 + testCase.runningCount {
			history := History{RunningOn: "third"}
			if index >= 4 {
				history.RunningOn = "connected"
			}
			scheduler.Adopt(Job{ID: JobID(1 + index), Continuable: true}, history, now)
		}
		scheduler.Adopt(Job{ID: 100, Source: testCase.source, Continuable: true}, History{RunningOn: "connected", TokenCount: 1}, now)
		scheduler.Finish(100, testCase.stopReason, now)
		// The first lease uses up the connection.
		for _, expected := range []string{testCase.expected, "empty"} {
			if actual, _ := scheduler.TakeSpareServer("replica", ""); actual != expected {
				t.Errorf("%s: expected server %q, actual %q", testCase.name, expected, actual)
			}
		}
	}
}
