package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	// impairmentDelay lets peers with the same slow disk or pauses report them too, before leadership moves.
	impairmentDelay = time.Second

	// RebalanceDelay is how long a preferred replica must be able to lead before it receives a shard.
	RebalanceDelay = 5 * time.Second
	// RebalanceInterval separates one replica's transfers for balance.
	RebalanceInterval = 2 * time.Second

	// ShedInterval is the least time between any leader change and a transfer for latency.
	ShedInterval = time.Second
	// shedStagger is the further delay for each replica that is slower.
	shedStagger = 5 * SampleInterval
	// MinShedHold is the first step of an exponential backoff during which a replica that has shed a shard
	// takes none: the shard may have been the cause of its latency.
	MinShedHold = 5 * time.Minute
	maxShedHold = 80 * time.Minute
	// reliefEvidenceDuration is how long the remaining leaders must be slow before a hold ends early.
	reliefEvidenceDuration = 10 * time.Second
	// replicasPerShedder bounds the replicas on hold, to two at least: a shard may slow down any replica that gets it.
	replicasPerShedder = 3
)

// Reason says why a shard should move.
type Reason int

// Values of Reason.
const (
	// Evacuation cannot wait until the transfer is safe for the shard's generations. All other reasons do.
	Evacuation Reason = iota
	Departure
	Latency
	Balance
)

func (r Reason) String() string {
	return [...]string{"evacuation", "departure", "latency", "balance"}[r]
}

// Transfer proposes to move the leadership of a shard to the replica with SuccessorID.
type Transfer struct {
	SuccessorID uint64
	Reason      Reason
}

// preference says that successorID has been preferred over this replica since startTime.
type preference struct {
	successorID uint64
	startTime   time.Duration
}

type transferState struct {
	preferences                     []preference // by shard
	rebalanceTime, leaderChangeTime time.Duration
	hold, holdUntil                 time.Duration
	// shedMedian is the leaders' median latency when this replica last shed a shard.
	shedMedian  time.Duration
	slowLeaders hysteresis
}

// RecordLeaderChange notes that a shard has a new leader.
func (p *Planner) RecordLeaderChange(now time.Duration, shard int) {
	p.transfers.leaderChangeTime, p.transfers.preferences[shard] = now, preference{}
}

// PlanTransfer decides whether a shard that this replica leads should move. canLead reports whether a peer could
// lead it at once. Call it every SampleInterval, and RecordTransfer before the next call if the transfer has started.
func (p *Planner) PlanTransfer(view *View, shard int, canLead func(id uint64) bool) (transfer Transfer, isDue bool) {
	report := p.GetReport(view.Now)
	findSuccessor := func(candidates []uint64, minFitness Fitness) uint64 {
		return FindSuccessor(view, candidates, minFitness, canLead)
	}
	// Moving a shard costs its successor far more than leading it, which delays a replica that is already late.
	findRelief := func(candidates []uint64, minFitness Fitness) uint64 {
		return FindSuccessor(view, candidates, minFitness, func(id uint64) bool { return !view.Peers[id].IsPausing && canLead(id) })
	}
	preferredID := uint64(0)
	switch {
	case p.availability == Leaving:
		transfer = Transfer{findSuccessor(view.Orders[shard], Degraded), Departure}
	case p.availability == Excluded:
		transfer = Transfer{findSuccessor(view.Orders[shard], Fallback), Evacuation}
	case p.availability == Impaired:
		transfer = Transfer{findSuccessor(view.Orders[shard], Degraded), Evacuation}
	case !report.IsEligible:
		if view.Now-p.health.eligibleTime >= impairmentDelay && p.health.isImpairmentRecent(view.Now) && view.hasSpareVoter(shard) {
			transfer = Transfer{findRelief(view.Orders[shard], Degraded), Evacuation}
		}
	case report.IsSlow:
		if p.isShedDue(view, shard) && view.hasSpareVoter(shard) {
			transfer = Transfer{findRelief(p.listFasterVoters(view, shard), Healthy), Latency}
		}
	default:
		preferredID = findSuccessor(p.listPreferredVoters(view, shard), Healthy)
	}
	state := &p.transfers.preferences[shard]
	if state.successorID != preferredID {
		*state = preference{preferredID, view.Now}
	}
	dueTime := max(state.startTime+RebalanceDelay, p.transfers.rebalanceTime+RebalanceInterval)
	if preferredID != 0 && view.Now >= dueTime {
		transfer = Transfer{preferredID, Balance}
	}
	return transfer, transfer.SuccessorID != 0
}

