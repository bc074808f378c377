package cellservice

import (
	"slices"
	"time"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/runner"
	"lengthwise/internal/scheduling/cell"
)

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
	key     sessionKey
	replica string
	state   linkState
	// These are the last values of the fields of SessionMessage with the same names.
	catalogVersion uint64
	assignment     *Assignment
	// health is the report that the session has.
	health *HealthReport
	// jobs is keyed by reservation serial.
	jobs       map[uint64]*hostedJob
	leaseCount int
	// successorTimeout is the silence for which the slots of the closed session are kept, or 0 if they are not.
	successorTimeout time.Duration

	generation                                uint64
	nextOutboundSequence, nextInboundSequence uint64
	silence                                   time.Duration
	// outbound is the message that the current step sends, or nil.
	outbound *CellMessage
	urgency  urgency
}

// markUnflushed makes the current step send a message, and returns it.
func (link *sessionLink) markUnflushed(urgency urgency) *CellMessage {
	if link.outbound == nil {
		link.outbound = &CellMessage{}
	}
	link.urgency = link.urgency || urgency
	return link.outbound
}

func (host *host) handleMessage(from string, message *SessionMessage) {
	header := message.Header
	key := header.getSessionKey()
	link := host.links[key.shard]
	isNewGeneration := key.term > link.key.term || header.Generation > link.generation
	switch {
	case message.Closed:
		host.closeSession(key, message.KeepsSlots)
	case key.term < link.key.term:
	case isNewGeneration && message.Snapshot != nil:
		host.applySnapshot(from, message)
	case !isNewGeneration && (header.Generation < link.generation || header.Sequence < link.nextInboundSequence):
		// A late or duplicated message.
	case isNewGeneration, header.Sequence > link.nextInboundSequence, link.state != linkSynchronized:
		if key == link.key {
			link.silence = 0
		}
		host.suspendLink(link)
		host.requestSnapshot(from, key, header.Generation, urgent)
	default:
		link.nextInboundSequence++
		host.idleDuration = 0
		host.applyChanges(link, message)
	}
}

// applySnapshot keeps the jobs on whose slot both ends agree, and replaces all others.
func (host *host) applySnapshot(from string, message *SessionMessage) {
	key := message.Header.getSessionKey()
	link := host.links[key.shard]
	host.releaseKeptSlots(link)
	if key != link.key {
		host.vacateLink(link)
		host.releaseHeldSlots(link.key, true)
		host.holdOrphans(key.shard, message.Snapshot.Orphans...)
		link = &sessionLink{key: key, replica: from, jobs: map[uint64]*hostedJob{}}
		host.links[key.shard] = link
	}
	link.state, link.health = linkSynchronized, message.Snapshot.Health
	link.generation, link.nextInboundSequence, link.nextOutboundSequence = message.Header.Generation, 1, 0
	servers := make(map[uint64]string, len(message.Reservations))
	for _, reservation := range message.Reservations {
		servers[reservation.Serial] = reservation.Server
	}
	for serial, job := range link.jobs {
		if job.server == "" || job.server != servers[serial] {
			host.removeJob(job, cell.EndDisconnected, 0)
		}
	}
	host.invalidateLeases(link)
	host.releaseHeldSlots(key, true)
	host.restoreCache(message.Snapshot)
	host.adoptClosedSlots(message.Snapshot)
	host.applyChanges(link, message)
	link.markUnflushed(urgent)
	host.isOwnershipStale = true
}

// suspendLink drops the link's waiting jobs, so that no slot is granted to a session that cannot use it.
func (host *host) suspendLink(link *sessionLink) {
	if link.state != linkSynchronized {
		return
	}
	link.state = linkSuspended
	for _, job := range link.jobs {
		if job.server == "" {
			host.removeJob(job, cell.EndUnused, 0)
		}
	}
}

