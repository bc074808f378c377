package cell

import "slices"

// refreshLayout applies the latest topology.
func (cell *cell) refreshLayout() {
	cell.layout = cell.service.getPools()[cell.model]
	cell.scheduler.SetOptions(cell.layout.Scheduler, cell.now)
	cell.assignServers(ServerDown)
	cell.markAllLinks()
}

// refreshOwnership limits the cell to the servers that every live session assigns to it.
// While sessions use different cell counts, a moving server has no owner instead of two.
// A shard without a current report delays the gain of servers by recoveryTimeout, as it delays a new cell.
func (cell *cell) refreshOwnership() {
	var cellCounts []int
	isIncomplete := false
	for _, link := range cell.links {
		isLive := cell.isLinkLive(link)
		if isLive {
			cellCounts = append(cellCounts, link.cellCount)
		}
		isIncomplete = isIncomplete || !isLive || link.state != linkSynchronized || link.silentTickCount > heartbeatTickCount+1
	}
	if cellCounts = buildSortedSet(cellCounts); !slices.Equal(cellCounts, cell.liveCellCounts) {
		cell.liveCellCounts, cell.moveDeadline = cellCounts, cell.now.Add(recoveryTimeout)
	}
	if isIncomplete && !cell.isRecovering() && cell.now.Before(cell.moveDeadline) {
		cellCounts = buildSortedSet(slices.Concat(cellCounts, cell.cellCounts))
	}
	if len(cellCounts) > 0 && !slices.Equal(cellCounts, cell.cellCounts) {
		cell.cellCounts = cellCounts
		cell.assignServers(ServerHealthy)
	}
}

func buildSortedSet(values []int) []int {
	slices.Sort(values)
	return slices.Compact(values)
}

// assignServers recomputes the cell's servers. Those that it did not own before start in initialState.
func (cell *cell) assignServers(initialState ServerState) {
	owned := map[string]bool{}
	cell.configuredSlotCount = 0
	for index, configured := range cell.layout.Servers {
		isAssignedElsewhere := func(cellCount int) bool {
			return findOwningCell(cell.layout.serverHashes[index], cellCount) != cell.index
		}
		if len(cell.cellCounts) == 0 || slices.ContainsFunc(cell.cellCounts, isAssignedElsewhere) {
			continue
		}
		server := cell.ensureServer(configured.URL)
		if !server.isOwned {
			server.initializeHealth(initialState, cell.now)
		}
		server.Server, owned[configured.URL] = configured, true
		cell.configuredSlotCount += configured.Slots
	}
	for url, server := range cell.servers {
		server.isOwned = owned[url]
		cell.publishCapacity(server)
	}
}
