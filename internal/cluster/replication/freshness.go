package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/cluster/recovery"
)

// freshnessState decides the value of IsCurrent.
type freshnessState struct {
	// lastLeader is the latest leader, even after its timeout, or nil if that is this replica.
	lastLeader *peer
	// messageTime is when a leader's message last arrived. contactTime is when a
	// leader, or for a leader a majority, was last known to hear this replica.
	messageTime, contactTime time.Duration
	// timelyMessageTime is messageTime for the messages of a leader that had heard this replica within electionTimeout.
	timelyMessageTime time.Duration
	// leaderCommit has the highest commit index that the latest leader has sent, with that leader's term.
	leaderCommit recovery.Position
	// target was leaderCommit at targetTime.
	target     recovery.Position
	targetTime time.Duration
	// catchUpRound is the read barrier whose completion makes the shard current, if that follows soon after catchUpTime.
	catchUpRound *readRound
	catchUpTime  time.Duration
}

func (s *shard) recordLeaderContact(p *peer, message *raftpb.Message) {
	if f := &s.freshness; message.GetTerm() >= s.log.term {
		if f.messageTime = s.node.now; f.messageTime-p.confirmTime <= electionTimeout {
			f.timelyMessageTime = f.messageTime
		}
		f.lastLeader, f.contactTime = p, max(f.contactTime, p.confirmTime)
		if commit := (recovery.Position{Term: message.GetTerm(), Index: message.GetCommit()}); f.leaderCommit.IsBehind(commit) {
			f.leaderCommit = commit
		}
	}
}

// computeQuorumContactTime returns when a majority last heard this replica.
func (s *shard) computeQuorumContactTime() time.Duration {
	times := make([]time.Duration, 0, 32)
	for _, id := range s.voters {
		if id == s.node.id {
			times = append(times, s.node.now)
		} else {
			times = append(times, s.node.peers[id].confirmTime)
		}
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}

func (s *shard) isFollowingLeader() bool {
	f, now := &s.freshness, s.node.now
	timeout := contactTimeout
	if s.election.termTime > f.contactTime && now-s.computeQuorumContactTime() <= contactTimeout {
		// A majority is reachable and is electing a leader.
		timeout = lagTimeout
	}
	now -= s.computeStreamAllowance()
	return !s.isInstalling() && now-f.contactTime <= timeout && now-f.targetTime <= lagTimeout && !s.isInMinority()
}

// isInMinority reports whether no majority hears this follower, and its leader does not report flagCurrent.
// A leader in the same minority sends heartbeats until it steps down, so those alone prove nothing.
func (s *shard) isInMinority() bool {
	if leader := s.node.peers[s.leaderID]; s.leadership != nil || len(s.voters) == 0 || leader != nil && leader.hasFlags(flagCurrent) {
		return false
	}
	return s.node.now-s.computeQuorumContactTime() > contactTimeout+s.computeStreamAllowance()
}

func (s *shard) updateFreshness() {
	f := &s.freshness
	if s.leadership != nil {
		f.lastLeader, f.contactTime = nil, max(f.contactTime, s.computeQuorumContactTime())
	}
	if s.log.coversCommit(s.applier.appliedIndex.Load(), f.target) {
		f.target, f.targetTime = f.leaderCommit, s.node.now
	}
	switch {
	case !s.isFollowingLeader():
		if now := s.node.now; s.published.current.Swap(false) {
			s.logger.Info("shard is no longer current", "contact_age", (now - f.contactTime).String(),
				"lag", (now - f.targetTime).String(), "allowance", s.computeStreamAllowance().String())
		}
		f.catchUpRound = nil
	case !s.published.current.Load() && s.leaderID != raft.None && (f.catchUpRound == nil || s.isCatchUpOverdue()):
		f.catchUpRound, f.catchUpTime = s.joinReadRound(), s.node.now
	}
}

// isCatchUpOverdue allows for the two round trips of the read barrier, which are not lag.
func (s *shard) isCatchUpOverdue() bool {
	return s.node.now-s.freshness.catchUpTime > maxCatchUpDuration+2*s.computeQuorumRoundTrip()
}

// finishCatchUp runs on the applier goroutine. If the shard has lost its leader
// in the meantime, the next tick reverts it.
func (s *shard) finishCatchUp() { s.published.current.Store(true) }
