package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// ServerStatus is the use of one server's slots.
type ServerStatus struct {
	Name string
	// SlotCount is the number of usable slots.
	SlotCount int
	// ShortCount and LongCount count running jobs within and past their first quantum.
	ShortCount, LongCount int
	FreeCount             int
	// BlockedCount counts usable slots that are foreign, being released or suspended after an error.
	BlockedCount int
}

// Status is a snapshot of a Scheduler.
type Status struct {
	// Servers is sorted by name.
	Servers                 []ServerStatus
	SlotCount, RunningCount int
	// QueuedCount counts jobs that wait for their first start, and PausedCount all other waiting jobs.
	QueuedCount, PausedCount                      int
	AdmissionCount, RefusalCount, PreemptionCount uint64
	// HeadroomCount, TokenInterval and ReleaseDelay are the current learned values.
	HeadroomCount               int
	TokenInterval, ReleaseDelay time.Duration
}

// GetStatus returns a snapshot. Its cost depends on the number of servers, not of jobs.
func (scheduler *Scheduler) GetStatus() Status {
	status := Status{
		Servers:         make([]ServerStatus, 0, len(scheduler.servers)),
		SlotCount:       scheduler.slotCount,
		RunningCount:    scheduler.runningCount,
		QueuedCount:     scheduler.demand.unstartedCount,
		PausedCount:     len(scheduler.jobs) - scheduler.runningCount - scheduler.demand.unstartedCount,
		AdmissionCount:  scheduler.admissionCount,
		RefusalCount:    scheduler.refusalCount,
		PreemptionCount: scheduler.preemptionCount,
		HeadroomCount:   scheduler.computeHeadroom(),
		TokenInterval:   convertToDuration(scheduler.getTokenInterval()),
		ReleaseDelay:    convertToDuration(scheduler.getReleaseDelay()),
	}
	for _, server := range scheduler.servers {
		status.Servers = append(status.Servers, ServerStatus{
			Name: server.name, SlotCount: server.slotCount, FreeCount: server.freeCount,
			ShortCount: server.runningCount - server.longCount, LongCount: server.longCount,
			BlockedCount: max(0, server.slotCount-server.runningCount-server.freeCount),
		})
	}
	slices.SortFunc(status.Servers, func(left, right ServerStatus) int { return cmp.Compare(left.Name, right.Name) })
	return status
}

// GetLoad returns the number of live jobs per usable slot, or +Inf without a usable slot.
// Of two cells, the one with the lower load should get the next job.
func (scheduler *Scheduler) GetLoad() float64 {
	capacity := scheduler.getCapacity()
	if capacity == 0 {
		return infinity
	}
	return float64(len(scheduler.jobs)) / float64(capacity)
}
