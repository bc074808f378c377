package replication

import (
	"cmp"
	"slices"
	"time"

	"lengthwise/internal/cluster/recovery"
)

// A leader replicates in rounds. A round takes the waiting proposals of all its shards, syncs them once, and sends one
// packet to each of the fastest followers that complete a quorum, and to one spare. Those sync and acknowledge at
// once. The other followers get the entries after the commit: at once if they are readers, otherwise with a flush.
//
// An urgent proposal starts a round at once, but a replica sustains only one round per computeRoundInterval. So the
// cost of a cluster stops growing with its load, and falls when the network or the disks become congested.
const (
	// intervalPerFollower limits the packets of overlapping rounds, and maxOverlappingRoundCount their number.
	intervalPerFollower      = time.Millisecond
	maxOverlappingRoundCount = 4
	// maxRoundInterval bounds the wait for a round where commits are slow because of distance, not congestion.
	maxRoundInterval = 10 * time.Millisecond
	// minFallbackDelay is the least time after which the entries of an uncommitted round go to all followers.
	minFallbackDelay = 3 * time.Millisecond
	// latencyDecayDivisor lowers every latency estimate at each heartbeat, so that a slow peer is tried again.
	latencyDecayDivisor = 64
)

type roundState struct {
	// isRequested is true while an urgent proposal waits. It needs a round from dueTime on.
	isRequested bool
	dueTime     time.Duration
	// nextTime is when a round may start although an earlier one is uncommitted.
	nextTime time.Duration
}

func (r *roundState) request(dueTime time.Duration) {
	if !r.isRequested || dueTime < r.dueTime {
		r.isRequested, r.dueTime = true, dueTime
	}
}

// getDeadline returns the time at which to check isRoundDue again. A commit causes a check too.
func (r *roundState) getDeadline(now time.Duration) time.Duration {
	switch {
	case !r.isRequested:
		return never
	case now < r.dueTime:
		return r.dueTime
	default:
		return r.nextTime
	}
}

// commitWatch tracks a shard's oldest round that is not yet committed.
type commitWatch struct {
	// lastIndex is the last entry of the latest round, and broadcastIndex that of the latest fallback.
	lastIndex, broadcastIndex uint64
	// At fallbackTime, unless fallbackIndex is committed, all followers get the entries.
	fallbackIndex               uint64
	fallbackTime, fallbackDelay time.Duration
}

func (n *Node) isRoundDue() bool {
	return n.round.isRequested && n.now >= n.round.dueTime &&
		(n.now >= n.round.nextTime || !slices.ContainsFunc(n.shards, (*shard).hasOpenRound))
}

func (s *shard) hasOpenRound() bool {
	return s.leadership != nil && s.leadership.watch.lastIndex > s.log.commit
}

// startRound replicates the shards that have an urgent proposal or, for a flush, any proposal.
func (n *Node) startRound(isFlush bool) {
	n.round.isRequested = false
	n.rankPeers()
	var interval time.Duration
	for _, s := range n.shards {
		if l := s.leadership; l != nil && (isFlush || l.queued.isUrgent) {
			s.submitProposals()
			if s.leadership == l && s.log.getLastIndex() > l.watch.lastIndex {
				interval = max(interval, computeRoundInterval(s.sendToFastestFollowers()))
			}
		}
	}
	// The lower bound lets the first two rounds after a pause overlap, so that a lightly loaded leader seldom waits.
	n.round.nextTime = min(max(n.round.nextTime+interval, n.now), n.now+interval)
}

// computeRoundInterval lets rounds overlap where a commit is slow, so that a record does not wait for two commits.
func computeRoundInterval(commitLatency time.Duration, followerCount int) time.Duration {
	overlappingInterval := max(commitLatency/maxOverlappingRoundCount, time.Duration(followerCount)*intervalPerFollower)
	return min(commitLatency, overlappingInterval, maxRoundInterval)
}

// rankPeers gives each peer one latency for all shards, so that they select the same followers. It is
// the time that the peer usually takes to acknowledge, or the age of an unacknowledged round if that is more.
func (n *Node) rankPeers() {
	for _, p := range n.peers {
		p.expectedLatency = p.acknowledgementLatency
		if !p.isReachable() {
			p.expectedLatency = never
		}
	}
	for _, s := range n.shards {
		if s.leadership == nil {
			continue
		}
		for _, f := range s.leadership.voters {
			if f.awaitedIndex != 0 {
				f.peer.expectedLatency = max(f.peer.expectedLatency, n.now-f.awaitedTime)
			}
		}
	}
}

// sendToFastestFollowers starts the commit of the whole log, which usually takes commitLatency.
func (s *shard) sendToFastestFollowers() (commitLatency time.Duration, followerCount int) {
	n, l := s.node, s.leadership
	slices.SortFunc(l.voters, func(left, right *follower) int {
		return cmp.Or(cmp.Compare(left.peer.expectedLatency, right.peer.expectedLatency),
			cmp.Compare(left.peer.id, right.peer.id))
	})
	n.pendingWrite.isUrgent = true
	s.startTimingRound()
	l.watch.lastIndex, l.watch.fallbackDelay = s.log.getLastIndex(), minFallbackDelay
	quorum := recovery.ComputeQuorum(len(s.voters))
	// The leader counts toward the quorum, so the last of these followers is the spare.
	if followerCount = min(quorum, len(l.voters)); followerCount == len(l.voters) {
		l.watch.broadcastIndex = l.watch.lastIndex
	}
	for rank, f := range l.voters[:followerCount] {
		s.requestAcknowledgement(f)
		l.watch.fallbackDelay = max(l.watch.fallbackDelay, 2*f.peer.acknowledgementLatency)
		if rank < quorum-1 {
			commitLatency = max(commitLatency, f.peer.acknowledgementLatency)
		}
	}
	return commitLatency, followerCount
}

// requestAcknowledgement sends a follower its deferred entries, to be synced and acknowledged at once.
func (s *shard) requestAcknowledgement(f *follower) {
	f.requestedIndex = s.log.getLastIndex()
	if f.awaitedIndex == 0 && f.acknowledgedIndex < f.requestedIndex {
		f.awaitedIndex, f.awaitedTime = f.requestedIndex, s.node.now
	}
	s.node.scheduleUrgentBatch(f.peer)
}

func (f *follower) recordAcknowledgement(index uint64, now time.Duration) {
	f.acknowledgedIndex = index
	if f.awaitedIndex != 0 && index >= f.awaitedIndex {
		f.awaitedIndex = 0
		f.peer.acknowledgementLatency += (min(now-f.awaitedTime, electionTimeout) - f.peer.acknowledgementLatency) / 4
	}
}

// checkOpenRound involves all voters if the selected ones are late.
func (s *shard) checkOpenRound() {
	w, now := &s.leadership.watch, s.node.now
	switch {
	case w.lastIndex <= max(s.log.commit, w.broadcastIndex):
		w.fallbackTime = never
	case w.fallbackIndex <= s.log.commit || w.fallbackTime == never:
		w.fallbackIndex, w.fallbackTime = w.lastIndex, now+w.fallbackDelay
	case now >= w.fallbackTime:
		for _, f := range s.leadership.voters {
			if f.requestedIndex < w.lastIndex {
				s.requestAcknowledgement(f)
			}
		}
		w.broadcastIndex, w.fallbackTime = w.lastIndex, never
	}
}
