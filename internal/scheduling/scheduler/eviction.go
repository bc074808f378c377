package scheduler

import (
	"math"
	"sort"
)

const (
	// minEvictionEvidence is the excess of misses over hits from which the engines are taken to evict at some age.
	minEvictionEvidence = 4
	// There are four age classes between one power of two and the next.
	ageClassBits, ageClassCount = 2, 32 << 2
	unlimitedAge                = math.MaxInt
)

// ReportCachedFraction passes on which part of a running job's input its engine found in the cache.
func (scheduler *Scheduler) ReportCachedFraction(id JobID, fraction float64) {
	if job := scheduler.jobs[id]; job != nil && job.attempt.matchedFraction > 0 {
		// Half of the expected part tells a hit from a miss, although the two sides count tokens differently.
		scheduler.evictions.addSample(job.attempt.matchAge, fraction >= job.attempt.matchedFraction/2)
	}
}

// evictionModel learns from the engines' cached-token counts at which age a block is evicted.
type evictionModel struct {
	// missExcess holds the recent misses less the recent hits, by age class.
	missExcess [ageClassCount]float64
	// hasHit is set by the first hit. Engines count cached tokens only with a flag, and report none without it.
	hasHit bool
	maxAge int
}

// getMinAge returns the lowest age of a class.
func getMinAge(class int) int {
	return (1<<ageClassBits + class%(1<<ageClassBits)) << (class >> ageClassBits) >> ageClassBits
}

// addSample selects the age limit that would have predicted the most samples.
// Samples fade, so a limit that no later miss confirms is lifted and tested again.
func (model *evictionModel) addSample(age int, isHit bool) {
	if model.hasHit = model.hasHit || isHit; !model.hasHit {
		return
	}
	class := sort.Search(ageClassCount-1, func(class int) bool { return getMinAge(class+1) > age })
	if isHit {
		model.missExcess[class]--
	} else {
		model.missExcess[class]++
	}
	model.maxAge = unlimitedAge
	sum, bestSum := 0.0, float64(minEvictionEvidence)
	for class := ageClassCount - 1; class >= 0; class-- {
		model.missExcess[class] *= 1 - 1.0/sampleWindow
		if sum += model.missExcess[class]; sum > bestSum {
			bestSum, model.maxAge = sum, getMinAge(class)-1
		}
	}
}

// getMaxAge returns the age up to which server keeps a block. Without counts that is the size of its KV cache.
func (model *evictionModel) getMaxAge(server *serverRecord) int {
	switch {
	case model.hasHit:
		return model.maxAge
	case server.TokenBudget > 0:
		return server.TokenBudget
	default:
		return unlimitedAge
	}
}
