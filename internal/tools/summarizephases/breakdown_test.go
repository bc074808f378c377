package main

import (
	"testing"
	"time"

	"lengthwise/internal/base/phasetrace"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/report"
)

func TestPhasesIgnoreClockOffsetOfLeader(t *testing.T) {
	const leaderOffset = 5000
	recorded := &trace{unixNanos: [phasetrace.PointCount]int64{
		phasetrace.Received: 10, phasetrace.Parsed: 13, phasetrace.Delivered: 152,
		phasetrace.Submitted: leaderOffset, phasetrace.Admitted: leaderOffset + 5, phasetrace.Stored: leaderOffset + 11,
		phasetrace.Started: leaderOffset + 18, phasetrace.OutputReceived: leaderOffset + 126,
		phasetrace.OutputCommitted: leaderOffset + 135,
	}}
	sample := report.Sample{SendLag: 1, FirstToken: 145, IdleFirstToken: 100}
	divided, _ := divideWait(sample, recorded)
	testutil.ExpectEqual(t, "phases", [...]time.Duration{1, 2, 3, 4, 5, 6, 7, 8, 9}, divided.phases)
	testutil.ExpectEqual(t, "total", 45, divided.total)

	recorded.unixNanos[phasetrace.Stored] = 0
	_, isComplete := divideWait(sample, recorded)
	testutil.ExpectEqual(t, "a trace without a point is complete", false, isComplete)
}
