package workload

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	maxConversationRequestCount = 16
	// meanRequestInterval is the mean time between two requests of one conversation.
	meanRequestInterval = 20 * time.Second
	// MaxMeanPromptByteCount bounds Options.MeanPromptByteCount.
	MaxMeanPromptByteCount = 16 << 20

	documentSourceByteCount = 4 << 20
	documentPieceByteCount  = 128
)

// conversation is a sequence of requests of one user, each of which starts with all messages of the previous one.
// A request adds two turns: a document, and the prompt. The assistant's messages are those of the transcript.
type conversation struct {
	seed              uint64
	userIndex         int
	firstTurnIndex    int32
	documentByteCount int
	// prompts[i] is the prompt of request i. An element is written once, before its arrival is returned.
	prompts      [maxConversationRequestCount]string
	requestCount int
	// inputTokenCount is the size of the last request that was returned.
	inputTokenCount int
}

// conversationShape describes the conversations of an open-loop workload.
type conversationShape struct {
	// arrivalRate is the number of requests a second that belong to a conversation.
	arrivalRate         float64
	meanPromptByteCount int
	// requestCount is the number of requests in one conversation, up to maxConversationRequestCount.
	requestCount int
	// sizeSpread is the largest relative deviation of a conversation's documents from their mean size.
	sizeSpread float64
}

// conversationSet holds the open conversations of a workload.
type conversationSet struct {
	shape         conversationShape
	conversations []*conversation
	// documentSource is text of the corpus's words in random order. Documents consist of random
	// pieces of it, so two documents share no long substring and compress no better than prose.
	documentSource string
}

func newConversationSet(corpus *Corpus, shape conversationShape, random *rand.Rand) *conversationSet {
	var words []string
	for range 4096 {
		words = append(words, strings.Fields(drawElement(random, corpus.medium))...)
	}
	words = append(words, "text") // A corpus may consist of whitespace.
	var source strings.Builder
	for source.Len() < documentSourceByteCount {
		// Pieces are cut at any byte, so the source is ASCII.
		source.WriteString(strings.Map(replaceNonASCII, drawElement(random, words)) + " ")
	}
	return &conversationSet{
		shape:          shape,
		conversations:  make([]*conversation, max(1, int(shape.arrivalRate*meanRequestInterval.Seconds()))),
		documentSource: source.String(),
	}
}

func replaceNonASCII(character rune) rune {
	if character > '~' {
		return 'a' + character%26
	}
	return character
}

// continueConversation makes the arrival the next request of a random conversation.
func (generator *Generator) continueConversation(arrival *Arrival) {
	random, conversations := generator.optionRandom, generator.conversationSet.conversations
	index, requestCount := random.IntN(len(conversations)), generator.conversationSet.shape.requestCount
	if previous := conversations[index]; previous == nil || previous.requestCount == requestCount {
		conversations[index] = generator.startConversation(arrival.UserIndex)
		if previous == nil {
			// The first conversations are already in progress, so the mean size holds from the start of the run.
			for range random.IntN(requestCount) {
				conversations[index].appendPrompt(drawElement(random, generator.options.Corpus.short))
			}
		}
	}
	current := conversations[index]
	current.appendPrompt(arrival.Prompt)
	arrival.conversation, arrival.UserIndex, arrival.Prefix.Key = current, current.userIndex, current.seed
	arrival.history = turnRange{current.firstTurnIndex, current.firstTurnIndex + int32(2*current.requestCount-1)}
	byteCount := current.requestCount * current.documentByteCount
	for _, prompt := range current.prompts[:current.requestCount] {
		byteCount += len(prompt)
	}
	for _, turn := range generator.transcript.getTurns(arrival.history) {
		byteCount += len(turn.Assistant)
	}
	arrival.InputTokenCount, arrival.ReusableTokenCount = estimateTokenCount(byteCount), current.inputTokenCount
	current.inputTokenCount = arrival.InputTokenCount
}

func (generator *Generator) startConversation(userIndex int) *conversation {
	random, shape := generator.optionRandom, &generator.conversationSet.shape
	meanRequestCount := float64(shape.requestCount+1) / 2
	// Besides its document, a request adds about one prompt and two assistant messages.
	meanTurnByteCount := float64(generator.transcript.byteOffsets[transcriptTurnCount]) / transcriptTurnCount
	meanDocumentByteCount := float64(shape.meanPromptByteCount)/meanRequestCount - 1.5*meanTurnByteCount
	return &conversation{
		seed: random.Uint64(), userIndex: userIndex, firstTurnIndex: random.Int32N(transcriptTurnCount / 2),
		documentByteCount: max(1, int(meanDocumentByteCount*(1-shape.sizeSpread+2*shape.sizeSpread*random.Float64()))),
	}
}

func (current *conversation) appendPrompt(prompt string) {
	current.prompts[current.requestCount] = prompt
	current.requestCount++
}

// buildHistory returns a copy of transcriptTurns with the conversation's documents and prompts as the user's messages.
func (set *conversationSet) buildHistory(current *conversation, transcriptTurns []Turn) []Turn {
	turns, random := slices.Clone(transcriptTurns), rand.New(rand.NewPCG(current.seed, 0))
	for index := range turns {
		if index%2 == 0 {
			turns[index].User = set.buildDocument(random, current.documentByteCount)
		} else {
			turns[index].User = current.prompts[index/2]
		}
	}
	return turns
}

func (set *conversationSet) buildDocument(random *rand.Rand, byteCount int) string {
	var document strings.Builder
	document.Grow(byteCount)
	for document.Len() < byteCount {
		offset := random.IntN(documentSourceByteCount - documentPieceByteCount)
		document.WriteString(set.documentSource[offset : offset+min(documentPieceByteCount, byteCount-document.Len())])
	}
	return document.String()
}
