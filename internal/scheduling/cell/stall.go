package cell

import (
	"slices"
	"time"
)

// A stall is a silence that is too short for a ping or a timeout, as when a host withholds CPU time. It only steers
// new jobs away. Its evidence is reports without new tokens, so a leader that is late itself causes none.

const (
	// minMissedReportCount is the number of reports without a due token, over all its attempts, that stall a server.
	minMissedReportCount = 4
	// minStallSilence is the time between two reports of one leader, less their jitter.
	minStallSilence = 3 * TickInterval / 4
	// minBlockingPrefill is the time to the first token above which a prefill may suspend decoding for a whole tick.
	minBlockingPrefill = 3 * TickInterval / 2
	// minStalledServerCount is the number of stalled servers that stall their host, unless another there has progressed.
	minStalledServerCount = 2
	// stallMemory is the time constant of stallState.recentTime.
	stallMemory = 30 * time.Second
	// minRecentStallTime is the dead band of stallState.recentTime, above twice the cell's median.
	minRecentStallTime = 5 * TickInterval / 2
	// maxStallTime bounds stallState.recentTime and the delay of a current stall.
	maxStallTime = 2 * time.Second
	// recentStallDivisor converts stallState.recentTime to the expected wait of an arrival.
	recentStallDivisor = 30
)

// stallState describes the stalls of one server.
type stallState struct {
	// missedReportCount counts the reports without a due token since the server's last token.
	missedReportCount int
	// isFirstTokenLate tells that all of those reports are of attempts without a token. A slow commit or a cache miss
	// can explain that too, so such a stall does not add to recentTime.
	isFirstTokenLate bool
	// startTime is the time at which the current stall of the server or of its host was detected, or zero.
	startTime time.Time
	// recentTime is the exponentially decaying sum of the time in stalls.
	recentTime time.Duration
}

func (stall *stallState) isStalled() bool { return !stall.startTime.IsZero() }

// countTick adds one tick of the current stall, if any, to recentTime.
func (stall *stallState) countTick() {
	if stall.isStalled() && !stall.isFirstTokenLate {
		stall.recentTime += TickInterval
	}
}

// recordMissedReport follows a report without new tokens of job.
func (cell *Cell) recordMissedReport(job *job) {
	server, interval := job.server, cell.medianTokenInterval
	// An engine that sends large chunks needs several ticks for each.
	normalGap := 2 * max(interval, time.Duration(job.lastReportTokenCount)*interval-TickInterval)
	if interval == 0 || cell.now.Sub(server.capacity.GetProgressTime()) < max(normalGap, minStallSilence) ||
		cell.now.Before(server.prefillEndTime) && (!job.attempt.HasProgressed() || cell.hasBlockingPrefill(server)) {
		return
	}
	server.stall.isFirstTokenLate = !job.attempt.HasProgressed() && (server.stall.isFirstTokenLate || server.stall.missedReportCount == 0)
	server.stall.missedReportCount++
	cell.areDelaysStale = cell.areDelaysStale || server.stall.missedReportCount == minMissedReportCount
}

// hasBlockingPrefill reports whether a prefill is long enough to explain the silence of the server's other attempts.
func (cell *Cell) hasBlockingPrefill(server *server) bool {
	return slices.ContainsFunc(server.jobs, func(job *job) bool {
		return !job.attempt.HasProgressed() && cell.scheduler.EstimatePrefill(job.PromptTokenCount+job.tokenCount) > minBlockingPrefill
	})
}

// endStall follows a token of server, or the end of its last attempt.
func (cell *Cell) endStall(server *server) {
	server.stall.missedReportCount, server.stall.isFirstTokenLate = 0, false
	cell.areDelaysStale = cell.areDelaysStale || server.stall.isStalled()
}

// findStalledHosts returns the names of the stalled hosts, or nil. It lets idle servers share the evidence of busy ones.
func (cell *Cell) findStalledHosts() (isStalled map[string]bool) {
	var stalledCounts map[string]int
	for _, server := range cell.servers {
		if server.stall.missedReportCount < minMissedReportCount || server.Host == "" {
			continue
		}
		if stalledCounts == nil {
			stalledCounts, isStalled = map[string]int{}, map[string]bool{}
		}
		stalledCounts[server.Host]++
		isStalled[server.Host] = stalledCounts[server.Host] >= minStalledServerCount
	}
	for _, server := range cell.servers {
		if isStalled[server.Host] && cell.now.Sub(server.capacity.GetProgressTime()) < minStallSilence {
			isStalled[server.Host] = false
		}
	}
	return isStalled
}

// advanceRecentStalls runs at each tick.
func (cell *Cell) advanceRecentStalls() {
	var recentTimes []time.Duration
	zeroCount := 0
	for _, server := range cell.servers {
		stall := &server.stall
		stall.recentTime -= stall.recentTime / (stallMemory / TickInterval)
		stall.countTick()
		switch stall.recentTime = min(stall.recentTime, maxStallTime); {
		case !server.isComparable():
		case stall.recentTime < time.Millisecond:
			zeroCount++
		default:
			recentTimes = append(recentTimes, stall.recentTime)
		}
	}
	slices.Sort(recentTimes)
	cell.medianStallTime = 0
	if len(recentTimes) > zeroCount {
		cell.medianStallTime = recentTimes[(len(recentTimes)-zeroCount-1)/2]
	}
}

// computeStallDelay expects a current stall to last as long again as it has.
func (cell *Cell) computeStallDelay(server *server) time.Duration {
	switch stall := &server.stall; {
	case stall.isStalled():
		return min(TickInterval+cell.now.Sub(stall.startTime), maxStallTime)
	case stall.recentTime > minRecentStallTime+2*cell.medianStallTime:
		return stall.recentTime / recentStallDivisor
	default:
		return 0
	}
}
