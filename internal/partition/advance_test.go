package partition

import (
	"fmt"
	"slices"
	"testing"

	"lengthwise/internal/testing/testutil"
)

func formatMembers(layout *Layout) (text string) {
	for _, member := range layout.ListMembers() {
		text += fmt.Sprintf("%d:%s:%s ", member.Number, member.Name, member.State)
	}
	return text
}

func TestNumbersFollowNamesAndThenArrivals(t *testing.T) {
	f := newFleet(t, 1, 0, "west", "east")
	f.settle()
	f.addPartition("center")
	f.settle()
	for _, p := range f.partitions {
		testutil.ExpectEqual(t, "members of "+p.Name, "0:east:active 1:west:active 2:center:active ", formatMembers(p.layout))
	}
}

func TestSilentPartitionPreventsFounding(t *testing.T) {
	f := newFleet(t, 1, 100, "a", "b", "c")
	f.partitions[2].isDown = true
	f.settle()
	testutil.ExpectEqual(t, "members", "", formatMembers(f.partitions[0].layout))
}

func TestExistingClusterStaysNumberZeroAndSharesItsServers(t *testing.T) {
	f := newFleet(t, 1, 400, "a", "z")
	f.partitions[1].IsOriginal = true
	f.expectDivision(testModel, 2)
	testutil.ExpectEqual(t, "members", "0:z:active 1:a:active ", formatMembers(f.partitions[0].layout))
}

func TestPoolIsDividedWithHysteresis(t *testing.T) {
	f := newFleet(t, 1, 0, "a", "b", "c", "d")
	for _, size := range []struct{ serverCount, holderCount int }{
		{5, 1}, {63, 1}, {64, 2}, {43, 2}, {42, 1}, {63, 1}, {96, 3}, {2000, 4}, {86, 4}, {85, 2},
	} {
		f.listServers(testModel, size.serverCount)
		f.expectDivision(testModel, size.holderCount)
	}
}

func TestNewPoolIsDividedWithoutMovingServers(t *testing.T) {
	f := newFleet(t, 1, 1000, "a", "b", "c", "d")
	f.expectDivision(testModel, 4)
	for index, bucket := range f.partitions[0].layout.Pools[testModel].Buckets {
		if bucket.Epoch > 0 && slices.Contains(f.listings[testModel], index) {
			t.Errorf("bucket %d has moved %d times, expected 0", index, bucket.Epoch)
		}
	}
}

func TestBalancingStartsAtALargeGapAndEndsAtASmallOne(t *testing.T) {
	f := newFleet(t, 1, 8000, "a")
	f.settle()
	for _, name := range []string{"b", "c", "d"} {
		f.addPartition(name)
	}
	f.expectDivision(testModel, 4)
	if counts := f.listServerCounts(testModel); slices.Max(counts)-slices.Min(counts) > 60 {
		t.Errorf("expected parts that differ by at most 3%%, actual %v", counts)
	}
	balanced := f.partitions[0].layout
	f.listServers(testModel, 7000)
	f.settle()
	testutil.ExpectEqual(t, "the layout stays", true, balanced.Equals(f.partitions[0].layout))
}

func TestSmallPoolsSpreadToNewPartition(t *testing.T) {
	f := newFleet(t, 1, 20, "a")
	models := []string{testModel, "m1", "m2", "m3"}
	for _, model := range models {
		f.listServers(model, 20)
	}
	f.settle()
	added, total := f.addPartition("b"), 0
	for _, model := range models {
		f.expectDivision(model, 1)
		total += added.countServers(model)
	}
	testutil.ExpectEqual(t, "servers of the new partition", 40, total)
}

func TestReleaseTakesATenthOfTheSpareSlots(t *testing.T) {
	f := newFleet(t, 1, 2000, "a")
	f.settle()
	giver := f.partitions[0]
	giver.demandSlotCount = 2000 * testSlotCount
	f.addPartition("b")
	f.settle()
	testutil.ExpectEqual(t, "servers without spare slots", "[2000 0]", fmt.Sprint(f.listServerCounts(testModel)))
	giver.demandSlotCount = 0
	f.runStep(giver)
	if releasingCount := giver.countReleasingServers(); releasingCount < 80 || releasingCount > 100 {
		t.Errorf("expected 80 to 100 servers in the first release, actual %d", releasingCount)
	}
	f.expectDivision(testModel, 2)
}

