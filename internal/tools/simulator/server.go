package simulator

import (
	"math"
	"slices"
	"time"

	"lengthwise/internal/tools/simserver"
)

// tokenTolerance absorbs the rounding of event times to nanoseconds.
const tokenTolerance = 0.01

// attempt is one run of a job on a server.
type attempt struct {
	job              *job
	server           *server
	prefixTokenCount int
	hasSlot          bool
	// decodeStart and decodeEnd are values of the server's token clock. They are +Inf until prefill ends.
	decodeStart, decodeEnd float64
	// sequence replaces them on a caching server.
	sequence *simserver.Sequence
	// startTime is when the attempt got its slot. The times of its tokens are valid only once it has one.
	startTime, firstTokenTime, lastTokenTime time.Duration
}

// server models one generation server. All of its streams decode in step, on one token clock.
type server struct {
	simulation *simulation
	url        string
	cost       simserver.CostModel
	// tokenCapacity is the size of the KV cache that the server reports, or 0.
	tokenCapacity        int
	slotCount, busyCount int
	// running holds the attempts that have a slot.
	running, queue  []*attempt
	tokenClock      float64
	tokenClockTime  time.Duration
	completionTimer wakeTimer
	cache           *simserver.PrefixCache
	// batch is nil on a plain server. It replaces the token clock on a caching one.
	batch    *simserver.Batch
	isInStep bool
	// isSlow is set for the servers of ServerOptions.SlowFraction.
	isSlow bool
}

func (server *server) countOpenRequests() int { return server.busyCount + len(server.queue) }

func (server *server) getTokenInterval() float64 {
	occupancy := float64(max(0, server.busyCount-1)) / float64(max(1, server.slotCount-1))
	return float64(server.cost.PerOutputToken) * (1 + server.simulation.options.Servers.BatchSlowdown*occupancy)
}

func (server *server) advanceTokenClock() {
	now := server.simulation.clock.now
	server.tokenClock += float64(now-server.tokenClockTime) / server.getTokenInterval()
	server.tokenClockTime = now
}

// getTokenCount returns the job's tokens as of the last advanceTokenClock call.
func (attempt *attempt) getTokenCount() int {
	if attempt.sequence != nil {
		return attempt.prefixTokenCount + attempt.sequence.OutputTokenCount
	}
	return attempt.prefixTokenCount + int(max(0, attempt.server.tokenClock-attempt.decodeStart)+tokenTolerance)
}

// countCachedTokens returns the contexts of the attempts that have a slot, as of the last advanceTokenClock call.
func (server *server) countCachedTokens() (tokenCount int) {
	for _, attempt := range server.running {
		tokenCount += attempt.job.inputTokenCount + attempt.getTokenCount()
	}
	return tokenCount
}

func (server *server) addBusySlots(delta int) {
	server.advanceTokenClock()
	server.busyCount += delta
	server.simulation.usage.busyCount += delta
	server.scheduleCompletion()
}

// submitJob starts or queues an attempt. It returns false for a 429 answer.
func (server *server) submitJob(job *job) bool {
	simulation := server.simulation
	isFull := server.busyCount >= server.slotCount
	if isFull {
		simulation.usage.overflowCount++
		if simulation.options.Servers.RefuseWhenFull && job.host != nil {
			return false
		}
	}
	job.attempt = &attempt{job: job, server: server, prefixTokenCount: job.tokenCount, decodeStart: math.Inf(1), decodeEnd: math.Inf(1)}
	if isFull {
		server.queue = append(server.queue, job.attempt)
	} else {
		server.startPrefill(job.attempt)
	}
	return true
}

func (server *server) startPrefill(attempt *attempt) {
	simulation, job := server.simulation, attempt.job
	attempt.hasSlot, server.running = true, append(server.running, attempt)
	server.addBusySlots(1)
	attempt.startTime = simulation.clock.now
	simulation.recordStart(job)
	if server.batch != nil {
		server.joinBatch(attempt)
		return
	}
	input := job.listSegments(job.tokenCount)
	cachedTokenCount := server.cache.CountCachedTokens(input)
	prefilledTokenCount := job.inputTokenCount + job.tokenCount - cachedTokenCount
	server.cache.Insert(input)
	server.recordPrefill(attempt, cachedTokenCount, prefilledTokenCount)
	simulation.clock.callAfter(server.cost.ComputePrefillTime(prefilledTokenCount), func() {
		if job.attempt == attempt {
			server.startDecoding(attempt)
		}
	})
}

