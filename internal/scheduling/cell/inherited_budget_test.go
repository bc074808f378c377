package cell

import (
	"testing"
	"time"

	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/testing/testutil"
)

func TestNewCellResumesPausedRepliesWithinTokenBudget(t *testing.T) {
	now, grantCount := startTime, 0
	cell := New(scheduler.Options{Seed: 1}, now)
	inputs := []Input{Configure{Servers: []Server{{URL: "a", Slots: 16}}}}
	for id := range scheduler.JobID(12) {
		job := scheduler.Job{ID: id + 1, Continuable: true, PromptTokenCount: 20_000}
		inputs = append(inputs, Adopt{job, scheduler.History{TokenCount: 1000, Age: 30 * time.Second}})
	}
	for inputs = append(inputs, Start{}); now.Sub(startTime) < time.Second; now = now.Add(10 * time.Millisecond) {
		output := cell.Step(now, inputs...)
		inputs = nil
		for _, check := range output.Checks {
			inputs = append(inputs, CheckResult{Server: check.Server, TokenCapacity: 100_000})
		}
		for _, decision := range output.Decisions {
			if decision.Action == ActionGrant {
				grantCount++
			}
		}
	}
	testutil.ExpectEqual(t, "resumed replies", 4, grantCount)
}
