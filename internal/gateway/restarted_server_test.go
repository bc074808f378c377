package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

// startProcess serves a simulated engine on port 8000 of host, except for the paths in responses. generationCount
// counts the clients' requests.
func (f *replicaFixture) startProcess(
	host, engine string, responses map[string]string, generationCount *atomic.Int64,
) (kill func()) {
	simulated, err := simserver.New(newEngineOptions(f.t, engine))
	testutil.RequireNoError(f.t, err)
	listener, err := f.network.Listen(host + ":8000")
	testutil.RequireNoError(f.t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
		if call.Header.Get("X-Request-Id") != "" {
			generationCount.Add(1)
		}
		if response, exists := responses[call.URL.Path]; exists {
			fmt.Fprint(writer, response)
		} else {
			simulated.ServeHTTP(writer, call)
		}
	})}
	go func() { _ = server.Serve(listener) }()
	kill = func() { _, _ = server.Close(), simulated.Close() }
	f.t.Cleanup(kill)
	return kill
}

// The successor answers under any model name, as SGLang does, and no health check sees an outage.
func TestOtherModelAtReusedAddressGetsNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var expectedCount, otherCount atomic.Int64
		f := newReplicaFixture(t)
		f.startProcess("stable", "sglang", nil, &expectedCount)
		kill := f.startProcess("reused", "sglang", nil, &expectedCount)
		f.startReplica(`pools: [{model: sim, slots: 8, servers: ["http://stable:8000", "http://reused:8000"]}]`)
		const requestCount = 8
		sendRequests := func() {
			statuses := make(chan int)
			for index := range requestCount {
				go func() {
					body := fmt.Sprintf(
						`{"model":"sim","max_tokens":5,"messages":[{"role":"user","content":"%d"}]}`,
						index,
					)
					status, _ := f.sendCall("http://localhost:1/v1/chat/completions", body, "")
					statuses <- status
				}()
			}
			for range requestCount {
				testutil.ExpectEqual(t, "status", http.StatusOK, <-statuses)
			}
		}
		sendRequests()
		kill()
		listing := map[string]string{adapter.ModelsPath: `{"data":[{"id":"another-model","owned_by":"sglang"}]}`}
		f.startProcess("reused", "sglang", listing, &otherCount)
		synctest.Wait()
		sendRequests()
		testutil.ExpectEqual(t, "requests to the other model", 0, otherCount.Load())
		time.Sleep(5 * time.Second)
		if _, status := f.sendCall(
			"http://localhost:3/admin/v1/status",
			"",
			"",
		); !strings.Contains(
			status,
			"another-model",
		) {
			t.Errorf("expected a status that names the other model, actual %s", status)
		}
	})
}

func TestRemovedDefaultPenaltyAllowsPreemption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, generationCount := newReplicaFixture(t), new(atomic.Int64)
		startWithPenalty := func(penalty float64) func() {
			response := fmt.Sprintf(`{"kv_transfer_params":null,"presence_penalty":%g}`, penalty)
			return f.startProcess("engine", "vllm", map[string]string{"/v1/responses": response}, generationCount)
		}
		// A preemption gives the long reply a second generation.
		isPreempted := func() bool {
			generationCount.Store(0)
			const format = `{"model":"sim","stream":true,"messages":[{"role":"user","content":"Hi"}],` +
				`"sim_reply":{"nonce":1,"tokens":%d}}`
			responses := make(chan string)
			go func() {
				_, response := f.sendCall("http://localhost:1/v1/chat/completions", fmt.Sprintf(format, 600), "")
				responses <- response
			}()
			time.Sleep(12 * time.Second)
			f.sendCall("http://localhost:1/v1/chat/completions", fmt.Sprintf(format, 5), "")
			testutil.ExpectEqual(t, "the long reply is complete", true, strings.Contains(<-responses, "[DONE]"))
			return generationCount.Load() > 2
		}
		kill := startWithPenalty(1.5)
		f.startReplica(`pools: [{model: sim, slots: 1, servers: ["http://engine:8000"]}]`)
		testutil.ExpectEqual(t, "is preempted with the penalty", false, isPreempted())
		for _, penalty := range []float64{0, 0.5} {
			kill()
			time.Sleep(5 * time.Second)
			kill = startWithPenalty(penalty)
			time.Sleep(10 * time.Second)
			_, status := f.sendCall("http://localhost:3/admin/v1/status", "", "")
			testutil.ExpectEqual(t, "profiles", 1, gjson.Get(status, "pools.0.profiles.#").Int())
			testutil.ExpectEqual(t, fmt.Sprint("is preempted with a penalty of ", penalty), penalty == 0, isPreempted())
		}
	})
}

