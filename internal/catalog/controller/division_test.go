package controller

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/config/settings"
	"lengthwise/internal/partition"
	"lengthwise/internal/testing/testutil"
)

const exchangeInterval = 200 * time.Millisecond

// partitionPair is the partitions a and b. They list and reach the same servers, unless a test separates them.
type partitionPair struct {
	t    *testing.T
	a, b *fixture
	urls []string
	// minServerCount is partition.Input.MinServerCount.
	minServerCount int
	// editReport may change the report of a cell that has applied the catalog and is idle.
	editReport func(*CellReport)
	// surplus is that of a's first pool.
	surplus map[string]int
}

func runPartitionTest(t *testing.T, test func(*partitionPair)) {
	synctest.Test(t, func(t *testing.T) {
		pair := &partitionPair{t: t, minServerCount: 1, editReport: func(*CellReport) {}}
		identity := partition.Identity{Name: "a", ClusterID: "1", ConfiguredNames: []string{"a", "b"}}
		pair.a = startFixture(t, identity)
		identity.Name, identity.ClusterID = "b", "2"
		pair.b = startFixture(t, identity)
		defer func() {
			pair.a.controller.Close()
			pair.b.controller.Close()
		}()
		for index := range 20 {
			pair.urls = append(pair.urls, fmt.Sprint("http://s", index))
		}
		test(pair)
	})
}

func (pair *partitionPair) listServers(model string, urls ...string) {
	for _, f := range []*fixture{pair.a, pair.b} {
		f.startServers(model, "", urls...)
		f.main.listServers(urls...)
	}
}

func (pair *partitionPair) buildSummary(f *fixture) *partition.Summary {
	current := f.snapshot.Load()
	summary := &partition.Summary{
		Identity: f.identity, IsServing: true, Layout: current.GetLayout(), Pools: map[string]*partition.PoolSummary{},
	}
	for pool := range current.ListPools() {
		summary.Pools[pool.Model] = &partition.PoolSummary{
			SourceDigest: pool.SourceDigest, ListedSlotCount: pool.ListedSlotCount, ProposedModel: pool.ProposedModel,
			SlotCount: pool.Cells[0].SlotCount,
		}
	}
	if f == pair.a {
		summary.Pools[testModel].SurplusSlotCounts = pair.surplus
	}
	return summary
}

func (pair *partitionPair) advanceLayout(f, other *fixture) {
	var reports []CellReport
	for server := range f.getPool().ListServers() {
		report := CellReport{Model: testModel, Profile: server.Profile, Version: f.snapshot.Load().GetVersion()}
		pair.editReport(&report)
		reports = append(reports, report)
	}
	testutil.RequireNoError(pair.t, f.controller.AdvanceLayout(pair.t.Context(), partition.Input{
		Self: f.identity, Summaries: []*partition.Summary{pair.buildSummary(other)}, MinServerCount: pair.minServerCount,
	}, reports))
	for entry := range f.getPool().ListEntries() {
		if other.getPool().FindEntry(entry.URL) != nil {
			pair.t.Fatalf("both partitions have %s", entry.URL)
		}
	}
}

func (pair *partitionPair) exchangeFor(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(exchangeInterval) {
		pair.advanceLayout(pair.a, pair.b)
		pair.advanceLayout(pair.b, pair.a)
	}
}

func (pair *partitionPair) expectActiveCounts(expected string) {
	pair.t.Helper()
	pair.exchangeFor(20 * time.Second)
	countActive := func(f *fixture) int { return f.getPool().Cells[0].SlotCount / testSlotCount }
	testutil.ExpectEqual(pair.t, "active servers of a and b", expected, fmt.Sprint(countActive(pair.a), countActive(pair.b)))
}

func (pair *partitionPair) drainPartition(f *fixture) {
	testutil.RequireNoError(pair.t, f.controller.ChangeLayout(pair.t.Context(), nil, partition.Change{IsDraining: true}))
}

func listURLs(f *fixture) (urls []string) {
	for server := range f.getPool().ListServers() {
		urls = append(urls, server.URL)
	}
	return urls
}

func TestEachPartitionDescribesOnlyItsOwnServers(t *testing.T) {
	runPartitionTest(t, func(pair *partitionPair) {
		pair.listServers(testModel, pair.urls...)
		pair.expectActiveCounts("10 10")
		for _, url := range pair.urls {
			testutil.ExpectEqual(pair.t, "descriptions of "+url, 1, pair.a.countDescriptions(url)+pair.b.countDescriptions(url))
		}
	})
}

