package report

import (
	"math"
	"time"
)

const (
	// HeadTokenCount is the number of first tokens of a reply, whose chunks must follow each other more closely.
	HeadTokenCount = 256

	gapBucketWidth = 10 * time.Millisecond
	// maxGapBucket counts every gap above one second.
	maxGapBucket = 100
)

// GapHistogram counts the times between two chunks of a stream. Element i counts those up to (i+1) times 10 ms.
type GapHistogram []uint32

// AddGap returns the histogram with gap counted. gap must be positive.
func (histogram GapHistogram) AddGap(gap time.Duration) GapHistogram {
	index := min(int((gap-1)/gapBucketWidth), maxGapBucket)
	for len(histogram) <= index {
		histogram = append(histogram, 0)
	}
	histogram[index]++
	return histogram
}

// GapFigures summarizes the times between two chunks.
type GapFigures struct {
	Count int `json:"count"`
	// P50 and P99 are in seconds, rounded up to 10 ms. They are infinite above one second.
	P50 Figure `json:"p50"`
	P99 Figure `json:"p99"`
}

// gapTotals is the sum of many histograms.
type gapTotals [maxGapBucket + 1]int

func (totals *gapTotals) addHistogram(histogram GapHistogram) {
	for index, count := range histogram {
		totals[min(index, maxGapBucket)] += int(count)
	}
}

func (totals *gapTotals) buildFigures() (figures GapFigures) {
	for _, count := range totals {
		figures.Count += count
	}
	if figures.Count > 0 {
		figures.P50, figures.P99 = totals.findRank((figures.Count+1)/2), totals.findRank((figures.Count*99+99)/100)
	}
	return figures
}

func (totals *gapTotals) findRank(rank int) Figure {
	for index, count := range totals[:maxGapBucket] {
		if rank -= count; rank <= 0 {
			return Figure((time.Duration(index+1) * gapBucketWidth).Seconds())
		}
	}
	return Figure(math.Inf(1))
}

func (figures GapFigures) String() string {
	if figures.Count == 0 {
		return "not measured"
	}
	return "p50 " + UnitSeconds.Format(figures.P50) + ", p99 " + UnitSeconds.Format(figures.P99)
}
