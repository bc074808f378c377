package cell

import (
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

// unreachableTickCount is the silence after which trials may reclaim the slots of a session that has no successor.
const unreachableTickCount = 100

type linkState uint8

const (
	// linkClosed has no jobs: the session has not reported yet, or has ended.
	linkClosed linkState = iota
	// linkSuspended may have missed a message. Its running jobs keep their slots until the next snapshot.
	linkSuspended
	linkSynchronized
)

// sessionLink is the cell's end of a link.
type sessionLink struct {
	key       sessionKey
	replica   string
	state     linkState
	cellCount int
	// health is the report that the session has.
	health *HealthReport
	// jobs is keyed by ticket serial.
	jobs map[uint64]*job

	generation                                uint64
	nextOutboundSequence, nextInboundSequence uint64
	silentTickCount                           int
	decisions                                 []*Decision
	isUnflushed                               bool
}

func (cell *cell) handleMessage(from string, message *SessionMessage) {
	header := message.Header
	key := header.getSessionKey()
	link := cell.links[key.shard]
	isNewGeneration := key.term > link.key.term || header.Generation > link.generation
	switch {
	case message.Closed:
		cell.closeSession(key)
	case key.term < link.key.term:
	case isNewGeneration && message.Snapshot != nil:
		cell.applySnapshot(from, message)
	case !isNewGeneration && (header.Generation < link.generation || header.Sequence < link.nextInboundSequence):
		// A late or duplicated message.
	case isNewGeneration, header.Sequence > link.nextInboundSequence, link.state != linkSynchronized:
		if key == link.key {
			link.silentTickCount = 0
		}
		cell.suspendLink(link)
		cell.requestSnapshot(from, key, header.Generation)
	default:
		link.nextInboundSequence++
		cell.idleTickCount = 0
		cell.applyChanges(link, message)
	}
}

// applySnapshot keeps the jobs on whose slot both ends agree, and replaces all others.
func (cell *cell) applySnapshot(from string, message *SessionMessage) {
	key := message.Header.getSessionKey()
	link := cell.links[key.shard]
	if key != link.key {
		cell.deposeSession(link, message.Snapshot)
		link = &sessionLink{key: key, replica: from, jobs: map[uint64]*job{}}
		cell.links[key.shard] = link
	}
	link.state, link.cellCount, link.health = linkSynchronized, int(message.Snapshot.CellCount), message.Snapshot.Health
	link.generation, link.nextInboundSequence, link.nextOutboundSequence = message.Header.Generation, 1, 0
	servers := make(map[uint64]string, len(message.Tickets))
	for _, ticket := range message.Tickets {
		servers[ticket.Serial] = ticket.Server
	}
	for serial, job := range link.jobs {
		if job.server == nil || job.server.URL != servers[serial] {
			cell.removeJob(job, request.StopReason_NOT_STOPPED)
		}
	}
	cell.releaseDeposedSlots(key, 0)
	cell.applyChanges(link, message)
	cell.refreshOwnership()
}

func (cell *cell) applyChanges(link *sessionLink, message *SessionMessage) {
	link.silentTickCount = 0
	for _, ticket := range message.Tickets {
		cell.applyTicketState(link, ticket)
	}
	for index := range min(len(message.ProgressSerials), len(message.ProgressTokenCounts)) {
		if job := link.jobs[message.ProgressSerials[index]]; job != nil {
			cell.recordProgress(job, message.ProgressTokenCounts[index])
		}
	}
	if message.Update == nil {
		cell.markLink(link)
	} else if job := link.jobs[message.Update.Serial]; job != nil {
		cell.applyTicketUpdate(job, message.Update)
	}
}

// suspendLink drops the link's waiting jobs, so that no slot is granted to a session that cannot use it.
func (cell *cell) suspendLink(link *sessionLink) {
	if link.state != linkSynchronized {
		return
	}
	link.state = linkSuspended
	for _, job := range link.jobs {
		if job.server == nil {
			cell.removeJob(job, request.StopReason_NOT_STOPPED)
		}
	}
}

// closeSession frees the slots of a session that is known to hold no connection.
func (cell *cell) closeSession(key sessionKey) {
	if link := cell.links[key.shard]; link.key == key {
		link.state = linkClosed
		for _, job := range link.jobs {
			cell.removeJob(job, request.StopReason_LEADER_CHANGED)
		}
	}
	cell.releaseDeposedSlots(key, cell.getReleaseDelay())
}

func (cell *cell) checkLink(link *sessionLink) {
	link.silentTickCount++
	switch {
	case link.state == linkClosed:
	case cell.isReplicaDown(link.replica):
		cell.closeSession(link.key)
	case link.silentTickCount == unreachableTickCount:
		cell.convertJobsToForeignSlots(link)
	case link.silentTickCount%silentTickCount == 0:
		cell.suspendLink(link)
		cell.requestSnapshot(link.replica, link.key, link.generation)
	}
}

func (cell *cell) isLinkLive(link *sessionLink) bool {
	return link.state != linkClosed && cell.service.options.Transport.GetPeerState(link.replica) == transport.Connected
}

func (cell *cell) isReplicaDown(replica string) bool {
	return cell.service.options.Transport.GetPeerState(replica) == transport.Down
}

// requestSnapshot is also a probe: a replica that does not have the session answers that it is closed.
func (cell *cell) requestSnapshot(replica string, key sessionKey, generation uint64) {
	header := newHeader(cell.cellKey, cell.epoch, key, generation, 0)
	cell.service.send(replica, kindCellMessage, &CellMessage{Header: header, NeedsSnapshot: true})
}

// markLink makes the current update send a message on link.
func (cell *cell) markLink(link *sessionLink) {
	if !link.isUnflushed {
		link.isUnflushed = true
		cell.unflushedLinks = append(cell.unflushedLinks, link)
	}
}

func (cell *cell) markAllLinks() {
	for _, link := range cell.links {
		cell.markLink(link)
	}
}

func (cell *cell) addDecision(job *job, decision *Decision) {
	decision.Serial = job.ticket.Serial
	job.link.decisions = append(job.link.decisions, decision)
	cell.markLink(job.link)
}
