package placement

import (
	"slices"
	"time"
)

// Every leader exchanges packets with every replica, so few leaders need far fewer packets and wake-ups than many.
// They also concentrate the work, so an adaptive count doubles while leaders are busy and halves when they are not.

// Leader counts other than a positive number.
const (
	AllLeaders      = 0
	AdaptiveLeaders = -1
)

const (
	replicasPerLeader = 5
	minLeaderCount    = 2

	// A leader above busyUtilization requests twice the leaders. One above half of that, which half the leaders
	// would make busy, renews the current count. A request that is not renewed halves after demandLifetime.
	busyUtilization = 0.6
	demandLifetime  = 5 * time.Minute
)

// leaderDemand is the number of doublings that this replica requests until expiryTime.
type leaderDemand struct {
	doublingCount int
	expiryTime    time.Duration
}

// computeAdaptiveCount gives every zone equally many leaders. Above half of the voters, few leaders gain
// little, and too few replicas would be idle to replace them.
func (l Layout) computeAdaptiveCount(doublingCount int) int {
	zoneCount := max(len(l.listZones()), 1)
	count := max((len(l.Voters)+replicasPerLeader-1)/replicasPerLeader, minLeaderCount)
	count = max((count+zoneCount/2)/zoneCount, 1) * zoneCount << doublingCount
	if 2*count > len(l.Voters) {
		return AllLeaders
	}
	return count
}

// selectGreaterCount treats AllLeaders as the greatest count.
func selectGreaterCount(left, right int) int {
	if left == AllLeaders || right == AllLeaders {
		return AllLeaders
	}
	return max(left, right)
}

func (p *Planner) requestLeaderCount() int {
	if p.leaderPolicy == AdaptiveLeaders {
		return p.layout.computeAdaptiveCount(p.demand.doublingCount)
	}
	return p.leaderPolicy
}

// UpdateLayout applies the voters, this replica's leaderPolicy (a count, AllLeaders or AdaptiveLeaders) and the
// counts that the peers request. It returns the layout and whether that has changed.
func (p *Planner) UpdateLayout(voters []Voter, leaderPolicy int, peers map[uint64]Report) (Layout, bool) {
	previous := p.layout
	p.layout.Voters, p.leaderPolicy = voters, leaderPolicy
	p.layout.LeaderCount = p.requestLeaderCount()
	for _, report := range peers {
		p.layout.LeaderCount = selectGreaterCount(p.layout.LeaderCount, report.LeaderCount)
	}
	hasChanged := p.layout.LeaderCount != previous.LeaderCount || !slices.Equal(voters, previous.Voters)
	if hasChanged {
		p.layoutDigest = p.layout.ComputeDigest()
	}
	return p.layout, hasChanged
}

func (p *Planner) updateDemand(view *View, utilization float64) {
	d, shardCount := &p.demand, view.countShards(p.id)
	if d.doublingCount > 0 && view.Now >= d.expiryTime {
		*d = leaderDemand{d.doublingCount - 1, view.Now + demandLifetime}
	}
	if p.leaderPolicy != AdaptiveLeaders || shardCount == 0 || utilization < busyUtilization/2 {
		return
	}
	doublingCount := 0
	for count := p.layout.computeAdaptiveCount(0); selectGreaterCount(count, p.layout.LeaderCount) != count; {
		doublingCount++
		count = p.layout.computeAdaptiveCount(doublingCount)
	}
	// Evidence counts only once the replica has given up the shards that the current count takes from it.
	if shardCount == 1 || shardCount > p.layout.computeShardsPerLeader() {
		p.health.busyProcessor.reset()
	}
	if p.health.busyProcessor.isActive(view.Now) && p.layout.LeaderCount != AllLeaders {
		doublingCount++
		p.health.busyProcessor.reset()
	}
	*d = leaderDemand{max(doublingCount, d.doublingCount), view.Now + demandLifetime}
}
