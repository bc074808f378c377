package scheduler

import (
	"testing"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestResetOfReleaseDelayFreesPendingSlots(t *testing.T) {
	now := time.Unix(1, 0)
	scheduler := New(Options{ReleaseDelay: 500 * time.Minute}, now)
	scheduler.SetServer("server", 1)
	scheduler.Submit(Job{ID: 1, Continuable: true}, 0, now)
	testutil.ExpectEqual(t, "grants", 1, len(scheduler.Schedule(now).Grants))
	scheduler.Finish(1, request.StopReason_PREEMPTED, now)
	now = now.Add(time.Minute)
	scheduler.Schedule(now)
	testutil.ExpectEqual(t, "free slots before the reset", 0, scheduler.GetFreeSlotCount())
	scheduler.SetOptions(Options{}, now)
	testutil.ExpectEqual(t, "free slots after the reset", 1, scheduler.GetFreeSlotCount())
}
