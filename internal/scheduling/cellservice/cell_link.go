package cellservice

import (
	"maps"
	"slices"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/cell"
)

// cellLink is the session's end of a link.
type cellLink struct {
	pool         *sessionPool
	key          cellKey
	reservations map[uint64]*SlotReservation
	// layout is nil if the cell has no server.
	layout *cellLayout

	// host is zero until the first snapshot is sent.
	host leadership
	// knownVersion is a version of the catalog that the host has applied, or whose Assignment it has been sent.
	knownVersion                              uint64
	generation                                uint64
	nextOutboundSequence, nextInboundSequence uint64
	// lateness sums the ticks for which the cell has owed an answer, or has been recovering.
	lateness    time.Duration
	isAnswerDue bool
	// isResponsive is cleared by a snapshot, a recovering cell or a late answer to Reserve.
	isResponsive bool
	// lateTime is the last time at which the host owed an answer for too long.
	lateTime time.Time

	health                     *HealthReport
	load                       cell.Load
	hasSpareSlots, awaitsProbe bool
	leases                     []heldLease
	// affinityGain is the last CellMessage.affinity_gain_nanoseconds.
	affinityGain    *int64
	shortPromptGain time.Duration
	// cacheGain, cachedPrompts and closedSlots are kept for the next host of the cell.
	cacheGain     int64
	cachedPrompts []*CachedPrompt
	closedSlots   []closedSlot
}

func (link *cellLink) hasReservations() bool { return len(link.reservations) > 0 }

// isUsable reports whether the cell is expected to answer.
func (link *cellLink) isUsable() bool {
	return link.isResponsive && link.lateness < silenceTimeout && link.pool.session.service.isPeerConnected(link.host.replica)
}

// isSlow reports whether the cell has recently answered late. A host that stalls repeatedly stays slow between its stalls.
func (link *cellLink) isSlow(now time.Time) bool {
	return now.Sub(link.lateTime) < capacity.ProbeInterval
}

func (link *cellLink) send(message *SessionMessage, urgency urgency) {
	session := link.pool.session
	if link.host.replica == "" || session.ctx.Err() != nil {
		return
	}
	message.Header = newHeader(link.key, link.host.term, session.key, link.generation, link.nextOutboundSequence)
	message.Assignment = link.takeAssignment()
	link.nextOutboundSequence++
	session.service.send(link.host.replica, transport.KindSessionMessage, message, urgency)
}

// sendSnapshot starts a generation with the cell's current host. Grants of earlier generations are void from here on.
func (link *cellLink) sendSnapshot() {
	pool, session := link.pool, link.pool.session
	if session.recoveryTime.IsZero() {
		return
	}
	session.lastGeneration++
	session.service.snapshotCount.Add(1)
	previousHost := link.host
	link.host, link.generation = session.service.getCellLeader(link.key), session.lastGeneration
	link.knownVersion = 0
	link.nextOutboundSequence, link.nextInboundSequence, link.isResponsive, link.leases = 0, 0, false, nil
	message := &SessionMessage{
		Snapshot: &Snapshot{Orphans: link.listOrphans(), Health: link.health}, CatalogVersion: pool.layout.version,
	}
	message.Snapshot.IsUnlinked = !slices.Contains(pool.links, link)
	if link.host != previousHost {
		message.Snapshot.CacheGainNanoseconds, message.Snapshot.CachedPrompts = link.cacheGain, link.cachedPrompts
		message.Snapshot.ClosedSlots = link.listClosedSlots()
	}
	for _, serial := range slices.Sorted(maps.Keys(link.reservations)) {
		message.Reservations = append(message.Reservations, link.reservations[serial].encodeState())
	}
	link.send(message, urgent)
}

// runTick sends a heartbeat, on an idle link only if isIdleTick.
func (link *cellLink) runTick(isIdleTick bool) {
	now := time.Now()
	if link.isAnswerDue {
		if link.lateness += cell.TickInterval; link.isResponsive {
			link.lateTime = now
		}
	}
	link.returnLeases(func(lease heldLease) bool { return now.After(lease.expireTime) }, deferred)
	link.rebalanceReservations()
	if link.hasReservations() || !link.isResponsive || link.isSlow(now) || isIdleTick {
		link.isAnswerDue = true
		link.sendHeartbeat(deferred)
	}
}

