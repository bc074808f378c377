package replication

import "time"

// A leader with several urgent records per round trip gains little from sending each at once, and pays a quorum's
// packets for each. It paces instead: it sends every peer one packet at each call of FlushPaced, which also
// carries its acknowledgements for the other shards. Followers sync a paced entry on arrival, and acknowledge
// it to the leader and to all its readers with their own next flush. See journal/paced-replication.md.
const (
	// MaxPacingInterval is the longest interval at which a pacing caller may call FlushPaced.
	MaxPacingInterval = 10 * time.Millisecond
	// pacedFlushInterval exceeds that, so that a replica that paces starts its flushes itself.
	pacedFlushInterval = MaxPacingInterval * 3 / 2
	// pacingTimeout ends the pacing after the last call, or the last packet of a pacing peer.
	pacingTimeout = heartbeatInterval
)

// pacingState holds the times until which this replica, and any replica that it hears including itself, paces.
type pacingState struct{ localEndTime, clusterEndTime time.Duration }

// FlushPaced sends all proposals so far. For a short time afterwards, urgent proposals wait for the next call.
func (n *Node) FlushPaced() {
	n.postFunction(func() {
		n.pacing = pacingState{n.now + pacingTimeout, n.now + pacingTimeout}
		n.flush.dueTime = n.now
	})
}

func (n *Node) isPacing() bool { return n.now < n.pacing.localEndTime }

func (n *Node) isAnyLeaderPacing() bool { return n.now < n.pacing.clusterEndTime }

// isPaced reports whether the shard's leader paces.
func (s *shard) isPaced() bool {
	if s.leadership != nil {
		return s.node.isPacing()
	}
	leader := s.node.peers[s.leaderID]
	return leader != nil && leader.received.flags&flagPaced != 0
}

// expectPacedBatch starts the sync at once, so that the next flush finds the acknowledgements ready.
func (n *Node) expectPacedBatch() {
	n.pacing.clusterEndTime, n.pendingWrite.isUrgent = n.now+pacingTimeout, true
}
