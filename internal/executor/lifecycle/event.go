package lifecycle

import (
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/scheduling/cell"
)

// Event is an input of Step: a type of this file.
type Event interface {
	applyTo(machine *Machine, now time.Duration)
}

// Admitted reports that a cell has admitted a new request. A Granted for it may precede this.
type Admitted struct{}

// Inherited starts the recovery of an earlier term's request.
type Inherited struct {
	// CanAttach is set if the runner of the open attempt may still have it.
	CanAttach bool
}

// Recovered answers Recover.
type Recovered struct{ View request.View }

// BodyLoaded answers LoadBody.
type BodyLoaded struct{}

// Committed answers StoreRequest or a Commit effect with the state after that record.
type Committed struct{ View request.View }

// NotStored answers StoreRequest if nothing was proposed.
type NotStored struct{}

// Granted gives the request a slot of Server.
type Granted struct {
	Server string
	// These are the fields of cell.Decision.
	MayHaveShortContext, IsOnlyServer bool
	// HasShortContext is set if another server is known to have a longer context.
	HasShortContext bool
	// IsUnlisted is set if this replica's topology, unlike that of the cell's host, lacks Server.
	IsUnlisted bool
}

// Preempted asks for the granted slot back.
type Preempted struct{}

// Pinned reports that the attempt's output rules out a preemption, or that its runner has refused one.
type Pinned struct{}

// AttemptEnded follows the last output of an attempt. TokenCount counts the proposed tokens of all attempts.
type AttemptEnded struct {
	End        *runner.End
	TokenCount int
	// IsPinned is set if the proposed output cannot be continued.
	IsPinned bool
	// Context is that of the attempt's server if the reply has ended with "length".
	Context cell.ContextComparison
}

// ContextCompared repeats AttemptEnded.Context while Machine.IsEndDeferred.
type ContextCompared struct{ Context cell.ContextComparison }

// ReaderLost reports that no client reads a request that has output and nobody can ask for again by key.
type ReaderLost struct{}

// ReaderReturned reverts ReaderLost.
type ReaderReturned struct{}

// Aborted makes Failure the result, unless the request ends otherwise first.
type Aborted struct{ Failure *request.Failure }

// DeadlineExpired answers SetTimer. It may be early or stale.
type DeadlineExpired struct{}

// Fenced reports the end of the leader's term.
type Fenced struct{}
