package cellservice

import (
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"lengthwise/internal/scheduling/cell"
)

// poolLayout is an immutable pool with its number of cells.
type poolLayout struct {
	cell.Pool
	cellCount int
	// cellSlotCounts holds the configured slots of each cell.
	cellSlotCounts []int
	// serverSlotCounts maps the URL of each server to its slots.
	serverSlotCounts map[string]int
	// maxSlotCount is the number of slots of the largest server.
	maxSlotCount int
	// isRemoved marks a pool that left the topology. It serves its remaining reservations and admits none.
	isRemoved bool
	// settledContexts is shared by the sessions of this replica. See sessionPool.recordSettledContexts.
	settledContexts *atomic.Pointer[settledContexts]
}

func newPoolLayout(pool cell.Pool, serversPerCell int) *poolLayout {
	pool.Servers = slices.Clone(pool.Servers)
	layout := &poolLayout{Pool: pool, cellCount: cell.CountCells(len(pool.Servers), serversPerCell)}
	layout.settledContexts = new(atomic.Pointer[settledContexts])
	layout.cellSlotCounts = make([]int, layout.cellCount)
	layout.serverSlotCounts = make(map[string]int, len(pool.Servers))
	for _, server := range pool.Servers {
		layout.serverSlotCounts[server.URL] = server.Slots
		layout.cellSlotCounts[cell.FindServerCell(server.URL, layout.cellCount)] += server.Slots
		layout.maxSlotCount = max(layout.maxSlotCount, server.Slots)
	}
	return layout
}

// cellInstance names a cell in one epoch.
type cellInstance struct {
	cellKey
	epoch uint64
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