// startUnlistedProcess serves streams whose chunks and text name the model, under any requested name.
func (f *replicaFixture) startUnlistedProcess(host, model string) (kill func()) {
	listener, err := f.network.Listen(host + ":8000")
	testutil.RequireNoError(f.t, err)
	router := http.NewServeMux()
	router.HandleFunc("/health", func(http.ResponseWriter, *http.Request) {})
	router.HandleFunc(adapter.ChatPath, func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(time.Second)
		const format = `data: {"choices":[{"delta":{"content":"from %s"},"finish_reason":"stop"}],"model":%[1]q}`
		fmt.Fprintf(writer, format+"\n\ndata: [DONE]\n\n", model)
	})
	server := &http.Server{Handler: router}
	go func() { _ = server.Serve(listener) }()
	kill = func() { _ = server.Close() }
	f.t.Cleanup(kill)
	return kill
}

func TestOtherModelWithoutListOfModelsGivesNoReply(t *testing.T) {
	for _, continuation := range []string{"prefill", "auto"} {
		for _, servedModel := range []string{"sim", "model.gguf"} {
			for _, outage := range []time.Duration{0, 5 * time.Second} {
				t.Run(fmt.Sprintf("%s/%s/%s", continuation, servedModel, outage), func(t *testing.T) {
					synctest.Test(
						t,
						func(t *testing.T) { checkUnlistedSuccessor(t, continuation, servedModel, "another-model", outage) },
					)
				})
			}
		}
	}
}

func TestSuccessorThatEchoesRequestedModelGivesNoReply(t *testing.T) {
	for _, continuation := range []string{"prefill", "auto"} {
		for _, outage := range []time.Duration{0, 5 * time.Second} {
			t.Run(fmt.Sprintf("%s/%s", continuation, outage), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { checkUnlistedSuccessor(t, continuation, "model.gguf", "sim", outage) })
			})
		}
	}
}

// The pool has no name when these replies begin.
func TestConcurrentFirstRepliesComeFromOneModel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReplicaFixture(t)
		f.startUnlistedProcess("first", "a.gguf")
		f.startUnlistedProcess("second", "b.gguf")
		f.startReplica(`pools: [{model: sim, slots: 4, continuation: prefill,
  servers: ["http://first:8000", "http://second:8000"]}]`)
		time.Sleep(time.Second)
		texts := make([]string, 6)
		var calls sync.WaitGroup
		for index := range texts {
			calls.Go(func() {
				body := fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":"%d"}]}`, index)
				_, response := f.sendCall("http://localhost:1/v1/chat/completions", body, "")
				texts[index] = cmp.Or(gjson.Get(response, "choices.0.message.content").Str, response)
			})
		}
		if calls.Wait(); len(slices.Compact(slices.Clone(texts))) != 1 || !strings.HasPrefix(texts[0], "from ") {
			t.Errorf("expected replies of one model, actual %q", texts)
		}
	})
}

func checkUnlistedSuccessor(t *testing.T, continuation, servedModel, successorModel string, outage time.Duration) {
	f := newReplicaFixture(t)
	f.startUnlistedProcess("stable", servedModel)
	kill := f.startUnlistedProcess("reused", servedModel)
	const format = `pools: [{model: sim, slots: 4, continuation: %s,
  servers: ["http://stable:8000", "http://reused:8000"]}]`
	f.startReplica(fmt.Sprintf(format, continuation))
	sendRequests := func() {
		var calls sync.WaitGroup
		for index := range 6 {
			calls.Go(func() {
				body := fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":"%d"}]}`, index)
				_, response := f.sendCall("http://localhost:1/v1/chat/completions", body, "")
				testutil.ExpectEqual(
					t,
					response,
					"from "+servedModel,
					gjson.Get(response, "choices.0.message.content").Str,
				)
			})
		}
		calls.Wait()
		time.Sleep(time.Second)
	}
	sendRequests()
	sendRequests()
	kill()
	time.Sleep(outage)
	f.startUnlistedProcess("reused", successorModel)
	time.Sleep(outage + time.Millisecond)
	for range 3 {
		sendRequests()
	}
	_, status := f.sendCall("http://localhost:3/admin/v1/status", "", "")
	if reasons := gjson.Get(status, "pools.0.servers.reasons").Raw; !strings.Contains(reasons, successorModel) {
		t.Errorf("expected a reason that names the other model, actual %s", reasons)
	}
}
