package simulation

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/proxy"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

const proxyAddress = clientHost + ":8080"

var measuresProxy = flag.Bool("measure-proxy", false, "run TestMeasureProxyRouting")

// startProxy runs a proxy on the clients' host. It is given only the first replica.
func (c *cluster) startProxy() { c.startProxyFor(c.replicas[0]) }

func (c *cluster) startProxyFor(entries ...*replica) {
	var options proxy.Options
	for _, entry := range entries {
		options.URLs = append(options.URLs, "http://"+entry.Listen)
	}
	options.Dial, options.Logger = c.network.NewDialer(clientHost), c.logger.With("host", "proxy")
	options.RequiresAPIKeys = true
	started, err := proxy.New(options)
	c.requireNoError(err)
	listener, err := c.network.Listen(proxyAddress)
	c.requireNoError(err)
	c.processes.Go(func() { c.checkNoError(started.Serve(c.ctx, listener)) })
	c.requireStatus(httpCall{address: proxyAddress, path: "/v1/models"}, http.StatusOK) // It brings the directory.
	time.Sleep(2 * time.Second)
}

func buildProxiedCall(api clientAPI, prompt string, reply simtext.Reply, isStream bool) httpCall {
	body := fmt.Sprintf(`{"model":"sim","stream":%t,%s,`+api.bodyFormat+`}`, isStream, reply.AppendField(nil), prompt)
	return httpCall{method: http.MethodPost, address: proxyAddress, path: api.path, body: body}
}

// readResponse returns the body without pings, and the longest time between two of its other fragments.
func (c *cluster) readResponse(call httpCall) (requestID, body string, longestStall time.Duration) {
	response, err := c.openCall(c.ctx, call)
	if !c.checkNoError(err) {
		return "", "", 0
	}
	defer response.Body.Close()
	testutil.ExpectEqual(c.t, "status of "+call.path, http.StatusOK, response.StatusCode)
	for buffer, lastTime := make([]byte, 64<<10), time.Now(); err == nil; {
		var byteCount int
		byteCount, err = response.Body.Read(buffer)
		if fragment := strings.ReplaceAll(string(buffer[:byteCount]), ": ping\n", ""); fragment != "" {
			body, longestStall, lastTime = body+fragment, max(longestStall, time.Since(lastTime)), time.Now()
		}
	}
	testutil.ExpectEqual(c.t, "end of the body", io.EOF, err)
	return response.Header.Get("X-Request-Id"), body, longestStall
}

