package cell

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"lengthwise/internal/scheduling/scheduler"
)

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
}

// poolLayout is an immutable Pool with the values derived from it.
type poolLayout struct {
	Pool
	serverHashes []uint64
	cellCount    int
	// isRemoved marks a pool that left the topology. It serves its remaining tickets and admits none.
	isRemoved bool
}

func newPoolLayout(pool Pool, serversPerCell int) *poolLayout {
	pool.Servers = slices.Clone(pool.Servers)
	layout := &poolLayout{Pool: pool, cellCount: max(1, (len(pool.Servers)+serversPerCell/2)/serversPerCell)}
	for _, server := range pool.Servers {
		layout.serverHashes = append(layout.serverHashes, xxhash.Sum64String(server.URL))
	}
	return layout
}

// findOwningCell maps hash to a cell index by rendezvous hashing, so a new cell takes an equal share from each other cell.
func findOwningCell(hash uint64, cellCount int) int {
	bestIndex, bestScore := 0, uint64(0)
	for index := range cellCount {
		// SplitMix64 turns consecutive inputs into independent scores.
		score := hash + uint64(index+1)*0x9e3779b97f4a7c15
		score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
		score = (score ^ score>>27) * 0x94d049bb133111eb
		if score > bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}

func findServerCell(url string, cellCount int) int {
	return findOwningCell(xxhash.Sum64String(url), cellCount)
}

// cellKey names a cell.
type cellKey struct {
	model string
	index int
}

// getShard returns the shard whose leader hosts the cell. A pool's cells take consecutive shards.
func (key cellKey) getShard(shardCount int) int {
	return (int(xxhash.Sum64String(key.model)%uint64(shardCount)) + key.index) % shardCount
}

// sessionKey names one term of one shard.
type sessionKey struct {
	shard int
	term  uint64
}

func (header *Header) getCellKey() cellKey {
	return cellKey{header.GetModel(), int(header.GetCellIndex())}
}

func (header *Header) getSessionKey() sessionKey {
	return sessionKey{int(header.GetShard()), header.GetTerm()}
}

func newHeader(cell cellKey, epoch uint64, session sessionKey, generation, sequence uint64) *Header {
	return &Header{
		Model: cell.model, CellIndex: uint32(cell.index), Epoch: epoch,
		Shard: uint32(session.shard), Term: session.term, Generation: generation, Sequence: sequence,
	}
}
