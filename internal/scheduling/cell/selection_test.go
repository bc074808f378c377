package cell

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestSelectCell(t *testing.T) {
	const affinityKey, drawCount = 7, 10000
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
		{"a cell without slots gets none", Load{}, Load{JobsPerSlot: 2, SlotCount: 100}, 0},
	}
	for _, testCase := range testCases {
		random := rand.New(rand.NewPCG(1, 1))
		affineIndex, loads, share := FindAffineCell(make([]Load, 2), affinityKey, random), []Load{testCase.other, testCase.other}, 0.0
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