func TestIdleWholePoolMovesOneServerAtATime(t *testing.T) {
	f := newFleet(t, 1, 6, "a", "b")
	f.settle()
	drained := f.partitions[0]
	testutil.RequireNoError(t, f.applyChange(drained, Change{IsDraining: true}))
	for drained.countServers(testModel) > 0 {
		for _, p := range f.partitions {
			f.runStep(p)
			if count := drained.countReleasingServers(); count > 1 {
				t.Fatalf("%d servers drain at once, expected at most 1", count)
			}
		}
	}
}

func TestDrainingPartitionKeepsAServerForItsRequests(t *testing.T) {
	f := newFleet(t, 1, 70, "a", "b")
	f.settle()
	drained := f.partitions[0]
	drained.hasRequests = true
	testutil.RequireNoError(t, f.applyChange(drained, Change{IsDraining: true}))
	f.settle()
	if count := drained.countServers(testModel); count == 0 || count > 3 {
		t.Errorf("expected the servers of one bucket, actual %d", count)
	}
	if f.applyChange(f.partitions[1], Change{IsDraining: true}) == nil {
		t.Error("expected a refusal to drain the last active partition")
	}
	drained.hasRequests = false
	f.expectDivision(testModel, 1)
	testutil.ExpectEqual(t, "members", "0:a:retired 1:b:active ", formatMembers(f.partitions[1].layout))
}

func TestServersStayWithPartitionThatListsThem(t *testing.T) {
	f := newFleet(t, 1, 200, "a")
	f.settle()
	f.addPartition("b").listings[testModel] = f.listings[testModel][:10]
	f.settle()
	testutil.ExpectEqual(t, "servers of a", 200, f.partitions[0].countServers(testModel))
}

func TestFencedPartitionsServersMoveWithTheirOverrides(t *testing.T) {
	f := newFleet(t, 1, 600, "a", "b", "c", "d")
	f.settle()
	lost, url := f.partitions[0], "http://server"
	for !lost.ownsBucket(testModel, FindBucket(url)) {
		url += "0"
	}
	lost.layout = lost.layout.Clone()
	lost.layout.Pools[testModel].SetOverride(url, Override{IsDraining: true})
	f.settle()
	lost.isDown, f.partitions[3].isDown = true, true
	before := fmt.Sprint(f.listServerCounts(testModel))
	testutil.RequireNoError(t, f.applyChange(f.partitions[2], Change{FencedClusterID: lost.ClusterID}))
	f.settle()
	testutil.ExpectEqual(t, "servers while another partition is down", before, fmt.Sprint(f.listServerCounts(testModel)))
	f.partitions[3].isDown = false
	f.expectDivision(testModel, 3)
	testutil.ExpectEqual(t, "override", Override{IsDraining: true}, f.partitions[1].layout.Pools[testModel].FindOverride(url))
}

// startPassingBuckets returns a settled fleet whose first partition passes on buckets in its next steps.
func startPassingBuckets(t *testing.T) (f *fleet, lost, coordinator, receiver *fakePartition) {
	f = newFleet(t, 1, 600, "a", "b", "c")
	f.settle()
	testutil.RequireNoError(t, f.applyChange(f.partitions[0], Change{IsDraining: true}))
	for range 10 {
		f.runStep(f.partitions[0])
	}
	f.partitions[0].isDown = true
	return f, f.partitions[0], f.partitions[1], f.partitions[2]
}

func TestTakeoverWaitsForPartitionThatHasGotABucket(t *testing.T) {
	f, lost, coordinator, receiver := startPassingBuckets(t)
	testutil.RequireNoError(t, f.applyChange(coordinator, Change{FencedClusterID: lost.ClusterID}))
	f.runStep(coordinator)
	lost.isDown, coordinator.isDown = false, true
	f.runStep(receiver)
	lost.isDown, coordinator.isDown = true, false
	f.expectDivision(testModel, 2)
}

func TestFencedPartitionCannotPassOnABucket(t *testing.T) {
	f, lost, coordinator, receiver := startPassingBuckets(t)
	testutil.RequireNoError(t, f.applyChange(coordinator, Change{FencedClusterID: lost.ClusterID}))
	for _, p := range []*fakePartition{coordinator, receiver, coordinator} {
		f.runStep(p)
	}
	lost.isDown, coordinator.isDown = false, true
	f.runStep(receiver)
	lost.isDown, coordinator.isDown = true, false
	f.expectDivision(testModel, 2)
}

