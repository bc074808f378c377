package cell

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// loadMargin is the smallest difference of load, or loss of capacity, that is worth the loss of a cached prefix.
const loadMargin = 0.1

// Load is a possibly stale view of one cell.
type Load struct {
	JobsPerSlot float64
	// SlotCount is the number of usable slots. A cell with none is never selected.
	SlotCount int
	// IsDegraded tells that a significant part of the configured slots is unusable.
	IsDegraded bool
	// ConfiguredSlotCount sets the cell's share of the affinity keys.
	// Unlike SlotCount, it does not change with a failure.
	ConfiguredSlotCount int
	// Wait is the time for which an arrival waits for a slot.
	Wait time.Duration
	// MissCost is the time per prompt token that a request and the jobs beside it lose if it leaves its cached prefix.
	MissCost time.Duration
}

// GetLoad returns the cell's current load.
func (cell *Cell) GetLoad() Load {
	isDegraded := float64(cell.usableSlotCount) <= (1-loadMargin)*float64(cell.configuredSlotCount)
	return Load{
		JobsPerSlot: cell.scheduler.GetLoad(), SlotCount: cell.usableSlotCount, IsDegraded: isDegraded,
		ConfiguredSlotCount: cell.configuredSlotCount, Wait: cell.scheduler.EstimateWait(),
		MissCost: cell.scheduler.EstimateMissCost(),
	}
}

// CountFreeSlots returns the number of slots that the cell could grant now.
func (cell *Cell) CountFreeSlots() int { return cell.scheduler.GetFreeSlotCount() }

// FindAffineCell returns the same index in loads for equal keys, and a random one if affinityKey is 0.
// Each cell gets keys in proportion to its configured slots, or equally while those of some cell are unknown.
func FindAffineCell(loads []Load, affinityKey uint64, random *rand.Rand) int {
	if affinityKey == 0 {
		return random.IntN(len(loads))
	}
	if slices.ContainsFunc(loads, func(load Load) bool { return load.ConfiguredSlotCount == 0 }) {
		return findOwningCell(affinityKey, len(loads))
	}
	bestIndex, bestScore := 0, 0.0
	for index, load := range loads {
		// The lowest of several exponential variables is each with a probability in proportion to its rate.
		exponential := -math.Log((float64(mixHash(affinityKey, index)>>11) + 0.5) / (1 << 53))
		if score := float64(load.ConfiguredSlotCount) / exponential; score > bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}

// SelectCell draws between the affine cell and a random one, and returns its index in loads, or -1 if no cell has a slot.
// Always selecting the lower load would send every job to the same cell while the views are stale.
func SelectCell(loads []Load, affinityKey uint64, promptTokenCount int, random *rand.Rand) int {
	findCandidate := func(startIndex, excludedIndex int) int {
		for offset := range loads {
			if index := (startIndex + offset) % len(loads); index != excludedIndex && loads[index].SlotCount > 0 {
				return index
			}
		}
		return -1
	}
	first := findCandidate(FindAffineCell(loads, affinityKey, random), -1)
	if first < 0 || len(loads) == 1 {
		return first
	}
	second := findCandidate(first+1+random.IntN(len(loads)-1), first)
	if second < 0 {
		return first
	}
	excessLoad := loads[first].JobsPerSlot - loads[second].JobsPerSlot
	hasSpareSlots := loads[first].JobsPerSlot < 1-loadMargin && excessLoad < loadMargin
	isWorthWaiting := loads[first].computeMissCost(promptTokenCount) > max(0, loads[first].Wait-loads[second].Wait)
	if affinityKey != 0 && (hasSpareSlots || isWorthWaiting) {
		return first
	}
	if random.Float64() < 1/(1+loads[first].computeWeight()/loads[second].computeWeight()) {
		return second
	}
	return first
}

// computeMissCost returns a positive cost only if that is worth an uneven load.
// The views of the waits are up to a tick old.
func (load Load) computeMissCost(promptTokenCount int) time.Duration {
	return load.MissCost*time.Duration(promptTokenCount) - TickInterval
}

// ShouldRetryIn reports whether a request that the cell has refused should ask the cell with the load other.
// If both are full, its repeated prefill would make the other refuse more requests than the one that it serves.
func (load Load) ShouldRetryIn(other Load, promptTokenCount int) bool {
	return load.SlotCount == 0 || load.computeMissCost(promptTokenCount) <= 0 || other.JobsPerSlot < 1-loadMargin
}

// computeWeight falls by a factor of e for each loadMargin of the slots in use, and then only with each job's share of a slot.
// The excess of a full cell is paused jobs, which delay no arrival. If they turned its short jobs away, it would
// find room for more long ones, and the other cells would refuse the short ones (journal/slot-ownership.md).
func (load Load) computeWeight() float64 {
	return float64(load.SlotCount) * math.Exp(-min(1, load.JobsPerSlot)/loadMargin) / max(1, load.JobsPerSlot)
}

// IsOverloaded reports whether the cell has lost capacity that its jobs need.
func (load Load) IsOverloaded() bool { return load.IsDegraded && load.JobsPerSlot > 1 }

// ShouldMoveTo reports whether a waiting job should leave the cell for the one with the load destination.
func (load Load) ShouldMoveTo(destination Load) bool {
	return load.IsOverloaded() && load.JobsPerSlot > (1+loadMargin)*destination.JobsPerSlot
}

// findOwningCell maps hash to a cell index by rendezvous hashing, so a new cell takes an equal share from each other cell.
func findOwningCell(hash uint64, cellCount int) int {
	bestIndex, bestScore := 0, uint64(0)
	for index := range cellCount {
		if score := mixHash(hash, index); score > bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}

// mixHash returns an independent score for each index. It is the first two rounds of SplitMix64.
func mixHash(hash uint64, index int) uint64 {
	score := hash + uint64(index+1)*0x9e3779b97f4a7c15
	score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
	return (score ^ score>>27) * 0x94d049bb133111eb
}
