package predictor

import "github.com/cespare/xxhash/v2"

// A numeric context feature is a score, interpolated between knots at the integers.
// The last knot is the score of maxTokenCount.
const knotCount = 13

// The numeric context features. Each owns knotCount rows of the context weights.
const (
	contextScore = iota
	contextStatedSize
	contextTokenLimit
	contextPromptSize
	contextLastReply
	contextRecentReplies
	contextNewUser
	contextKnownUser
	numericContextCount
)

const (
	biasRow              = numericContextCount * knotCount
	firstSystemPromptRow = biasRow + 1
	systemPromptRowCount = 1024
	contextRowCount      = firstSystemPromptRow + systemPromptRowCount
)

// weightedRow is an active row of a weight table and its input value.
type weightedRow struct {
	row   uint32
	value float32
}

// contextFeatures holds the inputs of the hazard model other than n-grams.
type contextFeatures struct {
	buffer [2*numericContextCount + 2]weightedRow
	count  int
}

// features holds everything that the hazard model reads about a request.
type features struct {
	text    textFeatures
	score   float32
	context contextFeatures
}

func (f *contextFeatures) extractFromInput(input *Input, score, statedTokenCount float32, user userHistory) {
	f.addRow(biasRow, 1)
	f.addNumeric(contextScore, score)
	f.addTokenCount(contextStatedSize, int(statedTokenCount))
	f.addTokenCount(contextTokenLimit, input.MaxTokenCount)
	f.addTokenCount(contextPromptSize, input.PromptTokenCount)
	if replies := input.getRecentReplies(); len(replies) > 0 {
		var scoreSum float32
		for _, tokenCount := range replies {
			scoreSum += convertToScore(float32(tokenCount))
		}
		f.addNumeric(contextRecentReplies, scoreSum/float32(len(replies)))
		f.addTokenCount(contextLastReply, replies[len(replies)-1])
	}
	if user.replyCount >= knownUserReplyCount {
		f.addNumeric(contextKnownUser, user.meanScore)
	} else if user.replyCount > 0 {
		f.addNumeric(contextNewUser, user.meanScore)
	}
	if input.SystemPrompt != "" {
		f.addRow(firstSystemPromptRow+uint32(xxhash.Sum64String(input.getSystemPromptHead())%systemPromptRowCount), 1)
	}
}

// addTokenCount adds nothing for a count of 0, which means that the value is absent.
func (f *contextFeatures) addTokenCount(feature uint32, tokenCount int) {
	if tokenCount > 0 {
		f.addNumeric(feature, convertToScore(float32(tokenCount)))
	}
}

func (f *contextFeatures) addNumeric(feature uint32, score float32) {
	position := min(max(score, 0), knotCount-1)
	knot := min(uint32(position), knotCount-2)
	fraction := position - float32(knot)
	f.addRow(feature*knotCount+knot, 1-fraction)
	f.addRow(feature*knotCount+knot+1, fraction)
}

func (f *contextFeatures) addRow(row uint32, value float32) {
	f.buffer[f.count] = weightedRow{row, value}
	f.count++
}

func (f *contextFeatures) getRows() []weightedRow {
	return f.buffer[:f.count]
}
