package cell

import (
	"slices"
	"time"

	"lengthwise/internal/scheduling/capacity"
)

// startDoubt tracks whether the cell's servers still start replies. A free slot assures a start only if they do, so
// after a failed or overdue start the arrivals await a token: of any request, or of the cell's own prompt.
type startDoubt struct {
	// isSuspected is set by a start that has given no token since proofTime, the time of the last token or result.
	isSuspected bool
	proofTime   time.Time
	// failedServer has had the last failed start since proofTime, or is nil.
	failedServer *server
	// checkTime is the time of the last check that a doubt has caused.
	checkTime time.Time
}

// recordProof follows a token or a result of any server.
func (cell *Cell) recordProof() {
	cell.doubt = startDoubt{proofTime: cell.now, checkTime: cell.doubt.checkTime}
}

// recordFailedStart leaves the failure of one among several servers to its circuit breaker.
func (cell *Cell) recordFailedStart(server *server) {
	if previous := cell.doubt.failedServer; previous != nil && previous != server || cell.usableSlotCount <= server.limit {
		cell.doubt.isSuspected = true
	}
	cell.doubt.failedServer = server
}

// checkOverdueStart suspects the servers if job has waited too long for its first token, and none has sent any since.
func (cell *Cell) checkOverdueStart(job *job) {
	if !job.attempt.GrantTime.Before(cell.doubt.proofTime) && cell.scheduler.HasPrefillSample() && cell.isFirstTokenLate(job) {
		cell.doubt.isSuspected = true
	}
}

// isInDoubt is false while a reply runs, whose next report would refute the suspicion.
func (cell *Cell) isInDoubt() bool {
	return cell.doubt.isSuspected && !slices.ContainsFunc(cell.servers, func(server *server) bool {
		return server.capacity.IsGenerating(cell.now) && slices.ContainsFunc(server.jobs, func(job *job) bool {
			return job.attempt.HasProgressed()
		})
	})
}

// resolveDoubt suspends the arrivals during a doubt. While any waits, it checks one more server in each tick,
// those without evidence against them first.
func (cell *Cell) resolveDoubt() {
	isInDoubt := cell.isInDoubt()
	cell.scheduler.SuspendArrivals(isInDoubt)
	if !isInDoubt || cell.scheduler.CountArrivals() == 0 || cell.now.Sub(cell.doubt.checkTime) < TickInterval {
		return
	}
	var best *server
	for _, server := range cell.servers {
		if server.limit > server.capacity.GetRunningCount() && !server.generation.isRunning &&
			(best == nil || server.countSuspicions() < best.countSuspicions()) {
			best = server
		}
	}
	if best != nil {
		cell.doubt.checkTime = cell.now
		cell.requestGeneration(best, 1)
		best.generation.holdsSlot = true
		cell.publishServer(best)
	}
}

func (server *server) countSuspicions() int {
	count := len(server.jobs)
	if server.capacity.IsSuspect() || server.state != capacity.StateClosed {
		count++
	}
	return count
}
