package replication

import (
	"fmt"
	"time"
)

const (
	// segmentsPerLog is the number of steps in which a full log expires.
	segmentsPerLog = 8
	// snapshotRetentionFactor extends the retention during a snapshot transfer,
	// whose recipient needs the entries that follow the snapshot.
	snapshotRetentionFactor = 4
)

// segment is a range of records that expire together.
type segment struct {
	endSequence        uint64 // exclusive
	byteCount          int64
	startTime, endTime time.Duration
}

// retention tracks the age and size of the records on disk.
type retention struct {
	maxAge    time.Duration
	maxBytes  int64
	segments  []segment
	byteCount int64
}

func (r *retention) addRecord(sequence uint64, size int, now time.Duration) {
	last := len(r.segments) - 1
	if last < 0 || r.segments[last].byteCount > r.maxBytes/segmentsPerLog || now-r.segments[last].startTime > r.maxAge/segmentsPerLog {
		r.segments = append(r.segments, segment{startTime: now})
		last++
	}
	r.segments[last].endSequence, r.segments[last].endTime = sequence+1, now
	r.segments[last].byteCount += int64(size)
	r.byteCount += int64(size)
}

// expireSegments drops the segments that end by requiredSequence and exceed
// factor times the limits. It returns the first retained sequence, or 0 if
// nothing expired.
func (r *retention) expireSegments(now time.Duration, requiredSequence uint64, factor int64) uint64 {
	var firstSequence uint64
	for len(r.segments) > 0 {
		oldest := r.segments[0]
		withinLimits := (r.byteCount/factor <= r.maxBytes || len(r.segments) == 1) &&
			(now-oldest.endTime)/time.Duration(factor) <= r.maxAge
		if withinLimits || oldest.endSequence > requiredSequence {
			break
		}
		firstSequence = oldest.endSequence
		r.byteCount -= oldest.byteCount
		r.segments = r.segments[1:]
	}
	return firstSequence
}

// truncateLog deletes expired records that no state machine needs for a restart.
func (n *Node) truncateLog() {
	requiredSequence, factor := n.syncedSequence+1, int64(1)
	for _, s := range n.shards {
		index := max(min(s.applier.stateMachine.GetDurableIndex(), s.appliedIndex), s.log.base.Index)
		if index < s.log.getLastIndex() {
			requiredSequence = min(requiredSequence, s.log.getLocation(index+1).sequence)
		}
		if len(s.snapshotRecipients) > 0 {
			factor = snapshotRetentionFactor
		}
	}
	firstSequence := n.retention.expireSegments(n.now, requiredSequence, factor)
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
