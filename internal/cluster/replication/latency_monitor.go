package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// A replica that lacks CPU time or network capacity, for example because of its clients, delays every request in its
// shards. Every envelope yields a round-trip time. A replica's latency is the median over its peers, and is announced to them.
const (
	// A replica is slow once its latency has exceeded both limits for slowDelay longer than it has not.
	minSlowLatency   = 15 * time.Millisecond
	slowLatencyRatio = 2.5 // to the cluster's median
	slowDelay        = 2 * time.Second
	// shedInterval is the least time between any leader change and a transfer for latency.
	shedInterval = 3 * time.Second
	// shedStagger is the further delay for each replica that is slower.
	shedStagger = 5 * heartbeatInterval
	// Shedding may cure a replica, so it takes no shard for a hold that doubles with each relapse.
	minShedHold = 5 * time.Minute
	maxShedHold = 80 * time.Minute
	// replicasPerShedder bounds the replicas on hold, to two at least: a shard may slow down whichever replica gets it.
	replicasPerShedder = 5
)

// roundTrips sums the samples of one peer since the last heartbeat.
type roundTrips struct {
	total, count time.Duration
}

type latencyMonitor struct {
	// latency is a moving average, and 0 until it has been measured.
	latency, slowDuration time.Duration
	// slowTime is when isSlow last became true.
	isSlow           bool
	slowTime         time.Duration
	leaderChangeTime time.Duration
	hold, holdUntil  time.Duration
}

func (p *peer) recordRoundTrip(header envelope, now time.Duration) {
	if echoDelay := header.getDuration(echoDelayShift); echoDelay > 0 && echoDelay < maxEnvelopeDuration {
		sample := max(now-time.Duration(header.echoTime)-echoDelay, 0)
		p.roundTrip += (min(sample, acknowledgementLifetime) - p.roundTrip) / 8
		p.roundTrips.total += sample
		p.roundTrips.count++
	}
}

func (p *peer) getLatency() time.Duration { return p.received.getDuration(latencyShift) }

// computeLowerMedian reorders values, which must not be empty.
func computeLowerMedian(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// updateLatency runs at each heartbeat.
func (n *Node) updateLatency() {
	m := &n.placement.latency
	var samples, latencies []time.Duration
	for _, p := range n.peers {
		if p.roundTrips.count > 0 {
			samples, p.roundTrips = append(samples, p.roundTrips.total/p.roundTrips.count), roundTrips{}
		}
		if p.isReachable() && p.getLatency() > 0 {
			latencies = append(latencies, p.getLatency())
		}
	}
	if len(samples) == 0 {
		return
	}
	sample := min(computeLowerMedian(samples), maxEnvelopeDuration)
	m.latency = max(m.latency+(sample-m.latency)/4, envelopeDurationUnit)
	if sample > minSlowLatency && float64(sample) > slowLatencyRatio*float64(computeLowerMedian(append(latencies, m.latency))) {
		m.slowDuration = min(m.slowDuration+heartbeatInterval, slowDelay)
	} else {
		m.slowDuration = max(m.slowDuration-heartbeatInterval, 0)
	}
	if !m.isSlow {
		m.slowTime = n.now
	}
	m.isSlow = m.slowDuration == slowDelay || m.isSlow && m.slowDuration > slowDelay/2
}

// shedShard runs on a slow leader, and transfers at most one of its shards. Those that it has taken over go first.
func (s *shard) shedShard() {
	n, m := s.node, &s.node.placement.latency
	isTakenOver := func(other *shard) bool { return other.leadership != nil && other.voters[0] != n.id }
	// The slowest replica goes first, so that the others see its transfer.
	slowerCount := n.countPeers(func(p *peer) bool { return p.hasFlags(flagSlow) && p.getLatency() > m.latency })
	holdingCount := n.countPeers(func(p *peer) bool { return p.hasFlags(flagHolding) })
	dueTime := max(m.leaderChangeTime+shedInterval, m.slowTime) + time.Duration(slowerCount)*shedStagger
	if n.now < dueTime || holdingCount >= max(len(s.voters)/replicasPerShedder, 2) ||
		!isTakenOver(s) && slices.ContainsFunc(n.shards, isTakenOver) {
		return
	}
	id := s.findSuccessor(s.listFasterVoters(), computeFitness(flagEligible))
	if id == raft.None || !s.isTransferSafe() || !s.transferLeadership(id) {
		return
	}
	switch {
	case n.now < m.holdUntil:
	case n.now < m.holdUntil+m.hold:
		m.hold = min(2*m.hold, maxShedHold)
	default:
		m.hold = minShedHold
	}
	m.holdUntil, m.leaderChangeTime, m.slowDuration, m.isSlow = n.now+m.hold, n.now, 0, false
}

// listFasterVoters returns those with at most half this replica's latency, by their number of shards and then by latency.
func (s *shard) listFasterVoters() []uint64 {
	n, shardCounts := s.node, make(map[uint64]int)
	for _, other := range n.shards {
		shardCounts[other.leaderID]++
	}
	ids := slices.DeleteFunc(slices.Clone(s.voters), func(id uint64) bool {
		return id == n.id || n.peers[id].getLatency() == 0 || 2*n.peers[id].getLatency() > n.placement.latency.latency
	})
	slices.SortStableFunc(ids, func(left, right uint64) int {
		return cmp.Or(cmp.Compare(shardCounts[left], shardCounts[right]), cmp.Compare(n.peers[left].getLatency(), n.peers[right].getLatency()))
	})
	return ids
}
