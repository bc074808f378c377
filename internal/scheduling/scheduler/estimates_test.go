package scheduler

import (
	"testing"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// A partition silences many streams within one interval between reports.
func TestLastReportBeforeASilenceDoesNotRaiseTheTokenInterval(t *testing.T) {
	scheduler := New(Options{}, testEpoch)
	scheduler.SetServer("s0", 1)
	scheduler.Adopt(Job{ID: 1, Continuable: true}, History{RunningOn: "s0", TokenCount: 1}, testEpoch)
	for index, tokenCount := range []int{10, 20, 30, 31} {
		scheduler.ReportProgress(1, tokenCount, testEpoch.Add(time.Duration(index)*200*time.Millisecond))
	}
	scheduler.Requeue(1, request.StopReason_SERVER_FAILED, testEpoch.Add(2*time.Second))
	testutil.ExpectInRange(t, "token interval", 19*time.Millisecond, 21*time.Millisecond, scheduler.GetStatus().TokenInterval)
}

func TestPromptThatNoCacheHoldsDoesNotBlockSlots(t *testing.T) {
	scheduler := New(Options{}, testEpoch)
	scheduler.SetServer("s0", 16)
	scheduler.SetPlacement("s0", Placement{TokenBudget: 100_000})
	for index, tokenCount := range []int{100, 4_000_000} {
		scheduler.Submit(Job{ID: JobID(index), Continuable: true, PromptTokenCount: tokenCount}, 0, testEpoch)
		scheduler.Schedule(testEpoch)
		scheduler.Finish(JobID(index), request.StopReason_FINISHED, testEpoch)
	}
	testutil.ExpectEqual(t, "free slots", 16, scheduler.GetFreeSlotCount())
}
