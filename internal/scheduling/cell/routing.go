package cell

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/scheduler"
)

const (
	// answerTimeout is the wait for a cell's answer before a ticket moves. Reserve doubles it with each move.
	answerTimeout = 50 * time.Millisecond
	// reserveTimeout covers the detection of a silent host, an election and the next cell's recovery.
	reserveTimeout = 5 * time.Second
	// maxRefusalCount is the number of cells with capacity whose refusal is final.
	maxRefusalCount = 2

	// pausedMoveTickCount is the silence after which paused tickets leave a cell. It outlasts an ordinary failover.
	pausedMoveTickCount = 60
	// imbalanceFactor is the ratio of loads above which waiting tickets leave a degraded cell.
	imbalanceFactor = 1.1
)

// Reserve asks a cell to admit job. If a slot is free, the ticket already holds its Grant.
// The error is a *request.RefusedError, or wraps request.ErrUnavailable if no cell answers.
func (session *Session) Reserve(ctx context.Context, job Job, runner Runner) (*Ticket, error) {
	if layout := session.service.getPools()[job.Spec.Model]; layout == nil || layout.isRemoved {
		return nil, fmt.Errorf("reserve a slot for %s: model %q has no pool: %w", job.ID, job.Spec.Model, request.ErrUnavailable)
	}
	session.mutex.Lock()
	ticket := newTicket(session.ensurePool(job.Spec.Model), job, runner, ticketReserving)
	pending := reservation{ticket: ticket, timeout: answerTimeout}
	if link := ticket.pool.selectLink(ticket, nil); link != nil {
		ticket.moveTo(link)
	} else {
		ticket.moveTo(ticket.pool.getAffineLink(ticket))
	}
	session.mutex.Unlock()

	timer := time.NewTimer(pending.timeout)
	defer timer.Stop()
	for start := time.Now(); ctx.Err() == nil && session.ctx.Err() == nil && time.Since(start) < reserveTimeout; timer.Reset(pending.timeout) {
		select {
		case <-ticket.answered:
		case <-timer.C:
		case <-ctx.Done():
			continue
		}
		if isAdmitted, refusal := pending.advance(); isAdmitted {
			return ticket, nil
		} else if refusal != nil {
			session.service.refusalCount.Add(1)
			return nil, refusal
		}
	}
	ticket.Release(request.StopReason_FINISHED)
	return nil, fmt.Errorf("reserve a slot for %s: no cell of model %q answered: %w", job.ID, job.Spec.Model, request.ErrUnavailable)
}

// reservation is the state of one Reserve call.
type reservation struct {
	ticket        *Ticket
	timeout       time.Duration
	refusingLinks []*cellLink
	refusalCount  int
}

// advance returns the final answer, or tries another cell after a refusal or a timeout.
func (pending *reservation) advance() (isAdmitted bool, refusal *request.RefusedError) {
	ticket := pending.ticket
	ticket.pool.session.mutex.Lock()
	defer ticket.pool.session.mutex.Unlock()
	switch {
	case ticket.state != ticketReserving:
		return true, nil
	case ticket.link == nil:
		pending.refusingLinks = append(pending.refusingLinks, ticket.refusingLink)
		if ticket.refusal.Reason != scheduler.ReasonNoCapacity {
			pending.refusalCount++
		}
		link := ticket.pool.selectLink(ticket, pending.refusingLinks)
		if link == nil || pending.refusalCount == maxRefusalCount {
			return false, ticket.refusal
		}
		ticket.moveTo(link)
	case ticket.deferredSerial == ticket.serial && ticket.link.isUsable():
		// The cell has answered, and decides later.
	case time.Since(ticket.attachTime) >= pending.timeout:
		ticket.link.isResponsive = false
		if link := ticket.pool.selectLink(ticket, nil); link != nil {
			pending.timeout *= 2
			ticket.moveTo(link)
		}
	}
	return false, nil
}

// getAffineLink returns the same cell for all turns of a conversation, and a random one without an affinity key.
func (pool *sessionPool) getAffineLink(ticket *Ticket) *cellLink {
	if key := ticket.spec.AffinityKey; key != 0 {
		return pool.links[findOwningCell(key, len(pool.links))]
	}
	return pool.links[rand.IntN(len(pool.links))]
}

// selectLink draws between the ticket's affine cell and a random one. It returns nil if no cell is usable and has capacity.
func (pool *sessionPool) selectLink(ticket *Ticket, excluded []*cellLink) *cellLink {
	findCandidate := func(startIndex int, other *cellLink) *cellLink {
		for offset := range pool.links {
			link := pool.links[(startIndex+offset)%len(pool.links)]
			if link != other && link.load.usableSlotCount > 0 && link.isUsable() && !slices.Contains(excluded, link) {
				return link
			}
		}
		return nil
	}
	first := findCandidate(pool.getAffineLink(ticket).key.index, nil)
	if first == nil || len(pool.links) == 1 {
		return first
	}
	second := findCandidate(first.key.index+1+rand.IntN(len(pool.links)-1), first)
	if second != nil && rand.Float64() < scheduler.ComputeDiversionProbability(first.getLoad(), second.getLoad(), ticket.spec.AffinityKey != 0) {
		return second
	}
	return first
}

func (link *cellLink) getLoad() scheduler.CellLoad {
	return scheduler.CellLoad{JobsPerSlot: link.load.jobsPerSlot, SlotCount: link.load.usableSlotCount}
}

// moveStrandedTickets moves waiting tickets out of a cell that is silent or has lost capacity.
func (link *cellLink) moveStrandedTickets() {
	isUsable := link.isUsable()
	if len(link.pool.links) == 1 || isUsable && !link.isOverloaded() {
		return
	}
	excluded, ticketCount := []*cellLink{link}, len(link.tickets)
	for _, ticket := range link.tickets {
		if ticket.state != ticketWaiting || time.Since(ticket.attachTime) < 2*answerTimeout {
			continue
		}
		destination := link.pool.selectLink(ticket, excluded)
		if destination == nil {
			break
		}
		if link.shouldMove(ticket, destination) {
			ticket.moveTo(destination)
			link.adjustLoad(-1)
			destination.adjustLoad(1)
		}
	}
	if len(link.tickets) < ticketCount {
		link.sendProgress() // The answer replaces the estimated load before the next tick.
	}
}

func (link *cellLink) isOverloaded() bool { return link.load.isDegraded && link.load.jobsPerSlot > 1 }

func (link *cellLink) shouldMove(ticket *Ticket, destination *cellLink) bool {
	switch {
	case link.isUsable():
		return link.isOverloaded() && link.load.jobsPerSlot > imbalanceFactor*destination.load.jobsPerSlot
	case ticket.hasStarted && !ticket.isInterrupted:
		return link.silentTickCount >= pausedMoveTickCount
	default:
		// One late answer is no reason to bypass another cell's admission; a missed heartbeat is.
		return link.silentTickCount > heartbeatTickCount+1
	}
}

// adjustLoad corrects the load for jobCount moved tickets, assuming that every session moves as many.
func (link *cellLink) adjustLoad(jobCount int) {
	shardCount := link.pool.session.service.options.ShardCount
	link.load.jobsPerSlot += float64(jobCount*shardCount) / float64(max(1, link.load.usableSlotCount))
}
