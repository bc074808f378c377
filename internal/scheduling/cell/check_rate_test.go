package cell

import (
	"fmt"
	"testing"
	"time"

	"lengthwise/internal/scheduling/scheduler"
)

func TestIdleCellOfLargePoolChecksRarelyUntilItGetsJob(t *testing.T) {
	const idleInterval = 40 * time.Second
	cell, now := New(scheduler.Options{Seed: 1}, startTime), startTime
	servers := []Server{{URL: "a", Slots: 2}, {URL: "b", Slots: 2}, {URL: "dead", Slots: 2, IsOutOfService: true}}
	inputs := []Input{Configure{Servers: servers, IdleCheckInterval: idleInterval}, Start{}}
	// expectChecks covers b and dead, which have no job.
	expectChecks := func(duration time.Duration, expected string) {
		t.Helper()
		checkCount, identityCount := 0, 0
		for range duration / TickInterval {
			now = now.Add(TickInterval)
			checks := cell.Step(now, inputs...).Checks
			inputs = nil
			for _, check := range checks {
				if inputs = append(inputs, CheckResult{Server: check.Server}); check.Server == "a" {
					continue
				}
				if checkCount++; check.NeedsIdentity {
					identityCount++
				}
			}
		}
		if actual := fmt.Sprintf("%d checks, %d with identity", checkCount, identityCount); actual != expected {
			t.Errorf("until %s: expected %s, actual %s", now.Sub(startTime), expected, actual)
		}
	}
	expectChecks(idleInterval/2, "1 checks, 1 with identity")
	expectChecks(identityCheckPeriod*idleInterval, "16 checks, 1 with identity")
	inputs = append(inputs, Adopt{scheduler.Job{ID: 1}, scheduler.History{RunningOn: "a"}})
	expectChecks(TickInterval, "1 checks, 0 with identity")
	expectChecks(CheckInterval*5/4+2*TickInterval, "1 checks, 0 with identity")
}
