package demo

import (
	"context"
	"fmt"
	"time"

	"lengthwise/internal/tools/workload"
)

// These durations are divided by the time scale.
const (
	warmUpDuration   = 90 * time.Second
	burstDuration    = 60 * time.Second
	recoveryDuration = 150 * time.Second
	crashOffset      = warmUpDuration + burstDuration + 30*time.Second
	restartOffset    = crashOffset + 90*time.Second
)

const (
	// startDelay lets both load generators initialize before the first arrival.
	startDelay       = 300 * time.Millisecond
	progressInterval = 2 * time.Second
)

// event is a step of the scenario. apply is nil if the workload itself causes the step.
type event struct {
	offset      time.Duration
	description string
	apply       func(*variant) error
}

func (c *comparison) buildWorkload(seed uint64) workload.Options {
	return workload.Options{
		Name: workload.Faults, Seed: seed, Corpus: workload.GenerateCorpus(seed), Scale: c.scale, TimeScale: c.timeScale,
		WarmUp: warmUpDuration, Peak: burstDuration, Recovery: recoveryDuration,
	}
}

func (c *comparison) listEvents() []event {
	name := c.variants[0].getCrashTarget().Name
	return []event{
		{0, "usual traffic: 5% of requests are long reports", nil},
		{warmUpDuration, "burst: 25% of requests are long reports", nil},
		{warmUpDuration + burstDuration, "usual traffic again; the reports are still running", nil},
		{crashOffset, "crash: SIGKILL to " + name + " in both clusters", func(v *variant) error {
			v.getCrashTarget().Kill()
			return nil
		}},
		{restartOffset, name + " restarts", func(v *variant) error { return v.getCrashTarget().Start() }},
		{warmUpDuration + burstDuration + recoveryDuration, "arrivals end; the open requests finish", nil},
	}
}

// runScenario applies the events and prints the progress until ctx ends.
func (c *comparison) runScenario(ctx context.Context, startTime time.Time) error {
	// The first tick follows the load generators' first snapshots.
	progressTicker := time.NewTicker(time.Until(startTime) + progressInterval + progressInterval/20)
	defer progressTicker.Stop()
	c.printProgressHeader()
	for events := c.listEvents(); ; {
		var eventTimer <-chan time.Time
		if len(events) > 0 {
			eventTimer = time.After(time.Until(startTime) + time.Duration(float64(events[0].offset)/c.timeScale))
		}
		select {
		case <-ctx.Done():
			return nil
		case <-progressTicker.C:
			progressTicker.Reset(progressInterval)
			c.printProgress(time.Since(startTime))
		case <-eventTimer:
			if err := c.applyEvent(events[0], time.Since(startTime)); err != nil {
				return err
			}
			events = events[1:]
		}
	}
}

func (c *comparison) applyEvent(step event, elapsed time.Duration) error {
	c.printEvent(elapsed, step.description)
	if step.apply == nil {
		return nil
	}
	for _, current := range c.variants {
		if err := step.apply(current); err != nil {
			return fmt.Errorf("%s: %s: %w", current.label, step.description, err)
		}
	}
	return nil
}
