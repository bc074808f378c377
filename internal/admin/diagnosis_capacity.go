package admin

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/telemetry"
)

const (
	// maxQueuedPerSlot allows the queue that is normal while preempted attempts release their slots.
	maxQueuedPerSlot = 0.02
	// maxLivePerSlot allows the pauses with which a pool absorbs the random variation of its arrivals.
	maxLivePerSlot = 1.2
	// A reply overruns if it was predicted at most maxOverrunPrediction tokens and exceeded minOverrunLength.
	maxOverrunPrediction, minOverrunLength = 256, 1024
	maxOverrunShare, minOverrunCount       = 0.03, 5
)

// pinDescriptions completes "because of" for each request.PinCause value.
var pinDescriptions = map[string]string{
	request.PinCauseContinuation: "servers that cannot continue a reply (continuation is none)",
	request.PinCauseSampling:     "a penalty or another sampling parameter that depends on the output so far",
	request.PinCauseModelDefault: "a penalty among the model's default sampling parameters",
	request.PinCauseGrammar:      "a response_format or a forced tool call",
	request.PinCauseParameters:   "a parameter that rules out a continuation, such as n above 1",
	request.PinCauseUnknownField: "a request field that the gateway does not know (continuation: probed allows it)",
	request.PinCauseOutput:       "output that cannot be continued, such as reasoning or a streamed tool call",
}

// lacksSlots reports whether requests are refused for capacity, or wait more than is usual.
// A queue that the free slots could take waits for particular servers, and not for capacity.
func (pool *PoolStatus) lacksSlots() bool {
	slotCount := float64(pool.countBusySlots() + pool.Slots.Free)
	return float64(pool.QueuedCount) > max(1, maxQueuedPerSlot*slotCount, float64(pool.Slots.Free)) ||
		float64(pool.ClaimedSlotCount) > maxLivePerSlot*slotCount ||
		slices.ContainsFunc(telemetry.CapacityCauses, func(cause string) bool {
			return pool.Last10Seconds.Refusals[cause] > 0
		})
}

// sortCauses returns the causes by decreasing count.
func sortCauses(counts telemetry.CauseCounts) []string {
	return slices.SortedFunc(maps.Keys(counts), func(left, right string) int {
		return cmp.Or(cmp.Compare(counts[right], counts[left]), cmp.Compare(left, right))
	})
}

// inspectPreemption also speaks while slots are free, so that the next burst is no surprise.
func (inspection *inspection) inspectPreemption() {
	pool, severity := inspection.pool, SeverityNeutral
	if pool.lacksSlots() {
		severity = SeverityWarning
	}
	if pool.Policy == string(scheduler.PolicyFCFS) {
		if severity == SeverityWarning {
			inspection.addFinding(severity, "no_preemption",
				"Long replies hold %s of the slots, and policy %s never preempts them.",
				formatPercent(computeShare(pool.Slots.Long, pool.countUsableSlots())), pool.Policy)
		}
		return
	}
	// A reply that is about to end counts as pinned too, so a single one proves nothing.
	if pool.Last10Seconds.Refusals["pinned_slots"] == 0 && 2*pool.PinnedSlotCount <= max(2, pool.ClaimedSlotCount) {
		return
	}
	reason := ""
	if causes := sortCauses(pool.LastMinute.Pins); len(causes) > 0 {
		reason = ", mostly because of " + cmp.Or(pinDescriptions[causes[0]], causes[0])
	} else if severity == SeverityNeutral {
		return
	}
	inspection.addFinding(severity, "pinned_replies", "%s of the %s live replies are pinned (they cannot be paused)%s. "+
		"A short request cannot take their slots, so a burst is refused sooner.",
		formatCount(pool.PinnedSlotCount), formatCount(pool.ClaimedSlotCount), reason)
	if severity == SeverityWarning {
		inspection.proposeCause("pinned replies hold the slots")
	}
}

func (inspection *inspection) inspectCapacity() {
	pool, demand := inspection.pool, inspection.pool.Demand
	if pool.IsMostlySilent() { // Requests that never end say nothing about the load.
		return
	}
	severity, missingCount := SeverityNeutral, demand.CountMissingServers()
	if pool.lacksSlots() {
		severity = SeverityWarning
		inspection.explainLackOfSlots()
		inspection.explainBurst()
		if missingCount > 0 && pool.IsFullyReported() {
			inspection.proposeCause("the pool needs " + formatQuantity(missingCount, "more server"))
		}
		if pool.hasOnlyBacklog() {
			severity = SeverityNeutral
		}
	}
	switch {
	case missingCount == 0 || !pool.IsFullyReported():
	case inspection.hasFinding("slow_tokens"):
		inspection.addFinding(severity, "capacity", "The slow servers hold their slots for longer, so restore their "+
			"speed first. Add servers only if this speed is the new normal: the load then needs %s.",
			formatCount(demand.NeededServerCount))
	default:
		inspection.addFinding(severity, "capacity", "Add %s: the load needs %s, and the pool has %s healthy. "+
			"The sustained load is %s slots. A server offers %g, and should be %s busy.",
			formatQuantity(missingCount, "server"), formatCount(demand.NeededServerCount),
			formatCount(demand.HealthyServerCount), formatCount(demand.OfferedSlotCount),
			math.Round(10*demand.SlotsPerServer)/10, formatPercent(targetUtilization))
	}
	if pool.QueuedCount+pool.PausedCount > 0 {
		inspection.addFinding(SeverityNeutral, "waiting",
			"%s queued, and %s paused to continue from the last token (max_pause %s).",
			formatQuantity(pool.QueuedCount, "request"), formatCount(pool.PausedCount), FormatDuration(pool.MaxPause))
	}
}

