package cell

import (
	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/scheduler"
)

// Input is an event for Step: a type of this file, of lease.go, of home.go or of prefix_cache.go.
type Input interface{ applyTo(cell *Cell) }

// Configure replaces the cell's servers and the scheduler's options.
type Configure struct {
	Servers   []Server
	Scheduler scheduler.Options
	// AssumesHealthy puts added servers in service before their first health check.
	AssumesHealthy bool
}

// Start ends the recovery of a new cell, during which it collects the jobs of the previous epoch.
type Start struct {
	// These lists hold the result of ListFailedServers in the previous epoch.
	DownServers, EjectedServers []string
	// ContextLengths holds the result of MapContextLengths in the previous epoch.
	ContextLengths map[string]uint32
}

// Submit asks for the admission of a job. ActionAdmit or ActionRefuse follows, possibly after ActionDefer.
type Submit struct{ Job scheduler.Job }

// Adopt adds a job that another cell or epoch admitted.
type Adopt struct {
	Job     scheduler.Job
	History scheduler.History
}

// Progress reports the token counts of running jobs. Send it every TickInterval, and after an attempt's first token.
type Progress []JobProgress

// JobProgress is one job's token count over all attempts. An interruption would discard WithheldTokenCount of them.
type JobProgress struct {
	Job                            scheduler.JobID
	TokenCount, WithheldTokenCount int
}

// EndAttempt frees a job's slot. The job waits for another.
type EndAttempt struct {
	Job        scheduler.JobID
	End        AttemptEnd
	TokenCount int
}

// RemoveJob removes a job in any state. End applies if it holds a slot.
type RemoveJob EndAttempt

// Pin reports that a job can no longer be continued, so it must not be preempted.
type Pin struct{ Job scheduler.JobID }

// SetLowPriority makes a job yield to all others, or ends that.
type SetLowPriority struct {
	Job           scheduler.JobID
	IsLowPriority bool
}

// CheckResult answers a Check.
type CheckResult struct {
	Server string
	Status capacity.CheckStatus
	// IsGeneration marks the answer to a Check with GenerationTokenCount, which has only Status and Cause.
	IsGeneration bool
	// Cause explains a status other than CheckPassed.
	Cause string
	// CannotContinue tells that a probe has found that the server does not continue replies.
	CannotContinue bool
	// TokenCapacity is the size of the server's KV cache, or 0 if it reported none. UsedTokenCount is the part in use.
	TokenCapacity, UsedTokenCount int
	// ContextLength is the server's limit on the tokens of a prompt and its reply, or 0 if it reported none.
	ContextLength int
	// HasListingFailed tells that the request for ContextLength got no answer, or a temporary error.
	HasListingFailed bool
	// IsIdle tells that the server has reported no running or waiting request.
	IsIdle bool
	// LoadSource tells the next Check where the load was found.
	LoadSource string
}

// Holder identifies a deposed leader. The caller chooses the values.
type Holder struct {
	Shard int
	Term  uint64
}

// HoldSlots withholds one slot on each of Servers, which may repeat, for an attempt that a deposed leader may still run.
type HoldSlots struct {
	Holder  Holder
	Servers []string
}

// ReleaseSlots ends the HoldSlots of Holder.
type ReleaseSlots struct {
	Holder Holder
	// IsImmediate omits the time that a server needs to notice a closed connection.
	IsImmediate bool
}
