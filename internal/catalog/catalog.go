// Package catalog is the replicated list of generation servers: for each pool its servers, their profiles, and the
// cell that owns each server. It performs no I/O and starts no goroutines.
//
// A Catalog is an immutable snapshot. An Editor builds a Delta, the log stores it, and Apply returns the next snapshot.
// That shares every unchanged Pool, Cell and Server with its predecessor, so a change costs in proportion to its size,
// and readers find changes by comparing pointers. With partitions, it holds only its own partition's servers.
package catalog

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/benbjohnson/immutable"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/partition"
)

// Catalog is an immutable snapshot. A nil *Catalog is empty, and has version 0.
type Catalog struct {
	version uint64
	// pools is sorted by model.
	pools  []*Pool
	layout *partition.Layout
}

// Pool holds the servers of one model. It is immutable, and its methods treat a nil *Pool as empty.
type Pool struct {
	Model string
	PoolHeader
	// Cells has CellCount elements, and at least one.
	Cells []*Cell

	// entries also holds the servers that belong to no cell.
	entries *immutable.SortedMap[string, *Server]
	// profiles is sorted by FirstVersion and ID.
	profiles []*Profile
}

// PoolHeader is the stored state of a pool apart from its servers and profiles.
type PoolHeader struct {
	CellCount int `json:"cell_count"`
	// LayoutVersion is the version that last changed CellCount or moved a server between two cells.
	LayoutVersion uint64 `json:"layout_version"`
	// ServedModel is the model name that the pool's servers first reported, or empty.
	ServedModel string `json:"served_model,omitzero"`
	// SourceDigest identifies the configured sources from which the servers come.
	SourceDigest uint64 `json:"source_digest,omitzero"`
	// SourceError tells which of the pool's sources cannot be read, and why.
	SourceError string `json:"source_error,omitzero"`

	// Only a partition has the following fields.

	// ProposedModel is the name that the partition's servers have reported while the layout has none.
	ProposedModel string `json:"proposed_model,omitzero"`
	// ListedSlotCount is about the number of slots that the sources list for all partitions.
	ListedSlotCount int `json:"listed_slot_count,omitzero"`
}

// Cell is the part of a pool that one scheduler owns. It is immutable.
type Cell struct {
	// Servers holds the servers of every state, sorted by URL.
	Servers []*Server
	// SlotCount is the sum of the active servers' slots, and ProfileSlotCounts has that sum for each profile.
	SlotCount         int
	ProfileSlotCounts map[profile.ID]int

	// tokenLimits merges Process.TokenLimit of each profile's servers in service.
	tokenLimits map[profile.ID]profile.TokenLimitBound
}

// Profile is a profile that servers of a pool have or recently had. It is immutable.
type Profile struct {
	profile.Profile `json:"profile"`
	ID              profile.ID `json:"id"`
	// FirstVersion is the version since which entries have had the profile. In a rollout, the higher one supersedes the
	// lower.
	FirstVersion uint64 `json:"first_version"`
	// ServerCount and SlotCount cover the active servers.
	ServerCount int `json:"-"`
	SlotCount   int `json:"-"`
	// entryCount covers all entries.
	entryCount int
}

// GetVersion returns the number of deltas that have led to the catalog.
func (catalog *Catalog) GetVersion() uint64 {
	if catalog == nil {
		return 0
	}
	return catalog.version
}

// GetLayout returns the partition's copy of the layout, or nil.
func (catalog *Catalog) GetLayout() *partition.Layout {
	if catalog == nil {
		return nil
	}
	return catalog.layout
}

func (catalog *Catalog) getPools() []*Pool {
	if catalog == nil {
		return nil
	}
	return catalog.pools
}

// ListPools iterates over the pools in the order of their models.
func (catalog *Catalog) ListPools() iter.Seq[*Pool] { return slices.Values(catalog.getPools()) }

// FindPool returns nil for an unknown model.
func (catalog *Catalog) FindPool(model string) *Pool {
	if index, exists := searchPools(catalog.getPools(), model); exists {
		return catalog.pools[index]
	}
	return nil
}

func searchPools(pools []*Pool, model string) (index int, exists bool) {
	return slices.BinarySearchFunc(pools, model, func(pool *Pool, model string) int {
		return cmp.Compare(pool.Model, model)
	})
}

// FindServer returns nil unless a cell of the pool has a server at url.
func (pool *Pool) FindServer(url string) *Server {
	if entry := pool.FindEntry(url); entry.HasCell() {
		return entry
	}
	return nil
}

