package cell

import (
	"time"

	"lengthwise/internal/request"
)

// Job describes a request to the cells.
type Job struct {
	ID   request.ID
	Spec *request.Spec
	// Continuable is false if the request or its pool's engine rules out a continuation.
	Continuable bool
	TokenCount  int
	Started     bool
	// Age is the time since acceptance, and Waited the duration of the current wait or pause.
	Age, Waited time.Duration
	// PreviousServer ran the last attempt. PreviousAttemptOpen is set if an earlier leader did not close that attempt.
	PreviousServer      string
	PreviousAttemptOpen bool
}

// Runner runs a ticket's attempts. Its methods are called under the session's
// mutex, so they must neither block nor call the session or its tickets.
type Runner interface {
	// Preempt requests the end of the attempt. The answer is Requeue(PREEMPTED) or Pin.
	Preempt()
	// GetTokenCount returns the number of tokens of all attempts.
	GetTokenCount() int
}

// Grant is the right to use one slot of Server until Requeue or Release.
type Grant struct{ Server string }

type ticketState uint8

const (
	ticketReserving ticketState = iota
	ticketWaiting
	ticketRunning
	ticketReleased
)

// Ticket is an admitted request's claim on a slot. No method blocks.
type Ticket struct {
	pool   *sessionPool
	runner Runner
	grants chan Grant
	// answered wakes Reserve after an admission or a refusal.
	answered chan struct{}

	// The session's mutex guards the remaining fields.
	spec  *request.Spec
	state ticketState
	link  *cellLink
	// refusal is the last refusal, and refusingLink its source.
	refusal      *request.RefusedError
	refusingLink *cellLink
	// deferredSerial equals serial if the ticket's cell has deferred its admission.
	deferredSerial uint64
	// serial changes with the link, so that a decision made before a move matches no ticket.
	serial                                uint64
	server, previousServer                string
	acceptTime, waitStartTime, attachTime time.Time
	reportedTokenCount                    int
	isContinuable, hasStarted             bool
	isInterrupted, hasFailed              bool
}

func newTicket(pool *sessionPool, job Job, runner Runner, state ticketState) *Ticket {
	now := time.Now()
	return &Ticket{
		pool: pool, runner: runner, grants: make(chan Grant, 1), answered: make(chan struct{}, 1),
		spec: job.Spec, state: state, previousServer: job.PreviousServer,
		acceptTime: now.Add(-job.Age), waitStartTime: now.Add(-job.Waited),
		isContinuable: job.Continuable, hasStarted: job.Started, isInterrupted: job.PreviousAttemptOpen,
	}
}

// Grants delivers one Grant after admission and one after each Requeue.
func (ticket *Ticket) Grants() <-chan Grant { return ticket.grants }

// Pin reports that the request can no longer be continued, so it must not be preempted.
func (ticket *Ticket) Pin() {
	ticket.pool.session.mutex.Lock()
	defer ticket.pool.session.mutex.Unlock()
	if ticket.state != ticketReleased {
		ticket.isContinuable = false
		ticket.sendUpdate(TicketUpdate_PIN, request.StopReason_NOT_STOPPED)
	}
}

// Requeue frees the granted slot and waits for another. reason is PREEMPTED, SERVER_FAILED or SERVER_BUSY.
func (ticket *Ticket) Requeue(reason request.StopReason) {
	ticket.pool.session.mutex.Lock()
	defer ticket.pool.session.mutex.Unlock()
	if ticket.state != ticketRunning {
		return
	}
	select {
	case <-ticket.grants:
	default:
	}
	ticket.state, ticket.previousServer, ticket.server = ticketWaiting, ticket.server, ""
	ticket.isInterrupted = reason != request.StopReason_PREEMPTED
	if ticket.isInterrupted {
		ticket.previousServer = "" // A cell that adopts the ticket would prefer that server.
	}
	ticket.hasFailed = ticket.hasFailed || reason == request.StopReason_SERVER_FAILED
	// After a refusal, or before the first token, the request may have had no slot, so the previous deadline still applies.
	if reason != request.StopReason_SERVER_BUSY && ticket.runner.GetTokenCount() > 0 {
		ticket.hasStarted, ticket.waitStartTime = true, time.Now()
	}
	ticket.sendUpdate(TicketUpdate_REQUEUE, reason)
}

