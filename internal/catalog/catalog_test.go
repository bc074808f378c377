package catalog

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/testing/testutil"
)

const testModel = "sim"

func formatURL(index int) string { return fmt.Sprintf("http://server-%d:8000", index) }

func buildSpec(serverCount int) PoolSpec {
	spec := PoolSpec{Model: testModel, Profile: profile.Profile{Model: testModel}}
	for index := range serverCount {
		spec.Servers = append(spec.Servers, Server{URL: formatURL(index), Slots: 16})
	}
	return spec
}

func countMovedServers(before, after *Catalog) (count int) {
	for previous, server := range DiffServers(before.FindPool(testModel), after.FindPool(testModel)) {
		if previous != nil && server != nil && previous.Cell != server.Cell {
			count++
		}
	}
	return count
}

func TestCellCountHasHysteresis(t *testing.T) {
	var current *Catalog
	for _, step := range []struct{ serverCount, cellCount, movedCount int }{
		{0, 1, 0}, {299, 1, 0}, {300, 2, 149}, {299, 2, 0}, {200, 2, 0}, {599, 2, 0},
		{800, 4, 199}, {400, 4, 0}, {1199, 4, 0},
	} {
		next := current.ReplacePools(buildSpec(step.serverCount))
		name := fmt.Sprintf("%d servers: ", step.serverCount)
		testutil.ExpectEqual(t, name+"cells", step.cellCount, len(next.FindPool(testModel).Cells))
		// Removing servers in the order of their addition can empty one cell.
		if step.serverCount != 400 {
			testutil.ExpectEqual(t, name+"moved servers", step.movedCount, countMovedServers(current, next))
		}
		current = next
	}
	testutil.ExpectEqual(t, "cells of 199 servers", 1,
		current.ReplacePools(buildSpec(199)).FindPool(testModel).CellCount)
}

func replaceServer(current *Catalog, oldIndex, newIndex int) Delta {
	editor := current.NewEditor()
	pool := editor.EditPool(testModel)
	server, _ := pool.FindEntry(formatURL(oldIndex))
	pool.DeleteEntry(server.URL)
	server.URL = formatURL(newIndex)
	pool.SetEntry(server)
	return editor.BuildDelta()
}

func TestReplacementChangesOnlyItsOwnRowsAndCell(t *testing.T) {
	before := Build(buildSpec(8000), PoolSpec{Model: "other"})
	delta := replaceServer(before, 17, 8000)
	after := before.Apply(delta)
	testutil.ExpectEqual(t, "rows", 2, len(delta.EncodeRows()))
	testutil.ExpectEqual(t, "other pool", before.FindPool("other"), after.FindPool("other"))
	changedCells := maps.Collect(listChangedCells(after.FindPool(testModel), before.FindPool(testModel)))
	testutil.ExpectEqual(t, "changed cells", 1, len(changedCells))
	testutil.ExpectEqual(t, "earlier snapshot has the server", true,
		before.FindPool(testModel).FindServer(formatURL(17)) != nil)
}

func TestEpochChangesOnlyOnEntryIntoService(t *testing.T) {
	spec := buildSpec(1)
	current := Build(spec)
	for _, step := range []struct {
		server        Server
		expectedEpoch uint64
	}{{Server{IsDraining: true}, 1}, {Server{State: Down}, 1}, {Server{}, 4}} {
		step.server.URL, step.server.Slots = formatURL(0), 16
		spec.Servers[0] = step.server
		current = current.ReplacePools(spec)
		actual := current.FindPool(testModel).FindServer(formatURL(0)).Epoch
		testutil.ExpectEqual(t, fmt.Sprintf("epoch of %+v", step.server), step.expectedEpoch, actual)
	}
}

func TestProfileOutlivesItsServers(t *testing.T) {
	spec := buildSpec(1)
	current, firstID := Build(spec), spec.Profile.ComputeID()
	for index := range maxRetiredProfileCount + 1 {
		testutil.ExpectEqual(t, "first profile is known", true, current.FindPool(testModel).FindProfile(firstID) != nil)
		spec.Profile.Revision = fmt.Sprint(index)
		current = current.ReplacePools(spec)
	}
	testutil.ExpectEqual(t, "profile count", maxRetiredProfileCount+1, len(current.FindPool(testModel).ListProfiles()))
	testutil.ExpectEqual(t, "first profile", nil, current.FindPool(testModel).FindProfile(firstID))
}

func TestRollbackMakesEarlierProfileNewest(t *testing.T) {
	spec := buildSpec(1)
	current := Build(spec)
	for _, revision := range []string{"v2", ""} {
		spec.Profile.Revision = revision
		current = current.ReplacePools(spec)
		testutil.ExpectEqual(t, "newest revision", revision, current.FindPool(testModel).ListProfiles()[1].Revision)
	}
}

func drawDelta(t *rapid.T, current *Catalog) Delta {
	editor := current.NewEditor()
	editor.ServersPerCell = 8
	if rapid.IntRange(0, 30).Draw(t, "deletion") == 17 {
		editor.DeletePool(testModel)
		return editor.BuildDelta()
	}
	pool, deletionPercent := editor.EditPool(testModel), rapid.IntRange(0, 100).Draw(t, "deletionPercent")
	for _, index := range rapid.SliceOfN(rapid.IntRange(0, 80), 0, 80).Draw(t, "indexes") {
		if rapid.IntRange(0, 99).Draw(t, "percent") < deletionPercent {
			pool.DeleteEntry(formatURL(index))
			continue
		}
		pool.SetEntry(Server{
			URL: formatURL(index), Slots: rapid.SampledFrom([]int{16, 4, 16, 0}).Draw(t, "slots"),
			State:      rapid.SampledFrom([]State{InService, Down}).Draw(t, "state"),
			IsDraining: index%7 == 0, Origin: Origin{IsRemoved: index%11 == 10},
			Profile: pool.AddProfile(profile.Profile{ContextLength: rapid.IntRange(1, 30).Draw(t, "contextLength")}),
		})
	}
	return editor.BuildDelta()
}

