package cell

import (
	"time"

	"lengthwise/internal/scheduling/scheduler"
)

// Output is the result of one step.
type Output struct {
	Decisions []Decision
	// Checks lists the health checks to start. A server gets no other of the same kind until its CheckResult.
	Checks []Check
	// Pings lists the servers to ping. A server gets no other until its final PingResult.
	Pings  []string
	Events []ServerEvent
	// Outages lists the servers that the catalog should describe again.
	Outages []Outage
	// WakeTime is the latest time of the next step.
	WakeTime time.Time
}

// Action is the kind of a Decision.
type Action uint8

const (
	// ActionAdmit accepts a submitted job.
	ActionAdmit Action = iota
	// ActionRefuse removes a submitted job or a requested lease.
	ActionRefuse
	// ActionGrant gives the job a slot until EndAttempt or RemoveJob.
	ActionGrant
	// ActionPreempt asks for EndAttempt or Pin.
	ActionPreempt
	// ActionDefer tells that a submitted job waits for its decision, for max_wait at most.
	ActionDefer
	// ActionDecline removes a submitted job with NeedsSpareSlot, for lack of one.
	ActionDecline
	// ActionLease withholds a slot until UseLease or ReturnLease.
	ActionLease
	// ActionRevoke asks for ReturnLease, unless the lease has been used.
	ActionRevoke
	// ActionServerProgresses tells a job without recent tokens that other jobs on its server get some.
	ActionServerProgresses
	// ActionServerSuspected tells such a job that no other does, and that the server is out of service.
	ActionServerSuspected
	// ActionServerHasFreeSlot tells such a job that a one-token request to its server would not be queued.
	ActionServerHasFreeSlot
	// ActionServerPrefills tells such a job that a long prefill explains the silence of its server.
	ActionServerPrefills
)

// Decision concerns one job or lease.
type Decision struct {
	Job    scheduler.JobID
	Action Action
	// Server is set for ActionGrant and ActionLease, and Refusal for ActionRefuse.
	Server  string
	Refusal *scheduler.Refusal
	// MaxPromptTokenCount limits the requests that may use a lease, unless it is 0.
	MaxPromptTokenCount int
	// IsOnlyServer marks an ActionGrant after a failed attempt, if no other server in service can run the job.
	IsOnlyServer bool
}

// Check asks for a health check of Server.
type Check struct {
	Server string
	// NeedsLoad also asks for the size and use of the server's KV cache.
	NeedsLoad bool
	// NeedsIdentity fails the check unless the server still is the one that the catalog describes.
	NeedsIdentity bool
	// GenerationTokenCount, if positive, asks for a reply of up to that many tokens instead.
	GenerationTokenCount int
	// Timeout, if positive, replaces CheckTimeout.
	Timeout time.Duration
	// NeedsIdleness also asks whether the server has any request.
	NeedsIdleness bool
	// LoadSource repeats that of the last CheckResult with a load.
	LoadSource string
}

// ServerEvent is a change of a server's state, for the log.
type ServerEvent struct {
	Server string
	State  ServerState
	Cause  string
}
