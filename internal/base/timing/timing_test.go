package timing

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithDurationOrContext(t *testing.T) {
	testCases := []struct {
		duration, timeout, expectedElapsed time.Duration
		expectedResult                     bool
	}{
		{time.Second, time.Minute, time.Second, true},
		{time.Minute, time.Second, time.Second, false},
		{-time.Second, time.Second, 0, true},
		{0, 0, 0, false},
	}
	for _, testCase := range testCases {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), testCase.timeout)
			defer cancel()
			startTime := time.Now()
			result := SleepUntil(ctx, startTime.Add(testCase.duration))
			if elapsed := time.Since(startTime); result != testCase.expectedResult || elapsed != testCase.expectedElapsed {
				t.Errorf("%+v: actual result %t after %s", testCase, result, elapsed)
			}
		})
	}
}

func TestPeriodicCallsEndWithContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()
		var actual []time.Duration
		startTime := time.Now()
		RunNowAndPeriodically(ctx, time.Second, func() { actual = append(actual, time.Since(startTime)) })
		if expected := []time.Duration{0, time.Second, 2 * time.Second}; !slices.Equal(actual, expected) {
			t.Errorf("call offsets: expected %v, actual %v", expected, actual)
		}
	})
}

func TestPeriodicLoopsShareWakeups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := time.Now()
		time.Sleep(30 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var actual []int64
		RunPeriodically(ctx, 200*time.Millisecond, func() {
			if actual = append(actual, time.Since(origin).Milliseconds()); len(actual) == 2 {
				time.Sleep(250 * time.Millisecond)
			}
		})
		if expected := []int64{200, 400, 800, 1000}; !slices.Equal(actual, expected) {
			t.Errorf("call times in ms: expected %v, actual %v", expected, actual)
		}
	})
}
