package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// DefaultServersPerCell is the target size of a cell.
const DefaultServersPerCell = 200

// assignCells gives each new server to the smallest cell. A server that moves has no scheduler for a moment, so others
// move only if the number of cells changes, or if a cell is below a quarter or above twice serversPerCell.
func (pool *PoolEditor) assignCells(serversPerCell int) {
	sizes, unassigned := pool.measureCells()
	serverCount := len(unassigned)
	for _, size := range sizes {
		serverCount += size
	}
	cellCount := selectCellCount(len(sizes), serverCount, serversPerCell)
	isResized := cellCount != len(sizes)
	for index := cellCount; index < len(sizes); index++ {
		unassigned = append(unassigned, pool.listMovableServers(index)...)
	}
	sizes = append(sizes, make([]int, cellCount)...)[:cellCount]
	for _, server := range unassigned {
		pool.moveToSmallestCell(server, sizes)
	}
	isUneven := slices.Max(sizes) > slices.Min(sizes)+1 &&
		(4*slices.Min(sizes) < serversPerCell || slices.Max(sizes) > 2*serversPerCell)
	if isResized || isUneven {
		pool.header.CellCount, pool.header.LayoutVersion = cellCount, pool.version
		pool.balanceCells(sizes)
	}
}

// selectCellCount keeps currentCount while the mean size of the cells is within half of serversPerCell of that target.
func selectCellCount(currentCount, serverCount, serversPerCell int) int {
	if capacity := currentCount * serversPerCell; 2*serverCount >= capacity && 2*serverCount < 3*capacity {
		return currentCount
	}
	return CountCells(serverCount, serversPerCell)
}

// CountCells returns the number of cells of a new pool of serverCount servers.
func CountCells(serverCount, serversPerCell int) int {
	return max(1, (serverCount+serversPerCell/2)/serversPerCell)
}

// measureCells takes the changed entries that need no cell out of theirs. It returns the resulting size of each cell,
// and the entries that lack one.
func (pool *PoolEditor) measureCells() (sizes []int, unassigned []Server) {
	for _, cell := range pool.base.getCells() {
		sizes = append(sizes, len(cell.Servers))
	}
	for _, url := range slices.Sorted(maps.Keys(pool.change.Servers)) {
		previous, server := pool.base.FindServer(url), pool.change.Servers[url]
		switch needsCell := server != nil && server.IsMember(); {
		case needsCell && previous == nil:
			unassigned = append(unassigned, *server)
		case !needsCell && previous != nil:
			if sizes[previous.Cell]--; server != nil {
				server.Cell = NoCell
			}
		}
	}
	return sizes, unassigned
}

func (pool *PoolEditor) moveToSmallestCell(server Server, sizes []int) {
	server.Cell, server.CellVersion = slices.Index(sizes, slices.Min(sizes)), pool.version
	sizes[server.Cell]++
	pool.change.Servers[server.URL] = &server
}

// balanceCells moves the fewest servers after which the sizes of the cells differ by at most 1.
func (pool *PoolEditor) balanceCells(sizes []int) {
	candidates := map[int][]Server{}
	for slices.Max(sizes) > slices.Min(sizes)+1 {
		largest := slices.Index(sizes, slices.Max(sizes))
		if len(candidates[largest]) == 0 {
			candidates[largest] = pool.listMovableServers(largest)
		}
		sizes[largest]--
		pool.moveToSmallestCell(candidates[largest][0], sizes)
		candidates[largest] = candidates[largest][1:]
	}
}

// listMovableServers returns the servers of a cell in the order of a hash, so that any part has a mix of the zones.
func (pool *PoolEditor) listMovableServers(cellIndex int) (servers []Server) {
	if cells := pool.base.getCells(); cellIndex < len(cells) {
		for _, server := range cells[cellIndex].Servers {
			if _, isChanged := pool.change.Servers[server.URL]; !isChanged {
				servers = append(servers, *server)
			}
		}
	}
	for _, server := range pool.change.Servers {
		if server != nil && server.Cell == cellIndex {
			servers = append(servers, *server)
		}
	}
	slices.SortFunc(servers, func(left, right Server) int {
		return cmp.Compare(xxhash.Sum64String(left.URL), xxhash.Sum64String(right.URL))
	})
	return servers
}
