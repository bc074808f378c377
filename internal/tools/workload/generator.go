package workload

import (
	"cmp"
	"math/rand/v2"
	"time"
)

const (
	minShortTokenCount  = 20
	maxShortTokenCount  = 200
	maxMediumTokenCount = 1000
	minReportTokenCount = 4000
	maxReportTokenCount = 8000
	overrunTokenCount   = 6000

	shortLookingReportShare = 0.10
	longLookingShortShare   = 0.02

	meanHistoryByteCount = 2800
	zipfExponent         = 1.1
)

// Arrival is one request of a workload.
type Arrival struct {
	// Index is unique within a run. In an open-loop workload it counts arrivals from 0.
	Index int
	// Offset is the scheduled send time from the start of the run, already divided by TimeScale.
	Offset time.Duration
	Phase  Phase
	// InputTokenCount is the size of the prompt and its history, at four bytes per token.
	InputTokenCount int
	// OutputTokenCount is the true reply length. Only a server, a report or an oracle may read it.
	OutputTokenCount int
	Kind             Kind
	// ReasoningTokenCount and CallTokenCount are the first and the last tokens of OutputTokenCount: reasoning, and a tool call.
	ReasoningTokenCount, CallTokenCount int
	// LooksLong is true if the prompt is of the kind that asks for a report.
	LooksLong bool
	// UserIndex and ReplicaIndex are Zipf-distributed; 0 is the busiest.
	UserIndex, ReplicaIndex int
	// Prompt is the last user message. It shares memory with the corpus.
	Prompt string
	Prefix Prefix
	// ReusableTokenCount is the number of first input tokens that earlier requests or their replies contained.
	ReusableTokenCount int
	// TurnIndex is the number of completed turns that a Session's request repeats.
	TurnIndex int

	// dialogue is nil in an open-loop workload.
	dialogue *dialogue
	history  turnRange
	// conversation is nil for a request whose history no other request repeats.
	conversation *conversation
}

// Generator produces the arrivals of one workload in time order. Next is not safe for concurrent use; the other methods are.
type Generator struct {
	options         Options
	phases          [phaseCount]phaseMix
	transcript      transcript
	random          *rand.Rand
	users, replicas *rand.Zipf
	// optionRandom draws kinds and conversations, so that those options change no arrival time or length.
	optionRandom    *rand.Rand
	conversationSet *conversationSet

	index        int
	phase        Phase
	phaseStart   time.Duration
	phaseSeconds float64
}

// NewGenerator validates options and returns a generator positioned before the first arrival.
func NewGenerator(options Options) (*Generator, error) {
	options, err := options.applyDefaults()
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(options.Seed, 1))
	generator := &Generator{
		options:    options,
		phases:     buildPhases(options),
		transcript: buildTranscript(options.Corpus, random),
		random:     random,
		users:      newZipf(random, options.UserCount),
		replicas:   newZipf(random, options.ReplicaCount),

		optionRandom: rand.New(rand.NewPCG(options.Seed, 3)),
	}
	shape := conversationShape{
		arrivalRate: generator.phases[PhasePeak].arrivalRate, meanPromptByteCount: options.MeanPromptByteCount,
		requestCount: maxConversationRequestCount, sizeSpread: 0.75,
	}
	if options.Name == Production {
		shape = buildAgentShape(shape.arrivalRate)
	}
	if shape.meanPromptByteCount > 0 || IsClosedLoop(options.Name) {
		generator.conversationSet = newConversationSet(options.Corpus, shape, generator.optionRandom)
	}
	return generator, nil
}

// GetOptions returns the options with defaults applied, except for the phase lengths.
func (generator *Generator) GetOptions() Options { return generator.options }

// GetPhaseEnd returns the offset at which phase ends, divided by TimeScale.
func (generator *Generator) GetPhaseEnd(phase Phase) time.Duration {
	var end time.Duration
	for _, mix := range generator.phases[:phase+1] {
		end += mix.duration
	}
	return generator.scaleSeconds(end.Seconds())
}

// GetDuration returns the offset at which arrivals end, divided by TimeScale.
func (generator *Generator) GetDuration() time.Duration { return generator.GetPhaseEnd(PhaseRecovery) }

