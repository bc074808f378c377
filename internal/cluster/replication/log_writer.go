package replication

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/cluster/recovery"
	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/cluster/wal"
)

// logWrite holds records, and the responses that may be sent once those and all earlier records are synced.
type logWrite struct {
	records   []wal.Record
	responses []heldResponse
	// isUrgent submits the write at the end of the iteration instead of the next flush.
	isUrgent, endsFlush bool
	// waitingPeers get their acknowledgements as soon as the write is synced.
	waitingPeers []*peer
	// firstRetainedSequence, if not 0, makes all earlier records obsolete.
	firstRetainedSequence uint64
}

type heldResponse struct {
	shardMessage
	queueTime time.Duration
}

func (w *logWrite) isEmpty() bool { return len(w.records)+len(w.responses) == 0 }

func (w *logWrite) addWaitingPeer(p *peer) {
	w.waitingPeers, w.isUrgent = append(w.waitingPeers, p), true
}

// recordWriter syncs records. Tests wrap the wal.Log to delay or fail writes.
type recordWriter interface{ WriteRecords([]wal.Record) error }

// queueRecord adds a record to the pending atomic write and returns its sequence.
func (n *Node) queueRecord(header, body []byte) uint64 {
	n.lastSequence++
	n.requestFlush()
	n.pendingWrite.records = append(n.pendingWrite.records, wal.Record{Sequence: n.lastSequence, Header: header, Body: body})
	n.retention.addRecord(n.lastSequence, len(header)+len(body), n.now)
	return n.lastSequence
}

func (n *Node) queueReplicaRecord() {
	n.restart.hasNamedRun = true
	n.queueRecord(n.encodeReplicaRecord(nil))
}

func (n *Node) encodeReplicaRecord(token *schema.RestartToken) (header, body []byte) {
	return []byte{byte(n.clusterVersion.Load()), recordReplica}, transport.MustMarshal(&schema.ReplicaRecord{
		Name: n.options.Name, ShardCount: uint32(len(n.shards)), Identity: n.identity,
		ForcedMembers: n.force.appliedMembers, RestartToken: token,
		Incarnation: n.incarnation, ContinuedIncarnation: n.recovery.GetContinuedIncarnation(),
	})
}

func (s *shard) queueShardRecord() {
	s.node.queueRecord([]byte{formatVersion, recordShard}, transport.MustMarshal(&schema.ShardRecord{
		Shard: uint32(s.number), Term: s.log.term, Vote: s.log.vote, Commit: min(s.log.commit, s.log.getLastIndex()),
		Base: s.log.base, Initialized: s.log.initialized, DiscardsEntries: len(s.log.locations) == 0,
	}))
}

// appendEntry adds entry to the log. Its record carries the commit index, so
// that a commit needs no write of its own.
func (s *shard) appendEntry(entry *raftpb.Entry) {
	header := appendIntegers(make([]byte, 0, 32), formatVersion, recordEntry, uint64(s.number), min(s.log.commit, entry.GetIndex()))
	sequence := s.node.queueRecord(appendEntryHeader(header, entry), entry.Data)
	if err := s.log.appendEntry(entry, sequence); err != nil {
		s.node.reportFailure(fmt.Errorf("append to shard=%d: %w", s.number, err))
	}
}

// holdResponse sends or steps response once the pending write is synced.
func (s *shard) holdResponse(response *raftpb.Message) {
	n, write := s.node, &s.node.pendingWrite
	write.responses = append(write.responses, heldResponse{shardMessage{s, response}, n.now})
	write.isUrgent = write.isUrgent || response.GetType() != raftpb.MsgAppResp || response.GetReject()
	n.requestFlush()
}

func (n *Node) submitWrite() {
	if n.pendingWrite.isUrgent {
		n.writes.push(n.pendingWrite)
		n.pendingWrite = logWrite{}
	}
}

// commitWrites is the group commit. It runs on the writer goroutine.
func (n *Node) commitWrites(writes []logWrite) {
	var records []wal.Record
	completions := make([]event, len(writes))
	for index, write := range writes {
		records = append(records, write.records...)
		completions[index].run = func() { n.completeWrite(write) }
	}
	if len(records) > 0 {
		startTime := n.readClock()
		n.diskMonitor.beginSync(startTime)
		if err := n.writeRecords(records); err != nil {
			n.restart.hasWriteFailed = true
			n.reportFailure(fmt.Errorf("write log in directory %q: %w", n.options.Directory, err))
			return
		}
		duration := n.readClock() - startTime
		n.diskMonitor.endSync(duration)
		n.restart.writtenSequence = records[len(records)-1].Sequence
		n.counters.addSync(records, duration)
	}
	n.runInline(completions...)
}

// writeRecords syncs records and then moves the sync marker, so that the marker covers whatever is acknowledged.
func (n *Node) writeRecords(records []wal.Record) error {
	if err := n.writer.WriteRecords(records); err != nil {
		return err
	}
	return n.options.SyncMarker.Store(recovery.Marker{
		LineageID: n.recovery.GetLineageID(), Incarnation: n.incarnation, Sequence: records[len(records)-1].Sequence,
	})
}

func (n *Node) completeWrite(write logWrite) {
	if count := len(write.records); count > 0 {
		previousSequence := n.syncedSequence
		if n.syncedSequence = write.records[count-1].Sequence; previousSequence < n.restart.recoveredSequence {
			n.announceLineageToAll()
		}
	}
	if write.firstRetainedSequence != 0 {
		n.deletions.push(write.firstRetainedSequence)
	}
	for _, response := range write.responses {
		if response.message.GetTo() == n.id {
			response.shard.stepResponse(response.message)
		} else if p := n.peers[response.message.GetTo()]; p != nil && p.restartTime <= response.queueTime {
			n.queueMessage(p, response.shardMessage)
		}
	}
	for _, p := range write.waitingPeers {
		if p.hasDeferredMessages {
			n.scheduleBatch(p)
		}
	}
	if write.endsFlush {
		n.flush.isSyncing = false
	}
}
