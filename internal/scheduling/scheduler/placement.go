package scheduler

import (
	"slices"
	"time"
)

// retryDelay follows a job's second failure without a token. When many servers fail at once,
// a leader on the cell's own replica would retry on them before the other leaders' reports arrive.
const retryDelay = 50 * time.Millisecond

// Preference tells which jobs a server should get.
type Preference uint8

const (
	// PreferenceNormal takes any job.
	PreferenceNormal Preference = iota
	// PreferenceProbe takes the next continuable job that has not failed, so that its outcome tests the server.
	PreferenceProbe
	// PreferenceSuspect takes a job that has failed only if no other server has a free slot.
	PreferenceSuspect
	// PreferenceFailing has recently failed an attempt. A job that has failed avoids it like its own failed server.
	PreferenceFailing
)

// Placement restricts the jobs that a server gets. The zero value restricts nothing.
type Placement struct {
	Preference Preference
	// TokenBudget is the size of the server's KV cache in tokens, or 0 if it is unknown.
	TokenBudget int
	// Home is the Job.Source whose jobs prefer the server, or "".
	Home string
	// UnprovenSlotCount is the number of offered slots that a deposed leader's connections may still hold.
	// An attempt in one may wait in the engine's queue, so a job with a deadline would rather preempt another.
	UnprovenSlotCount int
	// IsPreemptible marks a server that may be reclaimed. A job that is not continuable prefers any other.
	IsPreemptible bool
}

// SetPlacement sets the restrictions of a server that SetServer has added.
func (scheduler *Scheduler) SetPlacement(name string, placement Placement) {
	server := scheduler.servers[name]
	if server == nil || server.Placement == placement {
		return
	}
	server.Placement = placement
	for _, job := range server.jobs {
		scheduler.setFootprint(job, job.attempt.tier, scheduler.computeFootprint(job, server))
	}
	scheduler.indexServer(server)
}

// fitness orders the servers for one job, best first.
type fitness uint8

const (
	fitnessFree fitness = iota
	// fitnessRisky has room, but may fail a job that cannot afford it.
	fitnessRisky
	// fitnessAfterPreemption has room once unprotected jobs are preempted.
	fitnessAfterPreemption
	// fitnessUnproven has room only in one of Placement.UnprovenSlotCount, or is risky after repeated refusals.
	fitnessUnproven
	// fitnessAfterTurn has room once protected jobs yield.
	fitnessAfterTurn
	// fitnessDistrusted has room, but has failed this job, or is failing or under probe while the job has failed elsewhere.
	// In a full pool a faulty server has the only free slots, and would use up the job's attempts.
	fitnessDistrusted
	// fitnessBlocked has no room that the job can count on.
	fitnessBlocked
	fitnessExcluded
)

func (scheduler *Scheduler) computeFitness(job *jobRecord, server *serverRecord) fitness {
	footprint, hasFailed := scheduler.computeFootprint(job, server), job.failedServer != ""
	needed := occupancy{slotCount: job.ChoiceCount, tokenCount: footprint}
	hasRoom := server.freeCount >= job.ChoiceCount && server.canHoldTokens(server.tokenCount+footprint)
	isRisky := hasFailed && server.Preference != PreferenceNormal || !job.Continuable && server.Preference == PreferenceProbe
	isDistrusted := server.name == job.failedServer || job.backoff > 0 && scheduler.now < job.retryTime ||
		hasFailed && (server.Preference == PreferenceProbe || server.Preference == PreferenceFailing)
	switch {
	case job.isExcluded(server):
		return fitnessExcluded
	case hasRoom && isDistrusted:
		return fitnessDistrusted
	case hasRoom && job.deadlineQueue != nil && server.freeCount < job.ChoiceCount+server.UnprovenSlotCount:
		if needed.slotCount += server.UnprovenSlotCount; server.canHoldBeside(tierLate, needed) {
			return fitnessAfterPreemption
		}
		return fitnessUnproven
	case hasRoom && isRisky && job.refusalCount > 1 && scheduler.now >= server.lateReleaseDeadline:
		return fitnessUnproven // Any number of servers may refuse every attempt.
	case hasRoom && (isRisky || job.risksReclamation(server)):
		return fitnessRisky
	case hasRoom:
		return fitnessFree
	case isDistrusted || isRisky:
		return fitnessBlocked
	case server.canHoldBeside(tierLate, occupancy{needed.slotCount + server.UnprovenSlotCount, footprint}):
		return fitnessAfterPreemption
	case server.canHoldBeside(tierPinned, needed):
		return fitnessAfterTurn
	default:
		return fitnessBlocked
	}
}

// isExcluded reports whether server could not run job even if it were empty.
func (job *jobRecord) isExcluded(server *serverRecord) bool {
	return server.slotCount < job.ChoiceCount
}

