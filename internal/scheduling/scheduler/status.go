package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lengthwise/internal/scheduling/latency"
)

// ServerStatus is the use of one server's slots.
type ServerStatus struct {
	Name string
	// SlotCount is the number of usable slots.
	SlotCount int
	// ShortCount and LongCount count the slots of running jobs within and past their first quantum.
	ShortCount, LongCount int
	FreeCount             int
	// BlockedCount counts usable slots that are being released, or that the token budget leaves empty.
	BlockedCount int
	Latency      latency.Summary
}

// Status is a snapshot of a Scheduler.
type Status struct {
	// Servers is sorted by name.
	Servers                 []ServerStatus
	SlotCount, RunningCount int
	// QueuedCount counts jobs that wait for their first start, accepted or not, and PausedCount those that wait for a later one.
	// Neither includes the low-priority jobs without a deadline, which YieldedCount counts.
	QueuedCount, PausedCount, YieldedCount        int
	AdmissionCount, RefusalCount, PreemptionCount uint64
	// ClaimedSlotCount counts a slot for each choice of each job that does not have low priority.
	// PinnedSlotCount is the part of that for jobs that cannot be preempted.
	ClaimedSlotCount, PinnedSlotCount int
	// KVLimitedSlotCount counts the slots that the servers' token budgets leave empty.
	KVLimitedSlotCount int
	// HeadroomCount, TokenInterval and ReleaseDelay are the current learned values.
	HeadroomCount               int
	TokenInterval, ReleaseDelay time.Duration
}

// GetStatus returns a snapshot. Its cost is linear in the number of slots.
func (scheduler *Scheduler) GetStatus() Status {
	headroom, _ := scheduler.computeHeadroom()
	queuedCount := scheduler.arrivals.Len() + scheduler.starts.Len()
	status := Status{
		Servers:         make([]ServerStatus, 0, len(scheduler.servers)),
		RunningCount:    scheduler.runningCount,
		QueuedCount:     queuedCount,
		PausedCount:     len(scheduler.jobs) - scheduler.runningCount - queuedCount - scheduler.countYieldedJobs(),
		YieldedCount:    scheduler.countYieldedJobs(),
		AdmissionCount:  scheduler.admissionCount,
		RefusalCount:    scheduler.refusalCount,
		PreemptionCount: scheduler.preemptionCount,
		HeadroomCount:   headroom,
		TokenInterval:   scheduler.computeDecodingTime(1),
		ReleaseDelay:    scheduler.computePoolReleaseDelay(),

		ClaimedSlotCount: scheduler.demand.slotCount - scheduler.demand.yieldingCount,
		PinnedSlotCount:  scheduler.demand.pinnedCount,
	}
	for _, server := range scheduler.serverList {
		if !server.isListed && server.getUsedCount() == 0 {
			continue // Only its cache is known.
		}
		shortCount, longCount := 0, 0
		// Reserved jobs still wait, and may outnumber the server's slots.
		status.RunningCount -= server.reservedCount
		for _, job := range server.jobs {
			switch {
			case job.state == stateReserved && job.tokenCount == 0:
				status.QueuedCount++
			case job.state == stateReserved:
				status.PausedCount++
			case job.tokenCount >= scheduler.options.QuantumTokenCount:
				longCount += job.ChoiceCount
			default:
				shortCount += job.ChoiceCount
			}
		}
		status.SlotCount += server.slotCount
		status.KVLimitedSlotCount += server.slotCount - server.usableCount
		status.Servers = append(status.Servers, ServerStatus{
			Latency: server.latency.History.ComputeSummary(),
			Name:    server.name, SlotCount: server.slotCount, FreeCount: server.freeCount,
			ShortCount: shortCount, LongCount: longCount,
			BlockedCount: max(0, server.slotCount-shortCount-longCount-server.freeCount),
		})
	}
	slices.SortFunc(status.Servers, func(left, right ServerStatus) int { return cmp.Compare(left.Name, right.Name) })
	return status
}

// GetLoad returns the number of live jobs per usable slot, without those of low priority, or +Inf without a usable slot.
// Of two cells, the one with the lower load should get the next job.
func (scheduler *Scheduler) GetLoad() float64 {
	if scheduler.capacity == 0 {
		return math.Inf(1)
	}
	demand := &scheduler.demand
	return float64(demand.slotCount-demand.yieldingCount-demand.surplusCount) / float64(scheduler.capacity)
}

// EstimateWait returns the mean time for which an arrival waits for the end of other jobs' turns.
func (scheduler *Scheduler) EstimateWait() time.Duration {
	excessCount := max(0, scheduler.arrivals.Len()-scheduler.countOpenSlots())
	turnCount := float64(excessCount) / float64(max(1, scheduler.capacity))
	return scaleDuration(time.Second, scheduler.estimateTurn()*turnCount)
}

// GetFreeSlotCount returns the number of slots that can be granted now.
func (scheduler *Scheduler) GetFreeSlotCount() int { return scheduler.freeCount }

// CountSpareSlots returns the number of free slots that no waiting job needs. It is negative during a shortage.
func (scheduler *Scheduler) CountSpareSlots() int {
	return scheduler.freeCount - (scheduler.demand.slotCount - scheduler.occupiedCount - scheduler.demand.yieldedSlotCount)
}
