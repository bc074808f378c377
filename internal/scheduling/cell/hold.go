package cell

import (
	"slices"
	"time"

	"lengthwise/internal/scheduling/capacity"
)

// EvidenceLifetime ends a deposed leader's hold on slots that nothing has tested since.
const EvidenceLifetime = 5 * time.Minute

// hold lists the slots of a deposed leader. A paused or partitioned leader keeps its connections to the servers.
type hold struct {
	holder     Holder
	servers    []*server
	expireTime time.Time
}

func (input HoldSlots) applyTo(cell *Cell) {
	added := &hold{holder: input.Holder, expireTime: cell.now.Add(EvidenceLifetime)}
	for _, url := range input.Servers {
		server := cell.ensureServer(url)
		server.capacity.HoldSlot(cell.now)
		cell.publishServer(server)
		added.servers = append(added.servers, server)
	}
	cell.holds = append(cell.holds, added)
}

func (input ReleaseSlots) applyTo(cell *Cell) {
	for _, hold := range cell.holds {
		if hold.holder != input.Holder {
			continue
		}
		expireTime := cell.now
		if !input.IsImmediate {
			expireTime = cell.now.Add(cell.scheduler.GetStatus().ReleaseDelay)
		}
		if expireTime.Before(hold.expireTime) {
			hold.expireTime = expireTime
		}
	}
	cell.expireHolds()
}

// expireHolds also advances the next tick to the next expiry.
func (cell *Cell) expireHolds() {
	cell.holds = slices.DeleteFunc(cell.holds, func(hold *hold) bool {
		if cell.now.Before(hold.expireTime) {
			if hold.expireTime.Before(cell.tickTime) {
				cell.tickTime = hold.expireTime
			}
			return false
		}
		for _, server := range hold.servers {
			server.capacity.ReleaseSlot()
			cell.publishServer(server)
		}
		return true
	})
}

// HasHold reports whether a deposed leader still holds slots.
func (cell *Cell) HasHold(holder Holder) bool {
	return slices.ContainsFunc(cell.holds, func(hold *hold) bool { return hold.holder == holder })
}

// checkQueuedAttempt handles an attempt that may wait in its server's queue behind a deposed leader's. The scheduler
// counts it as running and no longer enforces its deadline. So the cell moves it once, and if it cannot
// move or is queued again, frees a slot for it from half of max_wait on.
func (cell *Cell) checkQueuedAttempt(job *job) {
	waited := cell.now.Sub(job.attempt.GrantTime)
	isOverdue := job.tokenCount == 0 && cell.now.Sub(job.acceptTime) >= cell.maxWait/2 &&
		waited > TickInterval+cell.scheduler.EstimateFirstTokenDelay(job.PromptTokenCount, capacity.ProbeInterval)
	if !cell.isFirstTokenLate(job) && !isOverdue || job.isEvictionPending {
		return
	}
	job.server.capacity.RecordQueueing(cell.now)
	isMoved := !job.isEvicted && cell.evictJob(job)
	if !isMoved && isOverdue && cell.now.Sub(job.noticeTime) >= 2*TickInterval {
		cell.scheduler.PreemptOn(job.server.URL, cell.now)
	}
}
