//go:build linux || darwin

package boot

import (
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestClockAdvancesWithinOneBoot(t *testing.T) {
	const delay = 20 * time.Millisecond
	first, err := ReadClock()
	testutil.RequireNoError(t, err)
	time.Sleep(delay)
	second, err := ReadClock()
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "the IDs are set and equal", true, first.ID != "" && first.ID == second.ID)
	testutil.ExpectInRange(t, "elapsed time", delay, time.Hour, second.Uptime-first.Uptime)
}
