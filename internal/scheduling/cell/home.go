package cell

import (
	"cmp"
	"slices"
)

// Source is the replica that leads a shard. Name is its scheduler.Job.Source, and Zone is "" if it is unknown.
type Source struct{ Name, Zone string }

// SetSources lists the leader of each shard. Shards get equal shares of the requests, and so of the home servers.
type SetSources []Source

func (input SetSources) applyTo(cell *Cell) {
	cell.sources = input
	cell.assignHomes()
}

// assignHomes gives each shard a run of servers. Both are sorted by zone, so that most
// servers have a home in their own. Without zones, a shard keeps its servers when its leader changes.
func (cell *Cell) assignHomes() {
	if len(cell.sources) == 0 {
		return
	}
	sources := slices.SortedStableFunc(slices.Values(cell.sources), func(left, right Source) int {
		return cmp.Compare(left.Zone, right.Zone)
	})
	servers := slices.DeleteFunc(slices.Clone(cell.servers), func(server *server) bool { return !server.isActive() })
	slices.SortFunc(servers, func(left, right *server) int {
		return cmp.Or(cmp.Compare(left.Zone, right.Zone), cmp.Compare(left.URL, right.URL))
	})
	totalSlotCount, slotCount := 1, 0
	for _, server := range servers {
		totalSlotCount += server.capacity.SlotCount
	}
	for _, server := range servers {
		// A server at the end of a run belongs to the shard that has its middle slot.
		server.home = sources[(slotCount+server.capacity.SlotCount/2)*len(sources)/totalSlotCount].Name
		slotCount += server.capacity.SlotCount
		cell.publishServer(server)
	}
}
