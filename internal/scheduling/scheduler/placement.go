package scheduler

import "time"

// Preference tells which jobs a server should get.
type Preference uint8

const (
	// PreferenceNormal takes any job.
	PreferenceNormal Preference = iota
	// PreferenceProbe takes the next continuable job that has not failed, so that its outcome tests the server.
	PreferenceProbe
	// PreferenceSuspect takes a job that has failed only if no other server has a free slot.
	PreferenceSuspect
)

// Placement restricts the jobs that a server gets. The zero value restricts nothing.
type Placement struct {
	Preference Preference
	// TokenBudget is the size of the server's KV cache in tokens, or 0 if it is unknown.
	TokenBudget int
	// CannotContinue excludes the jobs that have tokens.
	CannotContinue bool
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
	// fitnessFailed has room, but has failed this job.
	fitnessFailed
	// fitnessAfterPreemption has room once unprotected jobs are preempted.
	fitnessAfterPreemption
	// fitnessAfterTurn has room once protected jobs yield.
	fitnessAfterTurn
	// fitnessBlocked has room only when pinned jobs end.
	fitnessBlocked
	fitnessExcluded
)

func (scheduler *Scheduler) computeFitness(job *jobRecord, server *serverRecord) fitness {
	footprint, hasFailed := scheduler.computeFootprint(job, server), job.failedServer != ""
	switch {
	case server.usableCount == 0, server.CannotContinue && job.tokenCount > 0:
		return fitnessExcluded
	case server.freeCount == 0 || !server.canHoldTokens(server.tokenCount+footprint):
		return server.computeFullFitness(footprint)
	case server.name == job.failedServer:
		return fitnessFailed
	case hasFailed && server.Preference != PreferenceNormal, !job.Continuable && server.Preference == PreferenceProbe:
		return fitnessRisky
	default:
		return fitnessFree
	}
}

func (server *serverRecord) computeFullFitness(footprint int) fitness {
	pinnedCount, protectedCount := server.tierTokenCounts[tierPinned], 0
	for _, tokenCount := range server.tierTokenCounts[tierProtected:] {
		protectedCount += tokenCount
	}
	switch {
	case server.canHoldTokens(protectedCount + footprint):
		return fitnessAfterPreemption
	case server.canHoldTokens(pinnedCount + footprint):
		return fitnessAfterTurn
	default:
		return fitnessBlocked
	}
}

// selectServer returns the first of these that is free for job: a server under probe, the server that holds the job's prefix,
// and the least-loaded one. Otherwise it scans for the best fitness. At least one slot must be free.
func (scheduler *Scheduler) selectServer(job *jobRecord) (*serverRecord, fitness) {
	candidates := [...]*serverRecord{scheduler.probeServers.getFirst(), nil, nil, scheduler.availableServers.getFirst()}
	if !scheduler.options.DisableAffinity {
		candidates[1], candidates[2] = scheduler.servers[job.previousServer], scheduler.servers[scheduler.affinity.findValue(job.AffinityKey)]
	}
	for _, server := range candidates {
		if server != nil && scheduler.computeFitness(job, server) == fitnessFree {
			return server, fitnessFree
		}
	}
	var best *serverRecord
	bestFitness := fitnessExcluded
	for _, server := range scheduler.serverList {
		fitness := scheduler.computeFitness(job, server)
		if fitness < bestFitness || fitness == bestFitness && best != nil && server.computeLoad() < best.computeLoad() {
			best, bestFitness = server, fitness
		}
	}
	return best, bestFitness
}

// placeJob gives a waiting job a slot, or takes it out of the way of the others. It returns false if it did neither.
func (scheduler *Scheduler) placeJob(job *jobRecord) bool {
	server, fitness := scheduler.selectServer(job)
	switch {
	case fitness <= fitnessFailed:
		scheduler.occupySlot(job, server, stateRunning)
		scheduler.decisions.Grants = append(scheduler.decisions.Grants, Grant{Job: job.ID, Server: server.name})
	case job.deadlineQueue == nil:
		return false // A job with slack displaces no other.
	case fitness < fitnessExcluded:
		scheduler.occupySlot(job, server, stateReserved)
	default:
		scheduler.setState(job, statePaused)
		scheduler.dueTimers.setKey(&job.timerNode, float64(scheduler.now+time.Duration(reportLatency)))
	}
	return true
}
