package predictor

import (
	"math"
	"strings"
)

// featureGroup is a set of features that are normalized together, so that a long payload does not
// outweigh the instruction.
type featureGroup uint8

const (
	// groupInstruction holds n-grams of the first paragraph.
	groupInstruction featureGroup = iota
	// groupPayload holds n-grams of the rest of the prompt.
	groupPayload
	// groupShape holds sizes and counts.
	groupShape
	groupCount
)

const (
	maxNGramCount   = 640
	maxFeatureCount = maxNGramCount + 192
)

// The input values of the groups. The two n-gram groups are divided by a power of their size.
const (
	instructionValue = 0.43
	payloadValue     = 0.25
	shapeValue       = 0.2
)

type textFeature struct {
	hash  uint32
	group featureGroup
}

// textFeatures holds the hashed features of a prompt.
type textFeatures struct {
	// buffer holds nGramCount n-grams, and then the shape features.
	buffer       [maxFeatureCount]textFeature
	count        int
	nGramCount   int
	countByGroup [groupCount]int
	// seen is a bit set of the features' low hash bits.
	seen [512]uint64
	// statedTokenCount is the reply size that the prompt asks for, or 0.
	statedTokenCount float32
}

// textScanner carries the state of feature extraction across the parts of a prompt.
type textScanner struct {
	sizes                sizeParser
	group                featureGroup
	previousStemHash     uint32
	tokenCount           int
	instructionByteCount int
	counts               [groupShape]punctuationCounts
}

type punctuationCounts struct {
	sentences, questions, commas, lines, numbers float32
}

func (f *textFeatures) extractFromInput(input *Input) {
	head, tail := input.splitPrompt()
	byteCount := len(input.Prompt) + input.omittedByteCount
	scanner := textScanner{instructionByteCount: byteCount}
	scanner.scanText(f, strings.TrimLeft(strings.TrimPrefix(head, "\ufeff"), " \t\r\n"), maxNGramCount-len(tail)/2)
	scanner.scanText(f, tail, maxNGramCount)
	f.nGramCount = f.count
	f.statedTokenCount = scanner.sizes.exactTokenCount
	instruction, payload := &scanner.counts[groupInstruction], &scanner.counts[groupPayload]
	for index, quantity := range [...]float32{
		float32(byteCount-scanner.instructionByteCount) / 16, float32(scanner.instructionByteCount) / 32,
		scanner.sizes.exactTokenCount / 16, scanner.sizes.looseTokenCount / 16,
		instruction.sentences, instruction.questions, instruction.commas, instruction.lines, instruction.numbers,
		payload.sentences, payload.questions, payload.commas, payload.lines, payload.numbers,
	} {
		f.addQuantity(uint32(index), quantity)
	}
}

const levelsPerOctave = 3

// addQuantity adds a unary code of the quantity's logarithm, so that similar values share most features.
func (f *textFeatures) addQuantity(quantityIndex uint32, quantity float32) {
	seed := mixHash(math.MaxUint32, quantityIndex)
	for level := range uint32(levelsPerOctave * computeLog2(1+quantity)) {
		f.addFeature(groupShape, mixHash(seed, level), maxFeatureCount)
	}
}

func (f *textFeatures) getNGrams() []textFeature {
	return f.buffer[:f.nGramCount]
}

// addFeature skips a repeated feature, which would multiply the step size of online learning.
func (f *textFeatures) addFeature(group featureGroup, hash uint32, countLimit int) {
	word, mask := &f.seen[hash/64%uint32(len(f.seen))], uint64(1)<<(hash%64)
	if f.count < countLimit && *word&mask == 0 {
		*word |= mask
		f.buffer[f.count] = textFeature{hash, group}
		f.count++
		f.countByGroup[group]++
	}
}

// computeGroupValues returns the input value of each group's features.
func (f *textFeatures) computeGroupValues() [groupCount]float32 {
	return [groupCount]float32{
		groupInstruction: instructionValue / computeSquareRoot(computeSquareRoot(float32(f.countByGroup[groupInstruction]+8))),
		groupPayload:     payloadValue / computeSquareRoot(float32(f.countByGroup[groupPayload]+8)),
		groupShape:       shapeValue,
	}
}

func (s *textScanner) scanText(features *textFeatures, text string, countLimit int) {
	tokens := tokenizer{text: text}
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		s.sizes.consumeToken(current)
		s.counts[s.group].countToken(current)
		s.addNGrams(features, current, countLimit)
		s.previousStemHash = current.stemHash
		s.tokenCount++
		if current.kind == tokenBlankLine && s.group == groupInstruction {
			s.group, s.instructionByteCount = groupPayload, tokens.offset
		}
	}
}

// Salts that give the same token a different hash in each kind of feature.
const (
	saltStem = iota
	saltPayloadStem
	saltWord
	saltOpeningStem
	saltLaterSentenceStem
)

// openingTokenCount covers the words that usually name the task, such as "Write a short story about".
const openingTokenCount = 6

func (s *textScanner) addNGrams(features *textFeatures, current token, countLimit int) {
	addNGram := func(hash, salt uint32) { features.addFeature(s.group, mixHash(hash, salt), countLimit) }
	if s.group == groupPayload {
		addNGram(current.stemHash, saltPayloadStem)
		return
	}
	addNGram(current.stemHash, saltStem)
	addNGram(current.hash, saltWord)
	addNGram(mixHash(current.stemHash, saltStem), s.previousStemHash)
	if s.tokenCount < openingTokenCount {
		addNGram(current.stemHash, saltOpeningStem)
	}
	if s.counts[groupInstruction].sentences > 0 {
		addNGram(current.stemHash, saltLaterSentenceStem)
	}
}

func (c *punctuationCounts) countToken(current token) {
	switch current.character {
	case '.', '!', '。':
		c.sentences++
	case '?', '？':
		c.questions++
	case ',', ';', '，', '、':
		c.commas++
	case '\n', '\f':
		c.lines++
	}
	if current.kind == tokenNumber {
		c.numbers++
	}
}

func computeLog2(value float32) float32 {
	return float32(math.Log2(float64(value)))
}

func computeSquareRoot(value float32) float32 {
	return float32(math.Sqrt(float64(value)))
}
