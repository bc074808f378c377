package admin

import (
	"math"
	"slices"
)

// The counts are in periods of telemetry.LoadPeriodSeconds. See journal/servers-needed.md for the measurements.
const (
	// maxBurstPeriodCount covers a burst of a minute with its partial periods. A longer change is lasting.
	maxBurstPeriodCount = 9
	// minBaselinePeriodCount is the shortest history with which a burst or a change is compared.
	minBaselinePeriodCount = 3
	maxBurstCount          = 4
	// minSignificance is a t statistic that random arrivals rarely reach in any of the compared ranges.
	minSignificance = 5
	// burstFactor and minChangeFactor are the least ratios to the other periods of a burst and of a lasting change.
	burstFactor, minChangeFactor = 1.5, 1.1
	// maxIdleLoad, in slots, is no regular traffic, so a rise from it counts at once.
	maxIdleLoad = 1
)

// loadLevel is what a history of the load says about the size that a pool needs.
type loadLevel struct {
	// sustained is the mean load since its last lasting change, without the largest burst.
	sustained float64
	// surge is the mean load of a burst that has not ended, in its surgePeriodCount periods, or 0.
	surge            float64
	surgePeriodCount int
	// hasBurst reports a burst since the last lasting change, and hasRisen that this change was a rise.
	hasBurst, hasRisen bool
}

// contrast compares the periods from start to before end with all others.
type contrast struct {
	start, end      int
	inside, outside float64
	significance    float64
}

// findContrast returns the most significant of the ranges that isCandidate accepts, by Student's t test. That takes the
// square roots of the loads, whose variance does not grow with their mean.
func findContrast(loads []float64, isCandidate func(contrast) bool) (best contrast) {
	count, sum, rootSum, roots := float64(len(loads)), 0.0, 0.0, make([]float64, len(loads))
	for index, load := range loads {
		roots[index] = math.Sqrt(max(0, load))
		sum, rootSum = sum+load, rootSum+roots[index]
	}
	for start := range loads {
		insideSum, insideRootSum := 0.0, 0.0
		for end := start + 1; end <= len(loads) && len(loads)-(end-start) >= minBaselinePeriodCount; end++ {
			insideSum, insideRootSum = insideSum+loads[end-1], insideRootSum+roots[end-1]
			insideCount, outsideCount := float64(end-start), count-float64(end-start)
			insideRoot, outsideRoot := insideRootSum/insideCount, (rootSum-insideRootSum)/outsideCount
			residual := sum - insideCount*insideRoot*insideRoot - outsideCount*outsideRoot*outsideRoot
			variance := max(residual/(count-2), 1e-9) * (1/insideCount + 1/outsideCount)
			candidate := contrast{
				start, end, insideSum / insideCount, (sum - insideSum) / outsideCount, math.Abs(insideRoot-outsideRoot) / math.Sqrt(variance),
			}
			if candidate.significance > max(best.significance, minSignificance) && isCandidate(candidate) {
				best = candidate
			}
		}
	}
	return best
}

// estimateLoadLevel takes the load of each period, newest first. A mean follows a burst for long after it, and a short
// one varies with the arrivals. So this removes the bursts, and averages back to the last lasting change.
func estimateLoadLevel(loads []float64) (level loadLevel) {
	type burst struct {
		start  int
		excess float64
	}
	var bursts []burst
	isCut := false
	for loads = slices.Clone(loads); ; {
		peak := findContrast(loads, func(found contrast) bool { return found.inside > burstFactor*found.outside })
		if peak.start == 0 && peak.end > 0 && peak.outside < maxIdleLoad {
			loads, level.hasRisen = loads[:peak.end], true
			continue
		}
		// After a cut, the oldest periods are the end of a load that has lasted for longer.
		if peak.end > 0 && peak.end-peak.start <= maxBurstPeriodCount && (!isCut || peak.end < len(loads)) && len(bursts) < maxBurstCount {
			if peak.start == 0 && level.surge == 0 {
				level.surge, level.surgePeriodCount = peak.inside, peak.end
			}
			bursts = append(bursts, burst{peak.start, flattenBurst(loads, peak)})
			continue
		}
		change := findContrast(loads, func(found contrast) bool {
			return found.start == 0 && found.end > maxBurstPeriodCount &&
				max(found.inside, found.outside) > minChangeFactor*min(found.inside, found.outside)
		})
		if change.end == 0 {
			break
		}
		loads, level.hasRisen, isCut = loads[:change.end], change.inside > change.outside, true
	}
	// Pauses absorb one burst. The backlog of repeated ones never drains without the servers for them.
	var sum, largestExcess float64
	for _, found := range bursts {
		if found.start < len(loads) {
			sum, largestExcess, level.hasBurst = sum+found.excess, max(largestExcess, found.excess), true
		}
	}
	for _, load := range loads {
		sum += load
	}
	level.sustained = (sum - largestExcess) / float64(len(loads))
	return level
}

// flattenBurst lowers the periods of peak, and its partial ones on both sides, to the mean of the others.
func flattenBurst(loads []float64, peak contrast) (excess float64) {
	for index := max(0, peak.start-1); index < min(len(loads), peak.end+1); index++ {
		excess, loads[index] = excess+loads[index]-peak.outside, peak.outside
	}
	return excess
}
