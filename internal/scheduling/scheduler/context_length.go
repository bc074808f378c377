package scheduler

import (
	"cmp"
	"slices"
)

// refreshMaxContextLength includes the servers without usable slots, so that a long prompt waits for their return.
func (scheduler *Scheduler) refreshMaxContextLength() {
	scheduler.maxContextLength, scheduler.hasPendingContextLength, scheduler.hasPendingListing = 0, false, false
	scheduler.minContextLength = 0
	for _, server := range scheduler.serverList {
		if server.isListed {
			scheduler.maxContextLength = max(scheduler.maxContextLength, server.ContextLength)
			if server.ContextLength > 0 {
				scheduler.minContextLength = min(cmp.Or(scheduler.minContextLength, server.ContextLength), server.ContextLength)
			}
			scheduler.hasPendingContextLength = scheduler.hasPendingContextLength || server.IsContextLengthPending
			scheduler.hasPendingListing = scheduler.hasPendingListing || server.IsListingPending
		}
	}
}

// hasShortContext reports whether another server takes longer replies than server.
func (scheduler *Scheduler) hasShortContext(server *serverRecord) bool {
	return server.ContextLength > 0 && server.ContextLength < scheduler.maxContextLength
}

// MayHaveShortContext is false if no server is known, or may be about to report, to have a longer context than name.
func (scheduler *Scheduler) MayHaveShortContext(id JobID, name string) bool {
	return scheduler.mayHaveShortContext(scheduler.jobs[id], scheduler.servers[name])
}

func (scheduler *Scheduler) mayHaveShortContext(job *jobRecord, server *serverRecord) bool {
	// A rejected prompt has no output to lose, so it does not wait for the unknown length of a server that is down.
	if job != nil && job.NeedsLongestContext && job.tokenCount == 0 && !job.hasStarted && !scheduler.hasPendingListing {
		return server.ContextLength < scheduler.maxContextLength
	}
	return scheduler.hasPendingContextLength || server.ContextLength < scheduler.maxContextLength
}

// RequireLongestContext sets Job.NeedsLongestContext. Call it before Requeue.
func (scheduler *Scheduler) RequireLongestContext(id JobID) {
	if job := scheduler.jobs[id]; job != nil {
		job.NeedsLongestContext = true
	}
}

// isContextTooShort reports whether server might reject job or cut its reply, where another server would not.
// The servers with the longest context take any job, because only an engine knows a prompt's exact size.
func (scheduler *Scheduler) isContextTooShort(job *jobRecord, server *serverRecord) bool {
	switch {
	case !job.acceptsShortContext:
		return scheduler.exceedsContextMargin(job, server)
	case scheduler.jobs[job.ID] != job: // Admission must not count on a server that may reject the prompt.
		return scheduler.mayRejectPrompt(job, server)
	default:
		return scheduler.hasShortContext(server) &&
			job.PromptTokenCount+scheduler.countRequiredOutputTokens(job) > server.ContextLength
	}
}

// mayRejectPrompt reports whether job might need a longer context than that of server for its first token.
func (scheduler *Scheduler) mayRejectPrompt(job *jobRecord, server *serverRecord) bool {
	return !job.hasStarted && scheduler.hasShortContext(server) &&
		MayExceedContext(job.PromptTokenCount, scheduler.countRequiredOutputTokens(job), server.ContextLength)
}

// countRequiredOutputTokens returns the room that a context needs beside the prompt of a job that can move.
// Engines reject a token limit that exceeds the context. A reply without one moves when it nears the end.
func (scheduler *Scheduler) countRequiredOutputTokens(job *jobRecord) int {
	return cmp.Or(job.MaxTokenCount, job.tokenCount+scheduler.options.QuantumTokenCount)
}

// dropContextMargin lets job use the servers that fit its estimated size. It reports whether that has changed anything.
func (scheduler *Scheduler) dropContextMargin(job *jobRecord) bool {
	if !job.SurvivesOverflow || job.acceptsShortContext {
		return false
	}
	job.acceptsShortContext = slices.ContainsFunc(scheduler.serverList, func(server *serverRecord) bool {
		return scheduler.exceedsContextMargin(job, server)
	})
	return job.acceptsShortContext
}

func (scheduler *Scheduler) exceedsContextMargin(job *jobRecord, server *serverRecord) bool {
	contextLength := server.ContextLength
	if job.risksUnknownContext(server) {
		contextLength = scheduler.minContextLength
	}
	if contextLength == 0 || contextLength >= scheduler.maxContextLength {
		return false
	}
	outputTokenCount := job.getTokenLimit()
	if job.MaxTokenCount == 0 && job.isPreemptible() {
		outputTokenCount = scheduler.countRequiredOutputTokens(job)
	}
	return MayExceedContext(job.PromptTokenCount, outputTokenCount, contextLength)
}

// risksUnknownContext reports whether job could not move if the pending length of server turned out to be short.
func (job *jobRecord) risksUnknownContext(server *serverRecord) bool {
	return server.IsContextLengthPending && !job.SurvivesOverflow && !job.Continuable
}

// MayExceedContext allows for the error of promptTokenCount, which is an estimate.
func MayExceedContext(promptTokenCount, outputTokenCount, contextLength int) bool {
	return safetyFactor*promptTokenCount+outputTokenCount > contextLength
}

// GetMaxContextLength returns the longest known context of any server, or 0.
func (scheduler *Scheduler) GetMaxContextLength() int { return scheduler.maxContextLength }

// preemptOutgrownJobs stops the replies that their servers would soon cut, so that they continue on others.
func (scheduler *Scheduler) preemptOutgrownJobs() {
	for _, job := range scheduler.outgrownJobs {
		if scheduler.jobs[job.ID] == job && job.state == stateRunning && job.attempt.tier < tierRefilling {
			scheduler.preemptJob(job)
		}
	}
	scheduler.outgrownJobs = nil
}
