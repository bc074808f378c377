package simulation

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
)

const (
	embeddingSlotCount = 2
	embeddingDuration  = 200 * time.Millisecond
)

// embeddingServer lists no model. Its result repeats the input, and names the server.
type embeddingServer struct {
	name  string
	model atomic.Value
	// errorStatus, unless it is 0, answers every embedding request.
	errorStatus atomic.Int32

	mutex                         sync.Mutex
	runningCount, maxRunningCount int
}

func (s *embeddingServer) addRunning(delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount += delta
	s.maxRunningCount = max(s.maxRunningCount, s.runningCount)
}

func (s *embeddingServer) ServeHTTP(writer http.ResponseWriter, call *http.Request) {
	body, _ := io.ReadAll(call.Body)
	input, status := gjson.GetBytes(body, "input"), int(s.errorStatus.Load())
	switch {
	case call.URL.Path == "/health":
	case call.URL.Path != "/v1/embeddings":
		writer.WriteHeader(http.StatusNotFound)
	case status != 0:
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, `{"error":{"message":"mock failure"}}`)
	case input.Str == "too long": // This is llama.cpp's answer.
		writer.WriteHeader(http.StatusInternalServerError)
		_, _ = io.WriteString(writer, `{"error":{"code":500,"message":"input (6000 tokens) is too large to process."}}`)
	default:
		s.addRunning(1)
		timing.Sleep(call.Context(), embeddingDuration)
		s.addRunning(-1)
		_, _ = fmt.Fprintf(writer, `{"model":%q,"server":%q,"data":%s,"usage":{"prompt_tokens":7}}`, s.model.Load(), s.name, input.Raw)
	}
}

func runEmbeddingScript(t *testing.T, script func(c *cluster, servers []*embeddingServer)) {
	servers := []*embeddingServer{{name: "embedder0"}, {name: "embedder1"}}
	runConfiguredScript(t, 1, func(c *cluster) {
		pool := c.config.Pools[0]
		pool.Model, pool.Type, pool.Engine, pool.Continuation, pool.Servers = "embed", "embedding", "generic", "none", nil
		for _, s := range servers {
			s.model.Store("vectors-1")
			pool.Servers = append(pool.Servers, config.Server{URL: "http://" + s.name + ":8000", Slots: embeddingSlotCount})
			listener, err := c.network.Listen(s.name + ":8000")
			c.requireNoError(err)
			server := &http.Server{Handler: s}
			c.processes.Go(func() { _ = server.Serve(listener) }) // It fails at Close.
			c.processes.Go(func() { <-c.ctx.Done(); _ = server.Close() })
		}
		c.config.Pools = append(c.config.Pools, pool)
	}, func(c *cluster) {
		time.Sleep(time.Second)
		script(c, servers)
	})
}

func (r *replica) buildEmbeddingCall(input string) httpCall {
	return httpCall{method: http.MethodPost, address: r.Listen, path: "/v1/embeddings", body: `{"model":"embed","input":` + input + `}`}
}

// expectEmbeddings sends callCount calls at once, and returns the number that each server has answered.
func (c *cluster) expectEmbeddings(entries []*replica, callCount int) map[string]int {
	answers := make([]string, callCount)
	for index := range answers {
		c.clients.Go(func() {
			input := fmt.Sprintf(`["a","b","%d"]`, index)
			if index%2 == 0 {
				input = fmt.Sprintf(`"%d"`, index)
			}
			body := c.readTimedReply(entries[index%len(entries)].buildEmbeddingCall(input)).body
			testutil.ExpectEqual(c.t, "data in "+string(body), input, gjson.GetBytes(body, "data").Raw)
			answers[index] = gjson.GetBytes(body, "server").Str
		})
	}
	c.clients.Wait()
	counts := map[string]int{}
	for _, name := range answers {
		counts[name]++
	}
	return counts
}

func TestEmbeddingCallsShareTheSlots(t *testing.T) {
	runEmbeddingScript(t, func(c *cluster, servers []*embeddingServer) {
		c.startFrontends(1)
		entries, startTime := append([]*replica{c.frontends[0].entry}, c.replicas...), time.Now()
		c.expectEmbeddings(entries, 40)
		minDuration := 40 * embeddingDuration / (2 * embeddingSlotCount)
		testutil.ExpectInRange(t, "duration", minDuration, minDuration*5/4, time.Since(startTime))
		for _, s := range servers {
			s.mutex.Lock()
			testutil.ExpectEqual(t, "concurrent calls of "+s.name, embeddingSlotCount, s.maxRunningCount)
			s.mutex.Unlock()
		}
		c.expectMetric(c.findLeader(), `lengthwise_tokens_total{model="embed",type="input"} 280`)

		var refusedCount atomic.Int32
		for range 8 {
			c.clients.Go(func() {
				call := entries[0].buildEmbeddingCall(`"a"`)
				if call.maxWait = 50 * time.Millisecond; c.readTimedReply(call).statusCode == http.StatusTooManyRequests {
					refusedCount.Add(1)
				}
			})
		}
		c.clients.Wait()
		testutil.ExpectEqual(t, "refusals of 8 calls with a short deadline", 4, refusedCount.Load())
	})
}

