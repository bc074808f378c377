package controller

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"lengthwise/internal/config/settings"
	"lengthwise/internal/testing/testutil"
)

func buildAddition(url string, slots int) settings.Change {
	return settings.Change{Model: testModel, AddServers: []string{url}, Slots: slots}
}

func buildDrain(url string) settings.Change { return settings.Change{DrainServers: []string{url}} }

func buildRemoval(url string) settings.Change { return settings.Change{RemoveServers: []string{url}} }

func TestServerChanges(t *testing.T) {
	type changes = []settings.Change
	add, drain, remove := buildAddition, buildDrain, buildRemoval
	const listed = "first second"
	for name, testCase := range map[string]struct {
		changes  changes
		expected string
	}{
		"addition normalizes the URL":    {changes{add("HTTP://Third:80/v1/", 0)}, "first second third/16"},
		"addition changes a slot count":  {changes{add(second, 2)}, "first second/2"},
		"end of a drain keeps the slots": {changes{add(third, 3), drain(third), add(third, 0)}, "first second third/3"},
		"drain":                          {changes{drain(second)}, "first second:draining"},
		"drain does not undo a removal":  {changes{remove(second), drain(second), remove(second)}, "first"},
		"addition undoes a removal":      {changes{remove(second), add(second, 0)}, listed},
		"removal undoes an addition":     {changes{add(third, 0), remove(third)}, listed},
		"reset":                          {changes{add(third, 0), remove(first), {Reset: []string{"servers"}}}, listed},
		"atomic replacement": {
			changes{{Model: testModel, AddServers: []string{third}, RemoveServers: []string{first, second}}},
			"third/16",
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(f *fixture) {
				f.addServers(first, second)
				f.startServers(testModel, "", third)
				for _, change := range testCase.changes {
					testutil.RequireNoError(f.t, change.Normalize([]string{testModel}))
					for _, isRepeated := range []bool{false, true} {
						_, err := f.controller.ChangeServers(f.t.Context(), ServerChange{Change: change, AllowsUnknownServers: isRepeated})
						testutil.RequireNoError(f.t, err)
					}
				}
				f.replaceController()
				f.expectServers(testCase.expected)
				testutil.ExpectEqual(f.t, "has overrides", testCase.expected != listed,
					len(ListOverrides(f.getPool(), nil, 0)) > 0)
			})
		})
	}
}

func TestInvalidServerChangesAreRefused(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.addServers(first, second)
		f.addPool("batch", f.newSource("batch"))
		f.pools[1].Config.Slots = 0
		f.reloadPools()
		for expected, change := range map[string]settings.Change{
			"slots, found 0":      {Model: "batch", AddServers: []string{third}},
			"slots, found -1":     buildAddition(third, -1),
			"in no selected pool": {Model: "batch", DrainServers: []string{first}},
			"no server left":      {DrainServers: []string{first}, RemoveServers: []string{second}},
		} {
			if err := f.changeServers(change); !errors.Is(err, settings.ErrInvalidChange) ||
				!strings.Contains(err.Error(), expected) {
				f.t.Errorf("change %+v: expected an error containing %q, actual %v", change, expected, err)
			}
		}
		f.expectServers("first second")
	})
}

func TestDrainedServerLeavesWithDiscovery(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.addServers(first, second)
		f.drainServer(second)
		f.main.unlistServers(second)
		f.expectServers("first")
	})
}

func TestRemovalOfUnlistedServerIsStored(t *testing.T) {
	for _, earlier := range []settings.Change{buildDrain(second), buildRemoval(second), buildAddition(second, 2)} {
		runTest(t, func(f *fixture) {
			f.addServers(first, second)
			testutil.RequireNoError(f.t, f.changeServers(earlier))
			f.main.unlistServers(second)
			testutil.RequireNoError(f.t, f.changeServers(buildRemoval(second)))
			f.expectServers("first")
			f.main.listServers(second)
			f.expectServers("first")
		})
	}
}

func TestRemovalOutlastsRestartOnlyWhileAddressIsListed(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.addServers(first, second)
		testutil.RequireNoError(f.t, f.changeServers(buildRemoval(second)))
		f.stopServers(second)
		f.replaceController()
		f.addServers(second)
		f.expectServers("first")
		f.main.unlistServers(second)
		f.stopServers(second)
		f.addServers(second)
		f.expectServers("first second")
	})
}

func TestServerAddedWhileUnlistedKeepsItsListedSlots(t *testing.T) {
	for slots, expected := range map[int][2]string{0: {"second/16", "second"}, 5: {"second/5", "second/5"}} {
		runTest(t, func(f *fixture) {
			f.startServers(testModel, "", second)
			testutil.RequireNoError(f.t, f.changeServers(buildAddition(second, slots)))
			f.expectServers(expected[0])
			f.main.listServers(second)
			f.expectServers(expected[1])
			f.main.unlistServers(second)
			f.expectServers(expected[0])
		})
	}
}

func TestLiveSettingsOfPreviousReleaseAreImportedOnce(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.controller.Close()
		f.snapshot.Store(nil)
		overrides, err := settings.DecodeOverrides([]byte(`{"format":1,"pools":{"chat":{"servers":{
			"http://added":{"state":"added","slots":16,"was_unlisted":true,"has_default_slots":true},
			"http://added-drained":{"state":"draining","slots":3,"was_unlisted":true},
			"http://first":{"state":"draining"}, "http://second":{"state":"removed"},
			"http://third":{"state":"added","slots":2}}}}}`))
		testutil.RequireNoError(f.t, err)
		f.legacy = overrides[testModel].Servers
		f.main.endpoints = nil
		f.startServers(testModel, "", "http://added", "http://added-drained", first, third)
		f.replaceController()
		f.expectServers("added/16 added-drained/3:draining third/2")
		f.main.listServers(first, second, third)
		f.expectServers("added/16 added-drained/3:draining first:draining third/2")
		testutil.ExpectEqual(f.t, "overrides", fmt.Sprint(f.legacy), fmt.Sprint(ListOverrides(f.getPool(), nil, 0)))

		testutil.RequireNoError(f.t, f.changeServers(buildAddition(first, 0)))
		f.replaceController()
		f.expectServers("added/16 added-drained/3:draining first third/2")
	})
}
