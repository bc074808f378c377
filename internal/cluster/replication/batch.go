package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/cluster/transport"
)

// A batch is one transport message with the Raft messages of all shards for one peer.
const maxBatchBytes = 1 << 20

type shardMessage struct {
	shard   *shard
	message *raftpb.Message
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
	case message.GetType() == raftpb.MsgApp, message.GetType() == raftpb.MsgAppResp,
		message.GetType() == raftpb.MsgHeartbeat:
		n.deferBatch(p)
	default:
		n.scheduleBatch(p)
	}
}

// scheduleUrgentBatch is scheduleBatch for a batch that p syncs and acknowledges at once.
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
		p.batchTime = n.now
		p.batchScheduled, p.isBatchUrgent, p.hasDeferredMessages = false, false, false
	}
	n.pendingPeers = n.pendingPeers[:0]
}

// sendBatch ignores a dropped batch: Raft detects the gap with the next message.
func (n *Node) sendBatch(p *peer) {
	payload := n.encodeEnvelope(slices.Grow(n.batchBuffer[:0], maxEnvelopeSize+p.batchBytes), p)
	for _, item := range p.batch {
		payload = appendMessage(payload, item.shard.number, item.message)
	}
	if n.sendPayload(p, transport.KindRaftBatch, payload) {
		n.counters.sentMessages.Add(uint64(len(p.batch)))
		n.counters.sentBatches.Add(1)
	}
	if cap(payload) <= 2*maxBatchBytes {
		n.batchBuffer = payload
	}
	clear(p.batch)
	p.batch, p.batchBytes = p.batch[:0], 0
}
