package controller

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/catalog/source"
	"lengthwise/internal/config"
	"lengthwise/internal/config/settings"
	"lengthwise/internal/testing/testutil"
)

func (f *fixture) expectReason(url, expected string) {
	if f.t.Helper(); !strings.Contains(f.getEntry(url).Reason, expected) {
		f.t.Errorf("reason of %s: expected %q, actual %q", url, expected, f.getEntry(url).Reason)
	}
}

func (f *fixture) drainServer(url string) {
	testutil.RequireNoError(f.t, f.changeServers(settings.Change{DrainServers: []string{url}}))
}

func TestServerEntersServiceOnlyOnceDescribed(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.setServer(first, fakeServer{descriptionError: errors.New("status 500")})
		f.main.listServers(first, second)
		f.expectServers("first:pending second:down")
		f.expectReason(first, "status 500")
		f.expectReason(second, "connection refused")
		f.startServers(testModel, "", first, second)
		time.Sleep(maxDescriptionDelay)
		f.expectServers("first second")
		f.expectReason(first, "")
	})
}

func TestOutageNeedsDescriptionUnlessInstanceIsTheSame(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.startServers(testModel, "1", second, third)
		f.main.listServers(second, third)
		f.addServers(first)
		epoch := f.getEntry(first).Epoch
		f.stopServers(first, second, third)
		f.expectServers("first:down second:down third:down")
		f.startServers(testModel, "", first)
		f.startServers(testModel, "1", second)
		f.startServers(testModel, "2", third)
		f.expectServers("first second third")
		outdated := []Outage{{ServerKey: ServerKey{testModel, first}, Epoch: epoch}}
		testutil.RequireNoError(f.t, f.controller.ReportOutages(f.t.Context(), outdated))
		f.replaceController()
		f.expectServers("first second third")
		actual := fmt.Sprint(f.countDescriptions(first), f.countDescriptions(second), f.countDescriptions(third))
		testutil.ExpectEqual(f.t, "descriptions", "2 1 2", actual)

		contradiction := Outage{ServerKey{testModel, second}, f.getEntry(second).Epoch, true}
		testutil.RequireNoError(f.t, f.controller.ReportOutages(f.t.Context(), []Outage{contradiction}))
		f.expectServers("first second third")
		testutil.ExpectEqual(f.t, "descriptions after a contradiction", 2, f.countDescriptions(second))
	})
}

func TestPoolKeepsTheModelNameThatMostServersFirstReported(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.startServers("org/outdated", "", first)
		f.startServers("org/large", "", second, third)
		f.main.listServers(first, second, third)
		f.expectServers("first:rejected second third")
		f.expectReason(first, `it serves the model "org/outdated", expected one of ["org/large"]`)
		testutil.ExpectEqual(f.t, "generations on the rejected server", 0, f.countDescriptions(first))

		f.stopServers(first, second, third)
		f.main.unlistServers(first, second, third)
		f.replaceController()
		f.startServers("org/small", "", first)
		f.startServers("", "", second)
		f.startServers(testModel, "", third)
		f.main.listServers(first, second, third)
		f.expectServers("first:rejected second third")
		if f.getEntry(second).Profile == f.getEntry(third).Profile {
			f.t.Error("expected a profile of its own for the server without a name")
		}
	})
}

func TestRejectedServerThatRevealsNothingIsDescribedAgain(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.addServers(first)
		f.setServer(second, fakeServer{hiddenModel: "other"})
		f.main.listServers(second)
		time.Sleep(rejectionTimeout)
		f.expectServers("first second:rejected")
		testutil.ExpectEqual(f.t, "descriptions", 2, f.countDescriptions(second))
		f.setServer(second, fakeServer{hiddenModel: testModel})
		time.Sleep(rejectionTimeout)
		f.expectServers("first second")
	})
}

func TestServedModelsChangesThePoolsName(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.startServers("v1.gguf", "", first)
		f.main.listServers(first)
		f.expectServers("first")
		f.startServers("v2.gguf", "", second)
		f.main.listServers(second)
		for _, step := range []struct{ names, expected string }{
			{"", "first second:rejected"}, {"v1.gguf v2.gguf", "first second"},
			{"v2.gguf", "first:rejected second"}, {"", "first:rejected second"},
		} {
			f.pools[0].Config = &config.Pool{Model: testModel, ServedModels: strings.Fields(step.names)}
			f.reloadPools()
			f.expectServers(step.expected)
		}
	})
}

func TestReloadAppliesCheckOfProfilesWithoutNewDescriptions(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.addServers(first)
		for _, step := range []struct {
			err      error
			expected string
		}{{errors.New("no isolation"), "first:rejected"}, {nil, "first"}} {
			f.pools[0].CheckProfile = func(profile.Profile) error { return step.err }
			f.reloadPools()
			f.expectServers(step.expected)
		}
		testutil.ExpectEqual(f.t, "descriptions", 1, f.countDescriptions(first))
	})
}

