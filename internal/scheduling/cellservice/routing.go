package cellservice

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
)

// minAnswerTimeout is half of the wait that a short request may have while a replica fails.
const minAnswerTimeout = 50 * time.Millisecond

// getAnswerTimeout returns the wait for a cell's answer before a reservation moves. Reserve doubles it with each move.
// Like TCP's first timeout it is three round trips, so that a slow network does not make every cell look late.
func (pool *sessionPool) getAnswerTimeout() time.Duration {
	return max(minAnswerTimeout, 3*pool.roundTrip)
}

// Reserve asks a cell to admit job, and a second cell if the first refuses. If a slot is free, the reservation already holds
// its Grant. The error is a *request.RefusedError, or wraps request.ErrUnavailable if no cell answers before ctx ends.
func (session *Session) Reserve(ctx context.Context, job Job, claimant Claimant) (*SlotReservation, error) {
	layout := session.service.getPools()[job.Spec.Model]
	if layout == nil || layout.isRemoved {
		return nil, fmt.Errorf("reserve a slot for %s: model %q has no pool: %w", job.ID, job.Spec.Model, request.ErrUnavailable)
	}
	// A pool without servers may get some, so its refusal is the cell's.
	if count := int(job.Spec.ChoiceCount); layout.maxSlotCount > 0 && count > layout.maxSlotCount {
		return nil, &request.RefusedError{Cause: request.CauseChoiceCount, Reason: fmt.Sprintf(
			"the request has %d choices (n times the number of prompts), "+
				"and the largest server of model %q runs %d at once",
			count, job.Spec.Model, layout.maxSlotCount)}
	}
	session.mutex.Lock()
	reservation := newReservation(session.ensurePool(job.Spec.Model), job, claimant, stateReserving)
	link := reservation.pool.selectLink(reservation, nil)
	if link == nil {
		link = reservation.pool.getAffineLink(reservation)
	} else if reservation.startOnLease(link) {
		session.mutex.Unlock()
		return reservation, nil
	}
	reservation.moveTo(link)
	timeout := reservation.pool.getAnswerTimeout()
	session.mutex.Unlock()

	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for ; ctx.Err() == nil && session.ctx.Err() == nil; timer.Reset(timeout) {
		select {
		case <-reservation.answered:
		case <-timer.C:
		case <-ctx.Done():
			continue
		}
		if isAdmitted, refusal := reservation.advanceAdmission(&timeout); isAdmitted {
			return reservation, nil
		} else if refusal != nil {
			session.service.refusalCount.Add(1)
			reservation.Release(cell.EndUnused)
			return nil, refusal
		}
	}
	reservation.Release(cell.EndUnused)
	return nil, fmt.Errorf("reserve a slot for %s: no cell of model %q answered: %w", job.ID, job.Spec.Model, request.ErrUnavailable)
}

// advanceAdmission returns the final answer, or tries another cell after a refusal, a crash or a timeout.
func (reservation *SlotReservation) advanceAdmission(timeout *time.Duration) (isAdmitted bool, refusal *request.RefusedError) {
	pool := reservation.pool
	pool.session.mutex.Lock()
	defer pool.session.mutex.Unlock()
	switch link := reservation.link; {
	case reservation.state != stateReserving:
		return true, nil
	case link == nil:
		next := pool.selectLink(reservation, reservation.refusingLinks)
		promptTokenCount := int(reservation.spec.PromptTokenCount)
		if next == nil || reservation.refusalCount > 1 ||
			!reservation.refusingLinks[0].load.ShouldRetryIn(next.load, promptTokenCount) {
			next = reservation.selectFallbackLink()
		}
		if next == nil && reservation.refusalCount == 0 { // Only cells without servers have refused.
			next = reservation.findPendingLink()
		}
		if next == nil {
			return false, reservation.refusal
		}
		reservation.moveTo(next)
	case reservation.deferredSerial == reservation.serial && link.isUsable():
		// The cell has answered, and decides later.
	case time.Since(reservation.attachTime) >= *timeout, pool.session.service.isPeerDown(link.host.replica):
		if link.isResponsive {
			link.isResponsive, link.lateTime = false, time.Now()
		}
		if next := pool.selectLink(reservation, nil); next != nil {
			*timeout *= 2
			reservation.moveTo(next)
		}
	}
	return false, nil
}

