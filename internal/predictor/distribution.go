package predictor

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