func TestDrainEndsOnlyWithItsProcess(t *testing.T) {
	for name, testCase := range map[string]struct {
		instance string
		act      func(*fixture)
		expected string
	}{
		"network failure": {"", func(f *fixture) { f.interruptNetwork(second) }, "first second:draining"},
		"restart": {"", func(f *fixture) {
			f.stopServers(second)
			f.replaceController()
			f.startServers(testModel, "", second)
		}, "first second"},
		"restart between two health checks": {"", func(f *fixture) {
			f.runLocked(func() { delete(f.servers, second) })
			time.Sleep(minPollInterval * 3 / 2)
			f.startServers(testModel, "", second)
		}, "first second"},
		"refusing firewall": {"1", func(f *fixture) {
			f.stopServers(second)
			f.startServers(testModel, "1", second)
		}, "first second:draining"},
		"restart without a refused connection": {"1", func(f *fixture) {
			f.startServers(testModel, "2", second)
			f.reportOutages(second)
		}, "first second"},
		"briefly unlisted": {"", func(f *fixture) {
			f.main.unlistServers(second)
			f.expectServers("first")
			f.main.listServers(second)
		}, "first second:draining"},
		"unlisted and silent": {"", func(f *fixture) {
			f.setServer(second, fakeServer{isSilent: true})
			f.main.unlistServers(second)
			f.expectServers("first")
			f.addServers(second)
		}, "first second"},
		"unlisted and briefly unhealthy": {"", func(f *fixture) {
			f.setServer(second, fakeServer{healthError: errors.New("status 503")})
			f.main.unlistServers(second)
			time.Sleep(unlistedTimeout / 2)
			f.addServers(second)
		}, "first second:draining"},
		"unlisted and unhealthy for long": {"", func(f *fixture) {
			f.setServer(second, fakeServer{healthError: errors.New("status 401")})
			f.main.unlistServers(second)
			time.Sleep(unlistedTimeout + settleTime)
			f.addServers(second)
		}, "first second"},
		"another UID": {"", func(f *fixture) {
			for _, uid := range []string{"1", "2"} {
				endpoint := source.Endpoint{Server: config.Server{URL: second, Slots: testSlotCount}, UID: uid}
				f.main.sendUpdate(source.Update{Endpoints: []source.Endpoint{endpoint}})
			}
		}, "first second"},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(f *fixture) {
				f.startServers(testModel, testCase.instance, second)
				f.main.listServers(second)
				f.addServers(first)
				f.drainServer(second)
				testCase.act(f)
				f.expectServers(testCase.expected)
				if f.getEntry(second).IsDraining {
					testutil.ExpectEqual(f.t, "descriptions of the drained server", 1, f.countDescriptions(second))
				}
			})
		})
	}
}

func TestRevisionLabelSeparatesProfiles(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.addServers(first, second)
		labelled := config.Server{URL: second, Slots: testSlotCount, Revision: "v2"}
		f.main.sendUpdate(source.Update{Endpoints: []source.Endpoint{{Server: labelled}}})
		f.expectServers("first second")
		for url, expected := range map[string]string{first: "", second: "v2"} {
			testutil.ExpectEqual(f.t, "revision of "+url, expected,
				f.getPool().FindProfile(f.getEntry(url).Profile).Revision)
		}
		f.main.sendUpdate(source.Update{Endpoints: []source.Endpoint{{Server: labelled, IsTerminating: true}}})
		testutil.ExpectEqual(f.t, "terminating server is active", false, f.getPool().FindServer(second).IsActive())
	})
}

func TestDescriptionWaitsForFreeSlot(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.setLoad(map[ServerKey]int{{testModel, first}: testSlotCount})
		f.addServers(first)
		f.expectServers("first:pending")
		f.expectReason(first, "needs a slot")
		testutil.ExpectEqual(f.t, "descriptions", 0, f.countDescriptions(first))
		f.setLoad(map[ServerKey]int{{testModel, first}: testSlotCount - 1})
		f.expectServers("first")
	})
}

func formatURLs(count int) (urls []string) {
	for index := range count {
		urls = append(urls, fmt.Sprintf("http://server-%d", index))
	}
	return urls
}

func (f *fixture) countServers(state catalog.State) (count int) {
	for server := range f.getPool().ListServers() {
		if server.State == state {
			count++
		}
	}
	return count
}

func TestChangedProbeOptionsDescribeATenthAtATime(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.addServers(formatURLs(40)...)
		f.runLocked(func() { f.probeOptions = "engine=vllm" })
		f.replaceController()
		minCount := 40
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			minCount = min(minCount, f.countServers(catalog.InService))
		}
		testutil.ExpectEqual(f.t, "fewest servers in service", 36, minCount)
		testutil.ExpectEqual(f.t, "servers with the new profile", 40, f.getPool().ListProfiles()[1].ServerCount)
	})
}

func TestLargeFleetHasBoundedCostAndReturnsQuickly(t *testing.T) {
	runTest(t, func(f *fixture) {
		urls := formatURLs(4000)
		f.main.listServers(urls...)
		time.Sleep(2 * time.Minute)
		var pollCount int
		f.runLocked(func() { f.pollCount = 0 })
		version := f.snapshot.Load().GetVersion()
		time.Sleep(time.Minute)
		f.runLocked(func() { pollCount = f.pollCount })
		if rate := pollCount / 60; rate > maxPollRate*5/4 || f.snapshot.Load().GetVersion() != version {
			f.t.Errorf("dead servers: expected about %d polls a second and no commit, actual %d and %d commits",
				maxPollRate, rate, f.snapshot.Load().GetVersion()-version)
		}

		f.startServers(testModel, "", first)
		f.main.listServers(first)
		time.Sleep(descriptionTime + 4*commitTime)
		testutil.ExpectEqual(f.t, "state of a new server", catalog.InService, f.getEntry(first).State)

		f.startServers(testModel, "", urls...)
		time.Sleep(time.Second + time.Duration(len(urls)/maxDescriptionCount)*descriptionTime)
		testutil.ExpectEqual(f.t, "servers in service", len(urls)+1, f.countServers(catalog.InService))
		f.runLocked(func() {
			testutil.ExpectEqual(f.t, "concurrent descriptions", maxDescriptionCount, f.maxRunningCount)
			if f.maxRowCount > 2*maxDeltaSize {
				f.t.Errorf("expected at most %d rows in a delta, actual %d", 2*maxDeltaSize, f.maxRowCount)
			}
		})
	})
}
