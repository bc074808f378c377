package telemetry

import (
	"cmp"
	"slices"
	"time"

	"lengthwise/internal/request"
)

var (
	// CapacityCauses lists the causes of the refusals that more servers prevent.
	CapacityCauses = []string{
		request.CausePool, "max_wait", "max_pause", "max_slowdown", "pinned_slots", "kv_cache", "no_servers",
	}
	// ReplicaCauses lists the causes of the refusals for a replica's own limit or state.
	ReplicaCauses = []string{
		"cpu", "live_memory_full", "reader_memory_full", "body_buffer_full", "upload_backlog", "too_many_connections",
		"open_files", "replication_backlog", "disk_full", "draining",
	}
)

// CauseContextLength is the Overflow.Cause of a request that the pool's context cannot hold.
const CauseContextLength = "context_length"

// Overflow describes a request that has gone from the pool of Model to a fallback.
type Overflow struct {
	Model, Cause string
	// Spec is nil unless the pool has refused the request.
	Spec *request.Spec
}

// RefusedWork describes the requests that were refused with one of CapacityCauses, without the SDKs' retries. It
// includes those that went to a fallback, so that the fallback hides no demand.
type RefusedWork struct {
	// Counts is indexed by the class of the predicted median length.
	Counts [lengthClassCount]uint64 `json:"counts"`
	// TokenCount sums the predicted mean lengths.
	TokenCount float64 `json:"token_count"`
}

// SumCounts returns the number of requests.
func (work *RefusedWork) SumCounts() (total uint64) {
	for _, count := range work.Counts {
		total += count
	}
	return total
}

func (ring *windowRing) recordRefusal(call *Observation) {
	cause := cmp.Or(call.RefusalCause, request.CausePool)
	ring.updateWindow(func(window *Window) {
		window.RefusedCount++
		window.Refusals.addCount(cause, 1)
	})
	ring.recordRefusedWork(call, cause, call.UnservedSpec)
}

func (ring *windowRing) recordRefusedWork(call *Observation, cause string, spec *request.Spec) {
	if spec == nil || spec.LowPriority || !slices.Contains(CapacityCauses, cause) {
		return
	}
	tokenCount, class := computeMeanLength(spec), findLengthClass(limitLength(spec, ComputePredictedLength(spec, 0.5)))
	// A queue refuses many of its requests at once, which would look like a burst of demand.
	age := time.Since(call.StartTime)
	ring.updateEarlierWindow(age, func(window *Window) {
		window.RefusedWork.Counts[class]++
		window.RefusedWork.TokenCount += tokenCount
	})
	ring.recordArrival(age, tokenCount)
	ring.refusedLoad.addSample(time.Now(), LoadSample{1, int64(tokenCount)})
}
