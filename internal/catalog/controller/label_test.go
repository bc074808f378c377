package controller

import (
	"testing"
	"time"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/catalog/source"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
)

// unproven stands for the revision of a server whose label does not apply.
const unproven = "unproven"

func (f *fixture) labelServer(url, label string) {
	server := config.Server{URL: url, Slots: testSlotCount, Revision: label}
	f.main.sendUpdate(source.Update{Endpoints: []source.Endpoint{{Server: server}}})
	time.Sleep(settleTime)
}

func (f *fixture) restartServer(url, instance string) {
	f.stopServers(url)
	f.startServers(testModel, instance, url)
	time.Sleep(settleTime)
}

func (f *fixture) getRevision(url string) string {
	described := f.getPool().FindProfile(f.getEntry(url).Profile)
	if described.TextObstacle == profile.ObstacleUnprovenLabel {
		return unproven + described.Revision
	}
	return described.Revision
}

func TestLabelAppliesOnlyToTheProcessThatItDescribed(t *testing.T) {
	for name, testCase := range map[string]struct {
		instance string
		act      func(*fixture)
		expected string
	}{
		"network failure":                     {"1", func(f *fixture) { f.interruptNetwork(first) }, "v1"},
		"network failure without an instance": {"", func(f *fixture) { f.interruptNetwork(first) }, unproven},
		"new leader":                          {"", (*fixture).replaceController, "v1"},
		"new process":                         {"1", func(f *fixture) { f.restartServer(first, "2") }, unproven},
		"new process without an instance":     {"", func(f *fixture) { f.restartServer(first, "") }, unproven},
		"new process and new leader": {"1", func(f *fixture) {
			f.restartServer(first, "2")
			f.replaceController()
			f.interruptNetwork(first)
		}, unproven},
		"new process, then new label": {"1", func(f *fixture) {
			f.restartServer(first, "2")
			f.labelServer(first, "v2")
		}, "v2"},
		"new label for the old process": {"1", func(f *fixture) { f.labelServer(first, "v2") }, unproven},
		"new label, then new process": {"", func(f *fixture) {
			f.labelServer(first, "v2")
			f.restartServer(first, "")
		}, "v2"},
		"new process that is listed again": {"1", func(f *fixture) {
			f.restartServer(first, "2")
			f.main.unlistServers(first)
			f.labelServer(first, "v1")
		}, "v1"},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(f *fixture) {
				f.startServers(testModel, testCase.instance, first)
				f.labelServer(first, "v1")
				testCase.act(f)
				f.expectServers("first")
				testutil.ExpectEqual(f.t, "revision", testCase.expected, f.getRevision(first))
			})
		})
	}
}

func TestLabelStaysUnprovenInAnotherPartition(t *testing.T) {
	runPartitionTest(t, func(pair *partitionPair) {
		pair.listServers(testModel, pair.urls...)
		pair.expectActiveCounts("10 10")
		kept, restarted := listURLs(pair.a)[0], listURLs(pair.a)[1]
		for _, f := range []*fixture{pair.a, pair.b} {
			f.labelServer(kept, "v1")
			f.labelServer(restarted, "v1")
		}
		pair.a.restartServer(restarted, "")
		pair.drainPartition(pair.a)
		pair.expectActiveCounts("0 20")
		testutil.ExpectEqual(pair.t, "revision of the labelled process", "v1", pair.b.getRevision(kept))
		testutil.ExpectEqual(pair.t, "revision of its successor", unproven, pair.b.getRevision(restarted))
	})
}