func (inspection *inspection) explainLackOfSlots() {
	pool := inspection.pool
	switch usableCount := pool.countUsableSlots(); {
	case computeShare(pool.KVLimitedSlotCount, usableCount) > maxReleasingShare, pool.Last10Seconds.Refusals["kv_cache"] > 0:
		inspection.addFinding(SeverityWarning, "kv_cache", "The servers' KV caches are full, which leaves %s of %s "+
			"empty. Raising the number of slots would not help.",
			formatCount(pool.KVLimitedSlotCount), formatQuantity(usableCount, "slot"))
		inspection.proposeCause("the KV caches are full")
	case 2*pool.Slots.Blocked > usableCount:
		inspection.addFinding(SeverityWarning, "blocked_slots",
			"Most slots are being released, or are held by another client of the servers.")
		inspection.proposeCause("most slots are blocked")
	}
}

// explainBurst reports a burst while it arrives, and its backlog afterwards.
func (inspection *inspection) explainBurst() {
	pool, demand := inspection.pool, inspection.pool.Demand
	if missingCount := demand.BurstServerCount - demand.HealthyServerCount; missingCount > 0 {
		outlook := fmt.Sprintf("Pauses and refusals absorb a brief burst. If it lasts for %s, it counts as the sustained "+
			"load, which then needs about %s.", FormatDuration(1000*telemetry.LoadPeriodSeconds*(maxBurstPeriodCount+1)),
			formatQuantity(demand.BurstServerCount, "server"))
		if burstLength, usualLength := pool.measureBurstLength(); burstLength > burstFactor*usualLength && pool.Slots.Long > 0 {
			inspection.addFinding(SeverityWarning, "long_burst", "Recent requests bring %s output tokens each, against %s before. %s",
				formatCount(burstLength), formatCount(usualLength), outlook)
			inspection.proposeCause("a burst of long replies fills the pool")
		} else {
			inspection.addFinding(SeverityWarning, "burst", "The load has risen from %s to %s slots. %s",
				formatCount(demand.OfferedSlotCount), formatCount(demand.level.surge), outlook)
			inspection.proposeCause("the pool needs " + formatQuantity(missingCount, "more server") + " if this burst lasts")
		}
	} else if pool.hasOnlyBacklog() {
		inspection.addFinding(SeverityWarning, "backlog", "The sustained load needs %s of the %s busy slots, so the "+
			"backlog should drain by itself.", formatCount(demand.OfferedSlotCount), formatCount(pool.countBusySlots()))
		inspection.proposeCause("a backlog of earlier replies fills the pool")
	}
}

func (inspection *inspection) inspectOutcomes() {
	minute := &inspection.pool.LastMinute
	if minute.FailedCount > 0 {
		inspection.addFinding(SeverityCritical, "failures", "%s failed after acceptance in the last minute.",
			formatQuantity(minute.FailedCount, "request"))
	}
	if minute.UnavailableCount > 0 {
		inspection.addFinding(SeverityWarning, "unavailable", "%s answered with 503 in the last minute.",
			formatQuantity(minute.UnavailableCount, "call"))
	}
	inspection.inspectRefusals()
	var overrunCount uint64
	for row, counts := range minute.Predictions[:len(minute.PredictionBounds)] {
		for column, bound := range minute.PredictionBounds {
			if minute.PredictionBounds[row] <= maxOverrunPrediction && bound >= minOverrunLength {
				overrunCount += counts[column+1]
			}
		}
	}
	share := computeShare(overrunCount, minute.CompletedCount)
	if overrunCount >= minOverrunCount && share > maxOverrunShare {
		inspection.addFinding(SeverityNeutral, "overruns", "%s of replies were predicted short but exceeded %s tokens.",
			formatPercent(share), formatCount(minOverrunLength))
	}
}

// inspectRefusals leaves the replicas' own causes to inspectReplicaLimits.
func (inspection *inspection) inspectRefusals() {
	minute := &inspection.pool.LastMinute
	var causes, classes []string
	count := minute.RefusedCount
	for _, cause := range sortCauses(minute.Refusals) {
		if slices.Contains(telemetry.ReplicaCauses, cause) {
			count -= minute.Refusals[cause]
		} else {
			causes = append(causes, formatCount(minute.Refusals[cause])+" for "+cause)
		}
	}
	if count == 0 {
		return
	}
	text := formatQuantity(count, "request") + " refused with 429 in the last minute"
	if len(causes) > 0 {
		text += ": " + strings.Join(causes, ", ")
	}
	for class, classCount := range minute.RefusedWork.Counts {
		if classCount > 0 {
			share := computeShare(classCount, minute.RefusedWork.SumCounts())
			classes = append(classes, fmt.Sprint(formatPercent(share), " ", telemetry.LengthClasses[class]))
		}
	}
	if len(classes) > 0 {
		text += ". Their predicted lengths are " + strings.Join(classes, ", ")
	}
	inspection.addFinding(SeverityWarning, "refusals", "%s.", text)
}
