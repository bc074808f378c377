package simulation

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"lengthwise/internal/admin"
	"lengthwise/internal/catalog/catalogservice"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/testing/fleettest"
	"lengthwise/internal/testing/testutil"
)

var fleetCount = flag.Uint64("fleets", 3, "number of seeds of TestChangingFleet")

func runWithFleet(t *testing.T, podCount int, script func(*cluster, *fleettest.Fleet)) {
	runWithConfiguredFleet(t, podCount, fleettest.Options{}, script)
}

func runWithConfiguredFleet(t *testing.T, podCount int, options fleettest.Options, script func(*cluster, *fleettest.Fleet)) {
	var fleet *fleettest.Fleet
	runConfiguredScript(t, 1, func(c *cluster) {
		options.Listen = c.network.Listen
		options.Crash = func(address string) { c.network.Crash(strings.Split(address, ":")[0]) }
		for index := range podCount {
			options.Addresses = append(options.Addresses, fmt.Sprintf("pod%d:8000", index))
		}
		fleet, c.ShardCount = fleettest.Start(c.t, options), 3
		fleet.Gateways = fleettest.Gateways{Client: c.client, APIKey: apiKey, ClusterSecret: clusterSecret}
		for _, r := range c.replicas {
			fleet.Gateways.URLs = append(fleet.Gateways.URLs, "http://"+r.Listen)
			fleet.Gateways.AdminURLs = append(fleet.Gateways.AdminURLs, "http://"+r.Admin)
		}
		c.config = c.buildConfig()
		fleet.ConfigurePool(&c.config.Pools[0])
	}, func(c *cluster) {
		defer fleet.Close()
		fleet.WaitUntilHealthy()
		script(c, fleet)
	})
}

func (c *cluster) findCatalogLeader() (leader *replica) {
	c.requireNoError(waitUntilSuccess(func() error {
		for _, leader = range c.replicas {
			if status, err := leader.fetchStatus(); err == nil &&
				status.Shards[catalogservice.Shard].Leader == leader.Name {
				return nil
			}
		}
		return errors.New("no replica leads the catalog's shard")
	}))
	return leader
}

func (c *cluster) interruptCatalogLeader(random *rand.Rand) {
	leader := c.findCatalogLeader()
	repair := drawElement(random, leader.killProcess, leader.disconnectFromPeers, leader.pauseProcess)(random)
	time.Sleep(drawDuration(random, 4*time.Second))
	repair()
	c.requireNoError(waitUntilSuccess(c.checkReady))
}

// Every third seed has no faults of replicas.
func TestChangingFleet(t *testing.T) {
	for seed := range *fleetCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithFleet(t, fleettest.ChurnPodCount, func(c *cluster, fleet *fleettest.Fleet) {
				injectFault := c.interruptCatalogLeader
				if seed%3 == 0 {
					injectFault = nil
				}
				fleet.RunChurn(seed, injectFault)
			})
		})
	}
}

// killAllReplicas returns the function that starts them again.
func (c *cluster) killAllReplicas() repairFunc {
	for _, r := range c.replicas {
		r.killProcess(newRandom(1))
	}
	return func() {
		for _, r := range c.replicas {
			r.startProcess()
		}
	}
}

func TestAddressThatWasReusedWhileReplicasWereDownGetsNoRequest(t *testing.T) {
	runWithFleet(t, 2, func(c *cluster, fleet *fleettest.Fleet) {
		restart := c.killAllReplicas()
		fleet.KillPod(0)
		other := fleet.StartPod(0, fleettest.OtherModel, fleettest.FirstRevision)
		restart()
		for index := range 8 {
			_, err := fleet.FetchReply(fmt.Sprint(index), 5)
			c.checkNoError(err)
		}
		reason := fleet.WaitForStates(admin.ServerRejected, cell.ServerHealthy).Servers.Reasons[fleet.FormatURL(0)]
		testutil.ExpectErrorContains(c.t, errors.New(reason), fleettest.OtherModel)
		testutil.ExpectEqual(c.t, "generations of another model", 0, other.GenerationCount.Load())
	})
}

func TestIdleServerThatIsReplacedBetweenHealthChecksIsNoticed(t *testing.T) {
	runWithFleet(t, 2, func(c *cluster, fleet *fleettest.Fleet) {
		fleet.KillPod(0)
		fleet.StartPod(0, fleettest.OtherModel, fleettest.FirstRevision)
		fleet.WaitForStates(admin.ServerRejected, cell.ServerHealthy)
	})
}

