package stall

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"lengthwise/internal/testing/testutil"
)

// The server answers probes and health checks, but never receives the request.
func TestRequestOnSilentConnectionMovesWithinMaxWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxWait, replyDuration = 10 * second, fastPrefill + second
		run := &scenarioRun{scenario: scenario{
			maxWait: maxWait, attempts: []timeline{hangInPrefill}, freeSlotEnd: forever, probeAnswerEnd: forever,
		}}
		run.detector = NewDetector(Options{
			GenerateToken: run.generateToken, CheckHealth: func(context.Context, string) error { return nil },
		})
		run.detector.hasClientSample = true
		run.detector.model.AddPrefillSample(nil, 0, fastPrefill, 1)
		var violation error
		if outcomes := run.listOutcomes(t.Context()); run.now > maxWait+replyDuration {
			violation = fmt.Errorf("attempts %q: expected the last one to start within max_wait=%s", outcomes, maxWait)
		}
		testutil.ExpectKnownBug(t, `to start within max_wait`, violation)
	})
}
