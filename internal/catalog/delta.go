package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/benbjohnson/immutable"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/partition"
)

// Delta is an atomic change. It holds results and no instructions, so every release applies it alike.
type Delta struct {
	// Version is that of the resulting catalog.
	Version uint64
	Pools   map[string]*PoolDelta
	// Layout is nil if it is unchanged.
	Layout *partition.Layout
}

// PoolDelta is the change of one pool. In its maps, nil deletes the element.
type PoolDelta struct {
	// Header is nil if it is unchanged.
	Header *PoolHeader
	// IsDeleted deletes the pool. The maps then delete all of its elements.
	IsDeleted bool
	Servers   map[string]*Server
	Profiles  map[profile.ID]*Profile
}

func newPoolDelta() *PoolDelta {
	return &PoolDelta{Servers: map[string]*Server{}, Profiles: map[profile.ID]*Profile{}}
}

// IsEmpty reports whether the delta changes nothing.
func (delta Delta) IsEmpty() bool { return len(delta.Pools) == 0 && delta.Layout == nil }

// Apply returns the catalog after delta, which an Editor of this catalog has built. The result refers to delta's
// servers, so the caller must not change them.
func (catalog *Catalog) Apply(delta Delta) *Catalog {
	next := &Catalog{
		version: delta.Version, pools: slices.Clone(catalog.getPools()), layout: cmp.Or(delta.Layout, catalog.GetLayout()),
	}
	for model, change := range delta.Pools {
		index, exists := searchPools(next.pools, model)
		switch {
		case exists && change.IsDeleted:
			next.pools = slices.Delete(next.pools, index, index+1)
		case exists:
			next.pools[index] = next.pools[index].apply(change)
		case !change.IsDeleted:
			empty := &Pool{Model: model, entries: immutable.NewSortedMap[string, *Server](nil)}
			next.pools = slices.Insert(next.pools, index, empty.apply(change))
		}
	}
	return next
}

func (pool *Pool) apply(change *PoolDelta) *Pool {
	next := *pool
	if change.Header != nil {
		next.PoolHeader = *change.Header
	}
	for url, server := range change.Servers {
		if server == nil {
			next.entries = next.entries.Delete(url)
		} else {
			next.entries = next.entries.Set(url, server)
		}
	}
	next.Cells, next.profiles = pool.updateCells(change, next.CellCount), pool.updateProfiles(change)
	return &next
}

// updateCells returns the cells after change. It rebuilds only those that gain, lose or change a server.
func (pool *Pool) updateCells(change *PoolDelta, cellCount int) []*Cell {
	cells := make([]*Cell, max(1, cellCount))
	copy(cells, pool.Cells)
	additions, isChanged := make([][]*Server, len(cells)), make([]bool, len(cells))
	for url, server := range change.Servers {
		if previous := pool.FindServer(url); previous != nil && previous.Cell < len(cells) {
			isChanged[previous.Cell] = true
		}
		if server.HasCell() {
			additions[server.Cell], isChanged[server.Cell] = append(additions[server.Cell], server), true
		}
	}
	for index, cell := range cells {
		if cell == nil {
			cells[index] = newCell(additions[index])
		} else if isChanged[index] {
			unchanged := slices.DeleteFunc(slices.Clone(cell.Servers), func(server *Server) bool {
				_, isReplaced := change.Servers[server.URL]
				return isReplaced
			})
			cells[index] = newCell(append(unchanged, additions[index]...))
		}
	}
	return cells
}

func newCell(servers []*Server) *Cell {
	slices.SortFunc(servers, func(left, right *Server) int { return cmp.Compare(left.URL, right.URL) })
	cell := &Cell{
		Servers: servers, ProfileSlotCounts: map[profile.ID]int{}, tokenLimits: map[profile.ID]profile.TokenLimitBound{},
	}
	for _, server := range servers {
		if bound := server.Process.TokenLimit; bound.Minimum > 0 && server.State == InService {
			cell.tokenLimits[server.Profile] = cell.tokenLimits[server.Profile].Merge(bound)
		}
		if server.IsActive() {
			cell.SlotCount += server.Slots
			cell.ProfileSlotCounts[server.Profile] += server.Slots
		}
	}
	return cell
}

// updateProfiles returns the profiles after change, with their counts.
func (pool *Pool) updateProfiles(change *PoolDelta) []*Profile {
	profiles := make(map[profile.ID]*Profile, len(pool.profiles))
	for _, existing := range pool.profiles {
		profiles[existing.ID] = new(*existing)
	}
	for id, added := range change.Profiles {
		if added == nil {
			delete(profiles, id)
		} else {
			profiles[id] = new(*added)
		}
	}
	countServer := func(server *Server, sign int) {
		if server == nil || profiles[server.Profile] == nil {
			return
		}
		counted := profiles[server.Profile]
		if counted.entryCount += sign; server.IsActive() {
			counted.ServerCount += sign
			counted.SlotCount += sign * server.Slots
		}
	}
	for url, server := range change.Servers {
		countServer(pool.FindEntry(url), -1)
		countServer(server, 1)
	}
	return slices.SortedFunc(maps.Values(profiles), func(left, right *Profile) int {
		return cmp.Or(cmp.Compare(left.FirstVersion, right.FirstVersion), cmp.Compare(left.ID, right.ID))
	})
}