// RecordTransfer spaces the transfers that follow one that has started.
func (p *Planner) RecordTransfer(now time.Duration, transfer Transfer) {
	switch t := &p.transfers; transfer.Reason {
	case Balance:
		t.rebalanceTime = now
	case Latency:
		if now >= t.holdUntil+t.hold {
			t.hold = MinShedHold
		} else if now >= t.holdUntil {
			t.hold = min(2*t.hold, maxShedHold)
		}
		t.holdUntil, t.leaderChangeTime = now+t.hold, now
		t.shedMedian, t.slowLeaders = p.health.medianLatency, hysteresis{threshold: reliefEvidenceDuration, hold: SampleInterval}
		p.health.slowCommits.reset()
	case Evacuation, Departure:
	}
}

// endOutdatedHold ends the hold once the remaining leaders are slow by the measure that made this replica shed.
// They then need its capacity. Each relapse raises shedMedian, so this cannot repeat at a constant load.
func (t *transferState) endOutdatedHold(now, median time.Duration) {
	if now >= t.holdUntil {
		return
	}
	if t.slowLeaders.recordInterval(now, SampleInterval, isLatencySlow(median, t.shedMedian)); t.slowLeaders.isActive(now) {
		t.holdUntil = now
	}
}

// FindSuccessor returns the first of the fittest reachable candidates that can lead, or 0.
func FindSuccessor(view *View, candidates []uint64, minFitness Fitness, canLead func(id uint64) bool) uint64 {
	successorID := uint64(0)
	for _, id := range candidates {
		if report, isReachable := view.Peers[id]; isReachable && report.GetFitness() >= minFitness && canLead(id) {
			successorID, minFitness = id, report.GetFitness()+1
		}
	}
	return successorID
}

// listPreferredVoters returns the voters that precede this replica. A shard that one of those has shed stays where
// it is. A voter with another layout is omitted, because it might pass the shard back.
func (p *Planner) listPreferredVoters(view *View, shard int) []uint64 {
	var ids []uint64
	for _, id := range view.Orders[shard] {
		if id == p.id || view.Peers[id].IsHolding {
			return ids
		}
		if view.Peers[id].LayoutDigest == p.layoutDigest {
			ids = append(ids, id)
		}
	}
	return nil
}

// isShedDue runs on a slow leader. The shards that it has taken over go first.
func (p *Planner) isShedDue(view *View, shard int) bool {
	isTakenOver := func(shard int) bool { return view.LeaderIDs[shard] == p.id && view.Orders[shard][0] != p.id }
	for other := range view.LeaderIDs {
		if isTakenOver(other) && !isTakenOver(shard) {
			return false
		}
	}
	// The slowest replica goes first, so that the others see its transfer. Reports are stale, so a replica
	// waits for those of the others, and similar latencies are ordered by ID.
	slowerCount := 0
	for id, r := range view.Peers {
		if r.IsSlow && (r.Latency > 2*p.health.latency || 2*r.Latency >= p.health.latency && id > p.id) {
			slowerCount++
		}
	}
	holdingCount := view.countPeers(func(r Report) bool { return r.IsHolding })
	startTime := max(p.transfers.leaderChangeTime+ShedInterval, p.health.slowCommits.startTime+shedStagger/2)
	return view.Now >= startTime+time.Duration(slowerCount)*shedStagger &&
		holdingCount < max(len(view.Orders[shard])/replicasPerShedder, 2)
}

// listFasterVoters returns the peers with at most the median latency, by number of shards and then by latency.
func (p *Planner) listFasterVoters(view *View, shard int) []uint64 {
	median := p.health.computeMedianLatency(view)
	getLatency := func(id uint64) time.Duration { return view.Peers[id].Latency }
	ids := slices.DeleteFunc(slices.Clone(view.Orders[shard]), func(id uint64) bool {
		return getLatency(id) == 0 || getLatency(id) > median
	})
	slices.SortStableFunc(ids, func(left, right uint64) int {
		return cmp.Or(cmp.Compare(view.countShards(left), view.countShards(right)),
			cmp.Compare(getLatency(left), getLatency(right)))
	})
	return ids
}
