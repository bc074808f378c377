package proxy

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/api/directory"
	"lengthwise/internal/config"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestCallsAvoidBadReplicaAndReturnAfterItsRecovery(t *testing.T) {
	testCases := map[string]func(f *fixture, isBad bool){
		"unready": func(f *fixture, isBad bool) { f.replicas[0].isUnready.Store(isBad) },
		"silent":  func(f *fixture, isBad bool) { f.network.SetSilent("gw0", isBad) },
		"slow": func(f *fixture, isBad bool) {
			f.network.SetHostDelay("gw0", map[bool]time.Duration{true: 40 * time.Millisecond}[isBad])
		},
	}
	for name, setBad := range testCases {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.startProxy()
				setBad(f, true)
				time.Sleep(4 * time.Second)
				countByName := f.countNewCalls(90)
				testutil.ExpectEqual(f.t, "calls to gw0", 0, countByName["gw0"])
				testutil.ExpectEqual(f.t, "calls to gw1", 45, countByName["gw1"])
				setBad(f, false)
				time.Sleep(3 * time.Second)
				countByName = f.countNewCalls(90)
				for _, replica := range f.replicas {
					testutil.ExpectInRange(f.t, "calls to "+replica.name, 15, 35, countByName[replica.name])
				}
			})
		})
	}
}

func (f *fixture) announceMembers(replicas ...*mockReplica) {
	var view directory.Directory
	for _, replica := range replicas {
		view.Members = append(view.Members, directory.Member{ID: "id-" + replica.name, Address: replica.getAddress()})
	}
	f.directory.Store(&view)
	f.fetchChat()
}

func TestProxyFollowsMembership(t *testing.T) {
	for _, disablesDiscovery := range []bool{false, true} {
		runFixture(t, func(f *fixture) {
			f.options.URLs, f.options.DisablesDiscovery = f.options.URLs[:1], disablesDiscovery
			f.startProxy()
			f.announceMembers(f.replicas[0], f.replicas[1])
			testutil.ExpectEqual(f.t, "gw1 is used", !disablesDiscovery, f.countNewCalls(30)["gw1"] > 0)
			f.announceMembers(f.replicas[0], f.replicas[2])
			countByName := f.countNewCalls(30)
			testutil.ExpectEqual(f.t, "calls to the removed gw1", 0, countByName["gw1"])
			testutil.ExpectEqual(f.t, "gw2 is used", !disablesDiscovery, countByName["gw2"] > 0)
			testutil.ExpectInRange(f.t, "replica count", 1, 2, len(f.proxy.GetStatus().Replicas))
		})
	}
}

func TestCredentialsStayAwayFromAnnouncedAddressOfAnotherProcess(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.options.URLs, f.replicas[1].memberIDs = f.options.URLs[:1], []string{"other"}
		f.startProxy()
		f.announceMembers(f.replicas[0], f.replicas[1])
		f.network.Crash("gw0")
		testutil.ExpectEqual(f.t, "status", http.StatusServiceUnavailable, f.fetchChat().status)
		testutil.ExpectEqual(f.t, "calls with credentials", 1, len(f.listCalls("")))
	})
}

func TestReplicaWithTwoAddressesGetsOneShare(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.options.URLs, f.replicas[0].memberIDs = f.options.URLs[:1], []string{"id-gw1"}
		f.startProxy()
		f.announceMembers(f.replicas[1], f.replicas[2])
		testutil.ExpectEqual(f.t, "calls", "map[gw0:15 gw2:15]", fmt.Sprint(f.countNewCalls(30)))
	})
}

func TestLoadBalancerIsUsedOnlyWithoutAReadyMember(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.options.URLs, f.replicas[0].memberIDs = f.options.URLs[:1], []string{"id-gw1", "id-gw2"}
		f.startProxy()
		f.announceMembers(f.replicas[1], f.replicas[2])
		testutil.ExpectEqual(f.t, "calls", "map[gw1:15 gw2:15]", fmt.Sprint(f.countNewCalls(30)))
		f.network.Crash("gw1")
		f.network.Crash("gw2")
		testutil.ExpectEqual(f.t, "calls without members", "map[gw0:5]", fmt.Sprint(f.countNewCalls(5)))
	})
}

