package cellservice

import (
	"cmp"
	"slices"
	"time"

	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/scheduler"
)

// refreshLayout applies a new topology. Added servers enter service after a health check.
func (host *host) refreshLayout() {
	if layout := host.service.getPools()[host.model]; layout != host.layout {
		host.layout = layout
		host.assignServers(false)
		for _, link := range host.links {
			link.markUnflushed(urgent)
		}
	}
}

// refreshSources tells the cell which replica leads each shard.
func (host *host) refreshSources() {
	var zones map[string]string
	if mapZones := host.service.options.MapZones; mapZones != nil {
		zones = mapZones()
	}
	sources := make(cell.SetSources, len(host.links))
	for shard, link := range host.links {
		sources[shard] = cell.Source{Name: link.replica, Zone: zones[link.replica]}
	}
	if !slices.Equal(sources, host.sources) {
		host.sources = sources
		host.addInput(sources)
	}
}

// refreshOwnership limits the cell to the servers that every live session assigns to it.
// While sessions use different cell counts, a moving server has no owner instead of two.
// A shard without a current report delays the gain of servers by silenceTimeout, as it delays a new cell.
func (host *host) refreshOwnership() {
	var cellCounts []int
	isIncomplete, now := false, time.Now()
	for _, link := range host.links {
		isLive := link.state != linkClosed && host.service.isPeerConnected(link.replica)
		if isLive {
			cellCounts = append(cellCounts, link.cellCount)
		}
		isIncomplete = isIncomplete || !isLive || link.state != linkSynchronized || link.silence > cell.TickInterval
	}
	if cellCounts = buildSortedSet(cellCounts); !slices.Equal(cellCounts, host.liveCellCounts) {
		host.liveCellCounts, host.moveDeadline = cellCounts, now.Add(silenceTimeout)
	}
	if isIncomplete && !host.isRecovering() && now.Before(host.moveDeadline) {
		cellCounts = buildSortedSet(slices.Concat(cellCounts, host.cellCounts))
	}
	if len(cellCounts) > 0 && !slices.Equal(cellCounts, host.cellCounts) {
		host.cellCounts = cellCounts
		host.assignServers(true)
	}
}

func buildSortedSet[Value cmp.Ordered](values []Value) []Value {
	slices.Sort(values)
	return slices.Compact(values)
}

func (host *host) assignServers(assumesHealthy bool) {
	input := cell.Configure{Scheduler: host.getSchedulerOptions(), AssumesHealthy: assumesHealthy}
	for _, server := range host.layout.Servers {
		isAssignedElsewhere := func(cellCount int) bool { return cell.FindServerCell(server.URL, cellCount) != host.index }
		if len(host.cellCounts) > 0 && !slices.ContainsFunc(host.cellCounts, isAssignedElsewhere) {
			input.Servers = append(input.Servers, server)
		}
	}
	host.addInput(input)
	host.isHealthStale = true
}

func (host *host) getSchedulerOptions() scheduler.Options {
	options := host.layout.Scheduler
	options.Seed = host.seed
	return options
}
