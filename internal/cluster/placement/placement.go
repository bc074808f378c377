// Package placement decides which replica should lead each shard. It performs no I/O and starts no goroutines:
// callers pass health samples, the peers' reports and the time, and get reports to announce and transfers to start.
//
// Every replica computes the same order of preference for a shard (Layout), so elections and transfers need no
// coordinator. A replica judges only its own health (Planner.RecordSample), and moves only the shards that it leads
// (Planner.PlanTransfer). Points in time are durations since an arbitrary start.
package placement

import "time"

// Report is what a replica announces to its peers.
type Report struct {
	// IsEligible means that the replica accepts leadership.
	IsEligible bool
	// IsFallback means that it is not eligible, but accepts the shards of an Excluded replica if no other does.
	IsFallback bool
	// IsPausing means that its process or its disk has just paused, or that it lacks CPU time.
	IsPausing bool
	// IsSlow means that its commits take clearly longer than the other leaders'.
	IsSlow bool
	// IsHolding means that it has shed a shard because it was slow, and takes none for balance.
	IsHolding bool
	// Latency is the moving average of its commit latency, or 0 if that is unknown.
	Latency time.Duration
	// LeaderCount is the number of leaders that it requests, or AllLeaders. The greatest request applies.
	LeaderCount int
	// LayoutDigest is Layout.ComputeDigest of the layout that it uses.
	LayoutDigest uint16
}

// Fitness orders replicas for leadership.
type Fitness int

// Values of Fitness, in ascending order.
const (
	Ineligible Fitness = iota
	Fallback
	Degraded
	Healthy
)

// GetFitness returns the fitness of the report's sender.
func (r Report) GetFitness() Fitness {
	switch {
	case r.IsFallback:
		return Fallback
	case !r.IsEligible:
		return Ineligible
	case r.IsSlow || r.IsHolding:
		return Degraded
	}
	return Healthy
}

// View is one replica's knowledge of the cluster.
type View struct {
	Now time.Duration
	// Peers holds the report of every other replica that is reachable.
	Peers map[uint64]Report
	// LeaderIDs holds each shard's leader, or 0.
	LeaderIDs []uint64
	// Orders holds each shard's voters in order of preference.
	Orders [][]uint64
}

func (v *View) countPeers(predicate func(Report) bool) (count int) {
	for _, report := range v.Peers {
		if predicate(report) {
			count++
		}
	}
	return count
}

// hasSpareVoter reports whether a majority is reachable without this replica. If not, it delays every commit whoever leads.
func (v *View) hasSpareVoter(shard int) bool {
	reachableCount := 0
	for _, id := range v.Orders[shard] {
		if _, isReachable := v.Peers[id]; isReachable {
			reachableCount++
		}
	}
	return 2*reachableCount > len(v.Orders[shard])
}

func (v *View) countShards(leaderID uint64) (count int) {
	for _, id := range v.LeaderIDs {
		if id == leaderID {
			count++
		}
	}
	return count
}

// Planner holds the placement state of one replica. It is not safe for concurrent use.
type Planner struct {
	id     uint64
	layout Layout
	// requestedLeaderCount is the configured count, or AllLeaders.
	requestedLeaderCount int
	layoutDigest         uint16
	availability         Availability
	health               health
	transfers            transferState
}

// NewPlanner returns the planner of the replica with the given ID, which is Unavailable.
func NewPlanner(id uint64, shardCount int) *Planner {
	return &Planner{
		id: id, layout: Layout{ShardCount: shardCount}, health: newHealth(),
		transfers: transferState{preferences: make([]preference, shardCount)},
	}
}

// Availability is what the replica's other components allow.
type Availability int

// Values of Availability.
const (
	// Unavailable takes no shard. It applies while a replica recovers or is no member.
	Unavailable Availability = iota
	// Available leaves the decision to the replica's health.
	Available
	// Leaving gives up each shard as soon as that is safe.
	Leaving
	// Excluded gives up all shards at once.
	Excluded
	// Impaired gives up all shards at once to eligible replicas, but serves better than an Excluded one.
	Impaired
)

// SetAvailability applies to later reports and transfers.
func (p *Planner) SetAvailability(availability Availability) { p.availability = availability }

// GetReport returns what the replica announces at now.
func (p *Planner) GetReport(now time.Duration) Report {
	h := &p.health
	isHealthy := !h.slowDisk.isActive(now) && !h.pauses.isActive(now)
	// Only ImpairmentPenalty remains of a slow disk or of pauses that have ended.
	isOnlyPenalized := !isHealthy && h.slowDisk.level < h.slowDisk.threshold && now >= h.pausingUntil
	return Report{
		IsEligible:   p.availability == Available && isHealthy,
		IsFallback:   p.availability == Impaired && isHealthy || p.availability == Available && isOnlyPenalized,
		IsPausing:    now < h.pausingUntil,
		IsSlow:       h.slowCommits.isActive(now),
		IsHolding:    now < p.transfers.holdUntil,
		Latency:      h.latency,
		LeaderCount:  p.requestedLeaderCount,
		LayoutDigest: p.layoutDigest,
	}
}
