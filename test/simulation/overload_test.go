package simulation

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/overload"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

// saturateFunc leaves no room in the gate of a replica.
type saturateFunc func(*replica)

// runGatedScript is runScript with a gate on each replica, whose scheduling delay the script controls.
func runGatedScript(t *testing.T, script func(c *cluster, leader, follower *replica, saturate saturateFunc)) {
	runWithDelays(t, func(c *cluster, leader *replica, delays map[*replica]*atomic.Int64) {
		script(c, leader, c.claimReplica(nil, newRandom(c.Seed)), func(r *replica) {
			for range 1000 { // More than the least limit of 8 cores.
				c.requireNoError(r.gate.Enter(c.ctx, overload.Peer))
			}
			delays[r].Store(int64(time.Second))
			time.Sleep(time.Second)
		})
	})
}

// runWithDelays gives each replica a gate that samples its entry of delays, and sees 8 cores in use.
func runWithDelays(t *testing.T, script func(c *cluster, leader *replica, delays map[*replica]*atomic.Int64)) {
	delays := map[*replica]*atomic.Int64{}
	configure := func(c *cluster) {
		startTime := time.Now()
		c.SlotCount = 4
		c.config = c.buildConfig()
		for _, r := range c.replicas {
			delay := new(atomic.Int64)
			delays[r], r.gate = delay, overload.NewGate(func() time.Duration {
				time.Sleep(5 * time.Millisecond)
				return time.Duration(delay.Load())
			}, func() time.Duration { return 8 * time.Since(startTime) })
			c.processes.Go(func() { r.gate.Run(c.ctx) })
		}
	}
	runConfiguredScript(t, 4, configure, func(c *cluster) {
		random := newRandom(c.Seed)
		script(c, c.claimReplica(c.findTarget(shardLeader, random), random), delays)
	})
}

func (c *cluster) expectRefusal(call httpCall, expectedText string) {
	c.t.Helper()
	message := gjson.GetBytes(c.requireStatus(call, http.StatusTooManyRequests).body, "error.message").Str
	if !strings.Contains(message, expectedText) {
		c.t.Errorf("message of the refusal: expected %q in it, actual %q", expectedText, message)
	}
}

func (c *cluster) expectMetric(r *replica, expectedLine string) {
	c.t.Helper()
	call, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "http://"+r.Admin+"/metrics", nil)
	c.requireNoError(err)
	call.Header.Set("Authorization", "Bearer "+clusterSecret)
	response, err := c.client.Do(call)
	c.requireNoError(err)
	defer response.Body.Close()
	var metrics strings.Builder
	c.requireNoError(response.Write(&metrics))
	testutil.ExpectEqual(c.t, "presence of "+expectedLine, true, strings.Contains(metrics.String(), expectedLine))
}

func buildKeyedRequest(r *replica, key string) httpCall {
	call := r.buildShortRequest()
	call.idempotencyKey = key
	return call
}

func TestSaturatedReplicaRefusesOnlyNewRequests(t *testing.T) {
	for _, isLeaderSaturated := range []bool{false, true} {
		runGatedScript(t, func(c *cluster, leader, follower *replica, saturate saturateFunc) {
			stored := buildKeyedRequest(follower, "stored")
			id := c.requireStatus(stored, http.StatusOK).requestID
			saturated, expectedText := follower, "this gateway replica's CPU"
			if isLeaderSaturated {
				saturated, expectedText = leader, "CPU of the gateway replica that would run it"
			}
			saturate(saturated)
			c.expectRefusal(follower.buildShortRequest(), expectedText)
			c.expectRefusal(buildKeyedRequest(follower, "new"), expectedText)
			testutil.ExpectEqual(t, "ID of the retry", id, c.requireStatus(stored, http.StatusOK).requestID)
			stored.idempotencyKey = id
			c.requireStatus(stored, http.StatusOK)
			read := httpCall{method: http.MethodGet, address: follower.Listen, path: requestsPath + id}
			c.requireStatus(read, http.StatusOK)
			c.expectMetric(follower, `lengthwise_refusals_total{cause="cpu",model="sim"} 2`)
		})
	}
}

