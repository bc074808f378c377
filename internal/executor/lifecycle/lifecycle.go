// Package lifecycle is the life of one request on its shard's leader, as a state machine. It performs no I/O, reads no
// clock and starts no goroutine: the caller passes events to Step and carries out the effects in order.
//
//	Reserving ─► Accepting ─► Waiting ─► Starting ─► Running ─► Finishing ─► Done
//	                 └───────────────────────────────►  │
//	Recovering ─► Running, Stopping or Waiting          ▼
//	                            Waiting ◄─────────── Stopping
//	                              ▲ ▼
//	                     Loading, Suspended
//
// Accepting, Starting, Stopping and Finishing each wait for the commit of one record. An attempt reaches a server only
// after its record has committed, so no fault can start a request that a successor does not find in the log.
package lifecycle

import (
	"time"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/request"
)

// State is the position of a request in its life.
type State uint8

const (
	// Reserving waits for the admission of a new request. Nothing is stored yet.
	Reserving State = iota
	// Accepting waits for the commit of the request, which includes its first attempt if a slot was granted.
	Accepting
	// Recovering waits for the stored state of a request that an earlier leader accepted.
	Recovering
	// Loading waits for a body from the body store, and claims no slot meanwhile.
	Loading
	// Waiting waits for a slot.
	Waiting
	// Suspended claims no slot until a client returns, or until the pool has stopped losing servers.
	Suspended
	// Starting waits for the commit of the next attempt.
	Starting
	// Running waits for the end of the attempt.
	Running
	// Stopping waits for the commit of that end, or of a restart.
	Stopping
	// Finishing waits for the commit of the result.
	Finishing
	// Done has a result, was never accepted, or belongs to the next leader.
	Done
)

var stateNames = [...]string{
	"Reserving", "Accepting", "Recovering", "Loading", "Waiting", "Suspended", "Starting", "Running", "Stopping",
	"Finishing", "Done",
}

func (state State) String() string { return stateNames[state] }

// Pool answers what depends on the current configuration and catalog of the request's model.
type Pool interface {
	// GetLimits returns the current limits.
	GetLimits() Limits
	// FindProfile returns false for an unknown ID, such as 0.
	FindProfile(id profile.ID) (profile.Profile, bool)
}

// Limits holds the settings of a pool that end a request.
type Limits struct {
	// MaxWait bounds the time from acceptance to the start.
	MaxWait time.Duration
	// MaxAttemptCount bounds CountBlamedFailures.
	MaxAttemptCount int
	// MaxCrashCount is the number of crashed servers that ends a request without a token.
	MaxCrashCount int
	ServerCount   int
	// MaxContextLength is the longest context of any server, or 0.
	MaxContextLength int
}

// Machine is one request's state during one leader's term. It is not safe for concurrent use.
type Machine struct {
	pool  Pool
	state State
	// view is the committed state as of the last record. Its Output is nil until Recovered.
	view request.View
	// hasBody is false until BodyLoaded for an inherited request whose body is in the body store.
	hasBody bool
	// abort becomes the result, unless the request ends otherwise first.
	abort *request.Failure
	// isReaderless is set from ReaderLost until ReaderReturned.
	isReaderless bool
	// unreachableReplica is that of the last ReaderLost.
	unreachableReplica string
	// isPinned is set once the request must not be preempted.
	isPinned bool
	slot     slotState
	history  attemptHistory
	effects  []Effect
}

// slotState is the request's claim on a slot.
type slotState struct {
	isClaimed bool
	// server is the server of a granted slot, or empty.
	server string
	// isRevoked is set if the cell has preempted the grant.
	isRevoked bool
	// needsDiscard is set once the runner has refused to preempt the attempt of a request that yields.
	needsDiscard bool
	// isLeaving is set from ServerLeaving on, and isEvicted once the request has somewhere to go.
	isLeaving, isEvicted bool
	// These are the fields of Granted.
	profile      profile.ID
	isOnlyServer bool
}

// New returns the machine of a new request, whose slot the caller is reserving.
func New(pool Pool, view request.View) *Machine {
	return &Machine{pool: pool, state: Reserving, view: view, hasBody: true, slot: slotState{isClaimed: true}}
}

// NewInherited returns the machine of a live request of an earlier term. Only Aborted may precede Inherited.
func NewInherited(pool Pool, view request.View) *Machine {
	machine := &Machine{
		pool: pool, state: Recovering, view: view, hasBody: !view.Spec.IsBodyChunked(), isPinned: view.Pinned,
		history: attemptHistory{lastError: "shard leadership lost"},
	}
	if view.IsCancelled {
		machine.abort = NewCancelledFailure()
	}
	return machine
}

// GetState returns the current state.
func (machine *Machine) GetState() State { return machine.state }

// GetView returns the committed state as of the request's last record.
func (machine *Machine) GetView() request.View { return machine.view }

// Step applies event at the shard clock now. The effects are valid until the next call.
func (machine *Machine) Step(now time.Duration, event Event) []Effect {
	clear(machine.effects)
	machine.effects = machine.effects[:0]
	if machine.state != Done {
		event.applyTo(machine, now)
	}
	return machine.effects
}

func (machine *Machine) emit(effect Effect) { machine.effects = append(machine.effects, effect) }

// measureSince returns the time from a stored value of the shard clock, in microseconds, to now.
func measureSince(clock int64, now time.Duration) time.Duration {
	return now - time.Duration(clock)*time.Microsecond
}
