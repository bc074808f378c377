package cellservice

import (
	"cmp"
	"slices"
	"time"

	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/fit"
)

func (reservation *SlotReservation) rankLink(link *cellLink) fit.Rank {
	if link.layout == nil {
		return fit.Unusable
	}
	return reservation.pool.layout.profiles.RankProfile(&reservation.request, link.key.profile)
}

// listCandidates returns the cells of at least minRank and their loads, in buffers that the next call reuses.
// Their sizes come from the catalog, so that all sessions map a key to the same cell from the start.
func (reservation *SlotReservation) listCandidates(minRank fit.Rank) ([]*cellLink, []cell.Load) {
	pool := reservation.pool
	pool.candidates, pool.loads = pool.candidates[:0], pool.loads[:0]
	for _, link := range pool.links {
		if reservation.rankLink(link) >= minRank {
			load := link.load
			load.ConfiguredSlotCount = link.layout.slotCount
			pool.candidates, pool.loads = append(pool.candidates, link), append(pool.loads, load)
		}
	}
	return pool.candidates, pool.loads
}

// selectLink returns a usable cell of at least minRank with capacity, a slow one only if no other is left, or nil.
// isExcluded may be nil.
func (reservation *SlotReservation) selectLink(minRank fit.Rank, isExcluded func(*cellLink) bool) *cellLink {
	now, key := time.Now(), reservation.selectKey()
	for _, acceptsSlow := range [...]bool{false, true} {
		links, loads := reservation.listCandidates(minRank)
		if len(links) == 0 {
			return nil
		}
		for index, link := range links {
			isLate := !link.isUsable() || link.isSlow(now) && !acceptsSlow
			if isLate && !reservation.isWorthAwaiting(link) || isExcluded != nil && isExcluded(link) {
				loads[index].SlotCount = 0
			}
		}
		promptTokenCount := int(reservation.request.Spec.PromptTokenCount)
		if index := cell.SelectCell(loads, key, promptTokenCount, reservation.pool.session.random); index >= 0 {
			return links[index]
		}
	}
	return nil
}

// selectBestLink is selectLink for the highest rank that has a result.
func (reservation *SlotReservation) selectBestLink(isExcluded func(*cellLink) bool) *cellLink {
	if link := reservation.selectLink(fit.Preferred, isExcluded); link != nil {
		return link
	}
	return reservation.selectLink(fit.Fallback, isExcluded)
}

// findDestination always returns a cell. Without one that has capacity it selects by the catalog, and without one
// that may run the request, it returns the cell of profile 0, which grants nothing. There it waits and blocks no slot.
func (reservation *SlotReservation) findDestination() *cellLink {
	pool := reservation.pool
	if link := reservation.selectBestLink(nil); link != nil {
		return link
	}
	links, loads := reservation.listCandidates(fit.Fallback)
	if len(links) == 0 {
		return pool.ensureLink(cellKey{model: pool.layout.model})
	}
	link := links[cell.FindAffineCell(loads, reservation.selectKey(), pool.session.random)]
	if index := slices.IndexFunc(links, func(other *cellLink) bool { return other.layout.activeCount > 0 }); index >= 0 &&
		link.layout.activeCount == 0 {
		return links[index]
	}
	return link
}

// buildMembershipTest returns a function that reports whether a link is among links.
func buildMembershipTest(links []*cellLink) func(*cellLink) bool {
	return func(link *cellLink) bool { return slices.Contains(links, link) }
}

// rebalanceReservations moves waiting reservations out of a cell that is silent or has lost capacity.
func (link *cellLink) rebalanceReservations() {
	if link.isUsable() && !link.load.IsOverloaded() || !link.hasBetterCell() {
		return
	}
	isCurrent, reservationCount := buildMembershipTest([]*cellLink{link}), len(link.reservations)
	for _, reservation := range link.reservations {
		if reservation.state != stateWaiting {
			continue
		}
		if destination := reservation.selectBestLink(isCurrent); destination != nil && link.shouldMove(reservation, destination) {
			reservation.moveTo(destination)
			link.adjustLoad(-1)
			if destination.adjustLoad(1); !link.hasBetterCell() {
				break
			}
		}
	}
	if len(link.reservations) < reservationCount {
		link.sendHeartbeat(urgent) // The answer replaces the estimated load before the next tick.
	}
}

// hasBetterCell reports whether any reservation could have a reason and a cell to move to. Each message of an overloaded
// cell asks that on a peer's reader, where a search for each reservation would delay the commits.
func (link *cellLink) hasBetterCell() bool {
	isServing := link.isUsable() && link.layout != nil && link.layout.activeCount > 0
	return slices.ContainsFunc(link.pool.links, func(other *cellLink) bool {
		return other != link && other.load.SlotCount > 0 && (!isServing || link.load.ShouldMoveTo(other.load)) && other.isUsable()
	})
}

// leaveUnsuitableCell tries the other cells in turn, because only a cell knows what its servers can run now.
func (reservation *SlotReservation) leaveUnsuitableCell() {
	if !reservation.leaveCell(&reservation.unsuitableLinks) {
		reservation.unsuitableLinks = nil
	}
}

// leaveCell adds the reservation's cell to left, and moves it to one that left lacks. It reports whether one exists.
func (reservation *SlotReservation) leaveCell(left *[]*cellLink) bool {
	if !slices.Contains(*left, reservation.link) {
		*left = append(*left, reservation.link)
	}
	destination := reservation.selectBestLink(buildMembershipTest(*left))
	reservation.moveUnlessThere(cmp.Or(destination, reservation.link))
	return destination != nil
}

func (reservation *SlotReservation) moveUnlessThere(destination *cellLink) {
	if destination != reservation.link {
		reservation.moveTo(destination)
	}
}

func (link *cellLink) shouldMove(reservation *SlotReservation, destination *cellLink) bool {
	isSettled := time.Since(reservation.attachTime) >= 2*link.pool.getAnswerTimeout()
	switch {
	case link.layout == nil || link.layout.activeCount == 0:
		return true
	case link.isUsable():
		return isSettled && link.load.ShouldMoveTo(destination.load)
	case reservation.hasStarted && !reservation.isInterrupted:
		return link.lateness >= failoverTimeout
	default:
		// One late answer is no reason to bypass another cell's admission; a crash or a missed heartbeat is.
		return link.pool.session.service.isPeerDown(link.host.replica) || isSettled && link.lateness > 0
	}
}

// adjustLoad corrects the load for jobCount moved reservations, assuming that every session moves as many.
func (link *cellLink) adjustLoad(jobCount int) {
	shardCount := link.pool.session.service.options.ShardCount
	link.load.JobsPerSlot += float64(jobCount*shardCount) / float64(max(1, link.load.SlotCount))
}