// Release ends the ticket in any state. With FINISHED the slot is reused at once. Pass PREEMPTED
// if the caller closed the connection, because the server then frees the slot later.
func (ticket *Ticket) Release(reason request.StopReason) {
	ticket.pool.session.mutex.Lock()
	defer ticket.pool.session.mutex.Unlock()
	if ticket.state != ticketRunning {
		reason = request.StopReason_NOT_STOPPED // A grant in flight was never used.
	}
	ticket.withdraw(reason)
	ticket.state = ticketReleased
}

func (ticket *Ticket) sendUpdate(operation TicketUpdate_Operation, reason request.StopReason) {
	ticket.link.send(&SessionMessage{Update: &TicketUpdate{
		Serial: ticket.serial, Operation: operation, StopReason: int32(reason), TokenCount: uint32(ticket.runner.GetTokenCount()),
	}})
}

// withdraw removes the ticket from its cell, if it has one.
func (ticket *Ticket) withdraw(reason request.StopReason) {
	if ticket.link != nil {
		ticket.sendUpdate(TicketUpdate_RELEASE, reason)
		ticket.detach()
	}
}

// moveTo transfers a ticket that holds no slot to the cell of link.
func (ticket *Ticket) moveTo(link *cellLink) {
	if ticket.link != nil {
		ticket.pool.session.service.moveCount.Add(1)
	}
	ticket.withdraw(request.StopReason_NOT_STOPPED)
	ticket.attachTo(link)
	link.send(&SessionMessage{Tickets: []*TicketState{ticket.encodeState()}})
}

func (ticket *Ticket) attachTo(link *cellLink) {
	ticket.detach()
	ticket.pool.session.lastSerial++
	ticket.link, ticket.serial, ticket.attachTime = link, ticket.pool.session.lastSerial, time.Now()
	link.tickets[ticket.serial] = ticket
}

func (ticket *Ticket) detach() {
	if ticket.link != nil {
		delete(ticket.link.tickets, ticket.serial)
		ticket.link = nil
	}
}

func (ticket *Ticket) encodeState() *TicketState {
	now := time.Now()
	return &TicketState{
		Serial:            ticket.serial,
		NeedsAdmission:    ticket.state == ticketReserving,
		Survival:          ticket.spec.Survival,
		PromptTokenCount:  ticket.spec.PromptTokenCount,
		MaxTokenCount:     ticket.spec.MaxTokenCount,
		AffinityKey:       ticket.spec.AffinityKey,
		OffersTools:       ticket.spec.OffersTools,
		Continuable:       ticket.isContinuable,
		AgeNanoseconds:    int64(now.Sub(ticket.acceptTime)),
		WaitedNanoseconds: int64(now.Sub(ticket.waitStartTime)),
		TokenCount:        uint32(ticket.runner.GetTokenCount()),
		Started:           ticket.hasStarted,
		Interrupted:       ticket.isInterrupted,
		Server:            ticket.server,
		PreviousServer:    ticket.previousServer,
		HasFailed:         ticket.hasFailed,
	}
}

func (ticket *Ticket) applyDecision(decision *Decision) {
	switch action := decision.Action; {
	case action == Decision_DEFER:
		ticket.deferredSerial = ticket.serial
	case ticket.state == ticketReserving:
		if action == Decision_ADMIT {
			// The request is accepted only now, so time spent in Reserve does not count toward max_wait.
			now := time.Now()
			ticket.state, ticket.acceptTime, ticket.waitStartTime = ticketWaiting, now, now
		} else {
			ticket.refusal = &request.RefusedError{Reason: decision.RefusalReason, RetryAfter: time.Duration(decision.RetryAfterNanoseconds)}
			ticket.refusingLink = ticket.link
			ticket.detach()
		}
		select {
		case ticket.answered <- struct{}{}:
		default:
		}
	case ticket.state == ticketWaiting && action == Decision_GRANT:
		ticket.state, ticket.server = ticketRunning, decision.Server
		ticket.grants <- Grant{Server: decision.Server}
	case ticket.state == ticketRunning && action == Decision_PREEMPT && ticket.isContinuable:
		ticket.runner.Preempt()
	}
}

// ReportProgress reports the token count without waiting for the next heartbeat. Call it after an attempt's first token.
func (ticket *Ticket) ReportProgress() {
	ticket.pool.session.mutex.Lock()
	defer ticket.pool.session.mutex.Unlock()
	if ticket.state == ticketRunning {
		ticket.link.sendProgress()
	}
}
