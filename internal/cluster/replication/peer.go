package replication

import (
	"fmt"
	"time"

	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/transport"
)

const warningInterval = 30 * time.Second

// peer is the event loop's state for another replica.
type peer struct {
	name      string
	id        uint64
	connected bool
	// received is the peer's latest envelope, which arrived at receiveTime.
	received    envelope
	receiveTime time.Duration
	roundTrips  durationMean
	// roundTrip is the mean of the latest heartbeat interval that had samples.
	roundTrip time.Duration
	// currentTime is the last tick at which the peer was reachable and current.
	currentTime time.Duration
	// shortageEndTime is shortageHoldTime after the peer last reported flagShortOfCPU.
	shortageEndTime time.Duration
	// restartTime is when the peer's incarnation was first seen.
	restartTime time.Duration
	// confirmTime is when that incarnation was last known to be running. The
	// peer is confirmed for acknowledgementLifetime from then on.
	confirmTime time.Duration
	confirmed   bool
	// report is the peer's state at or after reportTime.
	report     *schema.Report
	reportTime time.Duration
	// refusal is why the latest report was not accepted, or nil.
	refusal error
	notice  noticeState

	batch                                              []shardMessage
	batchBytes                                         int
	batchScheduled, isBatchUrgent, hasDeferredMessages bool
	// batchTime is when the latest batch was sent.
	batchTime time.Duration
	// acknowledgementLatency is the moving average of the time that the peer takes to acknowledge an urgent batch.
	acknowledgementLatency time.Duration
	// expectedLatency orders the peers for the latest round.
	expectedLatency time.Duration
	nextWarningTime time.Duration
}

func (p *peer) isReachable() bool { return p != nil && p.connected && p.confirmed }

func (n *Node) getPeer(name string) *peer {
	id := computeRaftID(name)
	if n.peers[id] == nil {
		n.peers[id] = &peer{name: name, id: id, connected: n.options.Transport.GetPeerState(name) == transport.Connected}
		n.peers[id].notice.knownIncarnations = make(map[uint64]bool)
	}
	return n.peers[id]
}

func (n *Node) handlePeerState(p *peer, state transport.PeerState) {
	p.connected = state == transport.Connected
	if p.connected {
		n.scheduleBatch(p)
		n.pollIfRecovering(p)
		return
	}
	for _, s := range n.shards {
		s.handleLostPeer(p)
	}
}

func (n *Node) handlePeerMessage(p *peer, kind transport.Kind, payload []byte) {
	if err := n.dispatchPeerMessage(p, kind, payload); err != nil && n.now >= p.nextWarningTime {
		p.nextWarningTime = n.now + warningInterval
		n.options.Logger.Error("ignoring replication messages", "peer", p.name, "error", err)
	}
}

func (n *Node) dispatchPeerMessage(p *peer, kind transport.Kind, payload []byte) error {
	input := decoder{remaining: payload}
	if kind == transport.KindRestartNotice {
		return n.handleRestartNotice(&input)
	}
	header := input.readEnvelope(n.supportedVersion)
	if input.err != nil {
		return input.err
	}
	clusterID := n.identity.GetClusterId()
	if header.clusterID != clusterID && header.clusterID != 0 && clusterID != 0 {
		if n.exchangeForcedIdentity(p, header.clusterID, kind, input.remaining) {
			return nil
		}
		n.detectSecondFounding(p, kind, input.remaining)
		if !n.followForcedIdentity(p, header.clusterVersion, kind, input.remaining) {
			return fmt.Errorf("cluster_id=%016x, expected %016x: a replica of another cluster can join only with an "+
				"empty data directory", header.clusterID, clusterID)
		}
	}
	if err := n.exchangeClusterVersion(header); err != nil {
		return err
	}
	n.recordEnvelope(p, header)
	switch {
	case kind == transport.KindRecoveryPoll:
		return n.answerPoll(p, input.remaining)
	case header.echoIncarnation != n.incarnation:
		// The sender still assumes the log that this replica had before its start.
		n.scheduleBatch(p)
	case kind == transport.KindRecoveryReport:
		return n.handleReport(p, input.remaining)
	case kind == transport.KindMembershipChange:
		return n.handleMembershipChange(p, input.remaining)
	default:
		if header.flags&flagUrgent != 0 {
			n.pendingWrite.addWaitingPeer(p)
		}
		return n.handleBatch(p, &input)
	}
	return nil
}

