package scheduler

import (
	"iter"
	"slices"
	"sort"

	"lengthwise/internal/scheduling/prefix"
)

const (
	// cacheGenerationSize bounds the memory of one server's prefixCache. It covers at least half a million tokens.
	cacheGenerationSize = 4096
)

// prefixCache estimates the contents of one server's cache from the prompts that it has received.
// Engines evict the least recently used blocks, so a block's age is the number of tokens stored since its last use.
type prefixCache struct {
	// clock counts the tokens that the server has stored,
	// and useTimes maps a prefix's hash to the clock at its last use.
	clock    int
	useTimes recentTable[int]
	// resetClock is the clock at which the server last lost its cache.
	resetClock int
	workingSet workingSet
}

// findMatch returns the size and the age of the longest prefix of job's input that was used within maxAge.
func (server *serverRecord) findMatch(job *jobRecord, maxAge int) (tokenCount, age int) {
	cache := &server.cache
	isLive := func(useTime int) bool { return useTime > cache.resetClock && cache.clock-useTime <= maxAge }
	// The hashes do not cover a job's own output.
	if job.contextServer == server && isLive(job.contextUseTime) {
		return job.getInputTokenCount(), cache.clock - job.contextUseTime
	}
	// A use of a prefix is also a use of the shorter ones, so the live ones come first.
	blockCount := sort.Search(len(job.PrefixHashes), func(index int) bool {
		return !isLive(cache.useTimes.findValue(job.PrefixHashes[index]))
	})
	if blockCount == 0 {
		return 0, 0
	}
	age = cache.clock - cache.useTimes.findValue(job.PrefixHashes[blockCount-1])
	return min(prefix.CountTokens(blockCount), job.PromptTokenCount), age
}

// countCachedTokens returns the number of job's input tokens that server is expected to have.
func (scheduler *Scheduler) countCachedTokens(job *jobRecord, server *serverRecord) int {
	if scheduler.options.DisableAffinity {
		return 0
	}
	tokenCount, _ := server.findMatch(job, scheduler.evictions.getMaxAge(server))
	return tokenCount
}

// storePrefix records that server has stored addedCount tokens, and now holds the prefixes with the given hashes.
func (scheduler *Scheduler) storePrefix(server *serverRecord, hashes prefix.Hashes, addedCount int) {
	cache := &server.cache
	cache.clock += max(1, addedCount)
	for _, hash := range hashes {
		cache.useTimes.storeValue(hash, cache.clock, cacheGenerationSize)
	}
	if len(hashes) == 0 {
		return
	}
	holders := scheduler.prefixHolders.findValue(hashes[0])
	if !slices.Contains(holders, server) {
		holders = append(slices.DeleteFunc(holders, func(other *serverRecord) bool {
			return scheduler.servers[other.name] != other || other.cache.useTimes.findValue(hashes[0]) == 0
		}), server)
	}
	scheduler.prefixHolders.storeValue(hashes[0], holders, recentEntriesPerSlot*max(1, scheduler.capacity))
}

// storeContext records that server holds the whole input of job, of which addedCount tokens are new.
func (scheduler *Scheduler) storeContext(job *jobRecord, server *serverRecord, addedCount int) {
	scheduler.storePrefix(server, job.PrefixHashes, addedCount)
	job.contextServer, job.contextUseTime = server, server.cache.clock
}

// startPrefill records what the new attempt of job expects of its server's cache, and what it adds to it.
// The prefix counts as cached at once, because an engine prefills in order.
func (scheduler *Scheduler) startPrefill(job *jobRecord) {
	attempt, server, inputTokenCount := &job.attempt, job.attempt.server, job.getInputTokenCount()
	job.cachedTokenCount = scheduler.countCachedTokens(job, server)
	attempt.prefillTokenCount = scheduler.countPrefillTokens(job, job.cachedTokenCount)
	matchedCount, age := server.findMatch(job, unlimitedAge)
	attempt.matchedFraction, attempt.matchAge = float64(matchedCount)/float64(max(1, inputTokenCount)), age
	backlog := 0
	for _, other := range server.jobs {
		if !other.attempt.hasProgressed {
			backlog += other.countUncachedTokens()
		}
	}
	attempt.isBehindPrefill = float64(backlog) > minGainFraction*float64(inputTokenCount)
	scheduler.storePrefix(server, job.PrefixHashes, inputTokenCount-job.cachedTokenCount)
	server.cache.workingSet.addAttempt(job, scheduler.now)
	scheduler.workingSet.addAttempt(job, scheduler.now)
}

// iterateHolders yields the servers that may have a part of job's input, possibly one of them twice.
func (scheduler *Scheduler) iterateHolders(job *jobRecord) iter.Seq[*serverRecord] {
	return func(yield func(*serverRecord) bool) {
		if scheduler.options.DisableAffinity || job.contextServer != nil && !yield(job.contextServer) {
			return
		}
		if len(job.PrefixHashes) > 0 {
			slices.Values(scheduler.prefixHolders.findValue(job.PrefixHashes[0]))(yield)
		}
	}
}

// findLongestMatch returns the highest countCachedTokens of any server.
func (scheduler *Scheduler) findLongestMatch(job *jobRecord) (tokenCount int) {
	for server := range scheduler.iterateHolders(job) {
		tokenCount = max(tokenCount, scheduler.countCachedTokens(job, server))
	}
	return tokenCount
}

// RestorePrefix records that a server received a prompt from an earlier scheduler. Call it for the oldest prompt first.
func (scheduler *Scheduler) RestorePrefix(serverName string, hashes prefix.Hashes) {
	server := scheduler.ensureServer(serverName) // A new cell may learn of its servers later.
	job := jobRecord{Job: Job{PrefixHashes: hashes, PromptTokenCount: prefix.CountTokens(len(hashes))}}
	scheduler.storePrefix(server, hashes, job.PromptTokenCount-scheduler.countCachedTokens(&job, server))
}

// ClearCache records that a server has lost its prefix cache.
func (scheduler *Scheduler) ClearCache(serverName string) {
	if server := scheduler.servers[serverName]; server != nil {
		server.cache.resetClock = server.cache.clock
	}
}
