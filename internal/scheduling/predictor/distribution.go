package predictor

import "slices"

// ThresholdCount is the number of reply lengths at which a Distribution is sampled.
const ThresholdCount = 22

// Thresholds lists, in increasing order, the token counts at which a Distribution is sampled.
var Thresholds = [ThresholdCount]int{
	16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512, 768,
	1024, 1536, 2048, 3072, 4096, 6144, 8192, 12288, 16384, 32768,
}

// Distribution is a survival function of reply length: element i is the
// probability that the reply has more than Thresholds[i] tokens. It is non-increasing.
type Distribution [ThresholdCount]float32

// maxTokenCount is where the interpolated survival function reaches zero.
const maxTokenCount = 65536

// segment is the linear piece of a survival function between two neighboring thresholds.
type segment struct {
	startTokens, endTokens     float64
	startSurvival, endSurvival float64
}

// getSegment returns the piece that ends at Thresholds[index], or at maxTokenCount for index ThresholdCount.
func (d *Distribution) getSegment(index int) segment {
	piece := segment{endTokens: maxTokenCount, startSurvival: 1}
	if index > 0 {
		piece.startTokens, piece.startSurvival = float64(Thresholds[index-1]), float64(d[index-1])
	}
	if index < ThresholdCount {
		piece.endTokens, piece.endSurvival = float64(Thresholds[index]), float64(d[index])
	}
	return piece
}

// findInterval returns the index of the first threshold that is at least tokenCount, or ThresholdCount.
func findInterval(tokenCount int) int {
	index, _ := slices.BinarySearch(Thresholds[:], tokenCount)
	return index
}

// ComputeSurvival returns the probability that the reply has more than tokenCount tokens,
// interpolating linearly between thresholds.
func (d Distribution) ComputeSurvival(tokenCount int) float64 {
	tokenCount = min(max(tokenCount, 0), maxTokenCount)
	piece := d.getSegment(findInterval(tokenCount))
	fraction := (float64(tokenCount) - piece.startTokens) / (piece.endTokens - piece.startTokens)
	return piece.startSurvival + fraction*(piece.endSurvival-piece.startSurvival)
}

// ComputeQuantile returns the token count that the reply stays within with the given probability.
func (d Distribution) ComputeQuantile(probability float64) float64 {
	survival := 1 - min(max(probability, 0), 1)
	for index := range ThresholdCount + 1 {
		if piece := d.getSegment(index); piece.endSurvival <= survival && piece.endSurvival < piece.startSurvival {
			fraction := (piece.startSurvival - survival) / (piece.startSurvival - piece.endSurvival)
			return piece.startTokens + fraction*(piece.endTokens-piece.startTokens)
		}
	}
	return maxTokenCount
}

// ComputeMedian returns the median reply length in tokens.
func (d Distribution) ComputeMedian() float64 {
	return d.ComputeQuantile(0.5)
}

// ComputeMean returns the expected reply length in tokens.
func (d Distribution) ComputeMean() float64 {
	mean := 0.0
	for index := range ThresholdCount + 1 {
		piece := d.getSegment(index)
		mean += (piece.endTokens - piece.startTokens) * (piece.startSurvival + piece.endSurvival) / 2
	}
	return mean
}

// ComputeMeanBeyond returns the expected length of a reply that has reached tokenCount tokens, and at least tokenCount.
func (d Distribution) ComputeMeanBeyond(tokenCount int) float64 {
	start, survival, area := float64(tokenCount), d.ComputeSurvival(tokenCount), 0.0
	if survival <= 0 {
		return start
	}
	for index := findInterval(tokenCount); index <= ThresholdCount; index++ {
		piece := d.getSegment(index)
		area += (piece.endTokens - max(start, piece.startTokens)) * (min(survival, piece.startSurvival) + piece.endSurvival) / 2
	}
	return start + area/survival
}
