package scheduler

import "lengthwise/internal/scheduling/predictor"

const (
	// sampleWindow is the approximate number of recent jobs that a learned probability or mean covers.
	sampleWindow = 1000
	// priorWeight is the number of samples that weigh as much as a prior.
	priorWeight = 1
)

// sampleMean is the mean of its first sampleWindow samples, and an exponentially weighted mean afterwards.
type sampleMean struct{ value, sampleCount float64 }

func (mean *sampleMean) addSample(sample float64) {
	mean.sampleCount = min(mean.sampleCount+1, sampleWindow)
	mean.value += (sample - mean.value) / mean.sampleCount
}

// computePosterior returns the mean with prior as priorWeight more samples.
func (mean *sampleMean) computePosterior(prior float64) float64 {
	return (mean.sampleCount*mean.value + priorWeight*prior) / (mean.sampleCount + priorWeight)
}

// predictionClass groups similar predictions.
type predictionClass struct{ medianBucket, meanBucket int }

func classifyPrediction(distribution *predictor.Distribution) predictionClass {
	return predictionClass{findBucket(int(distribution.ComputeMedian())), findBucket(int(distribution.ComputeMean()))}
}

// lifeTable holds the observed hazards of a set of jobs. Running jobs contribute
// the buckets that they have passed, so long replies count before they finish.
type lifeTable [predictor.ThresholdCount]sampleMean

func (table *lifeTable) recordProgress(fromTokenCount, toTokenCount int) {
	for index := findBucket(fromTokenCount); index < len(table) && predictor.Thresholds[index] < toTokenCount; index++ {
		table[index].addSample(0)
	}
}

func (table *lifeTable) recordEnd(tokenCount int) {
	if index := findBucket(tokenCount); index < len(table) {
		table[index].addSample(1)
	}
}

// calibratePrediction returns the observed hazards of the job's class, with its prediction as the prior. A class has
// few replies that outlast the first quantum, so in those buckets the observations of the whole cell correct the prior first.
func (scheduler *Scheduler) calibratePrediction(job *jobRecord) (calibrated hazards) {
	previousSurvival := float32(1)
	for index, survival := range job.Distribution {
		// A reply that outlives its prediction has no known scale: its survival falls with the inverse of its length.
		lower, upper := getBucketBounds(index)
		hazard := 1 - float64(lower)/float64(upper)
		if previousSurvival > 0 && survival >= 0 && survival <= min(1, previousSurvival) {
			hazard = float64(1 - survival/previousSurvival)
		}
		if !scheduler.options.DisableCalibration {
			if upper > scheduler.options.QuantumTokenCount {
				hazard = scheduler.cellLifeTable[index].computePosterior(hazard)
			}
			hazard = job.lifeTable[index].computePosterior(hazard)
		}
		calibrated[index], previousSurvival = hazard, survival
	}
	return calibrated
}
