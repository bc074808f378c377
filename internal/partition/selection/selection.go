// Package selection chooses the partition of a new request. It performs no I/O and starts no goroutines.
//
// A request goes where its prefix is cached, or else where it is cheapest to submit. It leaves that partition with a
// probability that rises with the partition's excess load. Always selecting the lowest load would send every request
// to one partition while the views are stale. See journal/key-routing.md.
package selection

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lengthwise/internal/scheduling/prefix"
)

// LongPromptTokenCount is the size from which a prompt always follows its prefix. A claim is then cheap beside the
// prefill, and a cache that has had no hit yet shows no cost of a miss.
const LongPromptTokenCount = prefix.LongPromptTokenCount

const (
	// minMissTime is the cost of a cache miss from which a request follows its prefix. It is about that of a claim.
	minMissTime = 5 * time.Millisecond
	// balanceMargin and affinityMargin are the parts of a partition's slots by which its load may exceed its share and
	// the noise, before all requests without a cached prefix, or the first ones with one, go elsewhere.
	balanceMargin  = 0.02
	affinityMargin = 0.1
	// pausedJobWeight discounts the jobs beyond a partition's slots, which are mostly paused and delay no arrival.
	// If they turned its short requests away, it would find room for more long ones.
	pausedJobWeight = 0.1
	// toleranceIndex is an index for mixHash that no partition has.
	toleranceIndex = math.MaxUint8 + 1
)

// Candidate is a partition that can run a request, as of its last summary.
type Candidate struct {
	Number uint8
	// SlotCount is positive.
	SlotCount int
	// JobCount includes the waiting and the paused requests.
	JobCount int
	// MissCost is the time per token that a prompt below LongPromptTokenCount loses if it leaves its cached prefix.
	MissCost time.Duration
}

// GetLoad returns the jobs per slot.
func (candidate Candidate) GetLoad() float64 {
	return float64(candidate.JobCount) / float64(candidate.SlotCount)
}

// IsFull reports whether the partition has few or no free slots.
func (candidate Candidate) IsFull() bool { return candidate.GetLoad() >= 1-affinityMargin }

// IsCacheValuable reports whether a prompt of cacheableTokenCount tokens should follow its prefix.
func IsCacheValuable(candidates []Candidate, cacheableTokenCount int) bool {
	return cacheableTokenCount >= LongPromptTokenCount || slices.ContainsFunc(candidates, func(candidate Candidate) bool {
		return candidate.MissCost*time.Duration(cacheableTokenCount) >= minMissTime
	})
}

// SelectByLoad returns preferred unless that is no candidate or has more than its share of the jobs.
// preferred may be -1. candidates is not empty. Calls with the same seed and similar loads mostly agree.
func SelectByLoad(candidates []Candidate, preferred int, seed uint64) Candidate {
	countJobs := func(candidate Candidate) float64 {
		excess := max(0, candidate.JobCount-candidate.SlotCount)
		return float64(candidate.JobCount-excess) + pausedJobWeight*float64(excess)
	}
	meanLoad := computeMeanLoad(candidates, countJobs)
	index := slices.IndexFunc(candidates, func(candidate Candidate) bool { return int(candidate.Number) == preferred })
	if index < 0 {
		index = drawIndex(candidates, ^seed, func(candidate Candidate) float64 { return float64(candidate.SlotCount) })
	}
	first := candidates[index]
	share := meanLoad * float64(first.SlotCount)
	noise := math.Sqrt(share + 1)
	if countJobs(first)-share-noise <= mixHash(seed, toleranceIndex)*(2*noise+balanceMargin*share) {
		return first
	}
	return candidates[drawIndex(candidates, seed, func(candidate Candidate) float64 {
		return max(0, meanLoad*float64(candidate.SlotCount)-countJobs(candidate))
	})]
}

// SelectByAffinity returns the first partition in the ranking of key that is not overloaded. All turns of a
// conversation tolerate the same overload, so those that leave a partition find their prefix in the next one.
// candidates is not empty.
func SelectByAffinity(candidates []Candidate, key, conversationKey uint64) Candidate {
	meanLoad := computeMeanLoad(candidates, func(candidate Candidate) float64 { return float64(candidate.JobCount) })
	tolerance := 1 + mixHash(conversationKey, toleranceIndex)
	var best Candidate
	bestScore := -1.0
	for _, candidate := range candidates {
		share := meanLoad * float64(candidate.SlotCount)
		margin := 2*math.Sqrt(share+1) + affinityMargin*float64(candidate.SlotCount)
		score := candidate.drawScore(key, float64(candidate.SlotCount))
		if float64(candidate.JobCount)-share <= tolerance*margin && score > bestScore {
			best, bestScore = candidate, score
		}
	}
	return best
}

// SelectAfterRefusal returns the least loaded of candidates if it may admit a request that a pool has refused.
// A full partition does not get a request whose prefix it lacks, because that prefill would make it refuse more.
func SelectAfterRefusal(candidates []Candidate, refuser Candidate, isCacheValuable bool) (_ Candidate, exists bool) {
	other := slices.MinFunc(candidates, func(left, right Candidate) int { return cmp.Compare(left.GetLoad(), right.GetLoad()) })
	return other, !other.IsFull() || !isCacheValuable && other.GetLoad() < refuser.GetLoad()
}

func computeMeanLoad(candidates []Candidate, countJobs func(Candidate) float64) float64 {
	var jobCount, slotCount float64
	for _, candidate := range candidates {
		jobCount, slotCount = jobCount+countJobs(candidate), slotCount+float64(candidate.SlotCount)
	}
	return jobCount / slotCount
}

// drawIndex returns each index with a probability in proportion to its weight. Some weight is positive.
func drawIndex(candidates []Candidate, seed uint64, computeWeight func(Candidate) float64) (selected int) {
	bestScore := 0.0
	for index, candidate := range candidates {
		if score := candidate.drawScore(seed, computeWeight(candidate)); score > bestScore {
			selected, bestScore = index, score
		}
	}
	return selected
}

// drawScore is weighted rendezvous hashing: the lowest of several exponential variables is each with a probability
// in proportion to its rate.
func (candidate Candidate) drawScore(seed uint64, weight float64) float64 {
	return weight / -math.Log(mixHash(seed, int(candidate.Number)))
}

// mixHash returns an independent value between 0 and 1, exclusive, for each index. It is SplitMix64, with another
// increment than that of the cells, so that the keys of one partition spread over all of its cells.
func mixHash(hash uint64, index int) float64 {
	mixed := hash + uint64(index+1)*0xd1342543de82ef95
	mixed = (mixed ^ mixed>>30) * 0xbf58476d1ce4e5b9
	mixed = (mixed ^ mixed>>27) * 0x94d049bb133111eb
	return (float64((mixed^mixed>>31)>>12) + 0.5) / (1 << 52)
}
