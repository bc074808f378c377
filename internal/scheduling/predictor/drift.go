package predictor

const (
	// driftWindow is the approximate number of observations over which residuals are averaged.
	driftWindow = 32
	// driftThreshold is the ratio of the squared mean residual to its expected value from which the model counts as miscalibrated.
	driftThreshold = 2.5
	// maxLearningGain multiplies the learning rates after drift. It decays toward 1 over about gainWindow observations.
	maxLearningGain = 4
	gainWindow      = 300
)

// driftDetector raises the learning rates while predictions are biased. Rates that stay high would calibrate
// as quickly, but add noise on steady traffic. Its state is not saved, because it recovers within driftWindow observations.
type driftDetector struct {
	meanResiduals intervalVector
	// meanSquaredResidual is summed over the intervals.
	meanSquaredResidual float32
	extraGain           float32
}

// updateGain adds one observation's residuals, and returns the factor for its learning rates.
func (d *driftDetector) updateGain(residuals *intervalVector) float32 {
	var squaredResidual, squaredBias float32
	for interval, residual := range residuals {
		d.meanResiduals[interval] += (residual - d.meanResiduals[interval]) / driftWindow
		squaredBias += d.meanResiduals[interval] * d.meanResiduals[interval]
		squaredResidual += residual * residual
	}
	d.meanSquaredResidual += (squaredResidual - d.meanSquaredResidual) / driftWindow
	d.extraGain -= d.extraGain / gainWindow
	// An exponential average of unbiased residuals has 1/(2*driftWindow) of their variance.
	if squaredBias > driftThreshold*d.meanSquaredResidual/(2*driftWindow) {
		d.extraGain = maxLearningGain - 1
	}
	return 1 + d.extraGain
}