// FindEntry is FindServer, but it also finds the entries that belong to no cell.
func (pool *Pool) FindEntry(url string) *Server {
	if pool == nil {
		return nil
	}
	entry, _ := pool.entries.Get(url)
	return entry
}

// ListEntries iterates over all entries, including those that belong to no cell, in the order of their URLs.
func (pool *Pool) ListEntries() iter.Seq[*Server] { return pool.listEntries("") }

// listEntries iterates over the entries whose URLs start with prefix.
func (pool *Pool) listEntries(prefix string) iter.Seq[*Server] {
	return func(yield func(*Server) bool) {
		if pool == nil {
			return
		}
		iterator := pool.entries.Iterator()
		for iterator.Seek(prefix); !iterator.Done(); {
			if url, entry, _ := iterator.Next(); !strings.HasPrefix(url, prefix) || !yield(entry) {
				return
			}
		}
	}
}

// ListServers iterates over the servers of all cells, in the order of their URLs.
func (pool *Pool) ListServers() iter.Seq[*Server] {
	return func(yield func(*Server) bool) {
		for entry := range pool.ListEntries() {
			if entry.HasCell() && !yield(entry) {
				return
			}
		}
	}
}

func (pool *Pool) getCells() []*Cell {
	if pool == nil {
		return nil
	}
	return pool.Cells
}

// CountServers returns the number of servers in the cells, whatever their state.
func (pool *Pool) CountServers() (count int) {
	for _, cell := range pool.getCells() {
		count += len(cell.Servers)
	}
	return count
}

// ListProfiles returns the profiles, oldest first. The caller must not change the slice.
func (pool *Pool) ListProfiles() []*Profile {
	if pool == nil {
		return nil
	}
	return pool.profiles
}

// FindProfile returns nil for an unknown ID. A profile outlives its last server; see maxRetiredProfileCount.
func (pool *Pool) FindProfile(id profile.ID) *Profile {
	for _, candidate := range pool.ListProfiles() {
		if candidate.ID == id {
			return candidate
		}
	}
	return nil
}

// FindTokenLimit returns the longest reply that a server in service with the given profile is known to permit.
func (pool *Pool) FindTokenLimit(id profile.ID) (bound profile.TokenLimitBound) {
	for _, cell := range pool.getCells() {
		bound = bound.Merge(cell.tokenLimits[id])
	}
	return bound
}

// FindContextLength returns the longest context of the active servers, or without any that of the newest profile.
// It returns 0 if the length is unknown.
func (pool *Pool) FindContextLength() (length int) {
	hasActiveServer := false
	for _, listed := range pool.ListProfiles() {
		switch {
		case listed.ServerCount > 0 && hasActiveServer:
			length = max(length, listed.ContextLength)
		case listed.ServerCount > 0, !hasActiveServer:
			length, hasActiveServer = listed.ContextLength, listed.ServerCount > 0
		}
	}
	return length
}

// DiffServers iterates over the servers that differ between two snapshots of a pool, with nil for an absent one.
// It visits only the cells that have changed, and looks up only their changed servers.
func DiffServers(before, after *Pool) iter.Seq2[*Server, *Server] {
	return func(yield func(*Server, *Server) bool) {
		for server := range listUnsharedServers(after, before) {
			if previous := before.FindServer(server.URL); previous != server && !yield(previous, server) {
				return
			}
		}
		for server := range listUnsharedServers(before, after) {
			if after.FindServer(server.URL) == nil && !yield(server, nil) {
				return
			}
		}
	}
}

// listUnsharedServers iterates over the servers of pool that other does not have in the same cell.
func listUnsharedServers(pool, other *Pool) iter.Seq[*Server] {
	return func(yield func(*Server) bool) {
		for cell, otherServers := range listChangedCells(pool, other) {
			for _, server := range cell.Servers {
				for len(otherServers) > 0 && otherServers[0] != server && otherServers[0].URL <= server.URL {
					otherServers = otherServers[1:]
				}
				if len(otherServers) > 0 && otherServers[0] == server {
					otherServers = otherServers[1:]
				} else if !yield(server) {
					return
				}
			}
		}
	}
}

// listChangedCells iterates over the cells of pool that other does not share, each with the servers that it has in other.
func listChangedCells(pool, other *Pool) iter.Seq2[*Cell, []*Server] {
	return func(yield func(*Cell, []*Server) bool) {
		otherCells := other.getCells()
		for index, cell := range pool.getCells() {
			otherCell := &Cell{}
			if index < len(otherCells) {
				otherCell = otherCells[index]
			}
			if otherCell != cell && !yield(cell, otherCell.Servers) {
				return
			}
		}
	}
}