// findPendingLink returns an unasked cell that last had capacity and whose answer is not yet overdue, or nil.
// After a change of the number of cells, every cell is unusable until it has answered the session's snapshot.
func (reservation *SlotReservation) findPendingLink() *cellLink {
	pool, now := reservation.pool, time.Now()
	for _, link := range pool.links {
		if link.load.SlotCount > 0 && link.lateness < silenceTimeout && !link.isSlow(now) &&
			pool.session.service.isPeerConnected(link.host.replica) &&
			!slices.Contains(reservation.refusingLinks, link) && !link.isContextTooShort(reservation) {
			return link
		}
	}
	return nil
}

// listLoads returns the cells' loads in a buffer that the next call reuses.
// Their sizes come from the topology, so that all sessions map a key to the same cell from the start.
func (pool *sessionPool) listLoads() []cell.Load {
	layout := pool.session.service.getPools()[pool.model]
	pool.loads = pool.loads[:0]
	for index, link := range pool.links {
		if pool.loads = append(pool.loads, link.load); layout != nil && layout.cellCount == len(pool.links) {
			pool.loads[index].ConfiguredSlotCount = layout.cellSlotCounts[index]
		}
	}
	return pool.loads
}

func (pool *sessionPool) getAffineLink(reservation *SlotReservation) *cellLink {
	link := pool.links[cell.FindAffineCell(pool.listLoads(), reservation.selectKey(), pool.session.random)]
	if link.isContextTooShort(reservation) {
		return pool.findLongestContextLink()
	}
	return link
}

// selectLink returns a usable cell with capacity, a slow one only if no other is left, or nil.
func (pool *sessionPool) selectLink(reservation *SlotReservation, excluded []*cellLink) *cellLink {
	now, key := time.Now(), reservation.selectKey()
	for _, acceptsSlow := range [...]bool{false, true} {
		loads := pool.listLoads()
		for index, link := range pool.links {
			if !link.isUsable() || link.isSlow(now) && !acceptsSlow || slices.Contains(excluded, link) ||
				link.isContextTooShort(reservation) {
				loads[index].SlotCount = 0
			}
		}
		index := cell.SelectCell(loads, key, int(reservation.spec.PromptTokenCount), pool.session.random)
		if index >= 0 {
			return pool.links[index]
		}
	}
	return nil
}

// rebalanceReservations moves waiting reservations out of a cell that is silent or has lost capacity.
func (link *cellLink) rebalanceReservations() {
	if len(link.pool.links) == 1 || link.isUsable() && !link.load.IsOverloaded() {
		return
	}
	excluded, reservationCount := []*cellLink{link}, len(link.reservations)
	for _, reservation := range link.reservations {
		if reservation.state != stateWaiting {
			continue
		}
		destination := link.pool.selectLink(reservation, excluded)
		if destination == nil {
			break
		}
		if link.shouldMove(reservation, destination) {
			reservation.moveTo(destination)
			link.adjustLoad(-1)
			destination.adjustLoad(1)
		}
	}
	if len(link.reservations) < reservationCount {
		link.sendHeartbeat(urgent) // The answer replaces the estimated load before the next tick.
	}
}

// leaveUnsuitableCell tries the other cells in turn, because only a cell knows what its servers can run now.
func (reservation *SlotReservation) leaveUnsuitableCell() {
	reservation.unsuitableLinks = append(reservation.unsuitableLinks, reservation.link)
	if destination := reservation.pool.selectLink(reservation, reservation.unsuitableLinks); destination != nil {
		reservation.moveTo(destination)
	} else {
		reservation.unsuitableLinks = nil
	}
}

func (link *cellLink) shouldMove(reservation *SlotReservation, destination *cellLink) bool {
	isSettled := time.Since(reservation.attachTime) >= 2*link.pool.getAnswerTimeout()
	switch {
	case link.isUsable():
		return isSettled && link.load.ShouldMoveTo(destination.load)
	case reservation.hasStarted && !reservation.isInterrupted:
		return link.lateness >= failoverTimeout
	default:
		// One late answer is no reason to bypass another cell's admission; a crash or a missed heartbeat is.
		return link.pool.session.service.isPeerDown(link.host.replica) || isSettled && link.lateness > 0
	}
}

// adjustLoad corrects the load for jobCount moved reservations, assuming that every session moves as many.
func (link *cellLink) adjustLoad(jobCount int) {
	shardCount := link.pool.session.service.options.ShardCount
	link.load.JobsPerSlot += float64(jobCount*shardCount) / float64(max(1, link.load.SlotCount))
}
