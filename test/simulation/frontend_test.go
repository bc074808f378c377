package simulation

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/config"
	"lengthwise/internal/frontend"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

// runFrontendScript is runScript with two front ends.
func runFrontendScript(t *testing.T, script func(c *cluster, leader *replica, first, second *frontendHost)) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		c.startFrontends(2)
		script(c, leader, c.frontends[0], c.frontends[1])
	})
}

// The clients send no key and never retry. Two of five replicas fail, one of them the leader.
func TestFrontendHidesTheLossOfReplicasInEveryAPI(t *testing.T) {
	testCases := []struct {
		name     string
		inject   func(r *replica)
		maxStall time.Duration
	}{
		{"kill", func(r *replica) { r.killProcess(newRandom(1)) }, 700 * time.Millisecond},
		{"pause", func(r *replica) { r.process.setPaused(true) }, 2 * time.Second},
		{"cut off from the peers only", func(r *replica) { r.disconnectFromPeers(nil) }, 3 * time.Second},
		{"cut off from the front end only", func(r *replica) { r.disconnectFrom("frontend0") }, 2 * time.Second},
		{"shutdown", func(r *replica) { r.process.terminate() }, 700 * time.Millisecond},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runConfiguredScript(t, 4, func(c *cluster) {
				c.addSidecars(4)
				c.resize(5, 1, 16)
			}, func(c *cluster) {
				time.Sleep(5 * time.Second)
				c.useEntryReplica(c.findLeader())
				c.startFrontends(1)
				time.AfterFunc(2*time.Second, func() {
					testCase.inject(c.replicas[0])
					testCase.inject(c.replicas[1])
				})
				longestStall := c.verifyCallsThrough(c.frontends[0].entry.Listen, c.replicas[2])
				c.t.Logf("summary: longest stall %s", longestStall)
				testutil.ExpectInRange(c.t, "longest stall", 0, testCase.maxStall, longestStall)
				if testCase.name == "pause" {
					c.replicas[0].process.setPaused(false)
					c.replicas[1].process.setPaused(false)
				}
			})
		})
	}
}

func TestProxyHidesTheLossOfFrontend(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		runConfiguredScript(t, 4, func(c *cluster) { c.resize(3, 1, 16) }, func(c *cluster) {
			c.startFrontends(2)
			c.startProxyFor(c.frontends[0].entry, c.frontends[1].entry)
			time.AfterFunc(2*time.Second, func() {
				if isPaused {
					time.AfterFunc(10*time.Second, c.frontends[0].pauseProcess(nil))
				} else {
					c.frontends[0].killProcess(nil)
				}
			})
			testutil.ExpectInRange(t, "longest stall", 0, 2*time.Second, c.verifyCallsThrough(proxyAddress, c.replicas[0]))
			time.Sleep(10 * time.Second)
		})
	}
}

func TestFrontendDrainsItsStreams(t *testing.T) {
	runFrontendScript(t, func(c *cluster, _ *replica, first, _ *frontendHost) {
		call := buildProxiedCall(clientAPIs[0], "a", simtext.Reply{Nonce: 1, TokenCount: 400}, true)
		call.address = first.entry.Listen
		time.AfterFunc(time.Second, func() {
			first.terminate()
			time.Sleep(time.Second)
			testutil.ExpectErrorContains(c.t, first.entry.checkReady(), "shutting down")
		})
		_, body, _ := c.readResponse(call)
		testutil.ExpectEqual(c.t, "the stream is complete", true, strings.Contains(body, "data: [DONE]"))
		endTime := time.Now()
		<-first.exited
		testutil.ExpectInRange(c.t, "time from the last reply to the exit", 0, time.Second, time.Since(endTime))
	})
}

