package telemetry

import (
	"cmp"
	"slices"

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
		"open_files", "replication_backlog", "disk_full", "draining", "probing",
	}
)

// RefusedWork describes the requests that were refused with one of CapacityCauses, without the SDKs' retries.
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
	cause, spec := cmp.Or(call.RefusalCause, request.CausePool), call.UnservedSpec
	ring.updateWindow(func(window *Window) {
		window.RefusedCount++
		window.Refusals.addCount(cause, 1)
	})
	if spec == nil || spec.LowPriority || !slices.Contains(CapacityCauses, cause) {
		return
	}
	tokenCount, class := computeMeanLength(spec), findLengthClass(limitLength(spec, ComputePredictedLength(spec, 0.5)))
	ring.updateWindow(func(window *Window) {
		window.RefusedWork.Counts[class]++
		window.RefusedWork.TokenCount += tokenCount
	})
	ring.recordArrival(tokenCount)
}
