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
// A shard without a live session delays a move by recoveryTimeout, as it delays a new cell.
func (cell *cell) refreshOwnership() {
	cellCounts := cell.collectCellCounts(cell.isLinkLive)
	if !slices.Equal(cellCounts, cell.liveCellCounts) {
		cell.liveCellCounts, cell.moveDeadline = cellCounts, cell.now.Add(recoveryTimeout)
	}
	if cell.isRecovering() {
		cell.moveDeadline = cell.now
	}
	if len(cellCounts) > 0 && cell.now.Before(cell.moveDeadline) {
		cellCounts = cell.collectCellCounts(func(*sessionLink) bool { return true })
	}
	if len(cellCounts) > 0 && !slices.Equal(cellCounts, cell.cellCounts) {
		cell.cellCounts = cellCounts
		cell.assignServers(ServerHealthy)
	}
}

// collectCellCounts returns the sorted set of the matching links' cell counts. A shard that never reported counts as 1.
func (cell *cell) collectCellCounts(matches func(*sessionLink) bool) []int {
	var cellCounts []int
	for _, link := range cell.links {
		if cellCount := max(1, link.cellCount); matches(link) && !slices.Contains(cellCounts, cellCount) {
			cellCounts = append(cellCounts, cellCount)
		}
	}
	slices.Sort(cellCounts)
	return cellCounts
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