func TestFrontendFollowsKeysAndAliases(t *testing.T) {
	runFrontendScript(t, func(c *cluster, leader *replica, first, _ *frontendHost) {
		listModels := func() string {
			call, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "http://"+first.entry.Listen+"/v1/models", nil)
			c.requireNoError(err)
			call.Header.Set("X-Api-Key", apiKey+"-2")
			response, err := c.client.Do(call)
			c.requireNoError(err)
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			return fmt.Sprint(response.StatusCode, " ", gjson.GetBytes(body, "data.#.id").Raw)
		}
		reload := func(hasSecondCaller bool) {
			for _, r := range c.replicas {
				r.hasSecondCaller.Store(hasSecondCaller)
			}
			c.requireStatus(httpCall{method: http.MethodPost, address: leader.Admin, path: "/admin/v1/reload"}, http.StatusOK)
			time.Sleep(1100 * time.Millisecond)
		}
		testutil.ExpectEqual(c.t, "answer before the key exists", "401 ", listModels())
		changed := *c.config
		changed.Aliases = []config.Alias{{Name: "other", Targets: []config.AliasTarget{{Model: "sim", Weight: 1}}}}
		c.config = &changed
		reload(true)
		testutil.ExpectEqual(c.t, "answer with the key", `200 ["sim","other"]`, listModels())
		reload(false)
		testutil.ExpectEqual(c.t, "answer after its removal", "401 ", listModels())
	})
}

func TestFrontendWithAnotherSecretExits(t *testing.T) {
	runFrontendScript(t, func(c *cluster, _ *replica, first, _ *frontendHost) {
		// The replicas have a secret for front ends, so theirs is none.
		for _, secret := range []string{"", clusterSecret} {
			options := first.buildOptions()
			options.AdminAddress, options.ListenAddress = "", "127.0.0.1:1"
			options.Getenv = func(name string) string { return map[string]string{config.ClusterSecretVariable: secret}[name] }
			ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
			testutil.ExpectErrorContains(c.t, frontend.Run(ctx, options), "expected the same LENGTHWISE_FRONTEND_SECRET")
			cancel()
		}
	})
}

// The second front end misses the rotation.
func TestFrontendSecretRotatesDuringStream(t *testing.T) {
	runFrontendScript(t, func(c *cluster, leader *replica, first, second *frontendHost) {
		const newSecret = "rotated-frontend-secret"
		call := buildProxiedCall(clientAPIs[0], "a", simtext.Reply{Nonce: 1, TokenCount: 2000}, true)
		call.address = first.entry.Listen
		c.clients.Go(func() {
			_, body, longestStall := c.readResponse(call)
			testutil.ExpectEqual(c.t, "the stream is complete", true, strings.Contains(body, "data: [DONE]"))
			testutil.ExpectInRange(c.t, "longest stall", 0, time.Second, longestStall)
		})
		for _, pair := range []config.SecretPair{
			{Primary: frontendSecret, Secondary: newSecret}, {Primary: newSecret, Secondary: frontendSecret}, {Primary: newSecret},
		} {
			c.frontendSecrets.Store(&pair)
			c.requireStatus(httpCall{method: http.MethodPost, address: leader.Admin, path: "/admin/v1/reload"}, http.StatusOK)
			first.reloadSignals <- syscall.SIGHUP
			time.Sleep(15 * time.Second)
		}
		c.clients.Wait()
		c.requireNoError(first.entry.checkReady())
		testutil.ExpectErrorContains(c.t, second.entry.checkReady(), "no connected replica")
	})
}

func TestStatusIncludesTheCallsOfFrontends(t *testing.T) {
	runFrontendScript(t, func(c *cluster, leader *replica, first, _ *frontendHost) {
		id := c.requireStatus(first.entry.buildShortRequest(), http.StatusOK).requestID
		time.Sleep(3 * time.Second)
		status := c.requireStatus(httpCall{address: leader.Admin, path: "/admin/v1/status"}, http.StatusOK).body
		testutil.ExpectEqual(c.t, "first tokens by front end", "[1,0]", gjson.GetBytes(status, "frontends.#.first_token.count").Raw)
		testutil.ExpectEqual(c.t, "first tokens of the pool", 1, gjson.GetBytes(status, "pools.0.last_10s.classes.0.first_token.count").Int())
		timeline := c.requireStatus(httpCall{address: leader.Admin, path: "/admin/v1/requests/" + id}, http.StatusOK).body
		testutil.ExpectEqual(c.t, "predicted tokens, which need the request's limit", 8, gjson.GetBytes(timeline, "predicted_token_count.p50").Int())
		metrics, err := c.fetchBody(httpCall{address: first.entry.Name + adminPort, path: "/metrics"}, callTimeout)
		c.requireNoError(err)
		testutil.ExpectEqual(c.t, "metrics", true, strings.Contains(string(metrics), "lengthwise_frontend_replicas_connected 3"))
	})
}

