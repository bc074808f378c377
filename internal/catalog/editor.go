package catalog

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/partition"
)

// maxRetiredProfileCount bounds the profiles of a pool that no entry has. They are kept for the requests that are bound
// to them.
const maxRetiredProfileCount = 16

// Editor collects changes to one Catalog, and builds their Delta.
type Editor struct {
	// ServersPerCell is the target size of a cell. The default is DefaultServersPerCell.
	ServersPerCell int

	base   *Catalog
	pools  map[string]*PoolEditor
	layout *partition.Layout
}

// PoolEditor collects the changes to one pool.
type PoolEditor struct {
	// base is nil for a new pool.
	base    *Pool
	version uint64
	header  PoolHeader
	change  *PoolDelta
}

// NewEditor returns an Editor without changes.
func (catalog *Catalog) NewEditor() *Editor {
	return &Editor{base: catalog, pools: map[string]*PoolEditor{}}
}

// EditPool returns the editor of a pool, and adds the pool if it is absent.
func (editor *Editor) EditPool(model string) *PoolEditor {
	pool := editor.pools[model]
	if pool == nil {
		pool = &PoolEditor{base: editor.base.FindPool(model), version: editor.base.GetVersion() + 1,
			change: newPoolDelta()}
		if editor.pools[model] = pool; pool.base != nil {
			pool.header = pool.base.PoolHeader
		}
	}
	return pool
}

// ListModels returns the models of the pools in ascending order, with the changes so far.
func (editor *Editor) ListModels() []string {
	models := slices.Collect(maps.Keys(editor.pools))
	for pool := range editor.base.ListPools() {
		models = append(models, pool.Model)
	}
	slices.Sort(models)
	return slices.DeleteFunc(slices.Compact(models), func(model string) bool { return editor.viewPool(model).change.IsDeleted })
}

// SetLayout replaces the layout, which must not be changed afterwards.
func (editor *Editor) SetLayout(layout *partition.Layout) { editor.layout = layout }

// FindEntry is PoolEditor.FindEntry, but adds no pool.
func (editor *Editor) FindEntry(model, url string) (_ Server, exists bool) {
	return editor.viewPool(model).FindEntry(url)
}

// ListEntriesWithPrefix returns the entries of a pool whose URLs start with prefix, with the changes so far.
func (editor *Editor) ListEntriesWithPrefix(model, prefix string) []Server {
	return editor.viewPool(model).listEntries(prefix)
}

// viewPool returns an editor that is only read.
func (editor *Editor) viewPool(model string) *PoolEditor {
	if pool := editor.pools[model]; pool != nil {
		return pool
	}
	return &PoolEditor{base: editor.base.FindPool(model), change: new(PoolDelta)}
}

// DeletePool deletes a pool with all of its entries, and discards its other changes. It must get no further ones.
func (editor *Editor) DeletePool(model string) {
	delete(editor.pools, model)
	pool := editor.EditPool(model)
	pool.change.IsDeleted = true
	for entry := range pool.base.ListEntries() {
		pool.change.Servers[entry.URL] = nil
	}
	for _, deleted := range pool.base.ListProfiles() {
		pool.change.Profiles[deleted.ID] = nil
	}
}

// CountChanges returns the number of entries that have been set or deleted.
func (editor *Editor) CountChanges() (count int) {
	for _, pool := range editor.pools {
		count += len(pool.change.Servers)
	}
	return count
}

// BuildDelta assigns the cells and epochs, and returns the changes. The editor must not be used afterwards.
func (editor *Editor) BuildDelta() Delta {
	delta := Delta{Version: editor.base.GetVersion() + 1, Pools: map[string]*PoolDelta{}, Layout: editor.layout}
	for model, pool := range editor.pools {
		change := pool.change
		if !change.IsDeleted {
			pool.assignCells(cmp.Or(editor.ServersPerCell, DefaultServersPerCell))
			pool.deleteRetiredProfiles()
			if pool.base == nil || pool.header != pool.base.PoolHeader {
				change.Header = &pool.header
			}
		}
		if change.IsDeleted || change.Header != nil || len(change.Servers)+len(change.Profiles) > 0 {
			delta.Pools[model] = change
		}
	}
	return delta
}

