package lifecycle

import (
	"time"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
)

// Event is an input of Step: a type with the method applyTo.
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
	Server  string
	Profile profile.ID
	// IsOnlyServer is that of cell.Decision.
	IsOnlyServer bool
}

// Preempted asks for the granted slot back.
type Preempted struct{}

// Pinned reports that the attempt's output rules out a preemption.
type Pinned struct{}

// PreemptionRefused reports that the runner has refused a preemption, because that would discard withheld output.
type PreemptionRefused struct{}

// AttemptEnded follows the last output of an attempt. TokenCount counts the proposed tokens of all attempts.
type AttemptEnded struct {
	End        *runner.End
	TokenCount int
	// HasOutput is set if any attempt has proposed output that readers will see.
	HasOutput bool
	// IsServerSuspected is set if the cell last found the attempt's server out of service and silent.
	IsServerSuspected bool
}

// ReaderLost reports that no client reads a request that has output and nobody can ask for again by key.
type ReaderLost struct {
	// UnreachableReplica is that of request.Attempt.
	UnreachableReplica string
}

// ReaderReturned reverts ReaderLost.
type ReaderReturned struct{}

// Aborted makes Failure the result, unless the request ends otherwise first.
type Aborted struct{ Failure *request.Failure }

// DeadlineExpired answers SetTimer. It may be early or stale.
type DeadlineExpired struct{}

// Fenced reports the end of the leader's term.
type Fenced struct{}
