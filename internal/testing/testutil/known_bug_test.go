package testutil

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (recorder *failureRecorder) Errorf(string, ...any) { recorder.hasFailed = true }

func TestExpectKnownBugAcceptsOnlyItsOwnViolation(t *testing.T) {
	testCases := []struct {
		name            string
		violation       error
		expectedFailure bool
	}{
		{"known violation", errors.New("status=504, expected 200"), false},
		{"other violation", errors.New("token 7 is missing"), true},
		{"no violation", nil, true},
	}
	for _, testCase := range testCases {
		recorder := &failureRecorder{TB: t}
		ExpectKnownBug(recorder, `status=504`, testCase.violation)
		if recorder.hasFailed != testCase.expectedFailure {
			t.Errorf("%s: expected failure=%t, actual %t", testCase.name, testCase.expectedFailure, recorder.hasFailed)
		}
	}
}
