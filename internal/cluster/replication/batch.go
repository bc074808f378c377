package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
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
	if !mergeMessage(p.batch, item) {
		p.batch = append(p.batch, item)
	}
	p.batchBytes += size
	switch message := item.message; {
	case len(message.Context) > 0 || message.GetReject():
		n.scheduleBatch(p)
	case message.GetType() == raftpb.MsgHeartbeatResp: // This replica's next heartbeat carries it.
	case message.GetType() == raftpb.MsgApp, message.GetType() == raftpb.MsgAppResp, message.GetType() == raftpb.MsgHeartbeat:
		n.deferBatch(p)
	default:
		n.scheduleBatch(p)
	}
}

// mergeMessage extends the shard's last message in batch if item continues it. A follower outside
// the fastest quorum thus handles one append for many rounds, and its leader one acknowledgement.
func mergeMessage(batch []shardMessage, item shardMessage) bool {
	index := len(batch) - 1
	for index >= 0 && batch[index].shard != item.shard {
		index--
	}
	if index < 0 {
		return false
	}
	last, next := batch[index].message, item.message
	switch {
	case last.GetType() != next.GetType() || last.GetTerm() != next.GetTerm() || last.GetReject() || next.GetReject():
		return false
	case next.GetType() == raftpb.MsgApp && next.GetIndex() == last.GetIndex()+uint64(len(last.Entries)):
		last.Entries, last.Commit = slices.Concat(last.Entries, next.Entries), next.Commit
	case next.GetType() == raftpb.MsgAppResp && next.GetIndex() >= last.GetIndex():
		batch[index] = item
	default:
		return false
	}
	return true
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
