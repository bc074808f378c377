package cellservice

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/scheduling/fit"
	"lengthwise/internal/scheduling/scheduler"
)

// poolLayout is the immutable division of a pool's servers into cells. Each cell of the catalog becomes one cell for
// each of its profiles, so a scheduler can run any of its jobs on any of its servers.
type poolLayout struct {
	model   string
	options scheduler.Options
	// isRemoved marks a pool that left the configuration. It serves its remaining reservations and admits none.
	isRemoved bool
	// servers is the pool in the catalog of the given version, or nil.
	servers *catalog.Pool
	version uint64
	// cells is sorted by index and profile. It has one without servers if the pool has none.
	cells    []*cellLayout
	profiles fit.Pool
	// These count all servers, the active ones, and those that await a description.
	serverCount, activeCount, pendingCount int
	// maxSlotCount is the number of slots of the largest server.
	maxSlotCount int
	// creationTime is the time at which this replica first found the pool in the catalog.
	creationTime time.Time
	// replaced is closed once every session has applied a later layout.
	replaced chan struct{}
}

// cellLayout holds the servers of one cell. Layouts share it while its cell of the catalog is unchanged.
type cellLayout struct {
	key     cellKey
	source  *catalog.Cell
	servers []*catalog.Server
	// slotCount covers the servers that fit the pool, whether or not they are in service.
	slotCount, maxSlotCount   int
	activeCount, pendingCount int
	// lastResortCount counts the servers with catalog.Server.IsLastResort.
	lastResortCount int
	hasStableServer bool
	// maxVersion is the highest getOwnershipVersion of the servers.
	maxVersion uint64
}

// newPoolLayout reuses the unchanged cells of previous, which may be nil.
func newPoolLayout(model string, servers *catalog.Pool, version uint64, previous *poolLayout) *poolLayout {
	layout := &poolLayout{model: model, servers: servers, version: version, replaced: make(chan struct{})}
	if layout.creationTime = time.Now(); previous != nil && previous.servers != nil {
		layout.creationTime = previous.creationTime
	}
	if servers != nil {
		for index, source := range servers.Cells {
			layout.cells = append(layout.cells, previous.divideCell(cellKey{model: model, index: index}, source)...)
		}
	}
	if len(layout.cells) == 0 {
		layout.cells = []*cellLayout{{key: cellKey{model: model}}}
	}
	var options []fit.Option
	for _, cell := range layout.cells {
		layout.serverCount += len(cell.servers)
		layout.activeCount += cell.activeCount
		layout.pendingCount += cell.pendingCount
		layout.maxSlotCount = max(layout.maxSlotCount, cell.maxSlotCount)
		described := servers.FindProfile(cell.key.profile)
		if described == nil || cell.slotCount == 0 {
			continue
		}
		index := slices.IndexFunc(options, func(option fit.Option) bool { return option.Profile == described })
		if index < 0 {
			index, options = len(options), append(options, fit.Option{Profile: described})
		}
		options[index].HasStableServer = options[index].HasStableServer || cell.hasStableServer
	}
	layout.profiles = fit.NewPool(options)
	return layout
}

// divideCell returns the cells of source, sorted by profile. It takes them from layout if that has them.
func (layout *poolLayout) divideCell(key cellKey, source *catalog.Cell) (cells []*cellLayout) {
	if layout != nil {
		for _, cell := range layout.cells {
			if cell.source == source {
				cells = append(cells, cell)
			}
		}
	}
	if len(cells) > 0 {
		return cells
	}
	for _, server := range source.Servers {
		key.profile = server.Profile
		index := slices.IndexFunc(cells, func(cell *cellLayout) bool { return cell.key == key })
		if index < 0 {
			index, cells = len(cells), append(cells, &cellLayout{key: key, source: source})
		}
		cells[index].addServer(server)
	}
	slices.SortFunc(cells, func(left, right *cellLayout) int { return left.key.compare(right.key) })
	return cells
}

func (cell *cellLayout) addServer(server *catalog.Server) {
	cell.servers, cell.maxVersion = append(cell.servers, server), max(cell.maxVersion, getOwnershipVersion(server))
	if server.State != catalog.Rejected {
		cell.slotCount += server.CountSlots()
		cell.maxSlotCount = max(cell.maxSlotCount, server.CountSlots())
	}
	if server.State == catalog.Pending {
		cell.pendingCount++
	}
	if server.IsLastResort() {
		cell.lastResortCount++
	}
	if server.IsActive() {
		cell.activeCount++
		cell.hasStableServer = cell.hasStableServer || !server.IsPreemptible
	}
}

// findCell returns nil for a cell without servers.
func (layout *poolLayout) findCell(key cellKey) *cellLayout {
	index, exists := slices.BinarySearchFunc(layout.cells, key, func(cell *cellLayout, key cellKey) int {
		return cell.key.compare(key)
	})
	if !exists {
		return nil
	}
	return layout.cells[index]
}

func (layout *poolLayout) getServerCell(server *catalog.Server) cellKey {
	return cellKey{model: layout.model, profile: server.Profile, index: server.Cell}
}

// findAttemptCell returns the cell that accounts for an attempt of profile id on url, which the catalog may lack.
func (layout *poolLayout) findAttemptCell(url string, id profile.ID) cellKey {
	if server := layout.servers.FindServer(url); server != nil {
		return layout.getServerCell(server)
	}
	return cellKey{model: layout.model, profile: id}
}

func (layout *poolLayout) hasActiveServer() bool { return layout.activeCount > 0 }

// expectsServers reports whether servers await their description. A new pool enters the catalog before its sources
// have been read.
func (layout *poolLayout) expectsServers() bool {
	return layout.servers == nil || layout.pendingCount > 0 ||
		layout.serverCount == 0 && time.Since(layout.creationTime) < scheduler.ComputeMaxDeferral(layout.options.MaxWait)
}

// countCatalogCells returns the number of indexes among the cells.
func (layout *poolLayout) countCatalogCells() int {
	return layout.cells[len(layout.cells)-1].key.index + 1
}

// cellInstance names a cell in one epoch.
type cellInstance struct {
	cellKey
	epoch uint64
}

// cellKey names a cell.
type cellKey struct {
	model string
	// profile is 0 for the servers that have yet to be described.
	profile profile.ID
	// index is that of the catalog's cell.
	index int
}

// compare orders the cells of one pool.
func (key cellKey) compare(other cellKey) int {
	return cmp.Or(cmp.Compare(key.index, other.index), cmp.Compare(key.profile, other.profile))
}

// getShard returns the shard whose leader hosts the cell. A pool's indexes take consecutive shards.
func (key cellKey) getShard(shardCount int) int {
	return (int(xxhash.Sum64String(key.model)%uint64(shardCount)) + key.index) % shardCount
}

// sessionKey names one term of one shard.
type sessionKey struct {
	shard int
	term  uint64
}

func (header *Header) getCellKey() cellKey {
	return cellKey{header.GetModel(), profile.ID(header.GetProfile()), int(header.GetCellIndex())}
}

func (header *Header) getSessionKey() sessionKey {
	return sessionKey{int(header.GetShard()), header.GetTerm()}
}

func newHeader(cell cellKey, epoch uint64, session sessionKey, generation, sequence uint64) *Header {
	return &Header{
		Model: cell.model, Profile: uint64(cell.profile), CellIndex: uint32(cell.index), Epoch: epoch,
		Shard: uint32(session.shard), Term: session.term, Generation: generation, Sequence: sequence,
	}
}
