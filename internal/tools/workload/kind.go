package workload

import (
	"fmt"
	"math/rand/v2"
)

// Kind is the form of a reply. It is independent of the reply's length.
type Kind uint8

// The reply kinds.
const (
	// KindText is plain content.
	KindText Kind = iota
	// KindReasoning is reasoning followed by content.
	KindReasoning
	// KindToolCall ends in one tool call. Any tokens before the call are either all reasoning or all content.
	KindToolCall
	// KindSchema is one JSON object under a response_format.
	KindSchema
	// KindCount is the number of kinds.
	KindCount
)

func (kind Kind) String() string {
	return [KindCount]string{"text", "reasoning", "tool", "schema"}[kind]
}

// KindShares holds the share of the replies of each kind. The remainder is KindText.
type KindShares struct{ Reasoning, ToolCall, Schema float64 }

// GetMixedKindShares returns the default shares of the Mixed workload.
func GetMixedKindShares() KindShares { return KindShares{Reasoning: 0.5, ToolCall: 0.2, Schema: 0.1} }

const (
	minReasoningFraction = 0.5
	maxReasoningFraction = 0.9
)

func (shares KindShares) validate() error {
	const roundingError = 1e-9
	total := shares.Reasoning + shares.ToolCall + shares.Schema
	if isValid := min(shares.Reasoning, shares.ToolCall, shares.Schema) >= 0 && total <= 1+roundingError; !isValid {
		return fmt.Errorf("reasoning share=%g, tool share=%g and schema share=%g, expected at least 0 each and at most 1 in total",
			shares.Reasoning, shares.ToolCall, shares.Schema)
	}
	return nil
}

// drawKind sets the arrival's kind and divides its OutputTokenCount among the parts of the reply.
func (shares KindShares) drawKind(random *rand.Rand, arrival *Arrival) {
	switch value := random.Float64(); {
	case value < shares.Reasoning:
		arrival.drawReasoning(random)
	case value < shares.Reasoning+shares.ToolCall:
		arrival.Kind = KindToolCall
		arrival.CallTokenCount = min(arrival.OutputTokenCount, drawInteger(random, minShortTokenCount, maxShortTokenCount))
		arrival.ReasoningTokenCount = random.IntN(2) * (arrival.OutputTokenCount - arrival.CallTokenCount)
	case value < shares.Reasoning+shares.ToolCall+shares.Schema:
		arrival.Kind = KindSchema
	}
}

// drawReasoning makes the first part of the reply reasoning.
func (arrival *Arrival) drawReasoning(random *rand.Rand) {
	fraction := minReasoningFraction + random.Float64()*(maxReasoningFraction-minReasoningFraction)
	arrival.Kind, arrival.ReasoningTokenCount = KindReasoning, int(fraction*float64(arrival.OutputTokenCount))
}
