package cellservice

import (
	"cmp"
	"slices"
	"time"

	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/fit"
	"lengthwise/internal/scheduling/scheduler"
)

// Each request that prefers a lease asks its cell for one: to replace the one that it uses, or to have one more next
// time. A lease that stays unused for failoverTimeout is returned. A link thus holds as many as its arrivals need.

// minAffinityGain is the expected gain below which a request uses a lease however short the measured round trip is.
// A request that returns to a cell after a timeout matches its own prompt, so the gain is seldom exactly 0.
const minAffinityGain = time.Millisecond

// heldLease is the session's record of a lease. It is void from the link's next snapshot on.
type heldLease struct {
	*Lease
	expireTime time.Time
	// hostVersion is the CellMessage.catalog_version that came with it.
	hostVersion uint64
}

// recordRoundTrip smooths as TCP does.
func (pool *sessionPool) recordRoundTrip(elapsed time.Duration) {
	pool.roundTrip += (min(elapsed, pool.getAnswerTimeout()) - pool.roundTrip) / 8
}

// prefersLease excludes the requests that gain more from a cached prefix than a round trip
// to link costs, and those to which stricter admission tests apply.
func (reservation *SlotReservation) prefersLease(link *cellLink) bool {
	return reservation.state == stateReserving && !reservation.isLowPriority &&
		reservation.isAffinityNegligible(link) && reservation.rankLink(link) == fit.Preferred &&
		reservation.isContinuableOn(link.key.profile)
}

func (reservation *SlotReservation) isAffinityNegligible(link *cellLink) bool {
	gain := link.affinityGain
	return len(reservation.request.Spec.PrefixHashes) == 0 ||
		gain != nil && time.Duration(*gain)*time.Duration(reservation.request.Spec.PromptTokenCount) <=
			max(minAffinityGain, reservation.pool.roundTrip)
}

// startOnLease admits a new reservation and grants it a slot that is leased
// from the cell of link, or else from any other of its profile. It returns false if no lease applies.
func (reservation *SlotReservation) startOnLease(link *cellLink) bool {
	pool := reservation.pool
	if link.awaitsProbe || !reservation.prefersLease(link) {
		return false
	}
	if reservation.takeLease(link) {
		return true
	}
	index, _ := pool.searchLinks(link.key)
	for offset := 1; offset < len(pool.links); offset++ {
		other := pool.links[(index+offset)%len(pool.links)]
		if other.key.profile == link.key.profile && other.isUsable() && reservation.takeLease(other) {
			link.send(&SessionMessage{RequestsLease: true}, deferred)
			return true
		}
	}
	return false
}

func (pool *sessionPool) countLeases() (count int) {
	for _, link := range pool.links {
		count += len(link.leases)
	}
	return count
}

// takeLease asks for the replacement at once only if the next request may otherwise find no lease in any cell.
func (reservation *SlotReservation) takeLease(link *cellLink) bool {
	now := time.Now()
	if link.isSlow(now) {
		return false
	}
	// The newest lease is used first, so that surplus ones expire.
	for index, lease := range slices.Backward(link.leases) {
		if limit := lease.MaxPromptTokenCount; limit > 0 && reservation.request.Spec.PromptTokenCount > limit || now.After(lease.expireTime) {
			continue
		}
		if !link.ownsServer(lease.Server, lease.hostVersion) {
			continue
		}
		link.leases = slices.Delete(link.leases, index, index+1)
		// A shorter bound of the submission applies only until the acceptance.
		reservation.maxWait = max(reservation.maxWait, cmp.Or(link.pool.layout.options.MaxWait, scheduler.DefaultMaxWait))
		reservation.attachTo(link)
		reservation.grantSlot(Grant{Server: lease.Server})
		state := reservation.encodeState()
		state.LeaseId = lease.Id
		link.pool.session.service.leasedStartCount.Add(1)
		isLast := len(link.leases) == 0 && link.pool.countLeases() < len(link.pool.links)
		message := &SessionMessage{Reservations: []*ReservationState{state}, RequestsLease: true, HasNoLease: isLast}
		link.send(message, urgency(message.HasNoLease))
		return true
	}
	return false
}

func (link *cellLink) applyLeases(message *CellMessage) {
	for _, lease := range message.Leases {
		link.leases = append(link.leases, heldLease{lease, time.Now().Add(failoverTimeout), message.CatalogVersion})
		link.pool.session.service.options.WarmConnection(link.key.model, lease.Server)
	}
	if len(message.RevokedLeaseIds) > 0 {
		link.returnLeases(func(lease heldLease) bool { return slices.Contains(message.RevokedLeaseIds, lease.Id) }, urgent)
	}
}

func (link *cellLink) returnLeases(matches func(heldLease) bool, urgency urgency) {
	var ids []uint64
	link.leases = slices.DeleteFunc(link.leases, func(lease heldLease) bool {
		isReturned := matches(lease)
		if isReturned {
			ids = append(ids, lease.Id)
		}
		return isReturned
	})
	if len(ids) > 0 {
		link.send(&SessionMessage{ReturnedLeaseIds: ids}, urgency)
	}
}

// hostedLease is the host's record of a lease. server is empty until the cell has granted it.
type hostedLease struct {
	link    *sessionLink
	server  string
	urgency urgency
}

// applyLeaseChanges gives each session an equal share of the cell's leases at most.
func (host *host) applyLeaseChanges(link *sessionLink, message *SessionMessage) {
	for _, id := range message.ReturnedLeaseIds {
		if host.takeLease(link, scheduler.JobID(id)) {
			host.addInput(cell.ReturnLease{Lease: scheduler.JobID(id)})
		}
	}
	if message.RequestsLease && link.leaseCount < host.cell.GetLeaseLimit()/len(host.links) {
		host.lastJobID++
		link.leaseCount++
		host.leases[host.lastJobID] = &hostedLease{link: link, urgency: urgency(message.HasNoLease)}
		host.addInput(cell.RequestLease{Lease: host.lastJobID, Source: link.replica})
	}
}

// takeLease forgets a lease, and returns false if link does not have it.
func (host *host) takeLease(link *sessionLink, id scheduler.JobID) bool {
	if lease := host.leases[id]; lease == nil || lease.link != link {
		return false
	}
	delete(host.leases, id)
	link.leaseCount--
	return true
}

// invalidateLeases ends the leases of link and returns their servers, on which the session may have started requests.
func (host *host) invalidateLeases(link *sessionLink) (serverURLs []string) {
	for id, lease := range host.leases {
		if host.takeLease(link, id) {
			host.addInput(cell.ReturnLease{Lease: id})
			if lease.server != "" {
				serverURLs = append(serverURLs, lease.server)
			}
		}
	}
	return serverURLs
}

func (host *host) addLeaseDecision(lease *hostedLease, decision cell.Decision) {
	switch id := uint64(decision.Job); decision.Action {
	case cell.ActionLease:
		lease.server = decision.Server
		message := lease.link.markUnflushed(lease.urgency)
		message.Leases = append(message.Leases, &Lease{
			Id: id, Server: lease.server, MaxPromptTokenCount: uint32(decision.MaxPromptTokenCount),
		})
	case cell.ActionRevoke:
		message := lease.link.markUnflushed(urgent)
		message.RevokedLeaseIds = append(message.RevokedLeaseIds, id)
	default:
		host.takeLease(lease.link, decision.Job)
	}
}
