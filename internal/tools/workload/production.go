package workload

import (
	"math"
	"math/rand/v2"
)

// The mix of Production. journal/production-workload.md has the published figures that it follows.
const (
	productionReportShare      = 0.02
	productionBurstReportShare = 0.22
	// The burst's reports replace short chat replies, so these two shares are constant.
	productionReasoningShare = 0.10
	productionAgentShare     = 0.08

	maxProductionTokenCount = 32_768
)

// lengthDistribution is a log-normal distribution of reply lengths, cut at maxProductionTokenCount.
type lengthDistribution struct{ median, logDeviation float64 }

var (
	// reasoningLengths has a p99 of 12,600 tokens.
	reasoningLengths = lengthDistribution{median: 792, logDeviation: 1.19}
	// agentLengths has a mean of about 527 tokens.
	agentLengths = lengthDistribution{median: 175, logDeviation: 1.49}
)

func (distribution lengthDistribution) drawTokenCount(random *rand.Rand) int {
	tokenCount := distribution.median * math.Exp(distribution.logDeviation*random.NormFloat64())
	return int(math.Round(min(max(1, tokenCount), maxProductionTokenCount)))
}

// buildAgentShape returns conversations whose prompts have a median of 57,000 tokens and at most 200,000, of which 85%
// repeat the previous request.
func buildAgentShape(totalArrivalRate float64) conversationShape {
	return conversationShape{
		arrivalRate: totalArrivalRate * productionAgentShare, meanPromptByteCount: 65_000 * bytesPerToken,
		requestCount: 12, sizeSpread: 0.6,
	}
}

// drawProductionClass turns some of the short chat requests into reasoning requests and agent turns. Their prompts are
// independent of their replies' lengths.
func (generator *Generator) drawProductionClass(arrival *Arrival) {
	if arrival.OutputTokenCount >= minReportTokenCount {
		return
	}
	random := generator.optionRandom
	switch value := random.Float64() * (1 - generator.phases[arrival.Phase].reportShare); {
	case value < productionReasoningShare:
		arrival.OutputTokenCount = reasoningLengths.drawTokenCount(random)
		arrival.drawReasoning(random)
	case value < productionReasoningShare+productionAgentShare:
		arrival.OutputTokenCount = agentLengths.drawTokenCount(random)
		generator.continueConversation(arrival)
	}
}
