package catalog

import (
	"cmp"

	"lengthwise/internal/catalog/profile"
)

// PoolSpec lists the servers of a pool whose profiles are known, as in a test or a simulation.
type PoolSpec struct {
	Model string
	// Profile applies to the servers that name none. OtherProfiles holds those that the others name.
	Profile       profile.Profile
	OtherProfiles []profile.Profile
	// Servers need a URL and Slots. State defaults to InService.
	Servers        []Server
	ServersPerCell int
}

// Build returns a catalog with the pools of specs.
func Build(specs ...PoolSpec) *Catalog { return (*Catalog)(nil).ReplacePools(specs...) }

// ReplacePools returns a later catalog in which the pools of specs have exactly those servers.
func (catalog *Catalog) ReplacePools(specs ...PoolSpec) *Catalog {
	for _, spec := range specs {
		editor := catalog.NewEditor()
		editor.ServersPerCell = spec.ServersPerCell
		pool := editor.EditPool(spec.Model)
		for entry := range pool.ListEntries() {
			pool.DeleteEntry(entry.URL)
		}
		id := pool.AddProfile(spec.Profile)
		for _, other := range spec.OtherProfiles {
			pool.AddProfile(other)
		}
		for _, server := range spec.Servers {
			server.State, server.Profile = cmp.Or(server.State, InService), cmp.Or(server.Profile, id)
			pool.SetEntry(server)
		}
		catalog = catalog.Apply(editor.BuildDelta())
	}
	return catalog
}
