package cell

import (
	"github.com/cespare/xxhash/v2"

	"lengthwise/internal/scheduling/scheduler"
)

// DefaultServersPerCell is the target size of a cell.
const DefaultServersPerCell = 200

// Topology lists the generation servers of every model.
type Topology struct {
	Pools []Pool
}

// Pool is the set of servers of one model.
type Pool struct {
	Model     string
	Servers   []Server
	Scheduler scheduler.Options
}

// Server is one generation server. A draining server finishes its attempts and gets no grants.
type Server struct {
	URL      string
	Slots    int
	Draining bool
	// Zone is empty if it is unknown.
	Zone string
}

// CountCells returns the number of cells of a pool of serverCount servers.
func CountCells(serverCount, serversPerCell int) int {
	return max(1, (serverCount+serversPerCell/2)/serversPerCell)
}

// FindServerCell returns the index of the cell that owns the server at url.
func FindServerCell(url string, cellCount int) int {
	return findOwningCell(xxhash.Sum64String(url), cellCount)
}

// findOwningCell maps hash to a cell index by rendezvous hashing, so a new cell takes an equal share from each other cell.
func findOwningCell(hash uint64, cellCount int) int {
	bestIndex, bestScore := 0, uint64(0)
	for index := range cellCount {
		if score := mixHash(hash, index); score > bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}

// mixHash returns an independent score for each index. It is the first two rounds of SplitMix64.
func mixHash(hash uint64, index int) uint64 {
	score := hash + uint64(index+1)*0x9e3779b97f4a7c15
	score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
	return (score ^ score>>27) * 0x94d049bb133111eb
}