func TestDirectoryCannotTurnTLSOff(t *testing.T) {
	created, err := New(Options{URLs: []string{"https://gw0:8081"}})
	testutil.RequireNoError(t, err)
	view := directory.Directory{Members: []directory.Member{
		{ID: "a", Address: "http://gw1:1"}, {ID: "b", Address: "gw2:2"},
	}}
	created.pool.learnDirectory(view.BuildAnnouncement("").Encoded)
	expected := "[{https://gw0:8081 unready 0} {https://gw2:2 excluded 0}]"
	testutil.ExpectEqual(t, "replicas", expected, fmt.Sprint(created.GetStatus().Replicas))
}

func TestExposedProxyUsesOnlyReplicasThatRequireKeys(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.options.RequiresAPIKeys = true
		f.replicas[0].allowsAnonymous.Store(true)
		f.replicas[1].allowsAnonymous.Store(true)
		f.startProxy()
		testutil.ExpectEqual(f.t, "calls", "map[gw2:20]", fmt.Sprint(f.countNewCalls(20)))
	})
}

func TestReadinessNeedsAReplicaAndStatusNeedsLoopback(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startProxy()
		expectStatus := func(path string, expected int) {
			response, err := f.client.Get("http://proxy:8080" + path)
			testutil.RequireNoError(f.t, err)
			testutil.RequireNoError(f.t, response.Body.Close())
			testutil.ExpectEqual(f.t, "status of "+path, expected, response.StatusCode)
		}
		expectStatus("/readyz", http.StatusOK)
		expectStatus(statusPath, http.StatusNotFound)
		for _, replica := range f.replicas {
			f.network.Crash(replica.name)
		}
		time.Sleep(2 * time.Second)
		expectStatus("/readyz", http.StatusServiceUnavailable)
		expectStatus("/healthz", http.StatusOK)
	})
}

func TestNewRequestGoesToTheLeaderOfItsShardIfThatIsReady(t *testing.T) {
	runFixture(t, func(f *fixture) {
		view := &directory.Directory{Leaders: []int{0, 1, 2, 1, 0}}
		for _, replica := range f.replicas {
			view.Members = append(view.Members,
				directory.Member{ID: replica.memberIDs[0], Address: replica.getAddress()})
		}
		f.directory.Store(view)
		f.handle = func(_ *mockReplica, writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set(directory.CallerHeader, "team+a")
		}
		f.startProxy()
		f.fetchChat()
		f.countNewCalls(30)
		for index := range 10 {
			f.fetchChat(idempotencyKeyHeader, fmt.Sprint("order-", index))
		}
		for _, received := range f.listCalls(chatPath)[1:] {
			shard := request.DigestKey("team a", received.header.Get(idempotencyKeyHeader)).Shard(len(view.Leaders))
			testutil.ExpectEqual(f.t, "replica", f.replicas[view.Leaders[shard]].name, received.replicaName)
		}
		f.replicas[0].isUnready.Store(true)
		time.Sleep(2 * time.Second)
		testutil.ExpectEqual(f.t, "calls to the unready leader", 0, f.countNewCalls(30)["gw0"])
	})
}

func TestURLsAreNormalizedOrRefused(t *testing.T) {
	urls, err := config.NormalizeReplicaURLs([]string{" HTTP://GW1:8081/v1/ ", "", "http://gw1:8081", "http://gw2/prefix/\r"})
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "URLs", "[http://gw1:8081 http://gw2/prefix]", fmt.Sprint(urls))
	for expected, texts := range map[string][]string{
		"at least one":       {""},
		"http://HOST:PORT":   {"gw1:8081"},
		"is invalid":         {"sidecar://gw1:8081"},
		"credentials":        {"http://user:secret@gw1:8081"},
		"different schemes,": {"https://gw1:8081", "http://gw2:8081"},
	} {
		_, err := config.NormalizeReplicaURLs(texts)
		testutil.ExpectErrorContains(t, err, expected)
	}
}