// FindEntry returns a copy of the entry at url, with the changes so far.
func (pool *PoolEditor) FindEntry(url string) (_ Server, exists bool) {
	entry, isChanged := pool.change.Servers[url]
	if !isChanged {
		entry = pool.base.FindEntry(url)
	}
	if entry == nil {
		return Server{}, false
	}
	return *entry, true
}

// ListEntries iterates over copies of the entries in the order of their URLs, with the changes before the call.
func (pool *PoolEditor) ListEntries() iter.Seq[Server] { return slices.Values(pool.listEntries("")) }

func (pool *PoolEditor) listEntries(prefix string) (entries []Server) {
	var urls []string
	for url := range pool.change.Servers {
		if strings.HasPrefix(url, prefix) {
			urls = append(urls, url)
		}
	}
	for entry := range pool.base.listEntries(prefix) {
		urls = append(urls, entry.URL)
	}
	slices.Sort(urls)
	for _, url := range slices.Compact(urls) {
		if entry, exists := pool.FindEntry(url); exists {
			entries = append(entries, entry)
		}
	}
	return entries
}

// SetEntry adds or replaces an entry. It ignores server's Epoch, LeaveVersion, Cell and CellVersion.
func (pool *PoolEditor) SetEntry(server Server) {
	previous := cmp.Or(pool.base.FindEntry(server.URL), &Server{Cell: NoCell})
	server.Epoch, server.Cell, server.CellVersion = previous.Epoch, previous.Cell, previous.CellVersion
	if server.State == InService && (previous.State != InService || previous.Profile != server.Profile) {
		server.Epoch = pool.version
	}
	if server.LeaveVersion = 0; server.IsLeaving {
		server.LeaveVersion = cmp.Or(previous.LeaveVersion, pool.version)
	}
	if server == *previous {
		delete(pool.change.Servers, server.URL)
	} else {
		pool.change.Servers[server.URL] = &server
	}
}

// DeleteEntry deletes the entry at url, if there is one.
func (pool *PoolEditor) DeleteEntry(url string) {
	if delete(pool.change.Servers, url); pool.base.FindEntry(url) != nil {
		pool.change.Servers[url] = nil
	}
}

// AddProfile returns the ID of described, and adds it unless an entry has it. After a rollback, the earlier profile
// is thus the newest.
func (pool *PoolEditor) AddProfile(described profile.Profile) profile.ID {
	id := described.ComputeID()
	if existing := pool.base.FindProfile(id); existing == nil || existing.entryCount == 0 {
		pool.change.Profiles[id] = &Profile{Profile: described, ID: id, FirstVersion: pool.version}
	}
	return id
}

// FindProfile returns nil for an unknown ID. The counts of the result omit the editor's changes.
func (pool *PoolEditor) FindProfile(id profile.ID) *Profile {
	return cmp.Or(pool.change.Profiles[id], pool.base.FindProfile(id))
}

// GetHeader returns the header with the changes so far.
func (pool *PoolEditor) GetHeader() PoolHeader { return pool.header }

// SetProposedModel sets PoolHeader.ProposedModel.
func (pool *PoolEditor) SetProposedModel(name string) { pool.header.ProposedModel = name }

// SetListedSlotCount sets PoolHeader.ListedSlotCount.
func (pool *PoolEditor) SetListedSlotCount(count int) { pool.header.ListedSlotCount = count }

// GetServedModel returns PoolHeader.ServedModel.
func (pool *PoolEditor) GetServedModel() string { return pool.header.ServedModel }

// SetServedModel sets PoolHeader.ServedModel.
func (pool *PoolEditor) SetServedModel(name string) { pool.header.ServedModel = name }

// SetSourceDigest sets PoolHeader.SourceDigest.
func (pool *PoolEditor) SetSourceDigest(digest uint64) { pool.header.SourceDigest = digest }

// SetSourceError sets PoolHeader.SourceError.
func (pool *PoolEditor) SetSourceError(message string) { pool.header.SourceError = message }

// deleteRetiredProfiles keeps the newest maxRetiredProfileCount of the profiles that no entry has.
func (pool *PoolEditor) deleteRetiredProfiles() {
	if pool.base == nil {
		return
	}
	retiredCount := 0
	for _, candidate := range slices.Backward(pool.base.updateProfiles(pool.change)) {
		if candidate.entryCount > 0 {
			continue
		}
		if retiredCount++; retiredCount > maxRetiredProfileCount {
			pool.change.Profiles[candidate.ID] = nil
		}
	}
}
