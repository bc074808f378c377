package cell

import (
	"time"

	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/scheduler"
)

// Input is an event for Step: a type of this file, of lease.go, of home.go or of prefix_cache.go.
type Input interface{ applyTo(cell *Cell) }

// Server is one generation server.
type Server struct {
	URL   string
	Slots int
	// Zone and Host are empty if they are unknown. Servers with one Host share their stalls.
	Zone, Host string
	// Epoch changes whenever the server has been described again. That ends the evidence against it.
	Epoch uint64
	// A server with IsDraining or IsOutOfService finishes its attempts and gets no grants.
	IsDraining, IsOutOfService bool
	// IsLastResort lets a draining server run the cell's accepted jobs, because their profile has no other server.
	IsLastResort bool
	// NeedsFreeSlot is set while the server's description waits for a slot.
	NeedsFreeSlot bool
	// NeedsNewEpoch keeps the server down after an outage until the catalog has examined it, because no check could
	// tell another revision from it.
	NeedsNewEpoch bool
	// IsPreemptible marks a server that may be reclaimed.
	IsPreemptible bool
}

// Configure replaces the cell's servers and the scheduler's options. An added server is healthy until it fails.
type Configure struct {
	Servers   []Server
	Scheduler scheduler.Options
	// ExpectsServers is set while servers may be about to enter service. The cell then defers its refusals.
	ExpectsServers bool
	// IdleCheckInterval, if it exceeds CheckInterval, replaces that while the cell has had no job for idleDelay.
	IdleCheckInterval time.Duration
}

// Start ends the recovery of a new cell, during which it collects the jobs of the previous epoch.
type Start struct {
	// These lists hold the result of ListFailedServers in the previous epoch.
	DownServers, EjectedServers []string
}

// Submit asks for the admission of a job. ActionAdmit or ActionRefuse follows, possibly after ActionDefer.
type Submit struct {
	Job scheduler.Job
	// Waited is the time that the job has spent without a decision, as in another cell.
	Waited time.Duration
	// NeedsSpareSlot asks for ActionDecline unless the job can start at once, without a preemption.
	NeedsSpareSlot bool
	// OverflowSlotCount is positive if the prompt may exceed the servers' context, although it fits those of another
	// profile. It is the number of such prompts that those servers could take at once.
	OverflowSlotCount int
}

// Adopt adds a job that another cell or epoch admitted.
type Adopt struct {
	Job     scheduler.Job
	History scheduler.History
}

// AdoptRelease reports a slot whose attempt was closed Age ago, in an earlier epoch.
type AdoptRelease struct {
	Server string
	Age    time.Duration
}

// Progress reports the token counts of running jobs, changed or not. Send it every TickInterval, and after an attempt's first token.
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
	// TokenCapacity is the size of the server's KV cache, or 0 if it reported none. UsedTokenCount is the part in use.
	TokenCapacity, UsedTokenCount int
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
