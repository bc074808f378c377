package request

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func TestEveryEarlierHomeStaysInThePlanUntilItIsSettledOrRetired(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 2000 {
		key := DigestKey("caller", strconv.Itoa(index))
		if index%2 == 0 {
			key = DigestKey("caller", FormatHomeKey(uint8(random.IntN(4)), strconv.Itoa(index)))
		}
		var layout KeyLayout
		var homes []uint8
		for range 8 {
			if plan := layout.PlanKey(key); plan.HasHome {
				homes = append(homes, plan.Home)
			}
			if partition := random.IntN(layout.CountMembers() + 1); partition == layout.CountMembers() {
				layout = layout.WithState(uint8(partition), MemberJoining)
			} else {
				layout = layout.WithState(uint8(partition), MemberDraining)
			}
			plan := layout.PlanKey(key)
			for _, home := range homes {
				if (!plan.HasHome || home != plan.Home) && !slices.Contains(plan.PreviousHomes, home) {
					t.Fatalf("plan of key %d under layout %q: expected earlier home %d, actual %+v", index, layout, home, plan)
				}
			}
		}
	}
}

func TestActiveMembersShareTheKeysEvenlyWithoutLookups(t *testing.T) {
	const keyCount, memberCount = 8000, 4
	var layout KeyLayout
	for partition := range uint8(memberCount) {
		layout = layout.WithState(partition, MemberActive)
	}
	var counts [memberCount]int
	for index := range keyCount {
		plan := layout.PlanKey(DigestKey("caller", strconv.Itoa(index)))
		if counts[plan.Home]++; len(plan.PreviousHomes) > 0 {
			t.Fatalf("expected no previous home, actual %v", plan.PreviousHomes)
		}
	}
	// The counts are exact because stored keys depend on the hash.
	if expected := [memberCount]int{2044, 1954, 1981, 2021}; counts != expected {
		t.Errorf("expected key counts %v, actual %v", expected, counts)
	}
}

func TestLayoutCoversOnlyWhatItKnowsToJoinOrDrain(t *testing.T) {
	joined := KeyLayout("").WithState(1, MemberJoining)
	testCases := []struct {
		name          string
		router, shard KeyLayout
		expected      bool
	}{
		{"unknown member", "", joined, false},
		{"member has settled", joined, joined.WithState(1, MemberActive), true},
		{"member drains", joined, joined.WithState(1, MemberDraining), false},
		{"first member drains", "", joined.WithState(1, MemberRetired).WithState(0, MemberDraining), false},
		{"draining member has retired", joined.WithState(1, MemberDraining), joined.WithState(1, MemberRetired), true},
		{"unknown member has retired", "", joined.WithState(1, MemberRetired), true},
		{"router is ahead", joined.WithState(2, MemberJoining), joined, true},
	}
	for _, testCase := range testCases {
		if actual := testCase.router.Covers(testCase.shard); actual != testCase.expected {
			t.Errorf("%s: expected %t, actual %t", testCase.name, testCase.expected, actual)
		}
	}
}

func TestKeyThatNamesItsHomeStaysThereUntilThatDrains(t *testing.T) {
	layout := KeyLayout("").WithState(3, MemberActive)
	for index := range 100 {
		digest := DigestKey("caller", FormatHomeKey(3, strconv.Itoa(index)))
		if !layout.IsSoleHome(3, digest) {
			t.Errorf("expected home 3, actual plan %+v", layout.PlanKey(digest))
		}
		if plan := layout.WithState(3, MemberDraining).PlanKey(digest); plan.Home == 3 || plan.PreviousHomes[0] != 3 {
			t.Errorf("expected previous home 3, actual plan %+v", plan)
		}
	}
}

func TestKeyOfLostHomeIsSearchedInEveryOtherMember(t *testing.T) {
	var layout KeyLayout
	for partition := range uint8(4) {
		layout = layout.WithState(partition, MemberActive)
	}
	layout = layout.WithState(2, MemberLost)
	for index := range 100 {
		homes := layout.PlanKey(DigestKey("caller", FormatHomeKey(2, strconv.Itoa(index)))).ListHomes()
		if slices.Sort(homes); !slices.Equal(homes, []uint8{0, 1, 3}) {
			t.Fatalf("homes of key %d: expected [0 1 3], actual %v", index, homes)
		}
	}
}

func TestOnlyNewOrNewlyLostMemberDisplacesKeys(t *testing.T) {
	active := KeyLayout("").WithState(1, MemberActive)
	draining, lost := active.WithState(1, MemberDraining), active.WithState(1, MemberLost)
	testCases := []struct {
		name           string
		older, current KeyLayout
		expected       bool
	}{
		{"member joins", active, active.WithState(2, MemberJoining), true},
		{"active member is lost", active, lost, true},
		{"draining member is lost", draining, lost, true},
		{"member drains", active, draining, false},
		{"member was lost before", lost, lost, false},
		{"lost member retires", lost, lost.WithState(1, MemberRetired), false},
	}
	for _, testCase := range testCases {
		if actual := testCase.current.HasDisplacedKeys(testCase.older); actual != testCase.expected {
			t.Errorf("%s: expected %t, actual %t", testCase.name, testCase.expected, actual)
		}
	}
}
