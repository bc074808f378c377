package lateattempt

import (
	"testing"
	"time"

	"lengthwise/internal/tools/simserver"
)

func TestOnlyADelayedOrRecentAttemptMayFollowItsSuccessor(t *testing.T) {
	for _, testCase := range []struct {
		lateness               time.Duration
		wasDelayed, isExpected bool
	}{{2 * time.Second, false, true}, {3 * time.Second, true, true}, {3 * time.Second, false, false}} {
		records := []simserver.AttemptRecord{
			{RequestID: "a", AttemptNumber: 2},
			{RequestID: "a", AttemptNumber: 1, ArrivalTime: int64(testCase.lateness)},
			{RequestID: "b", AttemptNumber: 1, ArrivalTime: int64(time.Hour)},
		}
		err := Check(records, 2*time.Second, func(string, time.Time, time.Time) bool { return testCase.wasDelayed })
		if (err == nil) != testCase.isExpected {
			t.Errorf("%+v: actual error %v", testCase, err)
		}
	}
}