// checkPool compares the incrementally maintained parts of pool with its entries.
func checkPool(t *rapid.T, pool *Pool) {
	serversByCell, slotCounts := make([][]*Server, len(pool.getCells())), map[profile.ID]int{}
	for entry := range pool.ListEntries() {
		if entry.HasCell() != entry.IsMember() || pool.FindProfile(entry.Profile) == nil {
			t.Fatalf("entry %+v: expected a known profile, and a cell exactly if it needs one", entry)
		}
		if entry.HasCell() {
			serversByCell[entry.Cell] = append(serversByCell[entry.Cell], entry)
		}
		if entry.IsActive() {
			slotCounts[entry.Profile] += entry.Slots
		}
	}
	for index, cell := range pool.getCells() {
		if !slices.Equal(cell.Servers, serversByCell[index]) || len(cell.Servers) > 16 {
			t.Fatalf("cell %d: expected %v and at most 16 servers, actual %v", index, serversByCell[index],
				cell.Servers)
		}
	}
	for _, listed := range pool.ListProfiles() {
		if listed.SlotCount != slotCounts[listed.ID] {
			t.Fatalf("profile %s: expected %d slots, actual %d", listed.ID, slotCounts[listed.ID], listed.SlotCount)
		}
	}
}

func checkDiff(t *rapid.T, before, after *Pool) {
	servers := map[string]*Server{}
	for server := range before.ListServers() {
		servers[server.URL] = server
	}
	for previous, server := range DiffServers(before, after) {
		if server == nil {
			delete(servers, previous.URL)
			continue
		}
		if servers[server.URL] = server; previous != nil && previous.Cell != server.Cell &&
			(after.LayoutVersion == before.LayoutVersion || server.CellVersion != after.LayoutVersion) {
			t.Fatalf("server %+v has moved: expected a new LayoutVersion, actual %d", server, after.LayoutVersion)
		}
	}
	isDifferent := func(server *Server) bool { return servers[server.URL] != server }
	if len(servers) != after.CountServers() || slices.ContainsFunc(slices.Collect(after.ListServers()), isDifferent) {
		t.Fatalf("DiffServers: expected the %d servers of the later pool, actual %v", after.CountServers(), servers)
	}
}

// A replica that loads the stored table must get the catalog of one that has applied every delta.
func TestStoredTableEqualsAppliedDeltas(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var current *Catalog
		table := map[string][]byte{}
		for range 12 {
			delta := drawDelta(t, current)
			decoded, err := DecodeRows(delta.Version, delta.EncodeRows())
			if err != nil {
				t.Fatal(err)
			}
			next := current.Apply(decoded)
			checkPool(t, next.FindPool(testModel))
			checkDiff(t, current.FindPool(testModel), next.FindPool(testModel))
			maps.Copy(table, delta.EncodeRows())
			maps.DeleteFunc(table, func(_ string, value []byte) bool { return len(value) == 0 })
			current = next
		}
		whole, err := DecodeRows(current.GetVersion(), table)
		expected, actual := current.FindPool(testModel), (*Catalog)(nil).Apply(whole).FindPool(testModel)
		if err != nil || !reflect.DeepEqual(slices.Collect(expected.ListEntries()),
			slices.Collect(actual.ListEntries())) ||
			!reflect.DeepEqual(expected.ListProfiles(), actual.ListProfiles()) ||
			len(expected.getCells()) != len(actual.getCells()) {
			t.Fatalf("expected %+v, actual %+v with error %v", expected, actual, err)
		}
	})
}

func BenchmarkReplaceServer(b *testing.B) {
	for _, serverCount := range []int{200, 8000} {
		b.Run(fmt.Sprintf("servers=%d", serverCount), func(b *testing.B) {
			current := Build(buildSpec(serverCount))
			for index := range 199 {
				current = current.ReplacePools(PoolSpec{Model: fmt.Sprint("model-", index)})
			}
			for index := 0; b.Loop(); index++ {
				current = current.Apply(replaceServer(current, index, serverCount+index))
			}
		})
	}
}

// Each shard that a replica leads compares every two consecutive snapshots, and a starting fleet changes all cells at once.
func BenchmarkDiffServersWithChangeInEveryCell(b *testing.B) {
	before := Build(buildSpec(8000))
	editor := before.NewEditor()
	for _, cell := range before.FindPool(testModel).Cells {
		server := *cell.Servers[len(cell.Servers)/2]
		server.Slots++
		editor.EditPool(testModel).SetEntry(server)
	}
	after := before.Apply(editor.BuildDelta())
	for b.Loop() {
		changedCount := 0
		for range DiffServers(before.FindPool(testModel), after.FindPool(testModel)) {
			changedCount++
		}
		testutil.ExpectEqual(b, "changed servers", len(after.FindPool(testModel).Cells), changedCount)
	}
}
