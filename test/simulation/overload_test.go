package simulation

import (
	"fmt"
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
	delays := map[*replica]*atomic.Int64{}
	configure := func(c *cluster) {
		c.SlotCount = 4
		c.config = c.buildConfig()
		for _, r := range c.replicas {
			delay := new(atomic.Int64)
			delays[r], r.gate = delay, overload.NewGate(func() time.Duration {
				time.Sleep(5 * time.Millisecond)
				return time.Duration(delay.Load())
			})
			c.processes.Go(func() { r.gate.Run(c.ctx) })
		}
	}
	runConfiguredScript(t, 4, configure, func(c *cluster) {
		random := newRandom(c.Seed)
		leader := c.claimReplica(c.findTarget(shardLeader, random), random)
		script(c, leader, c.claimReplica(nil, random), func(r *replica) {
			for range 100 {
				c.requireNoError(r.gate.Enter(c.ctx, overload.Peer))
			}
			delays[r].Store(int64(time.Second))
			time.Sleep(time.Second)
		})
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
