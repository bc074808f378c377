package cluster

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simtext"
)

// currentReplayFixture follows the rule of currentFormatFixture.
const currentReplayFixture = "testdata/replay-5.tar.zst"

// commentPattern matches the keep-alive comments of a stream, which are not events.
var commentPattern = regexp.MustCompile(`(?m)^:.*\n\n?`)

// storedReplay is what the release that wrote a fixture answered to a GET of a finished request.
type storedReplay struct{ Name, Path, Body string }

// A client can resume a stream at any event number after an upgrade, so every stored event must keep its bytes.
func TestStoredStreamsReplayIdentically(t *testing.T) {
	write := func(t *testing.T) { startFormatCluster(t, "").writeReplayFixture(currentReplayFixture) }
	visitFixtures(t, "testdata/replay-*.tar.zst", write, verifyReplayFixture)
}

func verifyReplayFixture(t *testing.T, archivePath string) {
	var replays []storedReplay
	f := startFormatCluster(t, "")
	f.loadFixture(archivePath, &replays)
	f.restartGateways()
	for _, gateway := range f.Gateways {
		for _, expected := range replays {
			if actual := f.fetchReplay(gateway, expected.Path); actual != expected.Body {
				t.Errorf("%s, GET %s on %s: %s",
					expected.Name, expected.Path, gateway.Name, describeDifference(expected.Body, actual))
			}
		}
		f.expectDataKept(gateway)
	}
}

func describeDifference(expected, actual string) string {
	offset := 0
	for offset < min(len(expected), len(actual)) && expected[offset] == actual[offset] {
		offset++
	}
	start := max(offset-100, 0)
	return fmt.Sprintf("from offset=%d expected %.300q, actual %.300q", start, expected[start:], actual[start:])
}

func (f fixture) fetchReplay(gateway *devcluster.Gateway, path string) string {
	response := retryUnavailable(f.t, func() httpResponse {
		return sendRequest(f.t, http.MethodGet, gateway.URL+path, "", nil)
	})
	body, err := io.ReadAll(response.body)
	testutil.RequireNoError(f.t, err)
	if response.status != http.StatusOK {
		f.t.Fatalf("GET %s: expected status 200, actual %d with body %s", path, response.status, body)
	}
	return commentPattern.ReplaceAllString(string(body), "")
}

// replayAPI holds the JSON members of one client API's requests.
type replayAPI struct{ path, prompt, limitName, tools string }

func listReplayAPIs() []replayAPI {
	const messages, schema = `"messages":[{"role":"user","content":"Hello"}]`, `{"type":"object"}`
	// The body store takes a presentation of this size.
	description := strings.Repeat("Looks a word up. ", 1200)
	return []replayAPI{
		{"/v1/chat/completions", messages + `,"stream_options":{"include_usage":true}`, "max_tokens",
			`[{"type":"function","function":{"name":"lookup","parameters":` + schema + `}}]`},
		{"/v1/completions", `"prompt":"Hello"`, "max_tokens", ""},
		{"/v1/messages", messages, "max_tokens", `[{"name":"lookup","input_schema":` + schema + `}]`},
		{"/v1/responses", `"input":"Hello","instructions":"Be brief.","metadata":{"key":"value"}`, "max_output_tokens",
			`[{"type":"function","name":"lookup","description":"` + description + `","parameters":` + schema + `}]`},
	}
}

func (f fixture) writeReplayFixture(archivePath string) {
	f.setServerFaults(throttled)
	var replays []storedReplay
	for _, api := range listReplayAPIs() {
		store := func(name string, reply simtext.Reply, limit int, fields string) {
			body := fmt.Sprintf(`{"model":"sim","stream":true,%s,%q:%d,%s%s}`,
				api.prompt, api.limitName, limit, fields, reply.AppendField(nil))
			isCancelled := reply.TokenCount == longTokenCount
			replays = append(replays, f.storeReplays(name+" on "+api.path, api.path, body, isCancelled)...)
		}
		store("text", simtext.Reply{Nonce: 1, TokenCount: 10}, 100, "")
		store("output limit", simtext.Reply{Nonce: 2, TokenCount: 40}, 16, "")
		store("cancellation", simtext.Reply{Nonce: 3, TokenCount: longTokenCount}, 2*longTokenCount, "")
		if api.tools != "" {
			store("reasoning", simtext.Reply{Nonce: 4, TokenCount: 12, ReasoningTokenCount: 6}, 100, "")
			store("tool call", simtext.Reply{Nonce: 5, TokenCount: 16, CallTokenCount: 10}, 100, `"tools":`+api.tools+",")
		}
	}
	f.waitForCheckpoints()
	f.writeFixture(archivePath, replays)
}

// storeReplays runs a streamed request to its end, and records each way to read it again.
func (f fixture) storeReplays(name, path, body string, isCancelled bool) (replays []storedReplay) {
	gateway := f.Gateways[0]
	response := sendRequest(f.t, http.MethodPost, gateway.URL+path, body, nil)
	if response.status != http.StatusOK {
		f.t.Fatalf("%s: expected status 200, actual %d with body %s", name, response.status, response.readJSON())
	}
	id, lines := response.header.Get("X-Request-Id"), bufio.NewScanner(response.body)
	responseID := ""
	for eventCount := 0; lines.Scan(); {
		data, isData := strings.CutPrefix(lines.Text(), "data:")
		if !isData {
			continue
		}
		responseID = cmp.Or(responseID, gjson.Get(data, "response.id").Str)
		if eventCount++; isCancelled && eventCount == 8 {
			cancellation := sendRequest(f.t, http.MethodPost, gateway.URL+"/v1/requests/"+id+"/cancel", "", nil)
			testutil.ExpectEqual(f.t, "cancel status", http.StatusOK, cancellation.status)
		}
	}
	testutil.RequireNoError(f.t, lines.Err())
	paths := []string{"/v1/requests/" + id + "/stream"}
	if responseID != "" {
		responsePath := path + "/" + responseID
		paths = append(paths, responsePath, responsePath+"?stream=true&starting_after=2")
	}
	for _, replayPath := range paths {
		replays = append(replays, storedReplay{name, replayPath, f.fetchReplay(gateway, replayPath)})
	}
	return replays
}
