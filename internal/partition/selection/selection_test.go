package selection

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// runArrivals keeps 80% of the slots of four partitions busy, with views that are one tick old, and returns the highest
// load of a partition after the warm-up. A job lasts 50 ticks.
func runArrivals(slotCounts [4]int, selectPartition func([]Candidate) Candidate) (maxLoad float64) {
	const jobTickCount = 50
	candidates, slotCount := make([]Candidate, len(slotCounts)), 0
	for number := range candidates {
		candidates[number] = Candidate{Number: uint8(number), SlotCount: slotCounts[number]}
		slotCount += slotCounts[number]
	}
	var started [jobTickCount][4]int
	for tick := range 6 * jobTickCount {
		view, counts := slices.Clone(candidates), &started[tick%jobTickCount]
		for number := range candidates {
			candidates[number].JobCount, counts[number] = candidates[number].JobCount-counts[number], 0
		}
		for range slotCount * 8 / 10 / jobTickCount {
			number := selectPartition(view).Number
			counts[number]++
			candidates[number].JobCount++
		}
		for _, candidate := range candidates {
			if tick >= 3*jobTickCount {
				maxLoad = max(maxLoad, candidate.GetLoad())
			}
		}
	}
	return maxLoad
}

func TestUnevenTrafficOverloadsNoPartition(t *testing.T) {
	random, equalSlots := rand.New(rand.NewPCG(1, 2)), [4]int{3200, 3200, 3200, 3200}
	testCases := []struct {
		name            string
		slotCounts      [4]int
		selectPartition func([]Candidate) Candidate
		maxLoad         float64
	}{
		{"all calls enter one partition", equalSlots, func(view []Candidate) Candidate { return SelectByLoad(view, 0, random.Uint64()) }, 0.92},
		{"a front end", equalSlots, func(view []Candidate) Candidate { return SelectByLoad(view, -1, random.Uint64()) }, 0.87},
		{"keys hash evenly to unequal partitions", [4]int{1600, 3200, 3200, 4800},
			func(view []Candidate) Candidate { return SelectByLoad(view, random.IntN(4), random.Uint64()) }, 0.92},
		{"one conversation key has a third of the requests", equalSlots, func(view []Candidate) Candidate {
			key := max(1, random.Uint64()*uint64(min(1, random.IntN(3))))
			return SelectByAffinity(view, key, key)
		}, 1.08},
	}
	for _, testCase := range testCases {
		if actual := runArrivals(testCase.slotCounts, testCase.selectPartition); actual > testCase.maxLoad {
			t.Errorf("%s: expected a load of at most %.2f, actual %.3f", testCase.name, testCase.maxLoad, actual)
		}
	}
}

func TestEvenTrafficRarelyLeavesItsPartition(t *testing.T) {
	random, selectionCount, movedCount := rand.New(rand.NewPCG(1, 2)), 0, 0
	runArrivals([4]int{3200, 3200, 3200, 3200}, func(view []Candidate) Candidate {
		home := random.IntN(len(view))
		selected := SelectByLoad(view, home, random.Uint64())
		if selectionCount++; int(selected.Number) != home {
			movedCount++
		}
		return selected
	})
	if movedCount > selectionCount/25 {
		t.Errorf("expected at most 4%% of %d requests to need a claim, actual %d", selectionCount, movedCount)
	}
}

func TestCopiesOfACallAgreeUnderSlightlyDifferentViews(t *testing.T) {
	view := []Candidate{{0, 3200, 2700, 0}, {1, 3200, 2500, 0}, {2, 3200, 2500, 0}, {3, 3200, 2540, 0}}
	later := slices.Clone(view)
	later[0].JobCount += 5
	var movedCount, disagreementCount int
	for seed := range uint64(1000) {
		selected := SelectByLoad(view, 0, seed).Number
		if selected != 0 {
			movedCount++
		}
		if selected != SelectByLoad(later, 0, seed).Number {
			disagreementCount++
		}
	}
	if movedCount < 300 || disagreementCount > 50 {
		t.Errorf("expected at least 300 of 1000 calls to move and at most 50 to disagree, actual %d and %d", movedCount, disagreementCount)
	}
}

func TestLossOfAPartitionMovesOnlyItsConversations(t *testing.T) {
	candidates := []Candidate{{Number: 0, SlotCount: 100}, {Number: 1, SlotCount: 300}, {Number: 2, SlotCount: 100}}
	var counts [3]int
	for key := range uint64(5000) {
		before, after := SelectByAffinity(candidates, key, key), SelectByAffinity(candidates[:2], key, key)
		if counts[before.Number]++; before.Number != 2 && after.Number != before.Number {
			t.Fatalf("key %d: expected partition %d, actual %d", key, before.Number, after.Number)
		}
	}
	if counts[1] < 2850 || counts[1] > 3150 {
		t.Errorf("expected 60%% of the keys on 60%% of the slots, actual %v", counts)
	}
}

func TestOnlyAPrefixOfManyConversationsIsSpread(t *testing.T) {
	const commonPrefix, rarePrefix, privatePrefix, privateConversation = 1, 2, 3, 4
	var counter prefixCounter
	for index := range uint64(10 * decayCount) {
		prefixKey, conversationKey, expected := 1000+index, 100000+index, 1000+index
		switch {
		case index%10 == 1:
			prefixKey, expected = commonPrefix, conversationKey
		case index%500 == 2:
			prefixKey, expected = rarePrefix, rarePrefix
		case index%10 == 3:
			prefixKey, conversationKey, expected = privatePrefix, privateConversation, privatePrefix
		}
		if actual := counter.selectKey(prefixKey, conversationKey, 4); actual != expected && index > 10 {
			t.Fatalf("request %d with prefix %d: expected key %d, actual %d", index, prefixKey, expected, actual)
		}
	}
	if len(counter.entries) > decayCount {
		t.Errorf("expected at most %d entries, actual %d", decayCount, len(counter.entries))
	}
}
