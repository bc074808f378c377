package lifecycle

import (
	"slices"
	"time"

	"lengthwise/internal/request"
)

// MeasureWait returns the time for which the client of a request that needs a slot has had no token.
func MeasureWait(view request.View, now time.Duration) time.Duration {
	if view.FirstTokenTime == 0 { // A committed attempt without output may never have reached a server.
		return measureSince(view.AcceptClock, now)
	}
	// WaitClock is the end of the last closed attempt, but only one that added tokens has ended a pause.
	var lastStopTime int64
	for _, attempt := range slices.Backward(view.Attempts) {
		lastStopTime = max(lastStopTime, attempt.StopTime)
		switch {
		case int(attempt.PrefixTokenCount) == view.TokenCount:
		case attempt.StopTime == 0:
			return 0
		default:
			return measureSince(view.WaitClock, now) + time.Duration(lastStopTime-attempt.StopTime)*time.Microsecond
		}
	}
	return measureSince(view.WaitClock, now)
}