// Two of five replicas fail, one of them the leader and the only one that the proxy was given.
func TestProxyHidesTheLossOfReplicasInEveryAPI(t *testing.T) {
	testCases := []struct {
		name     string
		inject   func(r *replica)
		maxStall time.Duration
	}{
		{"kill", func(r *replica) { r.killProcess(newRandom(1)) }, 700 * time.Millisecond},
		{"silence", func(r *replica) { r.silenceHost(nil) }, 2 * time.Second},
		{"pause", func(r *replica) { r.process.setPaused(true) }, 2 * time.Second},
		{"cut off from the peers only", func(r *replica) { r.disconnectFromPeers(nil) }, 3 * time.Second},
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
				c.startProxy()
				time.AfterFunc(2*time.Second, func() {
					testCase.inject(c.replicas[0])
					testCase.inject(c.replicas[1])
				})
				longestStall := c.verifyCallsThrough(proxyAddress, c.replicas[2])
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

// verifyCallsThrough starts calls for 4 s, and compares each response with the survivor's replay of that request.
func (c *cluster) verifyCallsThrough(address string, survivor *replica) (longestStall time.Duration) {
	var clients sync.WaitGroup
	var mutex sync.Mutex
	for index := range 40 {
		reply := simtext.Reply{Nonce: uint64(index + 1), TokenCount: 150}
		call := buildProxiedCall(clientAPIs[index%4], fmt.Sprint("prompt ", index), reply, index%5 != 0)
		call.address = address
		clients.Go(func() {
			requestID, body, stall := c.readResponse(call)
			call.address, call.idempotencyKey = survivor.Listen, requestID
			_, replay, _ := c.readResponse(call)
			testutil.ExpectEqual(c.t, "response of "+call.path, replay, body)
			status, err := c.fetchBody(httpCall{address: address, path: requestsPath + requestID}, callTimeout)
			c.checkNoError(err)
			c.checkNoError(simtext.VerifyText(reply, gjson.GetBytes(status, "output_text").Str))
			mutex.Lock()
			defer mutex.Unlock()
			longestStall = max(longestStall, stall)
		})
		time.Sleep(100 * time.Millisecond)
	}
	clients.Wait()
	idByNonce := map[uint64]string{}
	for _, record := range c.readAttempts() {
		if id, isKnown := idByNonce[record.Nonce]; isKnown {
			testutil.ExpectEqual(c.t, "request ID of a reply", id, record.RequestID)
		}
		idByNonce[record.Nonce] = record.RequestID
	}
	return longestStall
}

func TestProxyCancelsTheRequestOfAClientThatLeft(t *testing.T) {
	const streamNonce, unstreamedNonce = 1, 2
	runConfiguredScript(t, 4, func(*cluster) {}, func(c *cluster) {
		c.startProxy()
		for index := range 8 {
			ctx, cancel := context.WithTimeout(c.ctx, time.Second)
			reply := simtext.Reply{Nonce: []uint64{streamNonce, unstreamedNonce}[index%2], TokenCount: 400}
			call := buildProxiedCall(clientAPIs[index/2], "a", reply, reply.Nonce == streamNonce)
			if response, err := c.openCall(ctx, call); err == nil {
				_, _ = io.Copy(io.Discard, response.Body)
				_ = response.Body.Close()
			}
			cancel()
		}
		time.Sleep(500 * time.Millisecond)
		unstreamedCount := 0
		for _, record := range c.readAttempts() {
			if record.Nonce == unstreamedNonce {
				unstreamedCount++
				c.expectState(record.RequestID, `["failed",1,"cancelled"]`)
			}
		}
		testutil.ExpectEqual(c.t, "start and end records of unstreamed requests", 2*4, unstreamedCount)
		time.Sleep(1500 * time.Millisecond) // The last stream has then had no reader for 3 s.
		records := c.readAttempts()
		testutil.ExpectEqual(c.t, "start and end records", 2*8, len(records))
		time.Sleep(c.config.Streams.AbandonAfter)
		for _, record := range records {
			c.expectState(record.RequestID, `["failed",1,"cancelled"]`)
		}
	})
}

// Only one of two clients returns, through a front end. The shard changes its leader after both have left.
func TestStreamBehindProxyResumesAfterPageReload(t *testing.T) {
	runConfiguredScript(t, 2, func(*cluster) {}, func(c *cluster) {
		c.startProxy()
		c.startFrontends(1)
		reply := simtext.Reply{Nonce: 1, TokenCount: 400}
		reloaded := c.requireStatus(buildProxiedCall(clientAPIs[0], "a", reply, true), http.StatusOK).requestID
		closed := c.requireStatus(buildProxiedCall(clientAPIs[0], "b", reply, true), http.StatusOK).requestID
		time.Sleep(5 * time.Second)
		c.findLeader().killProcess(newRandom(1))()
		c.requireNoError(waitUntilSuccess(c.checkReady))

		resumption := httpCall{address: c.frontends[0].entry.Listen, path: requestsPath + reloaded + "/stream"}
		_, body, _ := c.readResponse(resumption)
		testutil.ExpectEqual(t, "the resumed stream is complete", true, strings.HasSuffix(body, "data: [DONE]\n\n"))
		resumption.lastEventID = fmt.Sprint(strings.Count(body, "\n\n"))
		for _, resumption.address = range []string{resumption.address, proxyAddress} {
			c.requireStatus(resumption, http.StatusNoContent)
		}
		time.Sleep(c.config.Streams.AbandonAfter)
		status := c.requireStatus(httpCall{address: proxyAddress, path: requestsPath + closed}, http.StatusOK).body
		testutil.ExpectEqual(t, "error of the other request", "cancelled", gjson.GetBytes(status, "error.code").Str)
	})
}

func TestDirectoryNeedsAnAPIKey(t *testing.T) {
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		for _, path := range []string{"/v1/models", "/readyz"} {
			for _, key := range []string{"", "invalid", apiKey} {
				call, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "http://"+c.replicas[0].Listen+path, nil)
				c.requireNoError(err)
				call.Header = http.Header{"Lengthwise-Proxy": {"none"}, "X-Api-Key": {key}}
				response, err := c.client.Do(call)
				c.requireNoError(err)
				c.requireNoError(response.Body.Close())
				testutil.ExpectEqual(c.t, fmt.Sprintf("%s with key %q has the directory", path, key),
					key == apiKey && path == "/v1/models", response.Header.Get("Lengthwise-Directory") != "")
			}
		}
	})
}

// TestMeasureProxyRouting prints the added wait and the writes toward the clients, with and without a proxy, for
// 20 replicas at a round trip of 4 to 8 ms. A replica's round trip does not grow with its packet rate here.
func TestMeasureProxyRouting(t *testing.T) {
	if !*measuresProxy {
		t.Skip("requires -measure-proxy")
	}
	for name, usesProxy := range map[string]bool{"direct": false, "proxy": true} {
		t.Run(name, func(t *testing.T) {
			runConfiguredScript(t, 64, func(c *cluster) {
				c.Seed, c.SyncLatency = *firstSeed, time.Millisecond
				c.resize(20, *measuredShardCount, 16)
			}, func(c *cluster) { c.measureProxyRouting(usesProxy) })
		})
	}
}

func (c *cluster) measureProxyRouting(usesProxy bool) {
	c.network.SetLatency(2*time.Millisecond, 2*time.Millisecond)
	time.Sleep(10 * time.Second) // The leaders spread.
	load := steadyLoad{requestRate: 300, duration: 6 * time.Second, minTokenCount: 30, maxTokenCount: 70}
	if usesProxy {
		c.startProxy()
		load.proxyURL = "http://" + proxyAddress
	}
	finish := c.startSteadyLoad(load)
	time.Sleep(3 * time.Second)
	countWrites := func() (counts []int) {
		for _, r := range c.replicas {
			localCount := c.network.CountWrites([]string{clientHost}) + c.network.CountWrites([]string{r.Name})
			counts = append(counts, c.network.CountWrites([]string{clientHost, r.Name})-localCount)
		}
		return counts
	}
	initialCounts := countWrites()
	time.Sleep(2 * time.Second)
	totalRate, maxRate := 0, 0
	for index, count := range countWrites() {
		rate := (count - initialCounts[index]) / 2
		totalRate, maxRate = totalRate+rate, max(maxRate, rate)
	}
	c.t.Logf("summary: %d client writes per second, %d at the busiest replica", totalRate, maxRate)
	for _, point := range finish(false).Report.Series {
		wait := point.ShortAddedWait
		c.t.Logf("summary: from %v s, added wait p50 %.1f ms, p99 %.1f ms",
			point.OffsetSeconds, 1e3*wait.P50, 1e3*wait.P99)
	}
}
