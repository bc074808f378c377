package training

import (
	"cmp"
	"math"
	"slices"
)

// valuePair is a prediction and the value that it predicts.
type valuePair struct {
	predicted, actual float64
}

// concordance counts over all unordered pairs of rows.
type concordance struct {
	// netConcordantCount is the concordant pairs less the discordant ones.
	netConcordantCount float64
	// These count the pairs that are not tied in the predicted and in the actual value.
	distinctPredictedCount, distinctActualCount float64
}

// countConcordance reorders pairs. It takes O(n log n) time, with a Fenwick tree over the actual values' ranks.
func countConcordance(pairs []valuePair) concordance {
	slices.SortFunc(pairs, func(left, right valuePair) int { return cmp.Compare(left.predicted, right.predicted) })
	actuals := make([]float64, len(pairs))
	for index, pair := range pairs {
		actuals[index] = pair.actual
	}
	slices.Sort(actuals)
	var result concordance
	ranks, tree := make([]int, len(pairs)), make(fenwickTree, len(pairs)+1)
	lowerCount := 0 // The tree holds pairs[:lowerCount], whose predictions are lower than the current one.
	for index, pair := range pairs {
		for ; pairs[lowerCount].predicted < pair.predicted; lowerCount++ {
			tree.insertRank(ranks[lowerCount])
		}
		ranks[index], _ = slices.BinarySearch(actuals, pair.actual)
		result.netConcordantCount += float64(tree.countBelow(ranks[index]) - (lowerCount - tree.countBelow(ranks[index]+1)))
		result.distinctPredictedCount += float64(lowerCount)
		result.distinctActualCount += float64(ranks[index])
	}
	return result
}

// computeTauB returns Kendall's tau-b, or NaN if either value is constant.
func (c concordance) computeTauB() float64 {
	return c.netConcordantCount / math.Sqrt(c.distinctPredictedCount*c.distinctActualCount)
}

// computeAUC returns the area under the ROC curve for binary actual values, or NaN if they are constant.
func (c concordance) computeAUC() float64 {
	return (1 + c.netConcordantCount/c.distinctActualCount) / 2
}

type fenwickTree []int

func (t fenwickTree) insertRank(rank int) {
	for index := rank + 1; index < len(t); index += index & -index {
		t[index]++
	}
}

func (t fenwickTree) countBelow(rank int) int {
	count := 0
	for index := rank; index > 0; index -= index & -index {
		count += t[index]
	}
	return count
}
