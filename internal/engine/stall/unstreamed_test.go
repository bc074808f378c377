package stall

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/testing/testutil"
)

func TestUnstreamedRequestStallsOnlyWithEvidence(t *testing.T) {
	const probeTimeout, longestTimeout = 10 * second, 2000 * second
	for _, testCase := range []struct {
		scenario
		expectedTime time.Duration
	}{
		{scenario{name: "probes are answered", freeSlotEnd: forever, probeAnswerEnd: forever}, longestTimeout},
		{scenario{name: "probes are refused", freeSlotEnd: forever, rejectsProbes: true}, longestTimeout},
		{scenario{name: "no free slot"}, longestTimeout},
		{scenario{name: "other streams progress", freeSlotEnd: forever, remoteProgressEnd: forever}, longestTimeout},
		{scenario{name: "hung server", freeSlotEnd: forever}, 20 * second},
		{scenario{name: "hung server that fills", freeSlotEnd: 6 * second}, 20 * second},
		{scenario{name: "later hang", freeSlotEnd: forever, probeAnswerEnd: 58 * second}, 70 * second},
		{scenario{name: "only server", freeSlotEnd: forever, isOnlyServer: true}, 200 * second},
		{scenario{name: "large prompt", freeSlotEnd: forever, attempt: Attempt{PromptTokenCount: 6000}}, 60 * second},
		{scenario{name: "failed health checks", isSuspected: true}, 20 * second},
	} {
		synctest.Test(t, func(t *testing.T) {
			run, attempt := &scenarioRun{scenario: testCase.scenario}, testCase.attempt
			run.detector = NewDetector(Options{
				CheckHealth: func(context.Context, string) error { return nil },
				GenerateToken: func(ctx context.Context, server string, isChat bool) error {
					ctx, cancel := context.WithTimeout(ctx, probeTimeout)
					defer cancel()
					return run.generateToken(ctx, server, isChat)
				},
			})
			var abortTime time.Duration
			attempt.Server, attempt.IsUnstreamed, attempt.Evidence = "server", true, run
			attempt.AlternativeCount, attempt.Abort = countTrue(!run.isOnlyServer), func(error) { abortTime = run.now }
			run.detector.AddStream(attempt)
			for abortTime == 0 && run.now < 2*longestTimeout && timing.Sleep(t.Context(), tickInterval) {
				synctest.Wait()
				run.now += tickInterval
				run.detector.checkStreams(t.Context())
				synctest.Wait()
			}
			testutil.ExpectInRange(t, run.name, testCase.expectedTime, testCase.expectedTime+second,
				cmp.Or(abortTime, forever))
		})
	}
}

func TestUnstreamedResponseIsProgressButNoPrefillSample(t *testing.T) {
	detector := NewDetector(Options{})
	stream := detector.AddStream(Attempt{Server: "server", IsUnstreamed: true})
	detector.checkStreams(t.Context())
	stream.SetTokenCount(1)
	stream.Close(false)
	testutil.ExpectEqual(t, "silence of the server", 0, stream.server.idleDuration)
	testutil.ExpectEqual(t, "has a prefill sample", false, detector.model.HasPrefillSample())
}
