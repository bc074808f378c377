package cell

import (
	"testing"

	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/testing/testutil"
)

// A leader that cannot reach the cell goes on running its replies, so `server drain` must see their slots.
func TestDrainedAndRemovedServersReportHeldSlots(t *testing.T) {
	for name, servers := range map[string][]Server{"drained": {{URL: "a", Slots: 4, IsDraining: true}}, "removed": nil} {
		cell := New(scheduler.Options{Seed: 1}, startTime)
		cell.Step(startTime, Configure{Servers: servers}, Start{}, HoldSlots{Servers: []string{"a", "a"}})
		testutil.ExpectEqual(t, "blocked slots of a server that is "+name, 2, cell.GetStatus().Slots.Blocked)
		cell.Step(startTime, ReleaseSlots{IsImmediate: true})
		testutil.ExpectEqual(t, "blocked slots after their release", 0, cell.GetStatus().Slots.Blocked)
	}
}

// `server drain` returns once a server has no running or blocked slot.
func TestLastResortServerIsNotIdleWhileJobsWait(t *testing.T) {
	cell := New(scheduler.Options{Seed: 1}, startTime)
	paused := Adopt{Job: scheduler.Job{ID: 1, Continuable: true}, History: scheduler.History{TokenCount: 10}}
	cell.Step(startTime, Configure{Servers: []Server{{URL: "a", Slots: 4, IsDraining: true, IsLastResort: true}}}, paused)
	testutil.ExpectEqual(t, "slots while the job waits", SlotCounts{Blocked: 4}, cell.GetStatus().Slots)
	cell.Step(startTime, RemoveJob{Job: 1})
	testutil.ExpectEqual(t, "slots after its end", SlotCounts{Down: 4}, cell.GetStatus().Slots)
}