// recordPrefill accounts for the input of an attempt. It is called once per attempt that gets a slot.
func (server *server) recordPrefill(attempt *attempt, cachedTokenCount, prefilledTokenCount int) {
	job, usage := attempt.job, &server.simulation.usage
	repeatedTokenCount := min(prefilledTokenCount, max(0, job.arrival.ReusableTokenCount-cachedTokenCount))
	if job.sample.InputTokenCount > 0 && !job.isBatch {
		repeatedTokenCount = prefilledTokenCount
		usage.repeatedPrefillSeconds += server.cost.ComputePrefillTime(prefilledTokenCount).Seconds()
	}
	job.sample.InputTokenCount += cachedTokenCount + prefilledTokenCount
	job.sample.CachedTokenCount += cachedTokenCount
	job.sample.RepeatedPrefill += time.Duration(repeatedTokenCount) * server.cost.PerInputToken
}

func (server *server) reportFirstToken(attempt *attempt) {
	if job := attempt.job; job.attempt == attempt && job.host != nil {
		job.host.reportFirstToken(attempt)
	}
}

func (server *server) startDecoding(attempt *attempt) {
	job := attempt.job
	server.advanceTokenClock()
	attempt.decodeStart = server.tokenClock
	attempt.decodeEnd = server.tokenClock + float64(job.sample.OutputTokenCount-job.tokenCount)
	clock, interval := &server.simulation.clock, time.Duration(server.getTokenInterval())
	attempt.firstTokenTime = clock.now + interval
	clock.callAfter(interval, func() { server.reportFirstToken(attempt) })
	server.scheduleCompletion()
}

func (server *server) scheduleCompletion() {
	if next := server.findNextCompletion(); next != nil {
		delay := time.Duration((next.decodeEnd - server.tokenClock) * server.getTokenInterval())
		server.completionTimer.requestWake(server.simulation.clock.now + delay)
	}
}

func (server *server) findNextCompletion() (next *attempt) {
	for _, attempt := range server.running {
		if !math.IsInf(attempt.decodeEnd, 1) && (next == nil || attempt.decodeEnd < next.decodeEnd) {
			next = attempt
		}
	}
	return next
}

func (server *server) completeNextAttempt() {
	server.advanceTokenClock()
	if next := server.findNextCompletion(); next != nil && next.decodeEnd <= server.tokenClock+tokenTolerance {
		server.completeAttempt(next)
	}
	server.scheduleCompletion()
}

func (server *server) completeAttempt(attempt *attempt) {
	server.removeAttempt(attempt, attempt.job.sample.OutputTokenCount)
	server.releaseSlot()
	server.simulation.completeJob(attempt.job, server)
}

// closeAttempt models a disconnect: the attempt stops now, and its slot is freed later.
func (server *server) closeAttempt(attempt *attempt) {
	server.advanceTokenClock()
	server.removeAttempt(attempt, attempt.getTokenCount())
	if attempt.hasSlot {
		untilNextToken := time.Duration(server.simulation.random.Float64() * server.getTokenInterval())
		server.simulation.clock.callAfter(max(untilNextToken, server.simulation.options.Servers.ReleaseDelay), server.releaseSlot)
	}
}

func (server *server) removeAttempt(removed *attempt, tokenCount int) {
	isRemoved := func(other *attempt) bool { return other == removed }
	job := removed.job
	job.generatedTokenCount += tokenCount - removed.prefixTokenCount
	job.attempt, job.tokenCount = nil, tokenCount
	if !removed.hasSlot {
		server.queue = slices.DeleteFunc(server.queue, isRemoved)
		return
	}
	server.running = slices.DeleteFunc(server.running, isRemoved)
	now := server.simulation.clock.now
	if server.batch != nil {
		server.leaveBatch(removed)
	} else {
		server.cache.Insert(job.listSegments(tokenCount))
		unfinishedShare := max(0, server.tokenClock-removed.decodeStart-float64(tokenCount-removed.prefixTokenCount))
		removed.lastTokenTime = now - time.Duration(unfinishedShare*server.getTokenInterval())
	}
	if job.isBatch {
		server.simulation.batch.recordAttempt(removed, now)
		return
	}
	server.simulation.usage.addDemand(job.arrival.Phase, now-removed.startTime)
	if tokenCount > removed.prefixTokenCount {
		job.recordOutput(removed)
	}
}

func (server *server) releaseSlot() {
	server.addBusySlots(-1)
	if len(server.queue) > 0 {
		next := server.queue[0]
		server.queue = server.queue[1:]
		server.startPrefill(next)
	}
}
