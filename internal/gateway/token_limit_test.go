package gateway

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

// limitedEngine is a simulated SGLang with a token limit that no response shows.
type limitedEngine struct {
	*replicaFixture
	measurementCount atomic.Int64
}

func (engine *limitedEngine) startProcess(tokenLimit int64) (kill func()) {
	simulated, err := simserver.New(newEngineOptions(engine.t, "sglang"))
	testutil.RequireNoError(engine.t, err)
	listener, err := engine.network.Listen("engine:8000")
	testutil.RequireNoError(engine.t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
		body, _ := io.ReadAll(call.Body)
		if gjson.GetBytes(body, "ignore_eos").Bool() {
			engine.measurementCount.Add(1)
		}
		if requested := gjson.GetBytes(body, "max_tokens"); len(body) > 0 && (!requested.Exists() || requested.Int() > tokenLimit) {
			body = fmt.Appendf(nil, `{"max_completion_tokens":%d,%s`, tokenLimit, body[1:])
		}
		call.Body = io.NopCloser(bytes.NewReader(body))
		simulated.ServeHTTP(writer, call)
	})}
	go func() { _ = server.Serve(listener) }()
	kill = func() { _, _ = server.Close(), simulated.Close() }
	engine.t.Cleanup(kill)
	return kill
}

// expectPreemptedReply compares the result of a preempted reply of tokenCount tokens, and its measurements.
func (engine *limitedEngine) expectPreemptedReply(tokenCount int, expected string) {
	engine.t.Helper()
	const url = "http://localhost:1/v1/chat/completions"
	const format = `{"model":"sim","messages":[{"role":"user","content":"Hi"}],"sim_reply":{"nonce":1,"tokens":%d}}`
	responses := make(chan string)
	go func() {
		_, response := engine.sendCall(url, fmt.Sprintf(format, tokenCount), "")
		responses <- response
	}()
	time.Sleep(12 * time.Second)
	engine.sendCall(url, fmt.Sprintf(format, 5), "")
	result := gjson.Get(<-responses, "[error.code,choices.0.finish_reason,usage.completion_tokens]").Raw
	actual := fmt.Sprint(strings.ReplaceAll(result, `"`, ""), " measurements=", engine.measurementCount.Swap(0))
	testutil.ExpectEqual(engine.t, fmt.Sprint("reply of ", tokenCount, " tokens"), expected, actual)
	time.Sleep(time.Second)
}

func TestHiddenTokenLimitIsLearnedForEachProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := &limitedEngine{replicaFixture: newReplicaFixture(t)}
		kill := engine.startProcess(100_000)
		engine.startReplica(`pools: [{model: sim, slots: 1, servers: ["http://engine:8000"]}]`)
		engine.expectPreemptedReply(600, "[stop,600] measurements=1")
		engine.expectPreemptedReply(700, "[stop,700] measurements=0")
		kill()
		time.Sleep(5 * time.Second)
		engine.startProcess(650)
		time.Sleep(10 * time.Second)
		engine.expectPreemptedReply(700, "[server_lost] measurements=1")
		engine.expectPreemptedReply(700, "[length,650] measurements=0")
	})
}

func TestDeclaredTokenLimitNeedsNoMeasurement(t *testing.T) {
	for declared, testCase := range map[string]struct {
		tokenLimit int64
		expected   string
	}{"none": {100_000, "[stop,700] measurements=0"}, "650": {650, "[length,650] measurements=0"}} {
		synctest.Test(t, func(t *testing.T) {
			engine := &limitedEngine{replicaFixture: newReplicaFixture(t)}
			engine.startProcess(testCase.tokenLimit)
			engine.startReplica(fmt.Sprintf(
				`pools: [{model: sim, slots: 1, server_token_limit: %s, servers: ["http://engine:8000"]}]`, declared))
			engine.expectPreemptedReply(700, testCase.expected)
		})
	}
}
