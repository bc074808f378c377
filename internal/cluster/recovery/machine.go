// Package recovery decides when a replica that has just started may vote and acknowledge again. It performs no I/O and
// starts no goroutines. Callers pass the time, as a duration since the start, so equal inputs give equal decisions.
//
// Raft assumes that a replica remembers its votes and entries, but an old copy of a disk looks like a normal restart.
// So a replica takes no part in a shard until its peers' reports bound what it can have promised, or confirm a proof
// that its log is its latest. The most advanced reported position becomes its floor: it votes for no log behind that,
// and recovers when its own log reaches it. Without such evidence it waits.
// See journal/recovery-rule.md.
package recovery

import (
	"slices"
	"time"
)

// PartialPollDelay exceeds the time for which peers count a vote or an acknowledgement without hearing from its sender.
// After it, a peer that misses the poll no longer counts anything that the replica sent before its start.
const PartialPollDelay = 2 * time.Second

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// IsBehind is Raft's comparison of two logs by their last entries.
func (position Position) IsBehind(other Position) bool {
	return position.Term < other.Term || position.Term == other.Term && position.Index < other.Index
}

// ComputeQuorum returns the size of the smallest majority.
func ComputeQuorum(voterCount int) int { return voterCount/2 + 1 }

// Report is one replica's state in one shard.
type Report struct {
	// ID is the replica's Raft ID.
	ID uint64
	// Time is the earliest time at which a peer can have made the report.
	Time time.Duration
	Term uint64
	Last Position
	// IsInitialized is true if the log has caught up since the disk was last empty.
	IsInitialized, IsRecovering bool
	// IsAnyShardRecovering is the replica's result of Machine.IsRecovering.
	IsAnyShardRecovering bool
	// CommittedVoters and LatestVoters are empty if the replica belongs to no cluster.
	CommittedVoters, LatestVoters []uint64
	// Revision is that of the newest membership of shard 0 that the replica knows.
	Revision uint64
	// Token and LineageID are the peer's results of ConfirmToken and ConfirmLineage.
	Token, LineageID uint64
}

// View is what a replica knows of one shard.
type View struct {
	Now time.Duration
	Own Report
	// CommittedRevision is the revision of the committed membership in the replica's own log of shard 0.
	CommittedRevision uint64
	// Peers has the latest report of each peer that is still known to be running.
	Peers []Report
	// KnownIDs lists the configured replicas, and the members of the newest membership that this run has seen.
	KnownIDs []uint64
	// IsForced means that a forced membership is in effect, and that HaveSurvivorsReported replaces all evidence.
	IsForced, HaveSurvivorsReported bool
}

func (view *View) findPeer(id uint64) (Report, bool) {
	index := slices.IndexFunc(view.Peers, func(report Report) bool { return report.ID == id })
	if index < 0 {
		return Report{}, false
	}
	return view.Peers[index], true
}

// isSettledVoter reports whether the replica votes in the last membership of its log, and knows it to be committed.
func (view *View) isSettledVoter() bool {
	own := view.Own
	return slices.Contains(own.CommittedVoters, own.ID) && slices.Equal(own.CommittedVoters, own.LatestVoters)
}

func (view *View) hasOwnMembership(report Report) bool {
	return report.Revision == view.CommittedRevision &&
		slices.Equal(report.CommittedVoters, view.Own.CommittedVoters) &&
		slices.Equal(report.LatestVoters, view.Own.CommittedVoters)
}

// selectBestReport returns the most advanced log, and the highest term.
func (view *View) selectBestReport() (best Report, term uint64) {
	best, term = view.Own, view.Own.Term
	for _, report := range view.Peers {
		term = max(term, report.Term)
		// Of equal logs, one may know that their last membership is committed, and so need no removed voter.
		winsTie := best.Last == report.Last &&
			len(report.LatestVoters) > 0 && slices.Equal(report.CommittedVoters, report.LatestVoters)
		if winsTie || best.Last.IsBehind(report.Last) {
			best = report
		}
	}
	return best, term
}

// Options describes a replica at its start.
type Options struct {
	ShardCount int
	// Incarnation is a random number other than 0 that identifies this run.
	Incarnation uint64
	// LogEnd is zero on an empty disk.
	LogEnd LogEnd
	Marker Marker
	// Token is the restart token at the end of the log. Its Value is 0 if there is none.
	Token Token
	// AssumeIntactLog means that an operator vouches for the log, even if Marker contradicts it.
	AssumeIntactLog bool
}

// Machine is the recovery state of one run of a replica. It is not safe for concurrent use.
type Machine struct {
	options Options
	shards  []shardState
	// isReleased is true once Release has succeeded.
	isReleased bool
	// tokens and lineages hold what this replica can confirm at each peer's next start.
	tokens   map[uint64]heldToken
	lineages map[uint64]uint64
}

type shardState struct {
	isStarted, isRecovered bool
	floor                  Position
}

// New returns a Machine whose shards are all recovering.
func New(options Options) *Machine {
	return &Machine{
		options: options, shards: make([]shardState, options.ShardCount),
		tokens: map[uint64]heldToken{}, lineages: map[uint64]uint64{},
	}
}

// Decision is the result of Advance.
type Decision struct {
	// IsSufficient means that the view bounds the replica's promises, so the shard's Raft node may run.
	IsSufficient bool
	// Term is the highest reported term. The replica may have voted in it, so its Raft node starts by abstaining.
	Term uint64
}

// Advance sets or lowers the floor of a recovering shard if view is sufficient.
func (m *Machine) Advance(shard int, view *View) Decision {
	best, term := view.selectBestReport()
	isSufficient := m.hasEnoughReports(view, best) || m.isProvenByToken(view) || m.isProvenByMarker(view)
	if view.IsForced {
		isSufficient = view.HaveSurvivorsReported
	}
	if !isSufficient {
		return Decision{}
	}
	// Every sufficient view gives a valid floor. The lowest is kept, because an uncommitted entry that only a failed
	// peer holds must not block elections.
	if state := &m.shards[shard]; !state.isStarted || best.Last.IsBehind(state.floor) {
		state.isStarted, state.floor = true, best.Last
	}
	return Decision{IsSufficient: true, Term: term}
}

// MayVoteFor reports whether a candidate's log, which ends at last, has every entry that this replica may have lost.
func (m *Machine) MayVoteFor(shard int, last Position) bool {
	return m.shards[shard].isStarted && !last.IsBehind(m.shards[shard].floor)
}

// RecordPosition takes the end of the shard's own log, and returns true if that ends the shard's recovery.
// From then on, Raft's own vote rule implies the floor.
func (m *Machine) RecordPosition(shard int, last Position) (hasEnded bool) {
	if m.shards[shard].isRecovered || !m.MayVoteFor(shard, last) {
		return false
	}
	m.shards[shard] = shardState{isStarted: true, isRecovered: true}
	return true
}

// IsRecovering reports whether any shard has yet to reach its floor.
func (m *Machine) IsRecovering() bool {
	return slices.ContainsFunc(m.shards, func(state shardState) bool { return !state.isRecovered })
}
