package cell

import (
	"testing"
	"time"

	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/testing/testutil"
)

// Only one server has reported progress to the new cell when two jobs fail on a third.
func TestNewCellPreemptsOnServersThatHaveNotReportedYet(t *testing.T) {
	cell := New(scheduler.Options{Seed: 1}, startTime)
	servers := []Server{{URL: "a", Slots: 1}, {URL: "b", Slots: 1}, {URL: "lost", Slots: 2}}
	inputs := []Input{Configure{Servers: servers}}
	for index, url := range []string{"a", "b", "lost", "lost"} {
		job := scheduler.Job{ID: scheduler.JobID(index + 1), Continuable: true}
		inputs = append(inputs, Adopt{job, scheduler.History{RunningOn: url, TokenCount: 1000}})
	}
	cell.Step(startTime, append(inputs, Start{}, Progress{{Job: 1, TokenCount: 1001}})...)
	preemptionCount := 0
	inputs = []Input{EndAttempt{3, EndFailed, 1000}, EndAttempt{4, EndFailed, 1000}}
	for elapsed := time.Duration(0); elapsed < TickInterval; elapsed += 10 * time.Millisecond {
		for _, decision := range cell.Step(startTime.Add(elapsed), inputs...).Decisions {
			if decision.Action == ActionPreempt {
				preemptionCount++
			}
		}
		inputs = nil
	}
	testutil.ExpectEqual(t, "preemptions", 2, preemptionCount)
}