func TestServerMovesOnlyOnceItIsKnownToBeIdle(t *testing.T) {
	for name, block := range map[string]func(pair *partitionPair, url string){
		"its cell has granted a slot": func(pair *partitionPair, url string) {
			pair.editReport = func(report *CellReport) { report.UsedURLs = []string{url} }
		},
		"a shard leader has an earlier catalog": func(pair *partitionPair, _ string) {
			version := pair.a.snapshot.Load().GetVersion()
			pair.editReport = func(report *CellReport) { report.Version = version }
		},
		"its cell does not answer": func(pair *partitionPair, _ string) {
			pair.editReport = func(report *CellReport) { report.Index = 1 }
		},
		"the log has an open attempt": func(pair *partitionPair, url string) {
			pair.a.runLocked(func() { pair.a.load = Load{SlotCounts: map[ServerKey]int{{testModel, url}: 1}} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runPartitionTest(t, func(pair *partitionPair) {
				pair.listServers(testModel, pair.urls...)
				pair.expectActiveCounts("10 10")
				url := listURLs(pair.a)[0]
				block(pair, url)
				pair.drainPartition(pair.a)
				pair.exchangeFor(10 * time.Second)
				pair.a.replaceController()
				pair.exchangeFor(10 * time.Second)
				testutil.ExpectEqual(pair.t, "the server stays and is leaving", true, pair.a.getEntry(url).IsLeaving)
				pair.editReport = func(*CellReport) {}
				pair.a.setLoad(nil)
				pair.expectActiveCounts("0 20")
			})
		})
	}
}

func TestOperatorsChangesMoveWithTheirServers(t *testing.T) {
	runPartitionTest(t, func(pair *partitionPair) {
		pair.listServers(testModel, pair.urls...)
		pair.expectActiveCounts("10 10")
		own, added := listURLs(pair.a), "http://added"
		for pair.a.snapshot.Load().GetLayout().FindPool(testModel).FindOwner(added) != 0 {
			added += "0"
		}
		change := settings.Change{AddServers: []string{added}, DrainServers: own[:1], RemoveServers: own[1:2]}
		for _, f := range []*fixture{pair.a, pair.b} {
			f.startServers(testModel, "", added)
			result, err := f.controller.ChangeServers(pair.t.Context(), ServerChange{Change: change, AllowsUnknownServers: true})
			testutil.RequireNoError(pair.t, err)
			testutil.ExpectEqual(pair.t, "all three are owned", f == pair.a, len(result.OwnedServers) == 3)
		}
		expected := fmt.Sprint(ListOverrides(pair.a.getPool(), nil, 16))
		pair.drainPartition(pair.a)
		pair.expectActiveCounts("0 22") // The added server has the pool's 16 slots.
		testutil.ExpectEqual(pair.t, "overrides", expected, fmt.Sprint(ListOverrides(pair.b.getPool(), nil, 16)))
	})
}

func TestPartitionsAcceptOneServedModel(t *testing.T) {
	runPartitionTest(t, func(pair *partitionPair) {
		pair.a.startServers("weights-a", "", pair.urls...)
		pair.b.startServers("weights-b", "", pair.urls...)
		pair.a.main.listServers(pair.urls...)
		pair.b.main.listServers(pair.urls...)
		pair.exchangeFor(20 * time.Second)
		name := pair.a.getPool().ServedModel
		testutil.ExpectEqual(pair.t, "name in b", name, pair.b.getPool().ServedModel)
		for _, f := range []*fixture{pair.a, pair.b} {
			expected, isElected := catalog.Rejected, strings.HasSuffix(name, "-"+f.identity.Name)
			if isElected {
				expected = catalog.InService
			}
			for server := range f.getPool().ListServers() {
				testutil.ExpectEqual(pair.t, "state of "+server.URL, expected, server.State)
				testutil.ExpectEqual(pair.t, "it has been in service", isElected, server.Epoch > 0)
			}
		}
		testutil.ExpectEqual(pair.t, "a name was elected", true, strings.HasPrefix(name, "weights-"))
	})
}

func TestRepliesOfAnotherPartitionKeepTheirSlotsUnderANewURL(t *testing.T) {
	runPartitionTest(t, func(pair *partitionPair) {
		pair.listServers(testModel, pair.urls...)
		pair.expectActiveCounts("10 10")
		former, successor := listURLs(pair.a)[0], ""
		for port := 1; successor == "" || pair.a.snapshot.Load().GetLayout().FindPool(testModel).FindOwner(successor) != 1; port++ {
			successor = fmt.Sprintf("sidecar://%s:%d", strings.TrimPrefix(former, "http://"), port)
		}
		pair.listServers(testModel, successor)
		pair.exchangeFor(time.Second) // Partition a reads its source later.
		testutil.ExpectEqual(pair.t, "state before the surplus is known", catalog.Pending, pair.b.getEntry(successor).State)
		pair.surplus = map[string]int{former: 3}
		pair.exchangeFor(settleTime)
		testutil.ExpectEqual(pair.t, "usable slots", 1, pair.b.getEntry(successor).Slots)
		pair.surplus = nil
		pair.exchangeFor(time.Second)
		testutil.ExpectEqual(pair.t, "usable slots after the replies", testSlotCount, pair.b.getEntry(successor).Slots)
	})
}
