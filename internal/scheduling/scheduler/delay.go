package scheduler

import (
	"math/bits"
	"time"
)

// A server's delay matters only to jobs without a token, most of which are short. Paused jobs ignore it, so in a full
// pool they take the slots that those leave. journal/placement-by-speed.md has the figures.

const (
	// delayResolution is the upper bound of the lowest delay class above 0. Each further class doubles the bound.
	delayResolution = 100 * time.Millisecond
	// minAwayDelay is the delay below which only a home server replaces a server.
	// Any other may need a new connection, and then costs packets for as long as the reply runs.
	minAwayDelay = 500 * time.Millisecond
)

// SetDelay sets the time that a short reply is expected to lose on a server, compared with the best ones.
// The caller applies a dead band, because any positive delay overrides the order by load.
func (scheduler *Scheduler) SetDelay(name string, delay time.Duration) {
	if server := scheduler.servers[name]; server != nil {
		server.delay = delay
	}
}

func (job *jobRecord) avoidsDelay() bool { return !job.hasStarted && !job.LowPriority }

// getDelayClass groups similar delays, so that the load decides among their servers.
func (server *serverRecord) getDelayClass() int {
	if server.delay <= 0 {
		return 0
	}
	return 1 + bits.Len64(uint64(server.delay/delayResolution))
}

// findFasterServer returns the best suitable server with a free slot and less than half the delay of selected,
// or else selected, which may be nil. It takes O(1) time unless selected has a delay.
func (scheduler *Scheduler) findFasterServer(selected *serverRecord, source string, isSuitable func(*serverRecord) bool) *serverRecord {
	if selected == nil || selected.delay == 0 {
		return selected
	}
	best, bestLoad := selected, 0.0
	candidates := &scheduler.availableServers
	if homeServers := scheduler.availableServersByHome[source]; homeServers != nil && selected.delay < minAwayDelay {
		candidates = homeServers
	}
	for _, node := range candidates.nodes {
		server, load := node.item, node.key
		if 2*server.delay >= selected.delay || server.Preference == PreferenceFailing || server.isSegregated {
			continue
		}
		if source != "" && server.Home == source {
			load -= maxHomeExcess / float64(server.slotCount)
		}
		class, bestClass := server.getDelayClass(), best.getDelayClass()
		// The tie-break gives each idle server a job in turn, and so a measurement.
		isLessLoaded := load < bestLoad || load == bestLoad && server.lastGrantTime < best.lastGrantTime
		if (best == selected || class < bestClass || class == bestClass && isLessLoaded) && isSuitable(server) {
			best, bestLoad = server, load
		}
	}
	return best
}
