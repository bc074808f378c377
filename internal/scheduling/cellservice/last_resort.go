package cellservice

import (
	"cmp"

	"lengthwise/internal/catalog"
)

// A profile without an active server finishes its replies on the servers that drain or leave. Their cells advertise no
// slots, so a reservation gets to them only by MoveToLastResort.

// isLastResort reports whether server, which is not active, may get the replies of its profile.
func (layout *poolLayout) isLastResort(server *catalog.Server) bool {
	return server.IsLastResort() && layout.servers.FindProfile(server.Profile).ServerCount == 0
}

// avoidLastResort keeps an evicted request from being granted the slot that it has just left.
func (reservation *SlotReservation) avoidLastResort() {
	pool := reservation.pool
	reservation.moveUnlessThere(cmp.Or(reservation.selectBestLink(nil), pool.ensureLink(cellKey{model: pool.layout.model})))
}

// MoveToLastResort takes a bound request that waits in a cell without a server for it to one with such a server. Each
// server is equally likely.
func (reservation *SlotReservation) MoveToLastResort() {
	pool := reservation.pool
	pool.session.mutex.Lock()
	defer pool.session.mutex.Unlock()
	destination, totalCount := reservation.link, 0
	if reservation.state != stateWaiting || !reservation.request.IsBound ||
		destination.layout != nil && destination.layout.activeCount+destination.layout.lastResortCount > 0 {
		return
	}
	for _, link := range pool.links {
		if link.key.profile != reservation.request.Profile || link.layout == nil || link.layout.lastResortCount == 0 {
			continue
		}
		if totalCount += link.layout.lastResortCount; pool.session.random.IntN(totalCount) < link.layout.lastResortCount {
			destination = link
		}
	}
	reservation.moveUnlessThere(destination)
}

// WouldCrowdProfile reports whether the attempt's profile is superseded, and has more requests than active slots. If
// each server of a rollout passed its replies on regardless, the last one would have more than it can finish.
func (reservation *SlotReservation) WouldCrowdProfile() bool {
	pool := reservation.pool
	pool.session.mutex.Lock()
	defer pool.session.mutex.Unlock()
	jobCount := 0.0
	for _, link := range pool.links {
		if link.key.profile == reservation.profile && link.load.SlotCount > 0 { // Otherwise its load is infinite.
			jobCount += link.load.JobsPerSlot * float64(link.load.SlotCount)
		}
	}
	return pool.layout.profiles.IsSuperseded(reservation.profile) &&
		jobCount > float64(pool.layout.servers.FindProfile(reservation.profile).SlotCount)
}