// Next returns the next arrival, or false after the last one. A closed-loop workload has none.
func (generator *Generator) Next() (Arrival, bool) {
	if !generator.advance(generator.drawGap()) {
		return Arrival{}, false
	}
	arrival := Arrival{
		Index:        generator.index,
		Offset:       generator.scaleSeconds(generator.phaseStart.Seconds() + generator.phaseSeconds),
		Phase:        generator.phase,
		UserIndex:    int(generator.users.Uint64()),
		ReplicaIndex: int(generator.replicas.Uint64()),
	}
	arrival.Prefix.Key = combineKeys(generator.options.Seed, uint64(arrival.Index))
	generator.drawReply(generator.random, generator.phase, &arrival)
	generator.options.Kinds.drawKind(generator.optionRandom, &arrival)
	generator.drawHistory(&arrival)
	if generator.options.Name == Production {
		generator.drawProductionClass(&arrival)
	} else if generator.conversationSet != nil {
		generator.continueConversation(&arrival)
	}
	generator.index++
	return arrival, true
}

func (generator *Generator) scaleSeconds(seconds float64) time.Duration {
	return time.Duration(seconds / generator.options.TimeScale * float64(time.Second))
}

// drawGap returns the time to the next arrival in units of the mean gap.
func (generator *Generator) drawGap() float64 {
	if !generator.options.usesTrace() {
		return generator.random.ExpFloat64()
	}
	rows := generator.options.Trace
	rowIndex := generator.index % len(rows)
	if rowIndex == 0 {
		return float64(min(generator.index, 1))
	}
	return (rows[rowIndex].Offset - rows[rowIndex-1].Offset).Seconds() / computeMeanGap(rows)
}

// advance moves the clock by gap mean gaps, across phases of different rates. It returns false at the end of the last phase.
func (generator *Generator) advance(gap float64) bool {
	for ; generator.phase < phaseCount; generator.phase++ {
		mix := &generator.phases[generator.phase]
		remaining := (mix.duration.Seconds() - generator.phaseSeconds) * mix.arrivalRate
		if gap < remaining {
			generator.phaseSeconds += gap / mix.arrivalRate
			return true
		}
		gap -= remaining
		generator.phaseStart += mix.duration
		generator.phaseSeconds = 0
	}
	return false
}

func (generator *Generator) getTraceRow() TraceRow {
	return generator.options.Trace[generator.index%len(generator.options.Trace)]
}

func (generator *Generator) drawReply(random *rand.Rand, phase Phase, arrival *Arrival) {
	mix, corpus := &generator.phases[phase], generator.options.Corpus
	var recordedPrompt string
	switch value := random.Float64(); {
	case value < mix.reportShare:
		arrival.OutputTokenCount = drawInteger(random, minReportTokenCount, maxReportTokenCount)
	case value < mix.reportShare+generator.options.MediumShare:
		arrival.OutputTokenCount = drawInteger(random, maxShortTokenCount+1, maxMediumTokenCount)
	case generator.options.usesTrace():
		row := generator.getTraceRow()
		arrival.OutputTokenCount, recordedPrompt = row.OutputTokenCount, row.Prompt
	default:
		arrival.OutputTokenCount = drawInteger(random, minShortTokenCount, maxShortTokenCount)
	}
	prompts := corpus.short
	if arrival.OutputTokenCount > maxMediumTokenCount {
		arrival.LooksLong = random.Float64() >= shortLookingReportShare
	} else {
		arrival.LooksLong = random.Float64() < longLookingShortShare
		if arrival.OutputTokenCount > maxShortTokenCount {
			prompts = corpus.medium
		}
	}
	if arrival.LooksLong {
		prompts = corpus.long
	} else if random.Float64() < mix.overrunShare {
		arrival.OutputTokenCount = overrunTokenCount
	}
	arrival.Prompt = cmp.Or(recordedPrompt, drawElement(random, prompts))
}

func (generator *Generator) drawHistory(arrival *Arrival) {
	byteCount := int(generator.random.ExpFloat64() * meanHistoryByteCount)
	if generator.options.usesTrace() {
		byteCount = generator.getTraceRow().InputTokenCount*bytesPerToken - len(arrival.Prompt)
	}
	arrival.history = generator.transcript.selectTurns(generator.random, byteCount)
	arrival.InputTokenCount = estimateTokenCount(len(arrival.Prompt) + generator.transcript.countBytes(arrival.history))
}

// newZipf returns a distribution over the indexes below count, of which 0 is the most frequent.
func newZipf(random *rand.Rand, count int) *rand.Zipf {
	return rand.NewZipf(random, zipfExponent, 4, uint64(count-1))
}

func drawElement(random *rand.Rand, elements []string) string {
	return elements[random.IntN(len(elements))]
}

// drawInteger returns a uniform value from minimum to maximum, both included.
func drawInteger(random *rand.Rand, minimum, maximum int) int {
	return minimum + random.IntN(maximum-minimum+1)
}
