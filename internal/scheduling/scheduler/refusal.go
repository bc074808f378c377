package scheduler

import (
	"time"

	"lengthwise/internal/request"
)

// Reasons of a Refusal.
const (
	ReasonNoCapacity       = "no generation server is available"
	ReasonMaxWait          = "no slot will be free within max_wait"
	ReasonLastingOverload  = "requests have been arriving faster than the generation servers complete them"
	ReasonMaxPause         = "resumptions within max_pause cannot be guaranteed"
	ReasonMaxSlowdown      = "the forecast slowdown of long replies exceeds max_slowdown"
	ReasonPinnedSlots      = "too many slots are held by replies that cannot be paused"
	ReasonTokenBudget      = "no generation server has enough KV cache left for the prompt"
	ReasonNoSuitableServer = "no available server has the context length, slots or cache isolation that the request needs"
	ReasonNoSpareSlot      = "no slot is spare for a low-priority request"
	ReasonBacklogFull      = "the queue of low-priority requests is full"
)

var refusalCauses = map[string]string{
	ReasonNoCapacity: "no_servers", ReasonMaxWait: "max_wait", ReasonLastingOverload: "max_wait",
	ReasonMaxPause: "max_pause", ReasonMaxSlowdown: "max_slowdown", ReasonPinnedSlots: "pinned_slots",
	ReasonTokenBudget: "kv_cache", ReasonNoSuitableServer: "no_suitable_server",
	ReasonNoSpareSlot: request.CauseNoSpareSlot, ReasonBacklogFull: request.CauseNoSpareSlot,
}

// Refusal tells why a job was not accepted and when a retry is likely to succeed.
type Refusal struct {
	Job JobID
	// Cause is the short name of Reason, for metrics.
	Cause      string
	Reason     string
	RetryAfter time.Duration
}

// NewRefusal returns the Refusal for one of the Reason constants.
func NewRefusal(reason string, retryAfter time.Duration) *Refusal {
	return &Refusal{Cause: refusalCauses[reason], Reason: reason, RetryAfter: retryAfter}
}

func (scheduler *Scheduler) refuseJob(job *jobRecord, reason string) *Refusal {
	if scheduler.refusalCount++; refusalCauses[reason] == refusalCauses[ReasonMaxWait] {
		scheduler.arrivals.refusalTime = scheduler.now
	}
	refusal := NewRefusal(reason, scheduler.computeRetryAfter(reason, job))
	refusal.Job = job.ID
	return refusal
}
