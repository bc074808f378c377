// Package cellservice connects shard leaders to the cells.
package cellservice

import (
	"context"

	"lengthwise/internal/scheduling/cell"
)

type (
	// Options configures a Service.
	Options = cell.Options
	// Job describes a request to the cells.
	Job = cell.Job
	// Runner runs a reservation's attempts.
	Runner = cell.Runner
)

// Service is one replica's sessions and the cells that they host.
type Service struct{ *cell.Service }

// New registers the Service's handlers with options.Transport.
func New(options Options) *Service { return &Service{cell.New(options)} }

// Session is a shard leader's access to the cells for one term.
type Session struct{ *cell.Session }

// OpenSession starts the session of a shard that this replica leads in term.
func (service *Service) OpenSession(shard int, term uint64) *Session {
	return &Session{service.Service.OpenSession(shard, term)}
}

// SlotReservation is an admitted request's claim on a slot.
type SlotReservation struct{ *cell.Ticket }

// Reserve asks a cell to admit job.
func (session *Session) Reserve(ctx context.Context, job Job, runner Runner) (*SlotReservation, error) {
	ticket, err := session.Session.Reserve(ctx, job, runner)
	if err != nil {
		return nil, err
	}
	return &SlotReservation{ticket}, nil
}

// Enqueue queues a request that an earlier leader accepted.
func (session *Session) Enqueue(job Job, runner Runner) *SlotReservation {
	return &SlotReservation{session.Session.Enqueue(job, runner)}
}

// EndAttempt frees the granted slot and waits for another.
func (reservation *SlotReservation) EndAttempt(end cell.AttemptEnd) {
	reservation.Ticket.Requeue(end.GetStopReason())
}

// Release ends the reservation in any state.
func (reservation *SlotReservation) Release(end cell.AttemptEnd) {
	reservation.Ticket.Release(end.GetStopReason())
}
