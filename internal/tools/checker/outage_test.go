package checker

import (
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/history"
)

// The request is open from 1 s to 11 s.
func TestFaultsExcuseOnlyDocumentedErrors(t *testing.T) {
	for _, testCase := range []struct {
		code               string
		tokenCount         int32
		outageStartSeconds int64
		expectedCount      int
	}{
		{"start_timeout", 0, 10, 0},
		{"start_timeout", 0, 5, 1},
		{"start_timeout", 0, 12, 1},
		{"start_timeout", 0, -1, 1},
		{"attempts_exhausted", 0, 10, 0},
		{"attempts_exhausted", 0, 5, 1},
		{"attempts_exhausted", 0, 12, 1},
		{"resume_timeout", 1, 10, 0},
		{"resume_timeout", 1, 5, 1},
		{"resume_timeout", 1, 12, 1},
		{"server_lost", 1, 12, 0},
		{"server_lost", 0, 5, 1},
		{"prompt_lost", 0, 5, 1},
		{"internal_error", 1, 5, 1},
	} {
		edited, startTime := buildScenario(), time.Unix(0, runStart+testCase.outageStartSeconds*second)
		edited.failWithoutStart(11)
		edited.client.ErrorCode, edited.client.TokenCount = testCase.code, testCase.tokenCount
		edited.options = Options{FaultsInjected: true, Outages: []Interval{{startTime, startTime.Add(2 * time.Second)}}}
		if result := edited.checkRun(); result.Verdicts[3].ViolationCount != testCase.expectedCount {
			t.Errorf("%+v: actual:\n%s", testCase, result)
		}
	}
}

// The attempts arrive at 2 s and 8 s, and the client receives the error at 30 s.
func TestOutageExcusesErrorOnlyUntilItEnds(t *testing.T) {
	for _, testCase := range []struct {
		code             string
		isReplay         bool
		outageEndSeconds int64
		expectedCount    int
	}{
		{"attempts_exhausted", false, 7, 1},
		{"attempts_exhausted", false, 8, 0},
		{"attempts_exhausted", true, 7, 1},
		{"attempts_exhausted", true, 8, 0},
		{"resume_timeout", false, 29, 1},
		{"resume_timeout", false, 30, 0},
		{"resume_timeout", true, 7, 1},
		{"resume_timeout", true, 9, 0},
	} {
		edited := buildScenario()
		attempts := edited.attempts
		edited.failWithoutStart(30)
		edited.attempts, edited.client.ErrorCode = attempts, testCase.code
		if testCase.isReplay {
			edited.client.Exchanges = []*history.Exchange{buildExchange(1, 2, 0), buildExchange(30, 30, 0)}
		}
		outage := Interval{time.Unix(0, runStart), time.Unix(0, runStart+testCase.outageEndSeconds*second)}
		edited.options = Options{FaultsInjected: true, Outages: []Interval{outage}}
		if result := edited.checkRun(); result.Verdicts[3].ViolationCount != testCase.expectedCount {
			t.Errorf("%+v: actual:\n%s", testCase, result)
		}
	}
}

// The request arrives at 1 s and has no attempt. Its client reads the error from a replay.
func TestOutageBeforeArrivalExcusesNoError(t *testing.T) {
	for _, code := range []string{"attempts_exhausted", "resume_timeout"} {
		for outageEndTime, expectedCount := range map[int64]int{9 * second / 10: 1, 11 * second / 10: 0} {
			edited := buildScenario()
			edited.failWithoutStart(30)
			edited.client.ErrorCode = code
			edited.client.Exchanges = []*history.Exchange{buildExchange(1, 2, 0), buildExchange(30, 30, 0)}
			outage := Interval{time.Unix(0, runStart), time.Unix(0, runStart+outageEndTime)}
			edited.options = Options{FaultsInjected: true, Outages: []Interval{outage}}
			if result := edited.checkRun(); result.Verdicts[3].ViolationCount != expectedCount {
				t.Errorf("%s with an outage until %s: actual:\n%s", code, time.Duration(outageEndTime), result)
			}
		}
	}
}

func TestLateAttemptIsCountedAndRequiresFault(t *testing.T) {
	edited := buildScenario()
	legitimateCases["late attempt of a deposed leader"](edited)
	testutil.ExpectEqual(t, "late attempts", 1, edited.checkRun().LateAttemptCount)
	edited.options.FaultsInjected = false
	testutil.ExpectEqual(t, "violations of promise 3", 1, edited.checkRun().Verdicts[2].ViolationCount)
}

// The request waits from 1 s to 15 s, and the outages together last from 2 s to 5 s.
func TestOverlappingOutagesShortenAWaitOnce(t *testing.T) {
	edited := buildScenario()
	edited.failWithoutStart(15)
	edited.options.FaultsInjected = true
	for _, seconds := range [][2]int64{{3, 5}, {2, 4}, {3, 4}} {
		outage := Interval{time.Unix(0, runStart+seconds[0]*second), time.Unix(0, runStart+seconds[1]*second)}
		edited.options.Outages = append(edited.options.Outages, outage)
	}
	result := edited.checkRun()
	testutil.ExpectEqual(t, "wait", 11*time.Second, result.LongestWait.Duration)
	testutil.ExpectEqual(t, "violations of promise 5", 1, result.Verdicts[4].ViolationCount)
}
