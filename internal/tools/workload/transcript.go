package workload

import (
	"math/rand/v2"
	"slices"
	"strconv"

	"lengthwise/internal/scheduling/predictor"
)

const (
	bytesPerToken       = 4
	transcriptTurnCount = 1 << 15
)

// Turn is one earlier exchange of a conversation.
type Turn struct{ User, Assistant string }

// transcript is one long sequence of turns. Each request's history is a range of it, so an arrival allocates nothing.
type transcript struct {
	turns            []Turn
	replyTokenCounts []int
	// byteOffsets[i] is the size of turns[:i].
	byteOffsets []int
}

type turnRange struct{ start, end int32 }

func buildTranscript(corpus *Corpus, random *rand.Rand) transcript {
	result := transcript{
		turns:            make([]Turn, transcriptTurnCount),
		replyTokenCounts: make([]int, transcriptTurnCount),
		byteOffsets:      make([]int, transcriptTurnCount+1),
	}
	for index := range result.turns {
		// A corpus holds no replies, so a second prompt supplies the assistant's text.
		turn := Turn{User: drawElement(random, corpus.short), Assistant: drawElement(random, corpus.medium)}
		result.turns[index] = turn
		result.replyTokenCounts[index] = estimateTokenCount(len(turn.Assistant))
		result.byteOffsets[index+1] = result.byteOffsets[index] + len(turn.User) + len(turn.Assistant)
	}
	return result
}

// selectTurns returns the longest range from a random start that has at most byteCount bytes.
func (transcript *transcript) selectTurns(random *rand.Rand, byteCount int) turnRange {
	start := random.IntN(transcriptTurnCount / 2)
	offsets := transcript.byteOffsets[start:]
	fittingOffsetCount, _ := slices.BinarySearch(offsets, offsets[0]+max(0, byteCount)+1)
	return turnRange{start: int32(start), end: int32(start + fittingOffsetCount - 1)}
}

func (transcript *transcript) getTurns(turns turnRange) []Turn {
	return slices.Clip(transcript.turns[turns.start:turns.end])
}

func (transcript *transcript) countBytes(turns turnRange) int {
	return transcript.byteOffsets[turns.end] - transcript.byteOffsets[turns.start]
}

func estimateTokenCount(byteCount int) int { return (byteCount + bytesPerToken - 1) / bytesPerToken }

// GetUserName returns the value of the request's user field.
func (arrival Arrival) GetUserName() string { return "user-" + strconv.Itoa(arrival.UserIndex) }

// GetHistory returns the turns that precede arrival.Prompt, oldest first. The caller must not modify them.
func (generator *Generator) GetHistory(arrival Arrival) []Turn {
	turns := generator.transcript.getTurns(arrival.history)
	if arrival.conversation != nil {
		return generator.conversationSet.buildHistory(arrival.conversation, turns)
	}
	return turns
}

// BuildPredictorInput returns what a gateway's predictor reads of arrival, without allocating.
func (generator *Generator) BuildPredictorInput(arrival Arrival) predictor.Input {
	replyTokenCounts := generator.transcript.replyTokenCounts[arrival.history.start:arrival.history.end]
	if arrival.dialogue != nil {
		replyTokenCounts = arrival.dialogue.replyTokenCounts[:arrival.TurnIndex]
	}
	return predictor.Input{
		Prompt:                   arrival.Prompt,
		PromptTokenCount:         arrival.InputTokenCount,
		PreviousReplyTokenCounts: slices.Clip(replyTokenCounts),
		UserKey:                  uint64(arrival.UserIndex+1) * 0x9e3779b97f4a7c15,
	}
}
