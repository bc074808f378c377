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
	"lengthwise/internal/tools/simtext"
)

const (
	chatURL       = "http://localhost:1/v1/chat/completions"
	versionedText = `
pools:
  - {model: v1, slots: 8, continuation: prefill, servers: ["http://a:8000", "http://b:8000"], adapters: [sql]}
  - {model: v2, slots: 8, continuation: prefill, servers: ["http://c:8000"]}
`
)

func formatAlias(firstWeight, secondWeight int) string {
	return versionedText + fmt.Sprintf(
		"aliases: [{name: chat, targets: [{model: v1, weight: %d}, {model: v2, weight: %d}]}]", firstWeight,
		secondWeight)
}

// startVersionedServers starts servers that refuse any name but their own. The first pool's also know the adapter.
func (f *replicaFixture) startVersionedServers(observe func(model string, call *http.Request)) {
	for host, model := range map[string]string{"a": "v1", "b": "v1", "c": "v2"} {
		f.startServer(host, simserver.Options{Model: model, SlotCount: 8}, func(call *http.Request) {
			body, _ := io.ReadAll(call.Body)
			if call.Header.Get("X-Request-Id") != "" {
				observe(gjson.GetBytes(body, "model").Str, call)
			}
			body = bytes.Replace(body, []byte(`"sql"`), []byte(`"v1" `), 1)
			call.Body = io.NopCloser(bytes.NewReader(body))
		})
	}
}

func (f *replicaFixture) requireResponse(url, body, idempotencyKey string) gjson.Result {
	f.t.Helper()
	status, text := f.sendCall(url, body, idempotencyKey)
	if status != http.StatusOK {
		f.t.Fatalf("expected status 200, actual %d: %s", status, text)
	}
	return gjson.Parse(text)
}

func TestAliasDividesConversationsAndKeepsEachOnOneModel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReplicaFixture(t)
		f.startVersionedServers(func(string, *http.Request) {})
		f.startReplica(formatAlias(1, 1))
		countByModel := map[string]int{}
		for index := range 24 {
			first := f.requireResponse("http://localhost:1/v1/responses",
				fmt.Sprintf(`{"model":"chat","max_output_tokens":2,"instructions":"a","input":"topic %d"}`, index), "")
			second := f.requireResponse("http://localhost:1/v1/responses", fmt.Sprintf(
				`{"model":"chat","max_output_tokens":2,"input":"more","previous_response_id":%s}`,
				first.Get("id").Raw), "")
			testutil.ExpectEqual(t, "model of the second turn", first.Get("model").Str, second.Get("model").Str)
			countByModel[first.Get("model").Str]++
		}
		if min(countByModel["v1"], countByModel["v2"]) < 6 {
			t.Errorf("expected at least 6 of 24 conversations on each model, actual %v", countByModel)
		}
		testutil.ExpectEqual(t, "listed models", `["v1","v2","sql","chat"]`,
			f.requireResponse("http://localhost:1/v1/models", "", "").Get("data.#.id").Raw)
		testutil.ExpectEqual(t, "retrieved model", "chat",
			f.requireResponse("http://localhost:1/v1/models/chat", "", "").Get("id").Str)
	})
}

func TestReloadedAliasChangesNeitherContinuationNorRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, attempts := newReplicaFixture(t), make(chan *http.Request, 10)
		f.startVersionedServers(func(_ string, call *http.Request) { attempts <- call })
		f.startReplica(formatAlias(1, 0))
		body := fmt.Sprintf(`{"model":"chat","messages":[{"role":"user","content":"a"}],%s}`,
			simtext.Reply{Nonce: 1, TokenCount: 300}.AppendField(nil))
		first := make(chan string)
		go func() {
			_, text := f.sendCall(chatURL, body, "key")
			first <- text
		}()
		failing := <-attempts
		f.reloadConfig(formatAlias(0, 1))
		time.Sleep(time.Second)
		testutil.RequireNoError(t, failing.Context().Value(http.ServerContextKey).(*http.Server).Close())

		retry := f.requireResponse(chatURL, body, "key")
		testutil.ExpectEqual(t, "response to the retry", <-first, retry.Raw)
		testutil.ExpectEqual(t, "model", "v1", retry.Get("model").Str)
		testutil.ExpectEqual(t, "number of continuations", 1, len(attempts))
		testutil.ExpectEqual(t, "continued in the other pool", false, strings.HasPrefix((<-attempts).Host, "c"))
		testutil.ExpectEqual(t, "model of a new request", "v2", f.requireResponse(chatURL, body, "").Get("model").Str)
	})
}

func TestAdapterNameReachesServerAndResponseInEveryAPI(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReplicaFixture(t)
		var received atomic.Value
		f.startVersionedServers(func(model string, _ *http.Request) { received.Store(model) })
		f.startReplica(versionedText + `aliases: [{name: "claude-*", model: sql}, {name: gpt, model: v1}]`)
		for name, expected := range map[string]string{"sql": "sql", "claude-haiku-4-5": "sql", "gpt": "v1"} {
			for path, fields := range map[string]string{
				"chat/completions": `"max_tokens":2,"messages":[{"role":"user","content":"a"}]`,
				"messages":         `"max_tokens":2,"messages":[{"role":"user","content":"a"}]`,
				"completions":      `"max_tokens":2,"prompt":"a"`,
				"responses":        `"max_output_tokens":2,"input":"a"`,
			} {
				url := "http://localhost:1/v1/" + path
				response := f.requireResponse(url, fmt.Sprintf(`{"model":%q,%s}`, name, fields), "")
				testutil.ExpectEqual(t, path+": model at the server", expected, received.Load().(string))
				testutil.ExpectEqual(t, path+": model in the response", expected, response.Get("model").Str)
				_, events := f.sendCall(url, fmt.Sprintf(`{"model":%q,"stream":true,%s}`, name, fields), "")
				testutil.ExpectEqual(t, path+": stream names the model", true,
					strings.Contains(events, `"model":"`+expected+`"`))
			}
		}
		f.requireResponse("http://localhost:1/v1/messages/count_tokens",
			`{"model":"claude-x","messages":[{"role":"user","content":"a"}]}`, "")
		status, _ := f.sendCall(chatURL, `{"model":"other","messages":[{"role":"user","content":"a"}]}`, "")
		testutil.ExpectEqual(t, "status for an unknown name", http.StatusNotFound, status)
	})
}
