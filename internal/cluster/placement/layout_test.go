package placement

import (
	"fmt"
	"slices"
	"testing"

	"lengthwise/internal/testing/testutil"
)

// newLayout assigns consecutive voters to one zone. With zoneCount 0 they have no zone.
func newLayout(voterCount, zoneCount, leaderCount, shardCount int) Layout {
	layout := Layout{LeaderCount: leaderCount, ShardCount: shardCount}
	for index := range voterCount {
		voter := Voter{ID: uint64(index + 1)}
		if zoneCount > 0 {
			voter.Zone = fmt.Sprint("zone", index*zoneCount/voterCount)
		}
		layout.Voters = append(layout.Voters, voter)
	}
	return layout
}

// computeMaxShardCount returns the shard count of the busiest leader while the voters for which isLost holds are down.
func computeMaxShardCount(layout Layout, isLost func(Voter) bool) int {
	counts := make([]int, len(layout.Voters)+1)
	for shard := range layout.ShardCount {
		order := layout.OrderVoters(shard)
		counts[order[slices.IndexFunc(order, func(id uint64) bool { return !isLost(layout.Voters[id-1]) })]]++
	}
	return slices.Max(counts)
}

func TestOrderIsPermutationWithEvenLeaders(t *testing.T) {
	for voterCount := 1; voterCount <= 12; voterCount++ {
		for zoneCount := range 4 {
			for leaderCount := range voterCount + 2 {
				layout := newLayout(voterCount, zoneCount, leaderCount, 10)
				for shard := range layout.ShardCount {
					order := layout.OrderVoters(shard)
					slices.Sort(order)
					if len(order) != voterCount || len(slices.Compact(order)) != voterCount {
						t.Fatalf("%+v: expected each voter once, actual %v", layout, layout.OrderVoters(shard))
					}
				}
				actual := computeMaxShardCount(layout, func(Voter) bool { return false })
				testutil.ExpectEqual(t, fmt.Sprint(layout), layout.computeShardsPerLeader(), actual)
			}
		}
	}
}

func TestShardsOfOneLeaderHaveDistinctSecondAndThirdChoices(t *testing.T) {
	for _, layout := range []Layout{
		newLayout(20, 0, AllLeaders, 20), newLayout(20, 0, AllLeaders, 40), newLayout(20, 0, AllLeaders, 60),
		newLayout(20, 0, 4, 20), newLayout(20, 3, 6, 20),
	} {
		var choices []uint64
		for shard := 3; shard < layout.ShardCount; shard += layout.countLeaders() {
			choices = append(choices, layout.OrderVoters(shard)[1:3]...)
		}
		slices.Sort(choices)
		testutil.ExpectEqual(t, "distinct choices", len(choices), len(slices.Compact(choices)))
	}
}

func TestLostReplicaOrZoneRaisesNoLoadAboveThatOfALeader(t *testing.T) {
	for voterCount := 4; voterCount <= 30; voterCount++ {
		for _, zoneCount := range []int{0, 2, 3, 4} {
			for leaderCount := AllLeaders; 2*leaderCount <= voterCount; leaderCount += max(zoneCount, 1) {
				layout := newLayout(voterCount, zoneCount, leaderCount, 20)
				limit := layout.computeShardsPerLeader()
				for _, lost := range layout.Voters {
					replicaCount := computeMaxShardCount(layout, func(voter Voter) bool { return voter == lost })
					expected := limit
					if layout.LeaderCount == AllLeaders { // No replica is idle, so each takes an equal part.
						expected += (limit + voterCount/2 - 1) / (voterCount / 2)
					}
					testutil.ExpectInRange(t, fmt.Sprintf("%+v without %v", layout, lost), 1, expected, replicaCount)
					if zoneCount > 2 && layout.LeaderCount != AllLeaders {
						actual := computeMaxShardCount(layout, func(voter Voter) bool {
							return voter.Zone == lost.Zone
						})
						testutil.ExpectInRange(t, fmt.Sprintf("%+v without %s", layout, lost.Zone), 1, limit, actual)
					}
				}
			}
		}
	}
}

func TestLeadersAndSuccessorsAlternateZones(t *testing.T) {
	for _, leaderCount := range []int{3, 6, AllLeaders} {
		layout := newLayout(18, 3, leaderCount, 20)
		getZone := func(shard, rank int) string { return layout.Voters[layout.OrderVoters(shard)[rank]-1].Zone }
		for shard := range layout.ShardCount - 1 {
			if zone := getZone(shard, 0); zone == getZone(shard, 1) || zone == getZone(shard+1, 0) {
				t.Errorf("leaderCount=%d shard=%d: expected its successor and the next shard outside %s",
					leaderCount, shard, zone)
			}
		}
	}
}

func TestDigestDiffersBetweenLayouts(t *testing.T) {
	layout := newLayout(5, 0, AllLeaders, 20)
	testutil.ExpectEqual(t, "order of shard 7", "[3 5 1 2 4]", fmt.Sprint(layout.OrderVoters(7)))
	for _, other := range []Layout{newLayout(5, 2, AllLeaders, 20), newLayout(5, 0, 2, 20), newLayout(5, 0, 0, 2)} {
		if other.ComputeDigest() == layout.ComputeDigest() {
			t.Errorf("%+v: expected another digest", other)
		}
	}
}
