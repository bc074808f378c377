package replication

import (
	"fmt"
	"maps"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// logHoldGracePeriod is the time that a recipient gets to catch up beyond the duration of its transfer,
// and the silence after which its hold ends. A hold delays the erasure of deleted text.
const logHoldGracePeriod = 10 * time.Second

// logHold stops the aging of the log at startTime, when a snapshot transfer began. It ends once the recipient has the
// entries up to lastIndex, which were added during the transfer, or at deadline.
type logHold struct {
	startTime, deadline time.Duration
	lastIndex           uint64
}

// updateLogHolds drops the holds that have ended, and returns the others.
func (s *shard) updateLogHolds() map[uint64]*logHold {
	if s.leadership == nil {
		return nil
	}
	maps.DeleteFunc(s.leadership.logHolds, func(id uint64, hold *logHold) bool {
		p, now := s.node.peers[id], s.node.now
		isSilent := p == nil || now-p.confirmTime > logHoldGracePeriod
		return isSilent || now >= hold.deadline || s.getProgress(id).Match >= hold.lastIndex
	})
	return s.leadership.logHolds
}

// truncateLog deletes expired records that no state machine needs for a restart.
func (n *Node) truncateLog() {
	if n.recovery.IsLogOutdated() && !n.restart.hasNamedRun {
		return // A write would replace the sync marker, which alone tells the next run that the log is an old copy.
	}
	requiredSequence, factor, agingTime := n.syncedSequence+1, int64(1), n.now
	for _, s := range n.shards {
		if index := s.getTruncationLimit(); index < s.log.getLastIndex() {
			requiredSequence = min(requiredSequence, s.log.getLocation(index+1).sequence)
		}
		for _, hold := range s.updateLogHolds() {
			factor, agingTime = snapshotRetentionFactor, min(agingTime, hold.startTime)
		}
	}
	firstSequence := n.retention.expireSpans(agingTime, requiredSequence, factor)
	if firstSequence == 0 {
		return
	}
	n.queueReplicaRecord()
	for _, s := range n.shards {
		s.log.truncatePrefix(s.log.buildBase(s.log.findLastIndexBefore(firstSequence)))
		s.queueShardRecord()
	}
	n.pendingWrite.firstRetainedSequence = firstSequence
}

// deleteRecords runs on its own goroutine, after the records that replace the
// deleted ones have been synced.
func (n *Node) deleteRecords(firstSequences []uint64) {
	if len(firstSequences) == 0 {
		return
	}
	if err := n.disk.DeleteRecordsBefore(firstSequences[len(firstSequences)-1]); err != nil {
		n.reportFailure(fmt.Errorf("truncate log in directory %q: %w", n.options.Directory, err))
	}
}

// attachAge tells a follower that catches up how old the entries are, in the RejectHint field, which Raft does not
// use in an append. Without it, each replica in turn would retain the text of a deleted request for a full period.
func (s *shard) attachAge(message *raftpb.Message) {
	if index := message.GetIndex() + 1; len(message.Entries) > 0 && index > s.log.base.Index && index <= s.log.commit {
		age := s.node.retention.getAge(s.log.getLocation(index).sequence, s.node.now)
		message.RejectHint = new(uint64(age / time.Second))
	}
}

// adoptAge follows an append, and makes its entries expire when they do on its sender, unless the log had them.
func (s *shard) adoptAge(message *raftpb.Message) {
	n, age := s.node, time.Duration(message.GetRejectHint())*time.Second
	if age == 0 {
		return
	}
	previousSequence := n.lastSequence
	s.drainReady()
	if n.lastSequence != previousSequence {
		n.retention.limitLifetime(n.retention.maxAge-age, n.now)
	}
}

// skipDamagedEntries follows a failed read of the entries after index for a follower. The state machine has
// their effect, so they leave the log once that is durable, and Raft then sends a snapshot.
func (s *shard) skipDamagedEntries(index uint64, cause error) {
	n := s.node
	if index >= s.appliedIndex {
		n.reportFailure(cause)
		return
	}
	n.retention.limitLifetime(0, n.now) // A start would find the damaged file.
	if durableIndex := s.getTruncationLimit(); durableIndex > s.log.base.Index {
		s.logger.Error("dropping applied log entries because one is damaged", "last_index", durableIndex, "error", cause)
		s.log.truncatePrefix(s.log.buildBase(durableIndex))
		s.queueShardRecord()
	}
}

// getTruncationLimit returns the last index that the state machine does not need for a restart.
func (s *shard) getTruncationLimit() uint64 {
	return max(min(s.applier.stateMachine.GetDurableIndex(), s.appliedIndex), s.log.base.Index)
}
