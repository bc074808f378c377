package replication

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/transport"
)

const (
	maxBatchBytes   = 1 << 20
	warningInterval = 30 * time.Second
)

type shardMessage struct {
	shard   *shard
	message *raftpb.Message
}

// peer is the event loop's state for another replica.
type peer struct {
	name      string
	id        uint64
	connected bool
	// received is the peer's latest envelope, which arrived at receiveTime.
	received    envelope
	receiveTime time.Duration
	roundTrips  roundTrips
	// roundTrip is the mean of the latest heartbeat interval that had samples.
	roundTrip time.Duration
	// restartTime is when the peer's incarnation was first seen.
	restartTime time.Duration
	// confirmTime is when that incarnation was last known to be running. The
	// peer is confirmed for acknowledgementLifetime from then on.
	confirmTime time.Duration
	confirmed   bool
	// report is the peer's state at or after reportTime.
	report     *schema.Report
	reportTime time.Duration

	batch                                              []shardMessage
	batchBytes                                         int
	batchScheduled, isBatchUrgent, hasDeferredMessages bool
	// acknowledgementLatency is the moving average of the time that the peer takes to acknowledge an urgent batch.
	acknowledgementLatency time.Duration
	nextWarningTime        time.Duration
}

func (p *peer) isReachable() bool { return p != nil && p.connected && p.confirmed }

func (n *Node) getPeer(name string) *peer {
	id := computeRaftID(name)
	if n.peers[id] == nil {
		n.peers[id] = &peer{name: name, id: id, connected: n.options.Transport.GetPeerState(name) == transport.Connected}
	}
	return n.peers[id]
}

func (n *Node) handlePeerState(p *peer, state transport.PeerState) {
	p.connected = state == transport.Connected
	if p.connected {
		n.scheduleBatch(p)
		n.pollPeer(p)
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
	header := input.readEnvelope()
	if input.err != nil {
		return input.err
	}
	clusterID := n.identity.GetClusterId()
	if header.clusterID != clusterID && header.clusterID != 0 && clusterID != 0 {
		return fmt.Errorf("cluster_id=%016x, expected %016x: a replica of another cluster can join only with an empty data directory",
			header.clusterID, clusterID)
	}
	if err := n.exchangeClusterVersion(header); err != nil {
		return err
	}
	n.recordEnvelope(p, header)
	switch {
	case kind == kindPoll:
		n.sendControlMessage(p, kindReport, transport.MustMarshal(n.buildReport()))
	case header.echoIncarnation != n.incarnation:
		// The sender still assumes the log that this replica had before its start.
		n.scheduleBatch(p)
	case kind == kindReport:
		return n.handleReport(p, input.remaining)
	case kind == kindMembershipChange:
		return n.handleMembershipChange(p, input.remaining)
	default:
		// The first release expects every acknowledgement at once.
		if header.flags&flagUrgent != 0 || header.getSupportedVersion() == 1 {
			n.pendingWrite.addWaitingPeer(p)
		}
		if header.flags&flagPaced != 0 {
			n.expectPacedBatch()
		}
		return n.handleBatch(p, &input)
	}
	return nil
}

func (n *Node) recordEnvelope(p *peer, header envelope) {
	if header.incarnation != p.received.incarnation {
		p.restartTime, p.confirmed, p.report = n.now, false, nil
		for _, s := range n.shards {
			delete(s.acknowledged, p.id)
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
		p.confirmed = n.now-p.confirmTime <= acknowledgementLifetime
	}
}

// expireAcknowledgements stops counting the uncommitted entries of peers that
// may have restarted without them.
func (n *Node) expireAcknowledgements() {
	for _, p := range n.peers {
		if !p.confirmed || n.now-p.confirmTime <= acknowledgementLifetime {
			continue
		}
		p.confirmed = false
		for _, s := range n.shards {
			s.cancelSnapshotTransfer(p.id)
			if s.leadership != nil && s.getProgress(p.id).Match > s.log.commit {
				s.resetProgress(p.id)
			}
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

func (n *Node) queueMessage(p *peer, item shardMessage) {
	size := getMaxEncodedSize(item.message)
	if len(p.batch) > 0 && p.batchBytes+size > maxBatchBytes {
		n.sendBatch(p)
	}
	p.batch = append(p.batch, item)
	p.batchBytes += size
	switch message := item.message; {
	case len(message.Context) > 0 || message.GetReject():
		n.scheduleBatch(p)
	case message.GetType() == raftpb.MsgHeartbeatResp: // This replica's next heartbeat carries it.
	case message.GetType() == raftpb.MsgApp, message.GetType() == raftpb.MsgAppResp, message.GetType() == raftpb.MsgHeartbeat:
		n.deferBatch(p)
	case (message.GetType() == messageReaderRequest || message.GetType() == messageReaderAcknowledgement) && item.shard.isPaced():
		n.deferBatch(p)
	default:
		n.scheduleBatch(p)
	}
}

func (n *Node) scheduleUrgentBatch(p *peer) {
	p.isBatchUrgent = true
	n.scheduleBatch(p)
}

// scheduleBatch sends p a batch, even an empty one, at the end of the iteration.
func (n *Node) scheduleBatch(p *peer) {
	if !p.batchScheduled {
		p.batchScheduled = true
		n.pendingPeers = append(n.pendingPeers, p)
	}
}

func (n *Node) sendScheduledBatches() {
	for _, p := range n.pendingPeers {
		n.addCommitNotices(p)
		n.sendBatch(p)
		p.batchScheduled, p.isBatchUrgent, p.hasDeferredMessages = false, false, false
	}
	n.pendingPeers = n.pendingPeers[:0]
}

// sendBatch ignores a dropped batch: Raft detects the gap with the next message.
func (n *Node) sendBatch(p *peer) {
	payload := n.encodeEnvelope(p, p.batchBytes)
	for _, item := range p.batch {
		payload = appendMessage(payload, item.shard.number, item.message)
	}
	if n.options.Transport.Send(p.name, kindBatch, payload) {
		n.counters.sentMessages.Add(uint64(len(p.batch)))
		n.counters.sentBatches.Add(1)
	}
	clear(p.batch)
	p.batch, p.batchBytes = p.batch[:0], 0
}

func (n *Node) sendControlMessage(p *peer, kind transport.Kind, body []byte) {
	n.options.Transport.Send(p.name, kind, append(n.encodeEnvelope(p, len(body)), body...))
}

// encodeEnvelope returns a buffer with spare capacity for bodySize bytes.
func (n *Node) encodeEnvelope(p *peer, bodySize int) []byte {
	flags := n.flags | n.supportedVersion<<supportedVersionShift |
		encodeDuration(n.placement.report.Latency, latencyShift) | encodeDuration(max(n.now-p.receiveTime, 1), echoDelayShift)
	if p.isBatchUrgent {
		flags |= flagUrgent
	}
	if n.isPacing() {
		flags |= flagPaced
	}
	return appendEnvelope(make([]byte, 0, maxEnvelopeSize+bodySize), envelope{
		clusterVersion: n.clusterVersion.Load(), flags: flags,
		clusterID: n.identity.GetClusterId(), incarnation: n.incarnation, sendTime: uint64(n.now),
		echoIncarnation: p.received.incarnation, echoTime: p.received.sendTime,
	})
}
