package cell

import (
	"fmt"
	"testing"
	"time"

	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/testing/testutil"
)

// pingRun is a cell with servers a, b and c. Job 1 on a can be continued, and job 2 on a cannot.
type pingRun struct {
	cell *Cell
	now  time.Time
	// roundTrips holds the time that each server takes to answer, and startTimes the running pings.
	roundTrips  map[string]time.Duration
	startTimes  map[string]time.Time
	isProducing bool
	events      []string
}

func newPingRun(roundTrips map[string]time.Duration) *pingRun {
	run := &pingRun{
		cell: New(scheduler.Options{Seed: 1}, startTime), now: startTime,
		roundTrips: roundTrips, startTimes: map[string]time.Time{},
	}
	servers := []Server{{URL: "a", Slots: 2}, {URL: "b", Slots: 2}, {URL: "c", Slots: 2}}
	run.step(Configure{Servers: servers},
		Adopt{scheduler.Job{ID: 1, Continuable: true}, scheduler.History{RunningOn: "a"}},
		Adopt{scheduler.Job{ID: 2}, scheduler.History{RunningOn: "a"}}, Start{})
	return run
}

func (run *pingRun) step(inputs ...Input) {
	output, elapsed := run.cell.Step(run.now, inputs...), run.now.Sub(startTime)
	for _, url := range output.Pings {
		run.startTimes[url] = run.now
	}
	for _, event := range output.Events {
		run.events = append(run.events, fmt.Sprint(elapsed, " ", event.Server, " ", event.State))
	}
	for _, decision := range output.Decisions {
		if decision.Action == ActionPreempt {
			run.events = append(run.events, fmt.Sprint(elapsed, " preempt ", decision.Job))
		}
	}
}

func (run *pingRun) advanceClock(duration time.Duration) {
	for range duration / PingInterval {
		run.now = run.now.Add(PingInterval)
		var inputs []Input
		if run.isProducing {
			inputs = append(inputs, Progress{{Job: 1, TokenCount: int(run.now.Sub(startTime) / PingInterval)}})
		}
		for _, url := range []string{"a", "b", "c"} {
			if pingTime, isRunning := run.startTimes[url]; isRunning {
				result := PingResult{Server: url, Duration: min(run.now.Sub(pingTime), run.roundTrips[url])}
				result.IsAnswered = result.Duration == run.roundTrips[url]
				if result.IsFinal = result.IsAnswered || result.Duration >= CheckTimeout; result.IsFinal {
					delete(run.startTimes, url)
				}
				inputs = append(inputs, result)
			}
		}
		run.step(inputs...)
	}
}

func TestPingsFindOnlyLostHosts(t *testing.T) {
	const lost, distant = time.Hour, 600 * time.Millisecond
	for _, testCase := range []struct {
		name                  string
		roundTrips            map[string]time.Duration
		isProducing, pingsAll bool
		expected              []string
	}{
		{name: "a long prefill keeps its slot"},
		{
			name: "a lost host loses only its continuable job", roundTrips: map[string]time.Duration{"a": lost},
			expected: []string{"700ms a down", "700ms preempt 1"},
		},
		{
			name: "one lost host reveals an idle one", roundTrips: map[string]time.Duration{"a": lost, "c": lost},
			expected: []string{"700ms a down", "700ms preempt 1", "800ms c down"},
		},
		{
			name: "a silent replica starts the pings at once", roundTrips: map[string]time.Duration{"c": lost},
			pingsAll: true, expected: []string{"300ms c down"},
		},
		{
			name:       "tokens outweigh a ping",
			roundTrips: map[string]time.Duration{"a": lost}, isProducing: true, pingsAll: true,
		},
		{
			name:       "an isolated cell blames no host",
			roundTrips: map[string]time.Duration{"a": lost, "b": lost, "c": lost},
		},
		{
			name:       "distant hosts get more time",
			roundTrips: map[string]time.Duration{"a": 2 * distant, "b": distant, "c": distant},
		},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			run := newPingRun(testCase.roundTrips)
			if run.isProducing = testCase.isProducing; testCase.pingsAll {
				run.step(PingAll{})
			}
			run.advanceClock(5 * time.Second)
			testutil.ExpectEqual(t, "events", fmt.Sprint(testCase.expected), fmt.Sprint(run.events))
		})
	}
}
