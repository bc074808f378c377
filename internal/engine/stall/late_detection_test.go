package stall

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
)

// checkDuration requires that the request completes within limit. It must run in a synctest bubble.
func (scenario scenario) checkDuration(t *testing.T, limit time.Duration) error {
	run := scenario.newRun()
	if outcomes := run.listOutcomes(t.Context()); outcomes[len(outcomes)-1] != "completed" {
		t.Fatalf("expected a completed request, actual %q", outcomes)
	} else if run.now > limit {
		return fmt.Errorf("expected completion within %s, actual %q", limit, outcomes)
	}
	return nil
}

// Each of three hangs follows a minute of tokens.
func TestDistantStallsKeepBaseTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hangs := scenario{attempts: slices.Repeat([]timeline{{decode: time.Minute, gap: forever}}, 3)}
		testutil.ExpectKnownBug(t, `expected completion within`, hangs.checkDuration(t, 3*(time.Minute+2*minTimeout)))
	})
}

// The limit is that of the same prompt after fast prefills.
func TestHungLargePromptMovesAfterSlowTinyPrefills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hang := scenario{attempt: Attempt{PromptTokenCount: 22000}, sampleTokenCount: 20, samplePrefill: second,
			attempts: []timeline{hangInPrefill}, neighbors: busyServer}
		testutil.ExpectKnownBug(t, `expected completion within`, hang.checkDuration(t, 4*time.Minute))
	})
}
