package cellservice

import (
	"log/slog"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/scheduler"
)

// abortableClaimant is a Claimant that can end its request in an internal error.
type abortableClaimant interface{ Abort() }

// stopAfterPanic discards the cell, whose state may be inconsistent. The sessions' snapshots start another in the same
// epoch. The job that the cell was handling is refused first, because it would stop that one too.
func (host *host) stopAfterPanic(err error) {
	host.service.enqueueLog(slog.LevelError, "cell restarts after a panic", "model", host.model, "cell", host.index, "error", err)
	host.addDecision(cell.Decision{
		Job: host.cell.GetCurrentJobID(), Action: cell.ActionRefuse,
		Refusal: &scheduler.Refusal{Cause: request.CausePanic, Reason: "the scheduler failed on this request", RetryAfter: time.Minute},
	})
	host.cell = cell.New(host.getSchedulerOptions(), time.Now())
	host.flushLinks()
	host.cancel()
	time.Sleep(cell.TickInterval) // This paces the restarts if the panic recurs.
}

// abortAfterPanic ends an admitted reservation that its cell has forgotten, so that no snapshot includes it.
func (reservation *SlotReservation) abortAfterPanic() {
	reservation.detach()
	reservation.pool.liveKeys.Remove(getAffinityKeys(reservation.request.Spec))
	reservation.state = stateReleased
	if claimant, isAbortable := reservation.claimant.(abortableClaimant); isAbortable {
		claimant.Abort()
	}
}
