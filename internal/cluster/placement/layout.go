package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Voter is a replica that may lead. Replicas without a Zone count as one zone.
type Voter struct {
	ID   uint64
	Zone string
}

// Layout determines every shard's order of preference for leadership.
type Layout struct {
	// Voters are in an order on which all replicas agree.
	Voters []Voter
	// LeaderCount is the number of voters that lead while all are healthy, or AllLeaders.
	LeaderCount int
	ShardCount  int
}

func (l Layout) countLeaders() int {
	return max(min(cmp.Or(l.LeaderCount, len(l.Voters)), len(l.Voters), l.ShardCount), 1)
}

func (l Layout) computeShardsPerLeader() int {
	return (l.ShardCount + l.countLeaders() - 1) / l.countLeaders()
}

func (l Layout) listZones() []string {
	zones := make([]string, 0, 8)
	for _, voter := range l.Voters {
		if !slices.Contains(zones, voter.Zone) {
			zones = append(zones, voter.Zone)
		}
	}
	return zones
}

// interleaveZones orders the voters so that every prefix is spread evenly over the zones.
func (l Layout) interleaveZones() []Voter {
	zones, counts, keys := l.listZones(), map[string]int{}, map[uint64]int{}
	for _, voter := range l.Voters {
		keys[voter.ID] = counts[voter.Zone]*len(zones) + slices.Index(zones, voter.Zone)
		counts[voter.Zone]++
	}
	voters := slices.Clone(l.Voters)
	slices.SortFunc(voters, func(left, right Voter) int { return cmp.Compare(keys[left.ID], keys[right.ID]) })
	return voters
}

// ComputeDigest returns a number that differs between layouts.
func (l Layout) ComputeDigest() uint16 {
	return uint16(xxhash.Sum64(fmt.Append(nil, l.Voters, l.countLeaders())))
}

// OrderVoters returns the IDs of all voters in a shard's order of preference. Consecutive shards have leaders in
// different zones. The shards of one leader, and those of one zone, have different successors, which are idle
// replicas if there are enough of those, and in other zones if there are any.
func (l Layout) OrderVoters(shard int) []uint64 {
	if len(l.Voters) == 0 {
		return nil
	}
	voters, leaderCount := l.interleaveZones(), l.countLeaders()
	leaderIndex, round := shard%leaderCount, shard/leaderCount
	leader := voters[leaderIndex]
	// ordinal numbers the shards of the leader's zone, leader by leader.
	ordinal := round
	for other := range l.ShardCount {
		if other%leaderCount < leaderIndex && voters[other%leaderCount].Zone == leader.Zone {
			ordinal++
		}
	}
	// Fewer idle replicas than leaders could each receive more shards than a leader has.
	idleIndex := leaderCount
	if len(voters) < 2*leaderCount {
		idleIndex = len(voters)
	}
	idleLocal, idleRemote := splitByZone(voters[idleIndex:], leader.Zone)
	local, _ := splitByZone(rotateLeft(voters[:idleIndex], leaderIndex)[1:], leader.Zone)
	_, remote := splitByZone(voters[:idleIndex], leader.Zone)
	siblingCount := l.computeShardsPerLeader() - 1
	return slices.Concat([]uint64{leader.ID},
		orderSuccessors(idleRemote, ordinal, siblingCount), orderSuccessors(idleLocal, ordinal, siblingCount),
		orderSuccessors(remote, ordinal, siblingCount), orderSuccessors(local, round, siblingCount))
}

func splitByZone(voters []Voter, zone string) (inside, outside []uint64) {
	for _, voter := range voters {
		if voter.Zone == zone {
			inside = append(inside, voter.ID)
		} else {
			outside = append(outside, voter.ID)
		}
	}
	return inside, outside
}

// orderSuccessors starts at offset. It then skips the first choices of the leader's other shards, so that a
// failed leader's shards reach different replicas even if a first choice loses its election.
func orderSuccessors(ids []uint64, offset, siblingCount int) []uint64 {
	if len(ids) == 0 {
		return nil
	}
	ids = rotateLeft(ids, offset%len(ids))
	return slices.Concat(ids[:1], rotateLeft(ids[1:], min(siblingCount, len(ids)-1)))
}

func rotateLeft[Element any](elements []Element, count int) []Element {
	return slices.Concat(elements[count:], elements[:count])
}
