package cell

import (
	"slices"
	"time"
)

const (
	speedWindowDuration = 2 * time.Second
	minSpeedSampleCount = 4
	// slowServerFactor is the multiple of the cell's median token interval at which a server is ejected.
	slowServerFactor = 6
	// maxEvictionCount bounds the moves of a request that is slow on every server.
	maxEvictionCount = 3
)

// speedWindow sums the intervals between a server's progress reports.
type speedWindow struct {
	duration                time.Duration
	tokenCount, sampleCount int
}

func (window *speedWindow) addSample(duration time.Duration, tokenCount int) {
	window.duration += duration
	window.tokenCount += tokenCount
	window.sampleCount++
}

// getTokenInterval returns 0 if there are too few samples.
func (window *speedWindow) getTokenInterval() time.Duration {
	if window.sampleCount < minSpeedSampleCount {
		return 0
	}
	return window.duration / time.Duration(window.tokenCount)
}

// ejectSlowServers compares each server with the median. A window with too few samples is extended.
// An idle server keeps its last interval, so that the only busy server is not compared with itself.
func (cell *cell) ejectSlowServers() {
	cell.speedWindowStart = cell.now
	var intervals []time.Duration
	var measuredServers []*server
	for _, server := range cell.servers {
		if interval := server.speed.getTokenInterval(); interval > 0 {
			server.tokenInterval, server.speed = interval, speedWindow{}
			measuredServers = append(measuredServers, server)
		}
		if server.tokenInterval > 0 {
			intervals = append(intervals, server.tokenInterval)
		}
	}
	slices.Sort(intervals)
	for _, server := range measuredServers {
		if server.tokenInterval <= slowServerFactor*intervals[(len(intervals)-1)/2] {
			continue
		}
		if server.trialJob != nil || server.isServing() && cell.canEjectServer() {
			// Level 1 would end with the server's next token.
			cell.ejectServer(server, max(2, server.ejectionLevel+1), "token interval is "+server.tokenInterval.String())
		}
		if !server.isServing() && cell.usableSlotCount > server.published.getUsableCount() {
			cell.evictJobs(server)
		}
	}
}

// evictJobs preempts the continuable jobs of a slow server. They count as failed, so that no trial sends them back.
func (cell *cell) evictJobs(server *server) {
	for _, job := range cell.jobs {
		if job.server == server && job.ticket.Continuable && job.evictionCount < maxEvictionCount {
			job.evictionCount++
			job.ticket.HasFailed = true
			cell.addDecision(job, &Decision{Action: Decision_PREEMPT})
		}
	}
}