func TestEmbeddingCallsSurviveFaults(t *testing.T) {
	for name, inject := range map[string]func(*cluster, *embeddingServer){
		"server error":      func(_ *cluster, s *embeddingServer) { s.errorStatus.Store(http.StatusInternalServerError) },
		"server busy":       func(_ *cluster, s *embeddingServer) { s.errorStatus.Store(http.StatusTooManyRequests) },
		"server key":        func(_ *cluster, s *embeddingServer) { s.errorStatus.Store(http.StatusUnauthorized) },
		"server power loss": func(c *cluster, s *embeddingServer) { c.network.SetSilent(s.name, true) },
		"leader crash":      func(c *cluster, _ *embeddingServer) { c.findLeader().killProcess(newRandom(1)) },
		"leader power loss": func(c *cluster, _ *embeddingServer) { c.findLeader().cutPower(newRandom(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			runEmbeddingScript(t, func(c *cluster, servers []*embeddingServer) {
				c.startFrontends(1)
				c.processes.Go(func() {
					time.Sleep(embeddingDuration / 2)
					inject(c, servers[0])
				})
				startTime := time.Now()
				c.expectEmbeddings([]*replica{c.frontends[0].entry}, 12)
				testutil.ExpectInRange(t, "duration", 0, 8*time.Second, time.Since(startTime))
			})
		})
	}
}

func TestEmbeddingPoolReturnsNoVectorsOfAnotherModel(t *testing.T) {
	runEmbeddingScript(t, func(c *cluster, servers []*embeddingServer) {
		c.expectEmbeddings(c.replicas, 4)
		servers[0].model.Store("vectors-2")
		testutil.ExpectEqual(t, "results of the right model", 8, c.expectEmbeddings(c.replicas, 8)[servers[1].name])
	})
}

func TestEmbeddingErrorsNameTheirCause(t *testing.T) {
	runEmbeddingScript(t, func(c *cluster, servers []*embeddingServer) {
		first := c.replicas[0]
		expectError := func(call httpCall, status int, text string) {
			t.Helper()
			reply := c.readTimedReply(call)
			if reply.statusCode != status || !strings.Contains(string(reply.body), text) {
				t.Errorf("%s: expected status %d with %q, actual %d with %s", call.body, status, text, reply.statusCode, reply.body)
			}
		}
		call := first.buildEmbeddingCall(`"a"`)
		call.path = "/v1/rerank"
		expectError(call, http.StatusBadRequest, "use /v1/embeddings")
		call = first.buildChatCall("Hi", "")
		call.path = "/v1/embeddings"
		expectError(call, http.StatusBadRequest, "use /v1/chat/completions")
		call.path, call.body = chatPath, strings.Replace(call.body, `"sim"`, `"embed"`, 1)
		expectError(call, http.StatusBadRequest, "use /v1/embeddings")

		expectError(first.buildEmbeddingCall(`"too long"`), http.StatusBadRequest, "too large to process")
		setStatus := func(status int32) {
			for _, s := range servers {
				s.errorStatus.Store(status)
			}
		}
		setStatus(http.StatusBadRequest)
		expectError(first.buildEmbeddingCall(`[]`), http.StatusBadRequest, "mock failure")
		setStatus(http.StatusInternalServerError)
		reply := c.readTimedReply(first.buildEmbeddingCall(`"a"`))
		testutil.ExpectEqual(t, "a failing pool gives an error", true, reply.statusCode >= http.StatusTooManyRequests)
		setStatus(0)
		time.Sleep(30 * time.Second)
		testutil.ExpectEqual(t, "servers in service again", 2, len(c.expectEmbeddings(c.replicas, 8)))
	})
}

func TestSaturatedLeaderRefusesEmbeddingCalls(t *testing.T) {
	runGatedScript(t, func(c *cluster, _, _ *replica, saturate saturateFunc) {
		pool := c.config.Pools[0]
		pool.Model, pool.Type, pool.Servers = "embed", "embedding", []config.Server{{URL: "http://absent:8000", Slots: 1}}
		c.config.Pools = append(c.config.Pools, pool)
		c.restartReplicas()
		c.startFrontends(1)
		saturate(c.findLeader())
		c.expectRefusal(c.frontends[0].entry.buildEmbeddingCall(`"a"`), "CPU of the gateway replica that would run it")
	})
}
