package httpstream

import (
	"fmt"
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestBatchesAreSpreadOverCyclesUnlessGathered(t *testing.T) {
	const streamCount, period = 100, 10
	for expectedCycleCount, gatherBatches := range map[int]func(poll func()){period: nil, 1: func(poll func()) { poll() }} {
		group, batchCounts := pollGroup{gatherBatches: gatherBatches}, map[int]int{}
		for range streamCount {
			polled := polledResponse{phase: group.takePhase()}
			batchCounts[polled.findNextCycle(0, period)]++
		}
		for cycle, count := range batchCounts {
			testutil.ExpectEqual(t, fmt.Sprint("batches in cycle ", cycle), streamCount/expectedCycleCount, count)
		}
	}
}
