package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/testing/testutil"
)

// setServersOfAllPools replaces the configuration of later starts and reloads.
func (c *cluster) setServersOfAllPools(servers []config.Server) {
	edited := *c.config
	edited.Pools = slices.Clone(edited.Pools)
	for index := range edited.Pools {
		edited.Pools[index].Servers = servers
	}
	c.config = &edited
}

// expectAcceptedRequestsComplete sends requests for silentServer to all pools for 15 s. The last half must be accepted.
func (c *cluster) expectAcceptedRequestsComplete() {
	const requestCount = 150
	var calls sync.WaitGroup
	for index := range requestCount {
		call := httpCall{
			method: http.MethodPost, address: c.replicas[index%len(c.replicas)].Listen, path: chatPath,
			body: fmt.Sprintf(`{"model":%q,"messages":[{"role":"user","content":"%d"}],"token_count":5}`,
				c.config.Pools[index%len(c.config.Pools)].Model, index),
		}
		calls.Go(func() {
			reply, err := c.sendCall(call, time.Minute)
			isEarlyRefusal := reply.statusCode == http.StatusTooManyRequests && index < requestCount/2
			if c.checkNoError(err) && reply.statusCode != http.StatusOK && !isEarlyRefusal {
				c.t.Errorf("request %d: status=%d, expected 200: %s", index, reply.statusCode, reply.body)
			}
		})
		time.Sleep(100 * time.Millisecond)
	}
	calls.Wait()
}

func TestRollingRestartOntoServersWithNewCredentialFailsNoRequest(t *testing.T) {
	for _, testCase := range []struct {
		name      string
		poolCount int
		// With isFirstSecret, the old servers accept every replica, and the new ones close the connections of old replicas.
		isFirstSecret bool
	}{{"new key", 1, false}, {"new key for cells on several hosts", 5, false}, {"first secret", 1, true}} {
		t.Run(testCase.name, func(t *testing.T) {
			var servers []config.Server
			configure := func(c *cluster) {
				c.SlotCount, c.ShardCount = 16, 6
				c.config = c.buildConfig()
				servers = c.config.Pools[0].Servers
				for index := range testCase.poolCount - 1 {
					added := c.config.Pools[0]
					added.Model = fmt.Sprint("model", index)
					c.config.Pools = append(c.config.Pools, added)
				}
				c.setServersOfAllPools(servers[:2])
			}
			runConfiguredScript(t, 4, configure, func(c *cluster) {
				var restartedNames sync.Map
				defer c.serveWithErrors(func(request *http.Request) int {
					name, _, _ := strings.Cut(request.RemoteAddr, ":")
					_, isNewReplica := restartedNames.Load(name)
					switch isNewServer := request.Host >= c.servers[2].name; {
					case testCase.isFirstSecret && isNewServer && !isNewReplica:
						panic(http.ErrAbortHandler)
					case !testCase.isFirstSecret && isNewServer != isNewReplica && request.URL.Path != "/health":
						return http.StatusUnauthorized
					default:
						return 0
					}
				})()
				time.Sleep(10 * time.Second)
				c.setServersOfAllPools(servers[2:])
				for _, r := range c.replicas {
					r.stopInOrder()
					restartedNames.Store(r.Name, true)
					r.startProcess()
					c.requireNoError(waitUntilSuccess(c.checkReady))
					c.expectAcceptedRequestsComplete()
					c.requireNoError(c.checkReady()) // An unready replica would block a rollout.
				}
			})
		})
	}
}

// Only the cell's host lists the server, which rejects the key of every replica. So no other leader could do better.
func TestKeyRejectionsOfUnlistedServerEndByMaxWait(t *testing.T) {
	var servers []config.Server
	runConfiguredScript(t, 2, func(c *cluster) {
		c.ShardCount, c.SlotCount = 3, 8
		c.config = c.buildConfig()
		servers = c.config.Pools[0].Servers
		c.setServersOfAllPools(servers[:1])
	}, func(c *cluster) {
		time.Sleep(10 * time.Second)
		host := c.findTarget(cellHost, newRandom(1))
		c.setServersOfAllPools(servers[1:])
		for _, r := range c.listFollowers(host) {
			r.stopInOrder()
			r.startProcess()
			c.requireNoError(waitUntilSuccess(c.checkReady))
		}
		time.Sleep(15 * time.Second)
		defer c.serveWithErrors(func(request *http.Request) int {
			if request.URL.Path == chatPath {
				return http.StatusUnauthorized
			}
			return 0
		})()
		var calls sync.WaitGroup
		for index := range 6 {
			calls.Go(func() {
				call := c.replicas[0].buildShortRequest()
				call.idempotencyKey = fmt.Sprint(index)
				if reply, err := c.sendCall(call, scheduler.DefaultMaxWait+time.Second); c.checkNoError(err) {
					testutil.ExpectEqual(t, "the error names the key: "+string(reply.body), true,
						strings.Contains(string(reply.body), "upstream_authentication_failed"))
				}
			})
		}
		calls.Wait()
	})
}