func TestPartitionWithoutItsDataJoinsOnlyAfterAFence(t *testing.T) {
	f := newFleet(t, 1, 200, "a", "b")
	f.settle()
	lost := f.partitions[0]
	lost.isDown = true
	refounded := f.addPartition("a")
	f.settle()
	testutil.ExpectEqual(t, "members before the fence", "", formatMembers(refounded.layout))
	testutil.RequireNoError(t, f.applyChange(f.partitions[1], Change{FencedClusterID: lost.ClusterID}))
	f.expectDivision(testModel, 2)
	testutil.ExpectEqual(t, "members", "0:a:fenced 1:b:active 2:a:active ", formatMembers(refounded.layout))
}

func TestAllPartitionsTakeOneProposedModel(t *testing.T) {
	f := newFleet(t, 1, 200, "a", "b", "c")
	f.settle()
	names := map[string]bool{}
	for index, p := range f.partitions {
		p.proposedModel = fmt.Sprint("name", index)
	}
	for range 4 {
		for _, p := range f.partitions {
			f.runStep(p)
			names[p.layout.Pools[testModel].ServedModel] = true
		}
	}
	delete(names, "")
	testutil.ExpectEqual(t, "names that any partition has had", 1, len(names))
}

func TestConcurrentSettingsOfDifferentKeysBothSurvive(t *testing.T) {
	f := newFleet(t, 1, 0, "a", "b")
	f.settle()
	changeSetting := func(index int, key, value string) {
		change := Change{Settings: map[string]map[string]string{testModel: {key: value}}}
		testutil.RequireNoError(t, f.applyChange(f.partitions[index], change))
	}
	changeSetting(0, "policy", "fcfs")
	f.settle()
	changeSetting(0, "max_wait", "1s")
	changeSetting(1, "policy", "")
	changeSetting(1, "max_pause", "2s")
	f.settle()
	for _, p := range f.partitions {
		values, _ := encodeAndDecode(t, p.layout).ListSettings()
		testutil.ExpectEqual(t, "settings of "+p.Name, "map[chat:map[max_pause:2s max_wait:1s]]", fmt.Sprint(values))
	}
}

// runStep checks after every step that no bucket has two owners.
func TestRandomChangesLeaveEveryServerWithOneOwner(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newFleet(t, seed, 300, "a", "b", "c")
			f.maxLag = 4
			for range 400 {
				f.runRandomEvent()
			}
			for _, p := range f.partitions {
				p.isDown = f.isFenced(p)
			}
			f.listServers(testModel, 1000)
			f.settle()
			activeCount := 0
			for _, member := range f.listRunning()[0].layout.ListMembers() {
				if member.State == Active {
					activeCount++
				}
			}
			f.expectDivision(testModel, activeCount)
		})
	}
}

func (f *fleet) runRandomEvent() {
	p, other := f.partitions[f.random.IntN(len(f.partitions))], f.partitions[f.random.IntN(len(f.partitions))]
	survivor := f.partitions[2] // It is never drained or fenced.
	_, isKnown := survivor.layout.FindMember(other.ClusterID)
	switch draw := f.random.IntN(200); {
	case f.isFenced(p):
	case draw < 6:
		p.isDown = !p.isDown && draw < 3
	case p.isDown:
		p.isDown = draw > 40
	case draw < 10:
		f.listServers(testModel, f.random.IntN(400))
	case draw < 14:
		p.listings[testModel] = f.listings[testModel][:f.random.IntN(len(f.listings[testModel])+1)]
	case draw < 15:
		f.listServers(fmt.Sprint("pool", f.random.IntN(2)), f.random.IntN(100))
	case draw < 17 && len(f.partitions) < 6 && survivor.layout != nil:
		f.addPartition(fmt.Sprint("p", len(f.partitions)))
	case draw < 18 && p != survivor:
		_ = f.applyChange(p, Change{IsDraining: true}) // It may have no number yet.
	case draw < 22 && other != survivor && isKnown && !f.isFenced(other):
		// The partition's last step is known to some of the others at most.
		f.runStep(other)
		f.runStep(p)
		other.isDown = true
		testutil.RequireNoError(f.t, f.applyChange(survivor, Change{FencedClusterID: other.ClusterID}))
	default:
		f.runStep(p)
	}
}
