package admin

import (
	"fmt"
	"slices"

	"lengthwise/internal/scheduling/cell"
)

const (
	// maxFailedServerShare is also the threshold of the alert ServersUnavailable. A large pool always has a few.
	maxFailedServerShare = 0.1
	// slowFactor is the ratio to the other servers, or to the last hour, from which a time counts as slow.
	// A full batch alone makes a GPU server less than this much slower than a half-full one.
	slowFactor = 2
	// poolSlowFactor replaces it for the whole pool if the load has not risen, and so has not filled the batches.
	poolSlowFactor = 1.4
	// minPrefillExcess, in milliseconds, ignores differences that a user does not notice.
	minPrefillExcess = 250
	// minSampleCount is the number of requests below which a quantile or a mean is not judged.
	minSampleCount = 10
	// minCacheShareDrop ignores the variation that a few new conversations cause.
	minCacheShareDrop = 0.2
)

var idleServerStates = []cell.ServerState{cell.ServerDown, cell.ServerDraining, ServerPending, ServerRejected}

func (inspection *inspection) inspectServerStates() {
	pool := inspection.pool
	serverCount := len(pool.Servers.URLs)
	total := formatQuantity(serverCount, "server")
	if names := pool.listServers(failedServerStates...); len(names) > 0 {
		inspection.addFinding(SeverityWarning, "servers_failed", "%s of %s down or ejected: %s.%s",
			formatCount(len(names)), total, formatNames(names), pool.describeFirstReason(cell.ServerDown))
		if computeShare(len(names), serverCount) > maxFailedServerShare {
			inspection.proposeCause(describeSubject("server", names) + " down or ejected")
		}
	}
	if names := pool.listServers(cell.ServerDraining); len(names) > 0 {
		inspection.addFinding(SeverityNeutral, "servers_draining", "%s of %s draining: %s.",
			formatCount(len(names)), total, formatNames(names))
		if 2*len(names) > serverCount {
			inspection.proposeCause("most servers are draining")
		} else if 2*len(names) == serverCount {
			inspection.proposeCause("half of the servers are draining")
		}
	}
	if pool.IsIncomplete {
		inspection.addFinding(SeverityWarning, "incomplete",
			"A cell did not answer or is recovering, so the counts may be too low.")
	}
}

// computeMedian returns the lower median of the values of the servers that have a sample, or 0.
func computeMedian(values, samples []float64) float64 {
	var sorted []float64
	for index, value := range values {
		if samples[index] > 0 {
			sorted = append(sorted, value)
		}
	}
	if len(sorted) == 0 {
		return 0
	}
	slices.Sort(sorted)
	return sorted[(len(sorted)-1)/2]
}

// inspectServerSpeed compares each server with the median one. An idle pool's figures are old.
func (inspection *inspection) inspectServerSpeed() {
	pool, table := inspection.pool, &inspection.pool.Servers
	if pool.RunningCount == 0 && pool.LastMinute.CompletedCount == 0 {
		return
	}
	interval := computeMedian(table.TokenInterval, table.TokenInterval)
	prefill := computeMedian(table.Prefill, table.Prefill)
	// While the whole pool slows down, all servers are late.
	maxLateShare := computeMedian(table.lateShares, table.Prefill) + 0.5
	var names, details []string
	for index, url := range table.URLs {
		var detail string
		switch {
		case slices.Contains(idleServerStates, table.States[index]):
			continue
		case table.TokenInterval[index] > slowFactor*interval:
			detail = FormatDuration(table.TokenInterval[index]) + " per token (median " + FormatDuration(interval) + ")"
		case table.lateShares[index] > maxLateShare:
			detail = FormatDuration(table.Prefill[index]) + " to the first token (median " +
				FormatDuration(prefill) + ")"
		default:
			continue
		}
		names, details = append(names, formatServerURL(url)), append(details, formatServerURL(url)+" takes "+detail)
	}
	if len(names) == 0 {
		return
	}
	inspection.addFinding(SeverityWarning, "slow_server",
		"Server %s. Take a slow server out with `lengthwise server drain`.", formatNames(details))
	// The p99 shows a slow server only if it has about 1% of the requests.
	if computeShare(len(names), len(table.URLs)) >= 0.01 {
		inspection.proposeCause(describeSubject("server", names) + " slow")
	}
}

// selectRecentTrend returns the trend of the shortest period with enough completed requests.
func (pool *PoolStatus) selectRecentTrend() *Trend {
	if pool.Last10Seconds.CompletedCount >= minSampleCount {
		return &pool.Last10Seconds.Trend
	}
	return &pool.LastMinute.Trend
}