func TestRemoteReaderKeepsItsRequestRunningUntilItLeaves(t *testing.T) {
	runFrontendScript(t, func(c *cluster, _ *replica, first, _ *frontendHost) {
		call := buildProxiedCall(clientAPIs[0], "a", simtext.Reply{Nonce: 1, TokenCount: 2000}, true)
		call.address = first.entry.Listen
		response, err := c.openCall(c.ctx, call)
		c.requireNoError(err)
		c.clients.Go(func() { _, _ = io.Copy(io.Discard, response.Body) })
		time.Sleep(10 * time.Second)
		testutil.ExpectEqual(c.t, "running attempts while the client reads", 1, c.countRunningAttempts())
		c.requireNoError(response.Body.Close())
		time.Sleep(3 * time.Second)
		testutil.ExpectEqual(c.t, "running attempts 3 s after it has left", 0, c.countRunningAttempts())
	})
}

func TestKeylessRetryAttachesThroughFrontends(t *testing.T) {
	runFrontendScript(t, func(c *cluster, leader *replica, first, second *frontendHost) {
		for _, entries := range [][2]*replica{{first.entry, second.entry}, {first.entry, leader}, {leader, first.entry}} {
			entries[0].sendAsSDK(0, time.Second)
			time.Sleep(sdkBackoff)
			retryTime := time.Now()
			c.expectCreation("retry", entries[1].sendAsSDK(1, callTimeout), retryTime, true)
			c.expectCreation("retry after the delivery", entries[0].sendAsSDK(1, callTimeout), retryTime, false)
		}
	})
}

func TestKeylessRetryAttachesToRequestOfCrashedFrontend(t *testing.T) {
	runFrontendScript(t, func(c *cluster, _ *replica, first, second *frontendHost) {
		time.AfterFunc(time.Second, func() { first.killProcess(nil) })
		first.entry.sendAsSDK(0, callTimeout)
		time.Sleep(sdkBackoff)
		retryTime := time.Now()
		c.expectCreation("retry", second.entry.sendAsSDK(1, callTimeout), retryTime, true)
	})
}

// A call on a front end outlives the replica that knew of it.
func TestKeylessRetryLeavesCallOfFrontendAloneAfterCrash(t *testing.T) {
	runFrontendScript(t, func(c *cluster, leader *replica, first, second *frontendHost) {
		startTime := time.Now()
		c.clients.Go(func() { c.expectCreation("waiting call", first.entry.sendAsSDK(0, callTimeout), startTime, false) })
		time.Sleep(200 * time.Millisecond)
		leader.killProcess(newRandom(1))
		time.Sleep(sdkBackoff)
		retryTime := time.Now()
		c.expectCreation("retry of another call", second.entry.sendAsSDK(1, callTimeout), retryTime, false)
		c.clients.Wait()
	})
}

// The front end of a waiting call returns before the claim, before the result, or after the retry has received it.
func TestKeylessCallsShareNoRequestOfSilentFrontend(t *testing.T) {
	for _, silence := range []time.Duration{1010 * time.Millisecond, 1200 * time.Millisecond, 3500 * time.Millisecond} {
		runFrontendScript(t, func(c *cluster, _ *replica, first, second *frontendHost) {
			var calls sync.WaitGroup
			var firstID, secondID string
			calls.Go(func() { firstID = first.entry.sendAsSDK(0, time.Minute) })
			time.Sleep(100 * time.Millisecond)
			repair := first.entry.disconnectFromPeers(nil)
			time.Sleep(time.Second)
			calls.Go(func() { secondID = second.entry.sendAsSDK(1, time.Minute) })
			time.Sleep(silence - time.Second)
			repair()
			if calls.Wait(); firstID == "" {
				firstID = first.entry.sendAsSDK(1, time.Minute)
			}
			if firstID == "" || secondID == "" || firstID == secondID {
				c.t.Errorf("silence=%s: expected two results with distinct IDs, actual %q and %q", silence, firstID, secondID)
			}
		})
	}
}
