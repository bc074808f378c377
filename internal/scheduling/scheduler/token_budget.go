package scheduler

import "slices"

// computeFootprint returns the KV cache tokens to set aside for job on server, which may be nil: its context and
// its next quantum, or its expected remainder if it cannot be preempted to make room later.
func (scheduler *Scheduler) computeFootprint(job *jobRecord, server *serverRecord) int {
	growth := scheduler.options.QuantumTokenCount
	if !job.isPreemptible() {
		growth = max(growth, int(job.forecast.shortTokenCount+job.forecast.longTokenCount))
	}
	footprint := job.PromptTokenCount + job.ChoiceCount*min(job.tokenCount+growth, job.getTokenLimit())
	switch {
	case server == nil:
		return footprint
	case job.PromptTokenCount > server.TokenBudget:
		return 0 // There is no budget, or the engine rejects the prompt and emptying the server would gain nothing.
	default:
		return min(footprint, server.TokenBudget) - scheduler.countSharedTokens(job, server)
	}
}

// countSharedTokens returns the length of the longest prefix that job shares with an earlier job of server.
// An engine with a prefix cache stores it once.
func (scheduler *Scheduler) countSharedTokens(job *jobRecord, server *serverRecord) (tokenCount int) {
	if len(job.PrefixHashes) == 0 || scheduler.options.DisableAffinity || scheduler.gain.isRefuted() {
		return 0
	}
	for _, other := range server.jobs {
		if other == job {
			break
		}
		commonCount := job.PrefixHashes.CountCommonTokens(other.PrefixHashes)
		tokenCount = max(tokenCount, min(commonCount, other.PromptTokenCount))
	}
	return min(tokenCount, job.PromptTokenCount)
}

// refreshSharedFootprints charges the prefix of a job that has left server to the next job that shares it.
func (scheduler *Scheduler) refreshSharedFootprints(server *serverRecord, left *jobRecord) {
	for _, job := range server.jobs {
		if server.TokenBudget > 0 && job.PrefixHashes.CountCommonTokens(left.PrefixHashes) > 0 {
			scheduler.setFootprint(job, job.attempt.tier, scheduler.computeFootprint(job, server))
		}
	}
}

// computeLeastFootprint returns the footprint of an arrival on the server where it shares the most.
func (scheduler *Scheduler) computeLeastFootprint(job *jobRecord) int {
	sharedCount := 0
	for server := range scheduler.iterateHolders(job) {
		if server.TokenBudget > 0 {
			sharedCount = max(sharedCount, scheduler.countSharedTokens(job, server))
		}
	}
	return scheduler.computeFootprint(job, nil) - sharedCount
}

// CountContextTokens returns the number of KV cache tokens that the running jobs of a server use now.
func (scheduler *Scheduler) CountContextTokens(serverName string) (tokenCount int) {
	if server := scheduler.servers[serverName]; server != nil {
		for _, job := range server.jobs {
			if job.state != stateReserved {
				tokenCount += job.PromptTokenCount + job.ChoiceCount*job.tokenCount -
					scheduler.countSharedTokens(job, server)
			}
		}
	}
	return tokenCount
}

// occupancy is an amount of a server's slots and KV cache.
type occupancy struct{ slotCount, tokenCount int }

// addJob adds the slots and the footprint of job, which holds a slot, factor times.
func (total *occupancy) addJob(job *jobRecord, factor int) {
	total.slotCount += factor * job.ChoiceCount
	total.tokenCount += factor * job.attempt.footprint
}

func (server *serverRecord) canHold(total occupancy) bool {
	return total.slotCount <= server.slotCount && server.canHoldTokens(total.tokenCount)
}

func (server *serverRecord) canHoldTokens(tokenCount int) bool {
	return server.TokenBudget == 0 || tokenCount <= server.TokenBudget
}

// setFootprint sets the tier and the footprint of a job that holds a slot.
func (scheduler *Scheduler) setFootprint(job *jobRecord, tier tier, footprint int) {
	attempt, server := &job.attempt, job.attempt.server
	growth := footprint - attempt.footprint
	server.tierOccupancies[attempt.tier].addJob(job, -1)
	attempt.tier, attempt.footprint = tier, footprint
	server.tierOccupancies[tier].addJob(job, 1)
	server.tokenCount += growth
	if growth != 0 {
		scheduler.indexServer(server)
	}
}

// canFitTokens reports whether some server has room for job beside its pinned jobs.
func (scheduler *Scheduler) canFitTokens(job *jobRecord) bool {
	return slices.ContainsFunc(scheduler.serverList, func(server *serverRecord) bool {
		pinnedCount := server.tierOccupancies[tierPinned].tokenCount
		return !job.isExcluded(server) &&
			server.canHoldTokens(pinnedCount+scheduler.computeFootprint(job, server))
	})
}
