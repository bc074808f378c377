package placement

import "slices"

// AllLeaders is the leader count at which every voter leads.
const AllLeaders = 0

// UpdateLayout applies the voters and the greatest leader count that this replica or a peer requests, on which
// replicas with different configurations therefore agree. It returns the layout and whether that has changed.
func (p *Planner) UpdateLayout(voters []Voter, leaderCount int, peers map[uint64]Report) (Layout, bool) {
	p.requestedLeaderCount = leaderCount
	for _, report := range peers {
		if leaderCount == AllLeaders || report.LeaderCount == AllLeaders {
			leaderCount = AllLeaders
			break
		}
		leaderCount = max(leaderCount, report.LeaderCount)
	}
	hasChanged := leaderCount != p.layout.LeaderCount || !slices.Equal(voters, p.layout.Voters)
	if hasChanged {
		p.layout.Voters, p.layout.LeaderCount = voters, leaderCount
		p.layoutDigest = p.layout.ComputeDigest()
	}
	return p.layout, hasChanged
}