func TestNewPodInheritsNoDrain(t *testing.T) {
	runWithFleet(t, 2, func(c *cluster, fleet *fleettest.Fleet) {
		leader := c.findCatalogLeader()
		restart := leader.killProcess(newRandom(1))
		c.requireStatus(httpCall{
			method: http.MethodPost, address: c.listFollowers(leader)[0].Admin, path: "/admin/v1/settings",
			body: fmt.Sprintf(`{"drain_servers":[%q]}`, fleet.FormatURL(0)),
		}, http.StatusOK)
		restart()
		c.requireNoError(waitUntilSuccess(c.checkReady))
		c.restartReplicas()
		fleet.WaitForStates(cell.ServerDraining, cell.ServerHealthy)
		fleet.KillPod(0)
		time.Sleep(5 * time.Second)
		fleet.StartPod(0, fleettest.Model, fleettest.FirstRevision)
		fleet.WaitUntilHealthy()
	})
}

func TestServersGetWorkSoonAfterTheyAreReady(t *testing.T) {
	runWithFleet(t, 1, func(c *cluster, fleet *fleettest.Fleet) {
		expectReplyWithin := func(limit time.Duration, event string) {
			startTime := time.Now()
			c.requireNoError(waitUntilSuccess(func() error {
				_, err := fleet.FetchReply(event, 2) // A refusal stores nothing, so the tries can share a key.
				return err
			}))
			if delay := time.Since(startTime); delay > limit {
				c.t.Errorf("first reply after the %s: expected within %s, actual %s", event, limit, delay)
			}
		}
		fleet.KillPod(0)
		time.Sleep(time.Minute)
		fleet.StartPod(0, fleettest.Model, fleettest.FirstRevision)
		expectReplyWithin(time.Second, "outage")

		fleet.KillPod(0)
		fleet.SetListed(0, false)
		fleet.WaitForStates()
		fleet.StartPod(0, fleettest.Model, "v2")
		fleet.SetListed(0, true)
		expectReplyWithin(time.Second, "addition")

		c.killAllReplicas()()
		expectReplyWithin(2*time.Second, "restart")
	})
}

func TestOutdatedLabelLetsNoOtherRevisionContinueReply(t *testing.T) {
	for name, testCase := range map[string]struct {
		revealsInstances bool
		outage           time.Duration
	}{
		"replaced between two health checks": {true, 0},
		"replaced after an outage":           {true, 3 * time.Second},
		"process without an identity":        {false, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			options := fleettest.Options{UsesLabels: true, RevealsInstances: testCase.revealsInstances}
			runWithConfiguredFleet(t, 2, options, func(c *cluster, fleet *fleettest.Fleet) {
				expectRevision := func(key string, tokenCount int, expected string) {
					actual, err := fleet.FetchReply(key, tokenCount)
					c.checkNoError(err)
					testutil.ExpectEqual(c.t, "revision of the "+key, expected, actual)
				}
				fleet.SetListed(1, false)
				fleet.WaitForStates(cell.ServerHealthy)
				var stream sync.WaitGroup
				defer stream.Wait()
				stream.Go(func() { expectRevision("interrupted stream", 200, fleettest.FirstRevision) })
				time.Sleep(2 * time.Second)
				fleet.KillPod(0)
				time.Sleep(testCase.outage)
				fleet.StartPod(0, fleettest.Model, "v2")
				time.Sleep(5 * time.Second)
				expectRevision("new request", 10, "v2")
				fleet.SetListed(1, true)
			})
		})
	}
}

// A reply of the new process would be bound to the label's profile, in which the other pod could continue it.
func TestLabelledServerThatIsReplacedWhileIdleGetsNoRequestUnderItsLabel(t *testing.T) {
	options := fleettest.Options{UsesLabels: true, RevealsInstances: true}
	runWithConfiguredFleet(t, 2, options, func(c *cluster, fleet *fleettest.Fleet) {
		time.Sleep(3 * time.Second) // The cell's first checks identify the pods.
		fleet.KillPod(0)
		fleet.StartPod(0, fleettest.Model, "v2")
		var streams sync.WaitGroup
		defer streams.Wait()
		for index := range 3 {
			streams.Go(func() {
				actual, err := fleet.FetchReply(fmt.Sprint(index), 50)
				c.checkNoError(err)
				testutil.ExpectEqual(c.t, "revision", fleettest.FirstRevision, actual)
			})
		}
	})
}
