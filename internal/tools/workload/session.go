package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// meanThinkTime is the mean time from the end of a reply to the session's next request.
	meanThinkTime = time.Second
	// maxRampDuration bounds the period in which the sessions start, which spreads their first prefills.
	maxRampDuration = time.Minute

	agentContextTokenCount = 12_000
	// An agent's conversation ends after its number of turns, or earlier when it exceeds maxAgentTokenCount.
	minAgentTurnCount, maxAgentTurnCount = 20, 60
	maxAgentTokenCount                   = 32_000

	systemPromptTokenCount = 6_000
	// systemPromptsPerServer fills a little over half of a caching server's default prefix cache.
	systemPromptsPerServer = 48
)

// Session is one client of a closed-loop workload: it sends its next request only after the previous one
// has ended. Each session has its own random sequence, so every system under test gets the same requests
// in the same order, as far as it gets. Different sessions may be used concurrently.
type Session struct {
	generator     *Generator
	index         int
	random        *rand.Rand
	replicas      *rand.Zipf
	systemPrompts *rand.Zipf
	// thinkRandom is separate from random, so that a refusal changes no later request.
	thinkRandom  *rand.Rand
	requestCount int

	// turn is the request in progress. It is sent again unless CompleteTurn follows.
	turn    Arrival
	hasTurn bool
	// dialogue is nil between two conversations.
	dialogue *dialogue
}

// dialogue is a session's conversation. It starts with a system prompt.
type dialogue struct {
	prefix                                    Prefix
	systemPromptKey                           uint64
	systemPromptTokenCount                    int
	tokenCount, reusableTokenCount, turnLimit int
	// replyTokenCounts[i] is written once, before the arrival of turn i+1 is returned.
	replyTokenCounts [maxAgentTurnCount]int
	turnCount        int
}

// NewSessions returns the clients of a closed-loop workload, or nil for an open-loop one.
func (generator *Generator) NewSessions() []*Session {
	options := &generator.options
	if !IsClosedLoop(options.Name) {
		return nil
	}
	sessions := make([]*Session, generator.countSessions())
	for index := range sessions {
		random := rand.New(rand.NewPCG(options.Seed, combineKeys(1, uint64(index))))
		sessions[index] = &Session{
			generator: generator, index: index, random: random,
			thinkRandom:   rand.New(rand.NewPCG(options.Seed, combineKeys(2, uint64(index)))),
			replicas:      newZipf(random, options.ReplicaCount),
			systemPrompts: newZipf(random, systemPromptsPerServer*options.GetServerCount()),
		}
	}
	return sessions
}

func (generator *Generator) countSessions() int {
	slotCount := float64(generator.options.GetServerCount() * ReferenceSlotCount)
	return max(1, int(math.Round(slotCount*generator.options.LoadFactor)))
}

// Next returns the request that the session sends after the previous one ended at endOffset,
// which is 0 for the first. It returns false if the workload ends before then.
func (session *Session) Next(endOffset time.Duration) (Arrival, bool) {
	generator := session.generator
	delaySeconds := session.thinkRandom.ExpFloat64() * meanThinkTime.Seconds()
	if session.requestCount == 0 {
		rampDuration := min(generator.phases[PhaseWarmUp].duration/2, maxRampDuration)
		delaySeconds += session.thinkRandom.Float64() * rampDuration.Seconds()
	}
	offset, phase := endOffset+generator.scaleSeconds(delaySeconds), PhaseWarmUp
	for ; offset >= generator.GetPhaseEnd(phase); phase++ {
		if phase == PhaseRecovery {
			return Arrival{}, false
		}
	}
	if !session.hasTurn {
		session.turn, session.hasTurn = session.drawTurn(phase), true
	}
	session.turn.Index = session.requestCount*generator.countSessions() + session.index
	session.turn.Offset, session.turn.Phase = offset, phase
	session.requestCount++
	return session.turn, true
}

// CompleteTurn adds the last request and its reply to the conversation. The reply
// counts as replyTokenCount tokens in later prompts.
func (session *Session) CompleteTurn(replyTokenCount int) {
	current := session.dialogue
	current.tokenCount = session.turn.InputTokenCount + replyTokenCount
	current.reusableTokenCount, current.replyTokenCounts[current.turnCount] = current.tokenCount, replyTokenCount
	if current.turnCount++; current.turnCount == current.turnLimit || current.tokenCount > maxAgentTokenCount {
		session.dialogue = nil
	}
	session.hasTurn = false
}

func (session *Session) drawTurn(phase Phase) Arrival {
	if session.dialogue == nil {
		session.dialogue = session.startDialogue()
	}
	generator, current := session.generator, session.dialogue
	arrival := Arrival{
		UserIndex: session.index, ReplicaIndex: int(session.replicas.Uint64()), TurnIndex: current.turnCount,
		Prefix: current.prefix, ReusableTokenCount: current.reusableTokenCount, dialogue: current,
	}
	generator.drawReply(session.random, phase, &arrival)
	generator.options.Kinds.drawKind(session.random, &arrival)
	arrival.InputTokenCount = current.tokenCount + estimateTokenCount(len(arrival.Prompt))
	return arrival
}

func (session *Session) startDialogue() *dialogue {
	random, options := session.random, &session.generator.options
	started := &dialogue{prefix: Prefix{Key: random.Uint64()}}
	if options.Name == SharedPrefix {
		started.systemPromptKey = combineKeys(options.Seed, session.systemPrompts.Uint64())
		started.systemPromptTokenCount, started.reusableTokenCount = systemPromptTokenCount, systemPromptTokenCount
		started.prefix.SharedKey, started.prefix.SharedTokenCount = started.systemPromptKey, systemPromptTokenCount
		started.turnLimit = 1
	} else {
		started.systemPromptKey, started.systemPromptTokenCount = started.prefix.Key, agentContextTokenCount
		started.turnLimit = drawInteger(random, minAgentTurnCount, maxAgentTurnCount)
	}
	if session.requestCount == 0 {
		// The first conversations are already in progress, so they do not all end together.
		started.turnLimit = drawInteger(random, 1, started.turnLimit)
	}
	started.tokenCount = started.systemPromptTokenCount
	return started
}

// GetSystemPromptTokenCount returns the size of the result of Generator.BuildSystemPrompt.
func (arrival *Arrival) GetSystemPromptTokenCount() int {
	if arrival.dialogue == nil {
		return 0
	}
	return arrival.dialogue.systemPromptTokenCount
}

// BuildSystemPrompt returns the first message of a Session's request, or "" for an open-loop arrival.
func (generator *Generator) BuildSystemPrompt(arrival Arrival) string {
	if arrival.dialogue == nil {
		return ""
	}
	random := rand.New(rand.NewPCG(arrival.dialogue.systemPromptKey, 0))
	return generator.conversationSet.buildDocument(random, arrival.dialogue.systemPromptTokenCount*bytesPerToken)
}