func TestStreamsThatOverloadMajorityRefuseNewRequests(t *testing.T) {
	const readerCount = 600
	runWithDelays(t, func(c *cluster, leader *replica, delays map[*replica]*atomic.Int64) {
		stored := buildKeyedRequest(leader, "stored")
		c.requireStatus(stored, http.StatusOK)
		path := requestsPath + c.startBackgroundReply(leader, "Hi", 3000)
		overloadWithStreams := func(r *replica) {
			for range readerCount {
				c.clients.Go(func() {
					response, err := c.openCall(c.ctx, httpCall{address: r.Listen, path: path + "/stream"})
					if err == nil {
						_, err = io.Copy(io.Discard, response.Body)
						response.Body.Close()
					}
					c.checkNoError(err)
				})
			}
			delays[r].Store(int64(time.Second))
			time.Sleep(5 * time.Second)
		}
		followers := c.listFollowers(leader)
		overloadWithStreams(followers[0])
		c.expectRefusal(followers[0].buildShortRequest(), "CPU")
		c.requireStatus(leader.buildShortRequest(), http.StatusOK)
		overloadWithStreams(followers[1])
		c.expectRefusal(leader.buildShortRequest(), "CPU")
		c.requireStatus(stored, http.StatusOK)

		c.requireStatus(httpCall{method: http.MethodPost, address: leader.Listen, path: path + "/cancel"}, http.StatusOK)
		c.clients.Wait()
		time.Sleep(2 * time.Second)
		for _, r := range c.replicas { // The delay remains, but few streams cannot be its cause.
			c.requireStatus(r.buildShortRequest(), http.StatusOK)
		}
	})
}

func TestSaturatedDeposedLeaderDoesNotRefuseStoredKey(t *testing.T) {
	runGatedScript(t, func(c *cluster, leader, follower *replica, saturate saturateFunc) {
		saturate(leader)
		c.expectRefusal(leader.buildShortRequest(), "CPU") // The queue now stands, so the next refusal is due at once.
		leader.disconnectFromPeers(nil)
		c.requireStatus(buildKeyedRequest(leader, "key"), http.StatusServiceUnavailable)
	})
}

func TestSaturatedReplicaDoesNotRefusePendingKey(t *testing.T) {
	runGatedScript(t, func(c *cluster, leader, follower *replica, saturate saturateFunc) {
		saturate(follower)
		c.expectRefusal(follower.buildShortRequest(), "CPU")
		for _, r := range c.replicas {
			r.process.disk.syncLatency.Store(int64(400 * time.Millisecond))
		}
		first := buildKeyedRequest(leader, "key")
		second := first
		second.address = follower.Listen
		c.clients.Go(func() {
			_, err := c.fetchBody(first, callTimeout)
			c.checkNoError(err)
		})
		time.Sleep(20 * time.Millisecond)
		c.requireStatus(second, http.StatusOK)
		c.clients.Wait()
	})
}

func TestLiveBytesBudgetRefusesOnlyNewLargeRequests(t *testing.T) {
	configure := func(c *cluster) {
		c.SlotCount = 4
		c.config = c.buildConfig()
		c.config.Limits.MaxLiveBytes = 1 << 20
	}
	runConfiguredScript(t, 4, configure, func(c *cluster) {
		buildLargeRequest := func(nonce uint64) httpCall {
			reply := simtext.Reply{Nonce: nonce, TokenCount: 200}
			return httpCall{
				method: http.MethodPost, address: c.replicas[nonce%3].Listen, path: chatPath,
				idempotencyKey: fmt.Sprint(nonce),
				body: fmt.Sprintf(
					`{"model":"sim","stream":true,"user":"%s","messages":[{"role":"user","content":"a"}],%s}`,
					strings.Repeat("a", 300_000), reply.AppendField(nil)),
			}
		}
		c.requireStatus(buildLargeRequest(1), http.StatusOK)
		c.requireStatus(buildLargeRequest(2), http.StatusOK)
		c.expectRefusal(buildLargeRequest(3), "limits.max_live_bytes")
		c.requireStatus(buildLargeRequest(1), http.StatusOK)
		c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusOK)
		time.Sleep(10 * time.Second)
		c.requireStatus(buildLargeRequest(3), http.StatusOK)
	})
}

func TestReplicaReadinessIgnoresServers(t *testing.T) {
	runScript(t, func(c *cluster, _, follower *replica) {
		for _, s := range c.servers {
			s.killProcess()
		}
		time.Sleep(20 * time.Second)
		probe := httpCall{method: http.MethodGet, address: follower.Listen, path: "/readyz"}
		c.requireStatus(probe, http.StatusServiceUnavailable)
		probe.path = "/readyz/replica"
		c.requireStatus(probe, http.StatusOK)
		follower.disconnectFromPeers(nil)
		time.Sleep(3 * time.Second)
		c.requireStatus(probe, http.StatusServiceUnavailable)
	})
}
