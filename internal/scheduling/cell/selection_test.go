package cell

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestSelectCell(t *testing.T) {
	const affinityKey, drawCount = 7, 10000
	withCache := func(load Load) Load {
		load.SlotCount, load.MissCost = 100, 2*time.Millisecond
		return load
	}
	testCases := []struct {
		name                string
		affine, other       Load
		expectedAffineShare float64
	}{
		{"spare slots keep a conversation in its cell", Load{JobsPerSlot: 0.85, SlotCount: 100}, Load{JobsPerSlot: 0.8, SlotCount: 100}, 1},
		{"a much lower load draws it away", Load{JobsPerSlot: 0.85, SlotCount: 100}, Load{JobsPerSlot: 0.3, SlotCount: 100}, 0},
		{"a lower load draws most away", Load{JobsPerSlot: 0.85, SlotCount: 100}, Load{JobsPerSlot: 0.5, SlotCount: 100}, 0.03},
		{"full cells share by size", Load{JobsPerSlot: 1, SlotCount: 300}, Load{JobsPerSlot: 1, SlotCount: 100}, 0.75},
		{"a slightly lower load does not draw every job", Load{JobsPerSlot: 1, SlotCount: 100}, Load{JobsPerSlot: 0.9, SlotCount: 100}, 0.27},
		{"a full cell is about as good as one just over", Load{JobsPerSlot: 1.05, SlotCount: 100}, Load{JobsPerSlot: 1, SlotCount: 100}, 0.49},
		{"paused jobs turn few arrivals away", Load{JobsPerSlot: 1.8, SlotCount: 100}, Load{JobsPerSlot: 1.6, SlotCount: 100}, 0.47},
		{"a cached prefix keeps it", withCache(Load{JobsPerSlot: 1.5, Wait: time.Second}), withCache(Load{}), 1},
		{"unless the wait costs more", withCache(Load{JobsPerSlot: 1.5, Wait: 5 * time.Second}), withCache(Load{}), 0},
		{"a cell without slots gets none", Load{}, Load{JobsPerSlot: 2, SlotCount: 100}, 0},
	}
	for _, testCase := range testCases {
		random := rand.New(rand.NewPCG(1, 1))
		loads, share := []Load{testCase.other, testCase.other}, 0.0
		affineIndex := FindAffineCell(loads, affinityKey, random)
		loads[affineIndex] = testCase.affine
		for range drawCount {
			if SelectCell(loads, affinityKey, 1000, random) == affineIndex {
				share += 1.0 / drawCount
			}
		}
		if math.Abs(share-testCase.expectedAffineShare) > 0.02 {
			t.Errorf("%s: expected a share of %.2f in the affine cell, actual %.2f", testCase.name, testCase.expectedAffineShare, share)
		}
	}
	if index := SelectCell(make([]Load, 3), affinityKey, 1000, rand.New(rand.NewPCG(1, 1))); index != -1 {
		t.Errorf("SelectCell without any slot: expected -1, actual %d", index)
	}
}

func TestFindAffineCellDividesKeysByConfiguredSlots(t *testing.T) {
	const keyCount = 10000
	loads, count := []Load{{ConfiguredSlotCount: 300}, {ConfiguredSlotCount: 100}}, 0
	for key := range uint64(keyCount) {
		count += FindAffineCell(loads, 1+key, nil)
	}
	if share := float64(count) / keyCount; math.Abs(share-0.25) > 0.02 {
		t.Errorf("expected a share of 0.25 in the smaller cell, actual %.2f", share)
	}
}

func TestCommonKeyDoesNotSelectCell(t *testing.T) {
	const prefixKey, conversationKey = 1, 2
	var counter KeyCounter
	expectKey := func(keys AffinityKeys, expected uint64) {
		t.Helper()
		if actual := counter.SelectKey(keys); actual != expected {
			t.Errorf("SelectKey(%v) with counts %v: expected %d, actual %d", keys, counter.counts, expected, actual)
		}
	}
	keys := AffinityKeys{prefixKey, conversationKey}
	counter.Add(keys)
	counter.Add(AffinityKeys{prefixKey, 3})
	expectKey(keys, prefixKey)
	counter.Add(keys)
	expectKey(keys, conversationKey)
	counter.Add(keys)
	expectKey(keys, 0)
	for range 3 {
		counter.Remove(keys)
	}
	counter.Remove(AffinityKeys{prefixKey, 3})
	if len(counter.counts) > 0 {
		t.Errorf("expected no count after the last Remove, actual %v", counter.counts)
	}
}

func TestRefusedRequestLeavesItsPrefixOnlyForSpareSlots(t *testing.T) {
	caching := Load{JobsPerSlot: 1.5, SlotCount: 100, MissCost: time.Millisecond}
	testCases := []struct {
		name            string
		refusing, other Load
		expected        bool
	}{
		{"both cells are full", caching, caching, false},
		{"the other has spare slots", caching, Load{JobsPerSlot: 0.5}, true},
		{"the servers have no cache", Load{JobsPerSlot: 1.5, SlotCount: 100}, caching, true},
		{"the cell has lost its servers", Load{MissCost: time.Millisecond}, caching, true},
	}
	for _, testCase := range testCases {
		if actual := testCase.refusing.ShouldRetryIn(testCase.other, 12000); actual != testCase.expected {
			t.Errorf("%s: expected ShouldRetryIn %t, actual %t", testCase.name, testCase.expected, actual)
		}
	}
}
