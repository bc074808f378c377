package scheduler

import "math"

const (
	// A job stays with its affine cell if that cell's load is below SpareLoad, so
	// that a slot is free, and exceeds the other candidate's by less than affinityMargin.
	SpareLoad      = 0.9
	affinityMargin = 0.1
	// loadScale is the difference in jobs per slot that divides a cell's odds of selection by e.
	loadScale = 0.05
)

// CellLoad is a possibly stale view of one cell.
type CellLoad struct {
	// JobsPerSlot is the result of Scheduler.GetLoad.
	JobsPerSlot float64
	// SlotCount must be positive.
	SlotCount int
}

// ComputeDiversionProbability returns the probability of selecting the second of two cells. Always
// selecting the lower load would send every job to the same cell while the views are stale.
// hasAffinity tells that the first cell holds the job's prefix.
func ComputeDiversionProbability(first, second CellLoad, hasAffinity bool) float64 {
	excessLoad := first.JobsPerSlot - second.JobsPerSlot
	if hasAffinity && first.JobsPerSlot < SpareLoad && excessLoad < affinityMargin {
		return 0
	}
	sizeRatio := float64(first.SlotCount) / float64(second.SlotCount)
	return 1 / (1 + sizeRatio*math.Exp(-excessLoad/loadScale))
}
