//go:build faults && linux

package overload

import (
	"flag"
	"time"
)

const (
	// The rate starts at firstStepRate for each core. It rises by coarseStepFactor while the replicas use less than
	// minBusyShare of their cores, and then by stepFactor.
	firstStepRate, coarseStepFactor, stepFactor = 200.0, 1.5, 1.15
	minBusyShare                                = 0.75
	stepDuration                                = 4 * time.Second
	// The search ends after maxSaturatedStepCount steps on busy cores with refusals or failures, and no normal one between.
	maxSaturatedStepCount = 2
	// The capacity is at least minCompletedFactor times the most that any step has completed.
	minCompletedFactor = 2.0 / 3
	// An abnormal step on idle cores has another cause than the CPU, and is repeated up to maxRepetitionCount times.
	maxRepetitionCount = 3
)

var knownCapacity = flag.Float64("capacity", 0, "short requests a second that the replicas carry (default: measure it)")

// measureCapacity returns the highest rate of a rising series at which the replicas behave normally. No single stall
// ends the series, because three times a capacity that is too low would overload nothing.
func (c *loadedCluster) measureCapacity() (capacity float64) {
	if *knownCapacity > 0 {
		return *knownCapacity
	}
	c.readSettledTerms()
	rate, saturatedCount, repetitionCount := firstStepRate*float64(c.replicaCoreCount), 0, 0
	hasNormalStep := false
	for saturatedCount < maxSaturatedStepCount {
		step := c.summarize(c.sendLoad(0, phase{rate, stepDuration}), 0, stepDuration)
		c.t.Logf("offered %.0f/s: %s", rate, step)
		hasNormalStep = hasNormalStep || step.isNormal()
		capacity = max(capacity, minCompletedFactor*step.completedRate)
		switch isBusy := step.cpu.used >= minBusyShare*step.cpu.available; {
		case step.isNormal() && isBusy:
			capacity, saturatedCount, rate = rate, 0, rate*stepFactor
		case step.isNormal():
			capacity, saturatedCount, rate = rate, 0, rate*coarseStepFactor
		case !hasNormalStep && repetitionCount < maxRepetitionCount: // The first rate may exceed the capacity.
			repetitionCount, rate = repetitionCount+1, rate/coarseStepFactor
		case isBusy:
			if rate *= stepFactor; step.refusalCount+step.failureCount > 0 {
				saturatedCount++
			}
		case repetitionCount < maxRepetitionCount:
			repetitionCount++
		default:
			c.t.Fatalf(verdictPrefix+"expected normal operation at %.0f/s, which leaves the replicas' cores idle", rate)
		}
	}
	if !hasNormalStep {
		c.t.Fatal(verdictPrefix + "expected normal operation at one of the rates")
	}
	return capacity
}