// closeSession handles the end of a session. keepsSlots means that its replica may still hold connections.
// Slots whose attempts may be running are kept for the successor. So are the others, unless they are most of
// the cell: paused jobs would take them, and the inherited requests would have to preempt those.
func (host *host) closeSession(key sessionKey, keepsSlots bool) {
	if link := host.links[key.shard]; link.key == key && link.state != linkClosed {
		link.state, link.silence = linkClosed, 0
		switch serverURLs := host.vacateLink(link); {
		case keepsSlots || slices.ContainsFunc(serverURLs, runner.IsSidecar):
			host.keepSlots(link, serverURLs, failoverTimeout)
		case 2*len(serverURLs) < host.cell.GetLoad().SlotCount:
			host.keepSlots(link, serverURLs, silenceTimeout)
		}
	}
	if !keepsSlots {
		host.releaseHeldSlots(key, false)
	}
}

func (host *host) keepSlots(link *sessionLink, serverURLs []string, timeout time.Duration) {
	link.successorTimeout = timeout
	host.addInput(cell.HoldSlots{Holder: link.key.getSuccessorHolder(), Servers: serverURLs})
}

func (host *host) releaseKeptSlots(link *sessionLink) {
	if link.successorTimeout > 0 {
		link.successorTimeout = 0
		host.addInput(cell.ReleaseSlots{Holder: link.key.getSuccessorHolder(), IsImmediate: true})
	}
}

func (host *host) closeCrashedSessions() {
	for _, link := range host.links {
		if link.state != linkClosed && host.service.hasSessionCrashed(link.key, link.replica) {
			host.closeSession(link.key, false)
		}
	}
	for key, replica := range host.holderReplicas {
		if host.service.hasSessionCrashed(key, replica) {
			host.releaseHeldSlots(key, false)
		}
	}
}

func (host *host) checkSilence(link *sessionLink) {
	link.silence += cell.TickInterval
	switch {
	case link.state == linkClosed:
		if link.silence >= link.successorTimeout {
			host.releaseKeptSlots(link)
		}
	case link.silence == failoverTimeout:
		host.holdSlots(link.key, link.replica, host.vacateLink(link))
	case link.silence%silenceTimeout == 0:
		host.suspendLink(link)
		host.requestSnapshot(link.replica, link.key, link.generation, urgent)
	}
}

// requestSnapshot is also a probe: a replica that does not have the session answers that it is closed.
func (host *host) requestSnapshot(replica string, key sessionKey, generation uint64, urgency urgency) {
	header := newHeader(host.cellKey, host.epoch, key, generation, 0)
	host.service.send(replica, transport.KindCellMessage, &CellMessage{Header: header, NeedsSnapshot: true}, urgency)
}

func (host *host) flushLinks() {
	for _, link := range host.links {
		if link.outbound != nil && link.state == linkSynchronized {
			host.sendMessage(link, link.outbound)
		}
		link.outbound, link.urgency = nil, deferred
	}
}

func (host *host) sendMessage(link *sessionLink, message *CellMessage) {
	load := host.cell.GetLoad()
	message.Header = newHeader(host.cellKey, host.epoch, link.key, link.generation, link.nextOutboundSequence)
	message.Load, message.UsableSlotCount, message.Degraded = load.JobsPerSlot, uint32(load.SlotCount), load.IsDegraded
	message.Recovering, message.CatalogVersion = host.isRecovering(), host.layout.version
	// A deferred release is missed only if the free slots run out before it arrives.
	message.HasSpareSlots = host.cell.CountFreeSlots() >= len(host.links)
	message.WaitNanoseconds, message.MissCostNanoseconds = int64(load.Wait), int64(load.MissCost)
	message.CacheGainNanoseconds, message.AwaitsProbe = int64(host.cell.GetCacheGain()), host.cell.AwaitsProbe()
	message.AffinityGainNanoseconds = new(int64(host.cell.GetAffinityGain()))
	message.ShortPromptGainNanoseconds = int64(host.cell.GetShortPromptGain())
	if !host.isRecovering() && link.health != host.health {
		message.Health, link.health = host.health, host.health
	}
	link.nextOutboundSequence++
	host.service.send(link.replica, transport.KindCellMessage, message, link.urgency)
}
