package predictor

const (
	embeddingRowCount = 1 << 16
	hiddenUnitCount   = 16
)

// scoreOffset keeps differences among very short replies from dominating the score.
const scoreOffset = 16

// convertToScore maps a token count to the network's logarithmic output scale, on which 0 tokens is 0.
func convertToScore(tokenCount float32) float32 {
	return computeLog2(1 + max(tokenCount, 0)/scoreOffset)
}

type hiddenVector [hiddenUnitCount]float32

// network maps text features to a score through one hidden layer of rectified linear units.
// Its fields are exported for encoding/binary.
type network struct {
	// Embeddings holds each feature's contribution to the hidden layer, in units of EmbeddingScale.
	Embeddings     [embeddingRowCount][hiddenUnitCount]int8
	EmbeddingScale float32
	Output         outputLayer
}

type outputLayer struct {
	HiddenBiases hiddenVector
	Weights      hiddenVector
	Bias         float32
}

func (n *network) computeScore(text *textFeatures) float32 {
	var sums [groupCount][hiddenUnitCount]int32
	for _, feature := range text.buffer[:text.count] {
		sum := &sums[feature.group]
		for unit, weight := range &n.Embeddings[feature.hash%embeddingRowCount] {
			sum[unit] += int32(weight)
		}
	}
	hidden := n.Output.HiddenBiases
	for group, value := range text.computeGroupValues() {
		for unit, sum := range &sums[group] {
			hidden[unit] += float32(sum) * value * n.EmbeddingScale
		}
	}
	return anchorScore(n.Output.computeScore(&hidden), text.statedTokenCount)
}

// A stated size of at least minAnchorTokenCount moves the score by anchorWeight of the distance to
// that size. This extends to sizes and languages that the training data lacks.
const (
	minAnchorTokenCount = 100
	anchorWeight        = 0.85
)

func (o *outputLayer) computeScore(hidden *hiddenVector) float32 {
	score := o.Bias
	for unit, activation := range hidden {
		score += max(activation, 0) * o.Weights[unit]
	}
	return score
}

// anchorScore applies a stated size to the network's output. The network is trained without it.
func anchorScore(score, statedTokenCount float32) float32 {
	if statedTokenCount < minAnchorTokenCount {
		return score
	}
	score = max(score, convertToScore(minAnchorTokenCount)) // The network can extrapolate to 0 on unfamiliar prompts.
	return score + anchorWeight*(convertToScore(statedTokenCount)-score)
}