// sendHeartbeat reports all token counts in one message, because an unchanged one shows a stall of the server.
// The cell answers with its load.
func (link *cellLink) sendHeartbeat(urgency urgency) {
	message, hasWithheldTokens := &SessionMessage{CatalogVersion: link.pool.layout.version}, false
	for serial, reservation := range link.reservations {
		if reservation.state != stateRunning {
			continue
		}
		tokenCount, withheldCount := reservation.claimant.GetTokenCount(), reservation.getWithheldTokenCount()
		hasWithheldTokens = hasWithheldTokens || withheldCount > 0
		message.ProgressSerials = append(message.ProgressSerials, serial)
		message.ProgressTokenCounts = append(message.ProgressTokenCounts, uint32(tokenCount))
		message.ProgressWithheldCounts = append(message.ProgressWithheldCounts, uint32(withheldCount))
	}
	if !hasWithheldTokens {
		message.ProgressWithheldCounts = nil
	}
	link.send(message, urgency)
}

func (link *cellLink) handleMessage(message *CellMessage) {
	switch header := message.Header; {
	case header.Generation != link.generation:
	case message.NeedsSnapshot, header.Sequence > link.nextInboundSequence:
		link.sendSnapshot()
	case header.Sequence == link.nextInboundSequence:
		link.nextInboundSequence++
		link.applyMessage(message)
	}
}

func (link *cellLink) applyMessage(message *CellMessage) {
	if link.isResponsive = !message.Recovering; link.isResponsive {
		link.lateness, link.isAnswerDue = 0, false
	}
	if message.Health != nil {
		link.setHealth(message.Health)
	}
	link.knownVersion = max(link.knownVersion, message.CatalogVersion)
	link.pool.session.service.catalogLag.recordVersion(message.CatalogVersion)
	link.hasSpareSlots, link.affinityGain = message.HasSpareSlots, message.AffinityGainNanoseconds
	link.cacheGain, link.awaitsProbe = message.CacheGainNanoseconds, message.AwaitsProbe
	link.shortPromptGain = time.Duration(message.ShortPromptGainNanoseconds)
	link.setLoad(cell.Load{
		JobsPerSlot: message.Load, SlotCount: int(message.UsableSlotCount), IsDegraded: message.Degraded,
		Wait: time.Duration(message.WaitNanoseconds), MissCost: time.Duration(message.MissCostNanoseconds),
	})
	for _, decision := range message.Decisions {
		if reservation := link.reservations[decision.Serial]; reservation != nil {
			reservation.applyDecision(decision, message)
		}
	}
	link.applyLeases(message)
	link.recordServerEvidence(message.ProgressingSerials, true)
	link.recordServerEvidence(message.SuspectedSerials, false)
	for _, serial := range message.LongPrefillSerials {
		if reservation := link.reservations[serial]; reservation != nil && reservation.state == stateRunning {
			reservation.longPrefillTime.Store(new(time.Now()))
		}
	}
	for _, serial := range message.FreeSlotSerials {
		if reservation := link.reservations[serial]; reservation != nil && reservation.state == stateRunning {
			reservation.freeSlotTime.Store(new(time.Now()))
		}
	}
	for _, serial := range message.ExcludedSerials {
		if reservation := link.reservations[serial]; reservation != nil && reservation.state == stateWaiting {
			reservation.leaveUnsuitableCell()
		}
	}
	if link.isResponsive && link.load.IsOverloaded() {
		link.rebalanceReservations()
	}
}

func (link *cellLink) setHealth(health *HealthReport) {
	isNew := func(url string) bool { return !slices.Contains(link.health.GetDownServers(), url) }
	if slices.ContainsFunc(health.DownServers, isNew) {
		link.pool.lossTime = time.Now()
	}
	link.health = health
}

// hasServerBesides reports whether the cell has a server in service other than url, as far as the session knows.
func (link *cellLink) hasServerBesides(url string) bool {
	return link.layout != nil && slices.ContainsFunc(link.layout.servers, func(server *catalog.Server) bool {
		return server.IsActive() && server.URL != url && !slices.Contains(link.health.GetDownServers(), server.URL) &&
			!slices.Contains(link.health.GetEjectedServers(), server.URL)
	})
}

func (link *cellLink) recordServerEvidence(serials []uint64, isProgressing bool) {
	for _, serial := range serials {
		if reservation := link.reservations[serial]; reservation != nil && reservation.state == stateRunning {
			if reservation.isServerSuspected.Store(!isProgressing); isProgressing {
				reservation.serverProgressCount.Add(1)
			}
		}
	}
}

// setLoad makes load visible after Options.LoadViewDelay.
func (link *cellLink) setLoad(load cell.Load) {
	session := link.pool.session
	if delay := session.service.options.LoadViewDelay; delay > 0 {
		time.AfterFunc(delay, func() {
			session.mutex.Lock()
			defer session.mutex.Unlock()
			link.load = load
		})
		return
	}
	link.load = load
}
