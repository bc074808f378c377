package cell

import (
	"cmp"
	"slices"
	"time"
)

// trialSilenceTimeout is the time without a token after which an overcommitted server has probably queued the attempt.
const trialSilenceTimeout = 300 * time.Millisecond

// mayQueueAttempts reports whether the server lacks a slot for some job if its foreign slots are still in use.
func (server *server) mayQueueAttempts() bool {
	return len(server.foreign.slots) > 0 && server.getFreeSlotCount() < 0
}

// preemptForQueuedAttempts frees a slot for each request that a trial of foreign slots has left in a server's
// queue past half of max_wait. The scheduler counts such a request as running, so it no longer enforces its deadline.
func (cell *cell) preemptForQueuedAttempts() {
	if cell.countServers((*server).mayQueueAttempts) == 0 {
		return
	}
	queuedCounts := map[*server]int{}
	var victims []*job
	for _, job := range cell.jobs {
		switch {
		case job.server == nil || !job.server.mayQueueAttempts():
		case !job.progressTime.IsZero() && job.ticket.Continuable:
			victims = append(victims, job)
		case cell.scheduler.IsStartOverdue(job.id, cell.now) && cell.now.Sub(job.queueCheckTime) >= trialSilenceTimeout:
			job.queueCheckTime = cell.now
			queuedCounts[job.server]++
		}
	}
	slices.SortFunc(victims, func(left, right *job) int { return cmp.Compare(right.ticket.TokenCount, left.ticket.TokenCount) })
	for _, victim := range victims {
		if queuedCounts[victim.server] > 0 {
			queuedCounts[victim.server]--
			cell.addDecision(victim, &Decision{Action: Decision_PREEMPT})
		}
	}
}
