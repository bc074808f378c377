package simulator

import (
	"slices"

	"lengthwise/internal/scheduling/prefix"
	"lengthwise/internal/tools/simserver"
)

// listSegments describes the job's input followed by its first tokenCount output tokens to a prefix cache.
func (job *job) listSegments(tokenCount int) []simserver.Segment {
	text := job.arrival.Prefix
	return []simserver.Segment{
		{Key: text.SharedKey, TokenCount: text.SharedTokenCount},
		{Key: text.Key, TokenCount: job.inputTokenCount + tokenCount - text.SharedTokenCount},
	}
}

// hashPrefixes returns what a gateway would compute from the text of the job's prompt.
func (job *job) hashPrefixes() (hashes prefix.Hashes) {
	for prefix.CountTokens(len(hashes)+1) <= job.inputTokenCount {
		hashes = append(hashes, job.arrival.Prefix.HashTokens(prefix.CountTokens(len(hashes)+1)))
	}
	return hashes
}

// selectPrefixKey returns the request.Spec.PrefixKey of the job.
func (job *job) selectPrefixKey() uint64 {
	systemTokenCount := job.arrival.GetSystemPromptTokenCount()
	return job.description.PrefixHashes.SelectKey(systemTokenCount, systemTokenCount)
}

// joinBatch starts an attempt on a caching server.
func (server *server) joinBatch(attempt *attempt) {
	job := attempt.job
	attempt.sequence = &simserver.Sequence{
		Input: job.listSegments(job.tokenCount), InputTokenCount: job.inputTokenCount + job.tokenCount,
	}
	server.batch.Add(attempt.sequence)
	server.beginStep()
}

// leaveBatch ends an attempt on a caching server.
func (server *server) leaveBatch(attempt *attempt) {
	sequence := attempt.sequence
	server.batch.Remove(sequence, attempt.job.listSegments(attempt.getTokenCount()))
	server.recordPrefill(attempt, sequence.CachedTokenCount, sequence.CountPrefilledTokens())
}

func (server *server) beginStep() {
	if !server.isInStep && !server.batch.IsEmpty() {
		server.isInStep = true
		server.simulation.clock.callAfter(server.batch.BeginStep(), server.endStep)
	}
}

func (server *server) endStep() {
	server.batch.EndStep()
	// Reports and completions can start attempts on this server, which changes server.running.
	for index := 0; index < len(server.running); index++ {
		attempt := server.running[index]
		if attempt.sequence.OutputTokenCount == 0 {
			continue
		}
		attempt.lastTokenTime = server.simulation.clock.now
		if attempt.firstTokenTime == 0 {
			attempt.firstTokenTime = attempt.lastTokenTime
			server.reportFirstToken(attempt)
		}
	}
	isComplete := func(attempt *attempt) bool { return attempt.getTokenCount() >= attempt.job.sample.OutputTokenCount }
	for index := slices.IndexFunc(server.running, isComplete); index >= 0; {
		server.completeAttempt(server.running[index])
		index = slices.IndexFunc(server.running, isComplete)
	}
	server.isInStep = false
	server.beginStep()
}
