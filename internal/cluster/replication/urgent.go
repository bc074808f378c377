package replication

import (
	"cmp"
	"slices"
	"time"
)

// An urgent entry goes at once only to the fastest followers that complete a quorum, and a few spares.
// The other followers get it with its commit notice if they are its readers, and otherwise with the next flush.
const (
	// quorumPerSpare adds a second spare for this many replicas in a quorum, and so on.
	quorumPerSpare = 4
	// minFallbackDelay is the least time after which an uncommitted urgent entry goes to all followers.
	minFallbackDelay = 3 * time.Millisecond
	// latencyDecayDivisor lowers every latency estimate at each heartbeat, so that a slow peer is tried again.
	latencyDecayDivisor = 64
)

// urgentState tracks a leader's oldest urgent entry that is not yet committed.
type urgentState struct {
	lastIndex uint64
	// At fallbackTime, unless fallbackIndex is committed, all followers get the entries.
	fallbackIndex               uint64
	fallbackTime, fallbackDelay time.Duration
}

// estimateLatency returns the time that the follower takes to acknowledge, which is at least its present delay.
func (f *follower) estimateLatency(now time.Duration) time.Duration {
	switch {
	case !f.peer.isReachable():
		return acknowledgementLifetime + electionTimeout
	case f.awaitedIndex != 0:
		return max(f.peer.acknowledgementLatency, now-f.awaitedTime)
	}
	return f.peer.acknowledgementLatency
}

func (f *follower) recordAcknowledgement(index uint64, now time.Duration) {
	f.acknowledgedIndex = index
	if f.awaitedIndex != 0 && index >= f.awaitedIndex {
		f.awaitedIndex = 0
		f.peer.acknowledgementLatency += (min(now-f.awaitedTime, electionTimeout) - f.peer.acknowledgementLatency) / 4
	}
}

// replicateUrgently starts the commit of the whole log.
func (s *shard) replicateUrgently() {
	n, l := s.node, s.leadership
	n.pendingWrite.isUrgent, s.awaitedIndex = true, s.log.getLastIndex()
	if n.isPacing() { // The next flush reaches every follower.
		return
	}
	slices.SortStableFunc(l.voters, func(left, right *follower) int {
		return cmp.Compare(left.estimateLatency(n.now), right.estimateLatency(n.now))
	})
	quorum := computeQuorum(len(s.voters))
	l.urgent.lastIndex, l.urgent.fallbackDelay = s.log.getLastIndex(), minFallbackDelay
	for _, f := range l.voters[:min(quorum+quorum/quorumPerSpare, len(l.voters))] {
		s.requestAcknowledgement(f)
		l.urgent.fallbackDelay = max(l.urgent.fallbackDelay, 2*f.peer.acknowledgementLatency)
	}
}

// requestAcknowledgement sends a follower its deferred entries, to be synced and acknowledged at once.
func (s *shard) requestAcknowledgement(f *follower) {
	if f.urgentIndex = s.log.getLastIndex(); f.awaitedIndex == 0 && f.acknowledgedIndex < f.urgentIndex {
		f.awaitedIndex, f.awaitedTime = f.urgentIndex, s.node.now
	}
	s.node.scheduleUrgentBatch(f.peer)
}

// checkUrgentCommit involves all voters if the selected ones are late.
func (s *shard) checkUrgentCommit() {
	u, now := &s.leadership.urgent, s.node.now
	switch {
	case u.lastIndex <= s.log.commit:
		u.fallbackTime = never
	case u.fallbackIndex <= s.log.commit || u.fallbackTime == never:
		u.fallbackIndex, u.fallbackTime = u.lastIndex, now+u.fallbackDelay
	case now >= u.fallbackTime:
		for _, f := range s.leadership.voters {
			if f.urgentIndex < u.lastIndex {
				s.requestAcknowledgement(f)
			}
		}
		u.lastIndex, u.fallbackTime = 0, never
	}
}