// risksReclamation reports whether server may be reclaimed, and job would then lose its output.
func (job *jobRecord) risksReclamation(server *serverRecord) bool {
	return server.IsPreemptible && !job.Continuable
}

// HasAlternativeServer reports whether a job that holds a slot could also run on another server.
func (scheduler *Scheduler) HasAlternativeServer(id JobID) bool {
	job := scheduler.jobs[id]
	return slices.ContainsFunc(scheduler.serverList, func(server *serverRecord) bool {
		return server != job.attempt.server && !job.isExcluded(server)
	})
}

// canHoldBeside reports whether the server has room for total beside its jobs of minTier and above.
func (server *serverRecord) canHoldBeside(minTier tier, total occupancy) bool {
	for _, used := range server.tierOccupancies[minTier:] {
		total.slotCount, total.tokenCount = total.slotCount+used.slotCount, total.tokenCount+used.tokenCount
	}
	return server.canHold(total)
}

// selectServer returns the first of these that is free for job: a server under probe, the server that holds the job's prefix,
// a home server of its source, and the least-loaded one. Otherwise it scans for the best fitness.
// A faster server replaces either of the last two.
func (scheduler *Scheduler) selectServer(job *jobRecord) (*serverRecord, fitness) {
	isFree := func(server *serverRecord) bool {
		return server != nil && scheduler.computeFitness(job, server) == fitnessFree
	}
	for _, server := range [...]*serverRecord{scheduler.probeServers.getFirst(), scheduler.findFreeHolder(job)} {
		if isFree(server) {
			return server, fitnessFree
		}
	}
	for _, server := range [...]*serverRecord{scheduler.findHomeServer(job.Source), scheduler.availableServers.getFirst()} {
		if !isFree(server) {
			continue
		}
		if job.avoidsDelay() {
			server = scheduler.findFasterServer(server, job.Source, isFree)
		}
		return server, fitnessFree
	}
	var best *serverRecord
	bestFitness := fitnessExcluded
	for _, server := range scheduler.serverList {
		fitness := scheduler.computeFitness(job, server)
		if fitness < bestFitness || fitness == bestFitness && best != nil && job.prefersServer(server, best) {
			best, bestFitness = server, fitness
		}
	}
	return best, bestFitness
}

// prefersServer compares two servers of equal fitness. A rejection is final only once a second server agrees.
func (job *jobRecord) prefersServer(server, other *serverRecord) bool {
	if server.name == job.failedServer || other.name == job.failedServer {
		return other.name == job.failedServer
	}
	return server.computeLoad() < other.computeLoad()
}

// findFreeHolder returns the server with the longest prefix of job among those that are free for it, or nil.
func (scheduler *Scheduler) findFreeHolder(job *jobRecord) (best *serverRecord) {
	if scheduler.gain.isRefuted() {
		return nil
	}
	bestCount := 0
	for server := range scheduler.iterateHolders(job) {
		if server.freeCount == 0 {
			continue
		}
		count := scheduler.countCachedTokens(job, server)
		isBetter := count > bestCount || best != nil && count == bestCount && server.computeLoad() < best.computeLoad()
		if isBetter && scheduler.computeFitness(job, server) == fitnessFree {
			best, bestCount = server, count
		}
	}
	return best
}

// placeJob gives a waiting job a slot, or takes it out of the way of the others. It returns false if it did neither.
func (scheduler *Scheduler) placeJob(job *jobRecord, isCritical bool) bool {
	if scheduler.isSegregated(job) && !scheduler.isExcludedEverywhere(job) {
		server := scheduler.selectSegregatedServer(job)
		if server != nil {
			scheduler.occupySlot(job, server, stateRunning)
			scheduler.grantSlot(job)
		}
		return server != nil
	}
	server, awaited := scheduler.selectCheapestServer(job, isCritical)
	if awaited.server != nil {
		scheduler.awaitServer(job, awaited)
		return true
	}
	var fitness fitness
	if server != nil {
		fitness = scheduler.computeFitness(job, server)
	} else {
		server, fitness = scheduler.selectServer(job)
	}
	switch {
	case fitness <= fitnessRisky, fitness == fitnessUnproven,
		fitness == fitnessDistrusted && job.backoffEndTime <= scheduler.now:
		scheduler.occupySlot(job, server, stateRunning)
		scheduler.grantSlot(job)
	case fitness == fitnessExcluded, job.deadlineQueue == nil && scheduler.isRestricted(job):
		scheduler.excludeJob(job)
	case job.deadlineQueue == nil:
		return false // A job with slack displaces no other.
	default:
		scheduler.occupySlot(job, server, stateReserved)
		job.attempt.avoidsUnproven = fitness == fitnessAfterPreemption
		job.attempt.isDistrusted = fitness >= fitnessDistrusted
	}
	return true
}