func (n *Node) recordEnvelope(p *peer, header envelope) {
	if header.incarnation != p.received.incarnation {
		p.restartTime, p.confirmed, p.report = n.now, false, nil
		n.recovery.RecordRestart(p.id)
		n.announceIncarnation(p, header.incarnation)
		n.discardVotes(p)
		for _, s := range n.shards {
			if s.leadership != nil {
				s.resetProgress(p.id)
			}
			if s.raft != nil {
				s.drainReady()
			}
			if s.leaderID == p.id {
				s.forgetLeader() // The restart was too quick for the transport to report.
			}
		}
		// Queued heartbeats hold commit indexes that are valid only for the old log.
		p.batch, p.batchBytes = nil, 0
		n.scheduleBatch(p)
	}
	p.received, p.receiveTime = header, n.now
	// Messages on a new connection can overtake its notification.
	p.connected = p.connected || n.options.Transport.GetPeerState(p.name) == transport.Connected
	if header.echoIncarnation == n.incarnation {
		p.recordRoundTrip(header, n.now)
		p.confirmTime = time.Duration(header.echoTime)
		wasConfirmed := p.confirmed
		p.confirmed = n.now-p.confirmTime <= acknowledgementLifetime && p.confirmTime >= p.notice.suspectTime
		if p.confirmed && !wasConfirmed {
			n.announceLineage(p)
		}
	}
}

// expireAcknowledgements stops counting the uncommitted entries of peers that
// may have restarted without them.
func (n *Node) expireAcknowledgements() {
	for _, p := range n.peers {
		if p.confirmed && n.now-p.confirmTime > acknowledgementLifetime {
			n.discardAcknowledgements(p)
		}
	}
}

func (n *Node) discardAcknowledgements(p *peer) {
	p.confirmed = false
	for _, s := range n.shards {
		s.cancelSnapshotTransfer(p.id)
		if s.leadership != nil && s.getProgress(p.id).Match > s.log.commit {
			s.resetProgress(p.id)
		}
	}
}

func (n *Node) handleBatch(p *peer, input *decoder) error {
	for len(input.remaining) > 0 {
		number, message := input.readMessage(&p.id, &n.id)
		if input.err != nil {
			return input.err
		}
		if number >= uint64(len(n.shards)) {
			return fmt.Errorf("shard=%d, expected 0 to %d", number, len(n.shards)-1)
		}
		if s := n.shards[number]; s.raft != nil {
			s.receiveMessage(p, message)
		}
	}
	return nil
}

func (n *Node) sendControlMessage(p *peer, kind transport.Kind, body []byte) {
	n.sendPayload(p, kind, append(n.encodeEnvelope(nil, p), body...))
}

func (n *Node) encodeEnvelope(buffer []byte, p *peer) []byte {
	flags := n.flags | n.supportedVersion<<supportedVersionShift |
		encodeDuration(n.placement.report.Latency, latencyShift) | encodeDuration(max(n.now-p.receiveTime, 1), echoDelayShift)
	if p.isBatchUrgent {
		flags |= flagUrgent
	}
	return appendEnvelope(buffer, envelope{
		clusterVersion: n.clusterVersion.Load(), flags: flags,
		clusterID: n.identity.GetClusterId(), incarnation: n.incarnation, sendTime: uint64(n.now),
		echoIncarnation: p.received.incarnation, echoTime: p.received.sendTime,
	})
}
