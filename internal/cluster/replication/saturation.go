package replication

import "time"

const (
	// collectionAllowance covers a garbage collection on a replica without spare CPU time, which suspends its event loop
	// for up to the whole mark phase. Neither its earlier delays nor those of its peers predict that.
	collectionAllowance = 2 * time.Second
	// shortageHoldTime covers the collection that the end of a shortage starts, because the heap may then grow less.
	shortageHoldTime = 10 * time.Second
)

func (n *Node) isShortOfCPU() bool { return n.options.IsShortOfCPU != nil && n.options.IsShortOfCPU() }

func (n *Node) getOwnAllowance() time.Duration {
	if n.options.GetAllowance == nil {
		return 0
	}
	return n.options.GetAllowance()
}

// recordCPUShortages runs at each tick.
func (n *Node) recordCPUShortages() {
	if n.isShortOfCPU() {
		n.shortageEndTime = n.now + shortageHoldTime
	}
	for _, p := range n.peers {
		if p.connected && p.received.flags&flagShortOfCPU != 0 {
			p.shortageEndTime = n.now + shortageHoldTime
		}
	}
}

// countVoters returns the connected voters, including this replica, and those of them that were recently short of CPU time.
func (s *shard) countVoters() (connectedCount, shortageCount int) {
	n := s.node
	for _, id := range s.voters {
		shortageEndTime := n.shortageEndTime
		if p := n.peers[id]; id != n.id {
			if p == nil || !p.connected {
				continue
			}
			shortageEndTime = p.shortageEndTime
		}
		if connectedCount++; n.now < shortageEndTime {
			shortageCount++
		}
	}
	return connectedCount, shortageCount
}

// isMajorityShortOfCPU reports whether this replica and most connected voters were recently short of CPU time.
func (n *Node) isMajorityShortOfCPU() bool {
	connectedCount, shortageCount := n.shards[0].countVoters()
	return n.now < n.shortageEndTime && 2*shortageCount > connectedCount
}

// subtractSchedulingDelay returns the part of a sync's duration that is due to the disk, which is 0 only without a sync.
func (n *Node) subtractSchedulingDelay(syncDuration time.Duration) time.Duration {
	const allowanceDivisor = 5 // A sync waits for a processor a fifth as often as a call and its answer.
	return max(syncDuration-n.getOwnAllowance()/allowanceDivisor, min(syncDuration, 1))
}

// computeAllowance returns the time by which the replicas' load extends the shard's timeouts for its leader. An
// election or an aborted stream would only add to that load. The transport still reports a lost leader, and a replica
// without a majority gets no allowance. No safety property depends on these timeouts. See journal/overload-stalls.md.
func (s *shard) computeAllowance() time.Duration {
	connectedCount, shortageCount := s.countVoters()
	if 2*connectedCount <= len(s.voters) {
		return 0
	}
	allowance := s.node.getOwnAllowance()
	if leader := s.freshness.lastLeader; shortageCount > 0 && (leader == nil || leader.connected) {
		return max(allowance, collectionAllowance)
	}
	return allowance
}

// computeStreamAllowance is longer, because the clients of a saturated replica rarely have a faster one to move to.
func (s *shard) computeStreamAllowance() time.Duration {
	const factor, maxAllowance = 3, 6 * time.Second
	return min(factor*s.computeAllowance(), maxAllowance)
}
