package replication

import (
	"fmt"
	"sync/atomic"
	"time"

	"lengthwise/internal/cluster/wal"
)

type leaderTerm struct {
	name string
	term uint64
}

// publishedState is the part of a shard's state that any goroutine may read.
type publishedState struct {
	leader      atomic.Pointer[leaderTerm]
	commitIndex atomic.Uint64
	current     atomic.Bool
	recovering  atomic.Bool
}

type counters struct {
	logBytes, syncDuration    atomic.Int64
	syncs, writtenBytes       atomic.Uint64
	sentMessages, sentBatches atomic.Uint64
	leaderChanges             atomic.Uint64
	receivedSnapshots         atomic.Uint64
}

func (c *counters) addSync(records []wal.Record, duration time.Duration) {
	byteCount := 0
	for _, record := range records {
		byteCount += len(record.Header) + len(record.Body)
	}
	c.syncs.Add(1)
	c.syncDuration.Add(int64(duration))
	c.writtenBytes.Add(uint64(byteCount))
}

// GetStatus returns the node's state without waiting for the event loop.
func (n *Node) GetStatus() Status {
	status := Status{
		Shards:                make([]ShardStatus, len(n.shards)),
		LogBytes:              n.counters.logBytes.Load(),
		SyncCount:             n.counters.syncs.Load(),
		SyncDuration:          time.Duration(n.counters.syncDuration.Load()),
		WrittenBytes:          n.counters.writtenBytes.Load(),
		DiskSlow:              n.placement.isDiskSlow.Load(),
		SentMessageCount:      n.counters.sentMessages.Load(),
		SentBatchCount:        n.counters.sentBatches.Load(),
		LeaderChangeCount:     n.counters.leaderChanges.Load(),
		ReceivedSnapshotCount: n.counters.receivedSnapshots.Load(),
	}
	if clusterID := n.clusterID.Load(); clusterID != 0 {
		status.ClusterID = fmt.Sprintf("%016x", clusterID)
		status.FoundingClusterID, _, _ = n.GetFounding()
	}
	for number, s := range n.shards {
		leader, term := n.GetLeader(number)
		status.Shards[number] = ShardStatus{
			Leader: leader, Term: term, CommitIndex: s.published.commitIndex.Load(), AppliedIndex: s.applier.appliedIndex.Load(),
			Current: n.IsCurrent(number), Recovering: s.published.recovering.Load(),
		}
	}
	return status
}