func (inspection *inspection) inspectCache() {
	pool := inspection.pool
	recent, usual := pool.selectRecentTrend(), &pool.LastHour
	if pool.LastMinute.CompletedCount < minSampleCount || usual.CachedShare-recent.CachedShare < minCacheShareDrop ||
		1-recent.CachedShare < slowFactor*(1-usual.CachedShare) {
		return
	}
	inspection.addFinding(SeverityWarning, "cache_misses", "The servers find %s of the prompt tokens in their prefix "+
		"caches, against %s in the last hour, and the median prefill takes %s. Look for servers that restarted, "+
		"clients that changed the start of their prompts, or more conversations than the caches hold.",
		formatPercent(recent.CachedShare), formatPercent(usual.CachedShare), FormatDuration(recent.Prefill.P50))
	inspection.proposeCause("prompts miss the prefix caches")
}

// hasUniformSlowdown reports whether nine in ten servers take poolSlowFactor times the last hour's lower quartile,
// under a load that has not risen and that would fit at that speed. The fast servers of a mixed pool keep it false.
func (pool *PoolStatus) hasUniformSlowdown() bool {
	usual, level := pool.LastHour.TokenInterval, pool.Demand.level
	if usual.Count < minSampleCount || len(pool.loadSamples) < minBaselinePeriodCount || level.hasBurst || level.hasRisen ||
		pool.RunningCount == 0 || pool.Demand.OfferedSlotCount*usual.P25 >= pool.measureSpeed().tokenInterval*float64(pool.countUsableSlots()) {
		return false
	}
	var measuredCount, slowCount int
	for _, interval := range pool.Servers.TokenInterval {
		if interval > 0 {
			measuredCount++
		}
		if interval > poolSlowFactor*usual.P25 {
			slowCount++
		}
	}
	return computeShare(slowCount, measuredCount) >= 0.9
}

// inspectPoolSpeed compares medians, which one slow server does not move.
func (inspection *inspection) inspectPoolSpeed() {
	pool := inspection.pool
	recent, usual := pool.selectRecentTrend(), &pool.LastHour
	if recent.TokenInterval.Count < minSampleCount {
		recent = new(Trend)
	}
	report := func(code, subject string, actual, expected float64, remedy string) {
		inspection.addFinding(SeverityWarning, code, "%s takes %s, against usually %s in the last hour. %s",
			subject, FormatDuration(actual), FormatDuration(expected), remedy)
		inspection.proposeCause(fmt.Sprintf("the servers are %.1f times slower than usual", actual/expected))
	}
	actual, expected := recent.TokenInterval.P50, usual.TokenInterval.P50
	if actual <= slowFactor*expected && usual.TokenInterval.Count >= minSampleCount && pool.lacksSlots() &&
		computeMedian(pool.Servers.TokenInterval, pool.Servers.TokenInterval) > slowFactor*expected {
		// A trend has only completed replies, and after a sharp slowdown none completes for long.
		actual = pool.measureSpeed().tokenInterval
	}
	isSlow := expected > 0 && actual > slowFactor*expected
	if !isSlow && pool.hasUniformSlowdown() {
		isSlow, actual, expected = true, max(actual, pool.measureSpeed().tokenInterval), usual.TokenInterval.P25
	}
	if isSlow {
		report("slow_tokens", "A token", actual, expected,
			"This affects most servers: look for a changed model or engine setting, longer contexts or other clients.")
	}
	// With a prefix cache a prefill is either short or long, and the median jumps between the two. It counts as slow
	// only if it is also among the last hour's slowest tenth.
	actual, expected = recent.Prefill.P50, usual.Prefill.P50
	if expected > 0 && actual > slowFactor*expected && actual >= usual.Prefill.P90 &&
		actual > expected+minPrefillExcess && !inspection.hasFinding("cache_misses") {
		report("slow_prefill", "A prefill", actual, expected,
			"This affects most servers: look for longer prompts, or for a stall or a queue inside the engines.")
	}
}

// inspectTail explains a slow p99 in a pool in which nothing has changed and no part is at fault.
func (inspection *inspection) inspectTail() {
	pool, limit := inspection.pool, latencyLimits[len(latencyLimits)-1]
	short, recent := pool.Last10Seconds.Classes[0], pool.selectRecentTrend()
	switch {
	case inspection.cause != "":
	case short.SlotWait.P99 > limit.slotWait && pool.Slots.Free > 0 && recent.CachedShare > 0.5:
		inspection.addFinding(SeverityWarning, "cache_affinity", "The pool has %s, and %s of the prompt tokens are "+
			"cached. A request waits for the server that has its prefix if that is faster than a prefill elsewhere.",
			formatQuantity(pool.Slots.Free, "free slot"), formatPercent(recent.CachedShare))
		inspection.proposeCause("probably for the servers that have their prefixes")
	case short.FirstToken.P99 > limit.firstToken && recent.Prefill.P99 > limit.firstToken:
		inspection.addFinding(SeverityWarning, "long_prefills", "The longest prefills take %s and the median one %s, "+
			"with %s of the prompt tokens cached. "+
			"The cause is long prompts that no server has cached, or a server that stalled or queued them.",
			FormatDuration(recent.Prefill.P99), FormatDuration(recent.Prefill.P50), formatPercent(recent.CachedShare))
		inspection.proposeCause("some prefills are long")
	}
}
