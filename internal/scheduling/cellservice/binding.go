package cellservice

import (
	"slices"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/scheduling/fit"
)

// isContinuableOn reports whether a server of profile id may preempt the request. For an attempt of release 0.4, which
// has no profile, the runner has the last word.
func (reservation *SlotReservation) isContinuableOn(id profile.ID) bool {
	spec, described := reservation.request.Spec, reservation.pool.layout.servers.FindProfile(id)
	if reservation.isPinned || described == nil {
		return !reservation.isPinned && spec.Continuable
	}
	return interruption.MayPreempt(described.Profile, spec)
}

// isContinuable is scheduler.Job.Continuable in the reservation's cell. An attempt whose server has been described
// anew is in the cell of another profile, where it must stay unless its own profile has a server.
func (reservation *SlotReservation) isContinuable() bool {
	id := reservation.link.key.profile
	if reservation.state != stateRunning || reservation.profile == id || reservation.profile == 0 {
		return reservation.isContinuableOn(id)
	}
	return reservation.isContinuableOn(reservation.profile) && reservation.hasOtherServer(reservation.profile)
}

// yields is scheduler.Job.Yields.
func (reservation *SlotReservation) yields() bool {
	return reservation.request.Spec.LowPriority && !reservation.isPinned
}

// Bind restricts the request to the servers of one profile. Call it before EndAttempt if the attempt had output.
func (reservation *SlotReservation) Bind(id profile.ID) {
	reservation.pool.session.mutex.Lock()
	defer reservation.pool.session.mutex.Unlock()
	reservation.request.Binding = fit.Binding{IsBound: true, Profile: id}
	if reservation.state == stateWaiting && reservation.link.key.profile != id {
		reservation.moveUnlessThere(reservation.findDestination())
	}
}

// HasOtherServer reports whether the reply could continue on another server than that of its attempt.
func (reservation *SlotReservation) HasOtherServer() bool {
	reservation.pool.session.mutex.Lock()
	defer reservation.pool.session.mutex.Unlock()
	return reservation.hasOtherServer(reservation.profile)
}

func (reservation *SlotReservation) hasOtherServer(id profile.ID) bool {
	return slices.ContainsFunc(reservation.pool.links, func(link *cellLink) bool {
		return link.key.profile == id && link.hasServerBesides(reservation.server)
	})
}

// Alternative is another profile than the request's own that has a server in service.
type Alternative struct {
	*catalog.Profile
	// Fits tells that the request could start there if it had no output.
	Fits bool
}

// ListAlternatives returns the newest profile first. It returns none for a waiting request that is not bound, and
// while the request's own profile has a server besides that of its attempt.
func (reservation *SlotReservation) ListAlternatives() (alternatives []Alternative) {
	pool := reservation.pool
	pool.session.mutex.Lock()
	defer pool.session.mutex.Unlock()
	own, unbound := reservation.request.Profile, reservation.request
	if reservation.state == stateRunning {
		own = reservation.profile
	} else if !reservation.request.IsBound {
		return nil
	}
	if reservation.hasOtherServer(own) {
		return nil
	}
	unbound.Binding = fit.Binding{}
	for _, described := range slices.Backward(pool.layout.servers.ListProfiles()) {
		if reservation.hasOtherServer(described.ID) {
			fits := pool.layout.profiles.RankProfile(&unbound, described.ID) != fit.Unusable
			alternatives = append(alternatives, Alternative{Profile: described, Fits: fits})
		}
	}
	return alternatives
}

// GetMaxContextLength returns the longest context among the servers of model, in service or not, or 0.
func (service *Service) GetMaxContextLength(model string) int {
	if layout := service.getPools()[model]; layout != nil {
		return layout.profiles.GetMaxContextLength()
	}
	return 0
}

// GetLastLossTime returns the last time at which a cell of model reported another server as down.
func (session *Session) GetLastLossTime(model string) time.Time {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	return session.ensurePool(model).lossTime
}
