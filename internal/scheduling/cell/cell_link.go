package cell

import (
	"maps"
	"slices"
	"time"

	"lengthwise/internal/cluster/transport"
)

// cellLink is the session's end of a link.
type cellLink struct {
	pool    *sessionPool
	key     cellKey
	tickets map[uint64]*Ticket

	// host is zero until the first snapshot is sent.
	host                                      leadership
	generation                                uint64
	nextOutboundSequence, nextInboundSequence uint64
	// silentTickCount counts the ticks since the cell last answered while able to grant.
	silentTickCount int
	// isResponsive is cleared by a snapshot, a recovering cell or a late answer to Reserve.
	isResponsive bool

	health         *HealthReport
	load           loadReport
	pendingReports []loadReport
}

// loadReport is a cell's load as of receiveTime.
type loadReport struct {
	receiveTime     time.Time
	jobsPerSlot     float64
	usableSlotCount int
	isDegraded      bool
}

func (link *cellLink) hasTickets() bool { return len(link.tickets) > 0 }

// isUsable reports whether the cell is expected to answer promptly.
func (link *cellLink) isUsable() bool {
	return link.isResponsive && link.silentTickCount < silentTickCount &&
		link.pool.session.service.options.Transport.GetPeerState(link.host.replica) == transport.Connected
}

func (link *cellLink) send(message *SessionMessage) {
	session := link.pool.session
	if link.host.replica == "" || session.ctx.Err() != nil {
		return
	}
	message.Header = newHeader(link.key, link.host.term, session.key, link.generation, link.nextOutboundSequence)
	link.nextOutboundSequence++
	session.service.send(link.host.replica, kindSessionMessage, message)
}

// sendSnapshot starts a generation with the cell's current host. Grants of earlier generations are void from here on.
func (link *cellLink) sendSnapshot() {
	pool, session := link.pool, link.pool.session
	if session.recoveryTime.IsZero() {
		return
	}
	session.lastGeneration++
	session.service.snapshotCount.Add(1)
	link.host, link.generation = session.service.getHost(link.key), session.lastGeneration
	link.nextOutboundSequence, link.nextInboundSequence, link.isResponsive = 0, 0, false
	message := &SessionMessage{Snapshot: &Snapshot{
		CellCount: uint32(len(pool.links)), PredecessorReplica: session.predecessor.replica, PredecessorTerm: session.predecessor.term,
		Health: link.health,
	}}
	if time.Since(session.recoveryTime) > deposedSlotLifetime {
		pool.predecessorServers = nil
	}
	for _, server := range pool.predecessorServers {
		if findServerCell(server, len(pool.links)) == link.key.index {
			message.Snapshot.PredecessorServers = append(message.Snapshot.PredecessorServers, server)
		}
	}
	for _, serial := range slices.Sorted(maps.Keys(link.tickets)) {
		message.Tickets = append(message.Tickets, link.tickets[serial].encodeState())
	}
	link.send(message)
}

// sendProgress reports all changed token counts in one message, which is also the link's heartbeat.
func (link *cellLink) sendProgress() {
	message := &SessionMessage{}
	for serial, ticket := range link.tickets {
		if tokenCount := ticket.runner.GetTokenCount(); ticket.state == ticketRunning && tokenCount != ticket.reportedTokenCount {
			ticket.reportedTokenCount = tokenCount
			message.ProgressSerials = append(message.ProgressSerials, serial)
			message.ProgressTokenCounts = append(message.ProgressTokenCounts, uint32(tokenCount))
		}
	}
	link.send(message)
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
		link.silentTickCount = 0
	}
	if message.Health != nil {
		link.health = message.Health
	}
	link.pendingReports = append(link.pendingReports, loadReport{time.Now(), message.Load, int(message.UsableSlotCount), message.Degraded})
	link.applyLoadReports()
	for _, decision := range message.Decisions {
		if ticket := link.tickets[decision.Serial]; ticket != nil {
			ticket.applyDecision(decision)
		}
	}
	if cellCount := max(1, int(message.CellCount)); link.key.index == 0 && cellCount != len(link.pool.links) {
		link.pool.setCellCount(cellCount)
	}
}

// applyLoadReports makes the reports visible that are at least Options.LoadViewDelay old.
func (link *cellLink) applyLoadReports() {
	delay := link.pool.session.service.options.LoadViewDelay
	link.pendingReports = slices.DeleteFunc(link.pendingReports, func(report loadReport) bool {
		isDue := delay == 0 || time.Since(report.receiveTime) >= delay
		if isDue {
			link.load = report
		}
		return isDue
	})
}
