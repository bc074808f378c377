package replication

import "time"

// computeAllowance returns the time by which this replica's own load extends the shard's timeouts for its leader. An
// election or an aborted stream would only add to that load. The transport still reports a lost leader, and a replica
// without a majority gets no allowance. No safety property depends on these timeouts. See journal/overload-stalls.md.
func (s *shard) computeAllowance() time.Duration {
	n := s.node
	if n.options.GetAllowance == nil {
		return 0
	}
	allowance := n.options.GetAllowance()
	if allowance == 0 {
		return 0
	}
	connectedCount := 0
	for _, id := range s.voters {
		if p := n.peers[id]; id == n.id || p != nil && p.connected {
			connectedCount++
		}
	}
	if 2*connectedCount <= len(s.voters) {
		return 0
	}
	return allowance
}

// computeStreamAllowance is longer, because the clients of a saturated replica rarely have a faster one to move to.
func (s *shard) computeStreamAllowance() time.Duration {
	const factor, maxAllowance = 3, 6 * time.Second
	return min(factor*s.computeAllowance(), maxAllowance)
}
