package telemetry

import (
	"maps"
	"math"
	"slices"
	"time"
)

// bucketsPerOctave bounds the relative error of a quantile at 2.2%.
const bucketsPerOctave = 16

// Histogram counts durations by logarithmic bucket index. Histograms of different replicas merge exactly.
type Histogram map[int]uint64

// Quantiles summarizes a Histogram. All fields are zero for an empty one.
type Quantiles struct {
	Count uint64  `json:"count"`
	P25   float64 `json:"-"`
	P50   float64 `json:"p50_ms"`
	P90   float64 `json:"p90_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

func (histogram *Histogram) addCount(index int, count uint64) {
	if *histogram == nil {
		*histogram = Histogram{}
	}
	(*histogram)[index] += count
}

func (histogram *Histogram) recordDuration(duration time.Duration) {
	microseconds := float64(max(duration.Microseconds(), 1))
	histogram.addCount(int(math.Round(bucketsPerOctave*math.Log2(microseconds))), 1)
}

func (histogram *Histogram) mergeCounts(other Histogram) {
	for index, count := range other {
		histogram.addCount(index, count)
	}
}

// ComputeQuantiles returns the nearest-rank quantiles.
func (histogram Histogram) ComputeQuantiles() Quantiles {
	var totalCount uint64
	for _, count := range histogram {
		totalCount += count
	}
	indexes := slices.Sorted(maps.Keys(histogram))
	findQuantile := func(probability float64) float64 {
		var cumulativeCount uint64
		for _, index := range indexes {
			if cumulativeCount += histogram[index]; float64(cumulativeCount) >= probability*float64(totalCount) {
				return convertBucketToMilliseconds(index)
			}
		}
		return 0
	}
	return Quantiles{
		Count: totalCount, P25: findQuantile(0.25), P50: findQuantile(0.5), P90: findQuantile(0.9), P99: findQuantile(0.99), Max: findQuantile(1),
	}
}

func convertBucketToMilliseconds(index int) float64 {
	if index == 0 {
		return 0
	}
	return math.Round(math.Exp2(float64(index)/bucketsPerOctave)) / 1000
}
