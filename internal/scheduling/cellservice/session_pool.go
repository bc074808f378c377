package cellservice

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/scheduling/cell"
)

// sessionPool is a session's view of one pool.
type sessionPool struct {
	session *Session
	// layout is the one that the session has applied.
	layout *poolLayout
	// moveVersion is the last version of the catalog that has moved a server, or any attempt of this session.
	moveVersion uint64
	// links is sorted like layout.cells. It also has the other cells in which the session has a reservation.
	links []*cellLink
	// orphans lists the attempts that the session has found without a leader, for the cells of later epochs.
	orphans []*Orphan
	// roundTrip is the recent mean time for which Reserve waited for a cell.
	roundTrip time.Duration
	liveKeys  cell.KeyCounter
	// lossTime is the last time at which a cell reported another server as down.
	lossTime time.Time
	// candidates and loads are the buffers of listCandidates.
	candidates []*cellLink
	loads      []cell.Load
}

func (pool *sessionPool) searchLinks(key cellKey) (index int, exists bool) {
	return slices.BinarySearchFunc(pool.links, key, func(link *cellLink, key cellKey) int { return link.key.compare(key) })
}

// ensureLink returns a link that sends nothing until its first snapshot.
func (pool *sessionPool) ensureLink(key cellKey) *cellLink {
	index, exists := pool.searchLinks(key)
	if !exists {
		added := &cellLink{pool: pool, key: key, reservations: map[uint64]*SlotReservation{}}
		pool.links = slices.Insert(slices.Clone(pool.links), index, added) // The caller may be iterating.
	}
	return pool.links[index]
}

func (pool *sessionPool) findServerLink(url string, id profile.ID) *cellLink {
	return pool.ensureLink(pool.layout.findAttemptCell(url, id))
}

// applyLayout moves the reservations to the cells of layout, and then reports its version to all of them.
func (pool *sessionPool) applyLayout(layout *poolLayout) {
	previous := cmp.Or(pool.layout, layout)
	if pool.layout = layout; layout.servers != nil {
		pool.moveVersion = max(pool.moveVersion, layout.servers.LayoutVersion)
	}
	for _, owned := range layout.cells {
		pool.ensureLink(owned.key)
	}
	for _, link := range pool.links {
		link.layout = layout.findCell(link.key)
	}
	pool.followServers(previous)
	pool.redistributeReservations(previous.countCatalogCells())
	for _, link := range pool.links {
		if link.host.replica == "" {
			link.sendSnapshot()
		} else {
			link.sendHeartbeat(urgent)
		}
	}
}

// followServers acts on the attempts whose servers have moved to another cell, or have begun to leave.
func (pool *sessionPool) followServers(previous *poolLayout) {
	layout, changed := pool.layout, map[string]*catalog.Server{}
	for before, after := range catalog.DiffServers(previous.servers, layout.servers) {
		hasMoved := after != nil && (before == nil || layout.getServerCell(before) != layout.getServerCell(after))
		if hasMoved || after != nil && after.IsLeaving && !before.IsLeaving {
			changed[after.URL] = after
		}
		for _, orphan := range pool.orphans {
			if hasMoved && orphan.Server == after.URL {
				pool.ensureLink(layout.getServerCell(after)).send(&SessionMessage{MovedOrphans: []*Orphan{orphan}}, deferred)
			}
		}
	}
	if len(changed) == 0 {
		return
	}
	for _, reservation := range pool.listReservations(stateRunning) {
		if server := changed[reservation.server]; server != nil {
			if destination := pool.ensureLink(layout.getServerCell(server)); destination != reservation.link {
				pool.moveVersion = max(pool.moveVersion, getOwnershipVersion(server))
				reservation.moveTo(destination)
			}
			if server.IsLeaving {
				reservation.claimant.Evict()
			}
		}
	}
}

// redistributeReservations empties the cells that have lost all servers. A new cell takes its share of the servers,
// and so of the waiting reservations.
func (pool *sessionPool) redistributeReservations(previousCount int) {
	cellCount := pool.layout.countCatalogCells()
	isEmptied := func(link *cellLink) bool { return link.layout == nil && link.hasReservations() }
	if cellCount <= previousCount && !slices.ContainsFunc(pool.links, isEmptied) {
		return
	}
	for _, reservation := range pool.listReservations(stateWaiting) {
		destination := reservation.link
		key := destination.key
		if key.index = pool.session.random.IntN(cellCount); destination.layout == nil {
			destination = reservation.findDestination()
		} else if key.index >= previousCount && pool.layout.findCell(key) != nil {
			destination = pool.ensureLink(key)
		}
		reservation.moveUnlessThere(destination)
	}
}

// listReservations returns a copy, in a reproducible order.
func (pool *sessionPool) listReservations(state reservationState) (reservations []*SlotReservation) {
	for _, link := range pool.links {
		for _, serial := range slices.Sorted(maps.Keys(link.reservations)) {
			if reservation := link.reservations[serial]; reservation.state == state {
				reservations = append(reservations, reservation)
			}
		}
	}
	return reservations
}

// removeUnusedLinks forgets the cells that have neither a server nor a reservation. Their hosts stop once idle.
func (pool *sessionPool) removeUnusedLinks() {
	isUnused := func(link *cellLink) bool {
		return link.layout == nil && !link.hasReservations() && len(link.listOrphans()) == 0
	}
	if slices.ContainsFunc(pool.links, isUnused) {
		pool.links = slices.DeleteFunc(slices.Clone(pool.links), isUnused)
	}
}
