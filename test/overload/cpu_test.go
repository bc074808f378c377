//go:build faults && linux

package overload

import (
	"flag"
	"testing"
	"time"
)

const (
	// minCompletedShare applies to clients that do not retry a 429. With retries, the refusals' system calls alone take
	// over a tenth of the CPU, so the test reports the share and fails only on a collapse. See
	// journal/overload-priorities.md.
	minCompletedShare, collapsedShare = 0.9, 0.4

	recoveryDuration = 5 * time.Second
	normalDuration   = 5 * time.Second
	normalLoadFactor = 0.5
)

var (
	overloadFactor   = flag.Float64("factor", 3, "arrival rate during the overload, relative to the capacity")
	overloadDuration = flag.Duration("duration", time.Minute, "length of the overload; the tests on one core take half")
	retryCount       = flag.Int("refusal-retries", 2, "retries after a 429; the official SDKs make 2")
	logsTimeline     = flag.Bool("timeline", false, "log the course of each run, as after a failure")
	runsKnownBugs    = flag.Bool("known-bugs", false, "also run the tests of known bugs, which fail in some runs")
)

func TestSaturatedReplicasRefuseTheExcess(t *testing.T) {
	// Its clients send 16,000 calls a second, and need more cores than a group has.
	runOnAllCores(t, func() { startScenario(t, newShortScenario(2)).checkShortOverload(*overloadDuration) })
}

func TestSaturatedReplicasRefuseTheExcessOverTLS(t *testing.T) {
	if !*runsKnownBugs { // The bug shows only in some runs, so testutil.ExpectKnownBug cannot require it.
		t.Skip("this test has a row in docs/known-issues.md; requires -known-bugs")
	}
	runOnOwnCores(t, func() {
		s := newShortScenario(1)
		s.usesTLS, s.isBalanced = true, true
		startScenario(t, s).checkShortOverload(*overloadDuration / 2)
	})
}

func TestSaturatedReplicasRefuseTheExcessOverHTTP2(t *testing.T) {
	runOnOwnCores(t, func() {
		s := newShortScenario(1)
		s.usesTLS, s.usesHTTP2, s.isBalanced = true, true, true
		startScenario(t, s).checkShortOverload(*overloadDuration / 2)
	})
}

func TestSaturatedReplicasRefuseTheExcessBehindFrontend(t *testing.T) {
	runOnOwnCores(t, func() {
		s := newShortScenario(1)
		s.frontendCount = 1
		startScenario(t, s).checkShortOverload(*overloadDuration / 2)
	})
}

func (c *loadedCluster) checkShortOverload(duration time.Duration) {
	capacity := c.measureCapacity()
	c.sendLoad(0, phase{normalLoadFactor * capacity, recoveryDuration})
	termsBefore := c.readTerms()
	recorded := c.sendLoad(*retryCount,
		phase{*overloadFactor * capacity, duration},
		phase{normalLoadFactor * capacity, recoveryDuration + normalDuration})

	overloaded, minShare := c.summarize(recorded, 0, duration), minCompletedShare
	if *retryCount > 0 {
		minShare = collapsedShare
	}
	c.expectShare(minShare, capacity, overloaded)
	recovered := c.summarize(recorded, duration+recoveryDuration, duration+recoveryDuration+normalDuration)
	c.t.Logf(verdictPrefix+"last refusal %s after the overload; then first token p99 %s",
		(findLastRefusal(recorded) - duration).Round(time.Millisecond), recovered.tailWait.Round(time.Millisecond))
	if !recovered.isNormal() {
		c.reportFailure("%s after the overload: %s; expected normal operation", recoveryDuration, recovered)
	}
	c.checkOverload(recorded, overloaded, termsBefore)
}

// The clients obey Retry-After until they succeed. A peak leaves as many of them waiting as an outage of 20 s would.
func TestSaturatedReplicasOutlastRetryStorm(t *testing.T) {
	const peakDuration, laterDuration, laterLoadFactor = 8 * time.Second, 20 * time.Second, 0.75
	const unlimitedRetryCount, minShare = 1000, 0.65
	runOnOwnCores(t, func() {
		s := newShortScenario(1)
		s.usesDisk, s.drainTimeout = true, 2*time.Minute
		c := startScenario(t, s)
		capacity := c.measureCapacity()
		termsBefore := c.readTerms()
		recorded := c.sendLoad(unlimitedRetryCount,
			phase{*overloadFactor * capacity, peakDuration}, phase{laterLoadFactor * capacity, laterDuration})
		later := c.summarize(recorded, peakDuration, peakDuration+laterDuration)
		c.expectShare(minShare, capacity, later)
		const maxRefusalRatio = 4
		ratio := float64(later.refusalCount) / float64(later.completedCount)
		if ratio > maxRefusalRatio {
			c.reportFailure("%.1f refusals for each completion, expected at most %d", ratio, maxRefusalRatio)
		}
		c.checkOverload(recorded, c.summarize(recorded, 0, peakDuration+laterDuration), termsBefore)
	})
}

// A reply takes its CPU time over 15 s, so one run rises through the capacity, and then stays far above it.
func TestSaturatedReplicasKeepLongRepliesRunning(t *testing.T) {
	const firstRate, lastRate, rampStepDuration = 20.0, 400.0, 2 * time.Second
	const minShare = 0.8 // The speed of a shared machine can change by that much during the run.
	runOnOwnCores(t, func() {
		s := scenario{replicaCoreCount: 1, slotCount: 2048, outputTokenCount: 500, tokenInterval: 30 * time.Millisecond}
		s.usesDisk = true
		s.drainTimeout = time.Minute // A duplicate of a refused request may start it one reply later.
		replyDuration := time.Duration(s.outputTokenCount) * s.tokenInterval
		c := startScenario(t, s)
		termsBefore := c.readSettledTerms()
		var phases []phase
		for rate := firstRate; rate < lastRate; rate *= stepFactor {
			phases = append(phases, phase{rate, rampStepDuration})
		}
		rampDuration := time.Duration(len(phases)) * rampStepDuration
		recorded := c.sendLoad(*retryCount, append(phases, phase{lastRate, 2 * replyDuration})...)

		// The capacity is the steady rate that would keep as many streams running as the last normal step did.
		normalEnd := rampDuration
		for normalEnd > rampStepDuration && !c.summarize(recorded, normalEnd-rampStepDuration, normalEnd).hasNormalCalls() {
			normalEnd -= rampStepDuration
		}
		capacity := c.summarize(recorded, normalEnd-replyDuration, normalEnd).acceptedRate
		if lastRate < *overloadFactor*capacity {
			t.Logf("the last rate is only %.1f times the capacity", lastRate/capacity)
		}
		c.expectShare(minShare, capacity, c.summarize(recorded, rampDuration, rampDuration+2*replyDuration))
		c.checkOverload(recorded, c.summarize(recorded, 0, rampDuration+2*replyDuration), termsBefore)
	})
}
