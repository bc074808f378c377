package latency

// contentionSampleWindow is long, because a full pool shows few different loads.
const contentionSampleWindow = 100_000

// Contention learns how much the streams of one server slow each other. It is a linear regression of a stream's token
// rate on the server's number of streams, and on the share of the time in which the server has a prefill.
type Contention struct {
	sampleCount int
	// mean and covariance are indexed by the three variables, in the order of AddSample's parameters.
	mean       [3]float64
	covariance [3][3]float64
}

// AddSample records the tokens per second of one stream during a period.
func (contention *Contention) AddSample(streamCount, prefillShare, tokenRate float64) {
	contention.sampleCount = min(contention.sampleCount+1, contentionSampleWindow)
	weight := 1 / float64(contention.sampleCount)
	deviations := [3]float64{streamCount - contention.mean[0], prefillShare - contention.mean[1], tokenRate - contention.mean[2]}
	for row, deviation := range deviations {
		contention.mean[row] += weight * deviation
		for column, other := range deviations {
			contention.covariance[row][column] = (1 - weight) * (contention.covariance[row][column] + weight*deviation*other)
		}
	}
}

// EstimateRates returns the token rate of a stream on an otherwise idle server, and the part of that which each
// further stream costs, with its share of the prefills. Both are 0 without a sample.
func (contention *Contention) EstimateRates() (idleRate, lossPerStream float64) {
	if contention.sampleCount == 0 {
		return 0, 0
	}
	// These priors draw both slopes to 0, like 100 samples that show no effect.
	priorWeight, mean, covariance := 100/float64(contention.sampleCount), &contention.mean, &contention.covariance
	streamVariance, prefillVariance := covariance[0][0]+priorWeight, covariance[1][1]+priorWeight/100
	determinant := streamVariance*prefillVariance - covariance[0][1]*covariance[0][1]
	streamSlope := (covariance[0][2]*prefillVariance - covariance[1][2]*covariance[0][1]) / determinant
	prefillSlope := (covariance[1][2]*streamVariance - covariance[0][2]*covariance[0][1]) / determinant
	lossPerStream = max(0, -streamSlope) + max(0, -prefillSlope)*mean[1]/max(1, mean[0])
	return mean[2] + lossPerStream*mean[0], lossPerStream
}
