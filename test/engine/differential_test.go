//go:build external

package engine

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

const (
	chatPath        = "/v1/chat/completions"
	completionsPath = "/v1/completions"
	// Each of a request's first cutAttemptCount attempts is cut after cutEventCount events, which reaches the
	// reasoning and the answer. A response without a stream is cut once, before its body.
	cutAttemptCount, cutEventCount = 2, 9
	// proxyCount is the number of addresses under which the pool has the engine. The cuts eject some for a while.
	proxyCount = 4
)

// cuttingProxy forwards to the engine, and breaks the connections of attempts while isCutting is set.
type cuttingProxy struct {
	isCutting atomic.Bool
	cutCount  atomic.Int64
	// wasStreamed describes the first attempt of the latest request.
	wasStreamed atomic.Bool
}

func (proxy *cuttingProxy) cutResponse(response *http.Response) error {
	attemptNumber, err := strconv.Atoi(response.Request.Header.Get("X-Lengthwise-Attempt"))
	if err != nil || response.StatusCode != http.StatusOK {
		return nil //nolint:nilerr // Only an attempt has that header.
	}
	isStream := strings.HasPrefix(response.Header.Get("Content-Type"), "text/event-stream")
	if attemptNumber == 1 {
		proxy.wasStreamed.Store(isStream)
	}
	if (attemptNumber == 1 || isStream && attemptNumber <= cutAttemptCount) && proxy.isCutting.Load() {
		body := &cutBody{Closer: response.Body, reader: bufio.NewReader(response.Body), cutCount: &proxy.cutCount}
		if isStream {
			body.remainingEventCount = cutEventCount
		}
		response.Body = body
	}
	return nil
}

// cutBody fails after remainingEventCount events.
type cutBody struct {
	io.Closer
	reader              *bufio.Reader
	line                []byte
	remainingEventCount int
	cutCount            *atomic.Int64
}

func (body *cutBody) Read(buffer []byte) (count int, err error) {
	if len(body.line) == 0 {
		if body.remainingEventCount == 0 {
			body.cutCount.Add(1)
			return 0, http.ErrAbortHandler
		}
		if body.line, err = body.reader.ReadBytes('\n'); strings.TrimSpace(string(body.line)) == "" {
			body.remainingEventCount--
		}
	}
	count = copy(buffer, body.line)
	body.line = body.line[count:]
	return count, err
}

// requestFields is a request body.
type requestFields map[string]json.RawMessage

// differentialTest holds an engine, and a cluster with the default settings in front of it.
type differentialTest struct {
	engineName, engineURL, gatewayURL string
	proxy                             cuttingProxy
	replies                           map[string]trainedReply
	// replyCount counts the replies that the proxy was to cut, and cutReplyCount those that were long enough for it.
	replyCount, cutReplyCount int
}

func startDifferentialTest(t *testing.T) *differentialTest {
	test := &differentialTest{engineName: os.Getenv("ENGINE_NAME"), engineURL: os.Getenv("ENGINE_URL")}
	data, err := os.ReadFile("replies.json")
	testutil.RequireNoError(t, errors.Join(err, json.Unmarshal(data, &test.replies)))
	handler := newEngineProxy(t, test.engineURL)
	handler.ModifyResponse = test.proxy.cutResponse
	var serverURLs []string
	for range proxyCount {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		serverURLs = append(serverURLs, server.URL)
	}
	cluster := devclustertest.StartCluster(t, devcluster.Options{
		ServerURLs: serverURLs, Model: tinyModelName, SlotCount: 4,
		EditConfig: func(settings *config.Config) {
			pool := &settings.Pools[0]
			pool.Continuation, pool.ReasoningContinuation, pool.MaxAttempts = "auto", "auto", cutAttemptCount+1
			// The test compares replies. On a busy machine the adaptive timeouts would report the engine as stalled.
			pool.Scheduler.MaxWait, pool.FirstTokenTimeout, pool.StallTimeout = time.Minute, time.Minute, time.Minute
		},
	})
	test.gatewayURL = cluster.Gateways[0].URL
	return test
}

func fetchJSON(t *testing.T, address string) gjson.Result {
	response, err := http.Get(address)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	return gjson.ParseBytes(body)
}

// listFields returns the fields of the installed engine's request model for an endpoint.
func (test *differentialTest) listFields(t *testing.T, endpoint string) (names []string) {
	var fields gjson.Result
	if test.engineName == "llamacpp" {
		fields = fetchJSON(t, test.engineURL+"/props").Get("default_generation_settings.params")
		names = strings.Fields(llamaCppFields + " " + llamaCppFieldsByPath[endpoint])
	} else {
		schemas := fetchJSON(t, test.engineURL+"/openapi.json")
		reference := schemas.Get("paths." + endpoint + ".post.requestBody.content.application/json.schema.$ref").Str
		fields = schemas.Get("components.schemas." + path.Base(reference) + ".properties")
	}
	if !fields.Get("temperature").Exists() {
		t.Fatalf("the fields of %s: expected temperature among them, actual %s", endpoint, fields.Raw)
	}
	return slices.AppendSeq(names, maps.Keys(fields.Map()))
}

// TestGatewayReplyEqualsDirectReply sends each request to the engine and through the gateway, with and without a
// stream and a cut. The gateway must return the same values, or an explicit error for a stream that it cannot continue.
func TestGatewayReplyEqualsDirectReply(t *testing.T) {
	test := startDifferentialTest(t)
	for _, endpoint := range []string{chatPath, completionsPath} {
		schema, isCovered := test.listFields(t, endpoint), map[string]bool{"stream": true}
		for _, testCase := range differentialCases {
			var names []string
			body := test.buildBaseBody(endpoint, testCase)
			for key, value := range gjson.Parse("{" + testCase.fields + "}").ForEach {
				if slices.Contains(schema, key.Str) && cmp.Or(testCase.onlyPath, endpoint) == endpoint {
					names, body[key.Str], isCovered[key.Str] = append(names, key.Str), json.RawMessage(value.Raw), true
				}
			}
			if len(names) > 0 {
				t.Run(path.Base(path.Dir(endpoint))+" "+names[0], func(t *testing.T) {
					if testCase.isRefused {
						test.expectRefusal(t, endpoint, body, names[0])
					} else {
						test.compareReplies(t, endpoint, body, names, testCase.isPreemptible)
					}
				})
			}
		}
		for _, name := range schema {
			if !isCovered[name] {
				t.Errorf("%s has the field %q, which differentialCases lacks", endpoint, name)
			}
		}
	}
	t.Run("messages", test.checkMessages)
	t.Run("responses", test.checkResponseLogprobs)
	testutil.ExpectInRange(t, "replies with a cut", test.replyCount/2, test.replyCount, test.cutReplyCount)
}

func (test *differentialTest) buildBaseBody(endpoint string, testCase differentialCase) requestFields {
	input := `"prompt":"Passage:\n","max_tokens":20`
	if endpoint == chatPath {
		prompt := jsonwrite.Quote(test.replies[cmp.Or(testCase.reply, "schema")].Prompt)
		input = `"messages":[{"role":"user","content":` + prompt + `}]`
	}
	return parseFields(`"model":"tiny","temperature":0,` + input + testCase.context)
}

func (test *differentialTest) compareReplies(
	t *testing.T, endpoint string, body requestFields, names []string, isPreemptible bool,
) {
	streamedBody := requestFields{"stream": []byte("true"), "stream_options": []byte(`{"include_usage":true}`)}
	maps.Copy(streamedBody, body)
	delete(body, "stream_options") // Engines reject it without a stream.
	isAccepted := false
	for mode, body := range map[string]requestFields{"unstreamed": body, "streamed": streamedBody} {
		direct := postBody(t, test.engineURL+endpoint, body)
		test.removeRepeatedPrefill(direct, body)
		expectDirectReply(t, mode, direct, postBody(t, test.gatewayURL+endpoint, body), body["stop"] != nil)
		if direct.hasFailed() {
			t.Logf("%s: the engine answers %d: %.200s", mode, direct.status, direct.failure.Raw)
			continue
		}
		isAccepted = true
		previousCutCount := test.proxy.cutCount.Load()
		test.proxy.isCutting.Store(true)
		cut := postBody(t, test.gatewayURL+endpoint, body)
		test.proxy.isCutting.Store(false)
		if isPreemptible {
			testutil.ExpectEqual(t, mode+": the engine streams", true, test.proxy.wasStreamed.Load())
		}
		if test.replyCount++; test.proxy.cutCount.Load() > previousCutCount {
			test.cutReplyCount++
		}
		if mode == "streamed" && !isPreemptible && cut.failure.Get("code").Str == "server_lost" {
			t.Log("the stream is pinned")
			expectPrefixOfReply(t, direct, cut)
		} else {
			expectDirectReply(t, mode+" and cut", direct, cut, true)
		}
	}
	if !isAccepted && len(names) > 1 {
		t.Errorf("the engine rejects the request, so it tests only one of the fields %q", names)
	}
}

// removeRepeatedPrefill removes the client's own text, which llama.cpp repeats only without a stream.
func (test *differentialTest) removeRepeatedPrefill(direct *flatReply, body requestFields) {
	const path = "choices.0.message.content"
	prefill := gjson.GetBytes(body["messages"], `#(role=="assistant").content`).Str
	if content, hasContent := direct.values[path]; hasContent && test.engineName == "llamacpp" {
		direct.values[path] = gjson.Result{Type: gjson.String, Str: strings.TrimPrefix(content.Str, prefill)}
	}
}

func (test *differentialTest) expectRefusal(t *testing.T, endpoint string, body requestFields, name string) {
	relayed := postBody(t, test.gatewayURL+endpoint, body)
	testutil.ExpectEqual(t, "status", http.StatusBadRequest, relayed.status)
	testutil.ExpectEqual(t, "parameter of the error", name, relayed.failure.Get("param").Str)
}

func postBody(t *testing.T, address string, body requestFields) *flatReply {
	encoded := strings.ReplaceAll(string(jsonwrite.Encode(body)), "REQUEST", rand.Text())
	client := http.Client{Timeout: 2 * time.Minute}
	response, err := client.Post(address, "application/json", strings.NewReader(encoded))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	return parseFlatReply(response.StatusCode, string(text))
}

func expectDirectReply(t *testing.T, mode string, direct, relayed *flatReply, mayBeInterrupted bool) {
	t.Helper()
	switch {
	case direct.hasFailed() != relayed.hasFailed(), direct.status/100 == 4 && relayed.status != direct.status:
		t.Errorf("%s: expected status %d %.300s, actual %d %.300s",
			mode, direct.status, direct.failure.Raw, relayed.status, relayed.failure.Raw)
	case !direct.hasFailed():
		if differences := listDifferences(direct, relayed, mayBeInterrupted); len(differences) > 0 {
			shown := differences[:min(6, len(differences))]
			t.Errorf("%s: %d differences:\n%s", mode, len(differences), strings.Join(shown, "\n"))
		}
	}
}

func expectPrefixOfReply(t *testing.T, direct, cut *flatReply) {
	t.Helper()
	for path, value := range cut.values {
		expected := direct.values[path].Str
		if fragmentPattern.MatchString(path) && !strings.HasPrefix(expected, value.Str) {
			t.Errorf("%s before the error: expected a prefix of %q, actual %q", path, expected, value.Str)
		}
	}
}

// checkMessages covers the parameters of the Messages API whose meaning differs from that of a chat request.
func (test *differentialTest) checkMessages(t *testing.T) {
	trained := test.replies["text"]
	user := `{"role":"user","content":` + jsonwrite.Quote(trained.Prompt) + `}`
	const tools = `,"tools":[{"name":"get_weather","input_schema":{}},{"name":"get_time","input_schema":{}}]`
	firstLine, _, _ := strings.Cut(trained.Content, "\n\n")
	for _, testCase := range []struct{ fields, expectedText, expectedEnding string }{
		{
			`"messages":[` + user + `],"thinking":{"type":"adaptive"},"stop_sequences":["\n\n","keep it"]`,
			firstLine, "stop_sequence\n\n",
		},
		{
			`"messages":[{"role":"user","content":"Split the total."}],"thinking":{"type":"adaptive"},` +
				`"stop_sequences":["[3]","fraction"]` + tools,
			`Half is \frac{1}{2} of items[0], as in `, "stop_sequence[3]",
		},
		{
			`"messages":[` + user + `,{"role":"assistant","content":"The café"}],"stop_sequences":["Menu"],"n_probs":0`,
			strings.TrimPrefix(firstLine, "The café") + "\n\n", "stop_sequenceMenu",
		},
		{
			`"messages":[{"role":"user","content":"Split the total."},{"role":"assistant","content":"Half is \\frac"}],` +
				`"stop_sequences":["[3]"]` + tools,
			`{1}{2} of items[0], as in `, "stop_sequence[3]",
		},
		{`"messages":[` + user + `],"max_tokens":0`, "", "max_tokens"},
	} {
		for _, isCutting := range []bool{false, true} {
			test.proxy.isCutting.Store(isCutting)
			reply := postBody(t, test.gatewayURL+"/v1/messages",
				parseFields(`"model":"tiny","temperature":0,"max_tokens":200,`+testCase.fields))
			text := reply.values["content.0.text"].Str + reply.values["content.1.text"].Str
			testutil.ExpectEqual(t, testCase.fields+": text", testCase.expectedText, text+reply.failure.Raw)
			testutil.ExpectEqual(t, testCase.fields+": ending", testCase.expectedEnding,
				reply.values["stop_reason"].Str+reply.values["stop_sequence"].Str)
		}
	}
}

// checkResponseLogprobs requires that an unstreamed Response has the logprobs of its text, and of nothing else.
func (test *differentialTest) checkResponseLogprobs(t *testing.T) {
	test.proxy.isCutting.Store(false)
	const tools = `,"tools":[{"type":"function","name":"get_weather"},{"type":"function","name":"get_time"}]`
	for name, fields := range map[string]string{"text": "", "text and tool": tools, "brackets with tools": tools} {
		body := `{"model":"tiny","temperature":0,"top_logprobs":1,"include":["message.output_text.logprobs"],"input":` +
			jsonwrite.Quote(test.replies[name].Prompt) + fields + "}"
		response, err := http.Post(test.gatewayURL+"/v1/responses", "application/json", strings.NewReader(body))
		testutil.RequireNoError(t, err)
		data, err := io.ReadAll(response.Body)
		testutil.RequireNoError(t, errors.Join(err, response.Body.Close()))
		content, spelled := gjson.GetBytes(data, `output.#(type=="message").content.0`), ""
		for _, token := range content.Get("logprobs.#.token").Array() {
			spelled += token.Str
		}
		// An engine may not name the parts of a character.
		keepASCII := func(text string) string { return strings.TrimSpace(nonASCIIPattern.ReplaceAllString(text, "")) }
		expected, _, _ := strings.Cut(test.replies[name].Content, "<tool_call>")
		testutil.ExpectEqual(t, name+": text", strings.TrimSpace(expected), strings.TrimSpace(content.Get("text").Str))
		testutil.ExpectEqual(t, name+": tokens", keepASCII(expected), keepASCII(spelled))
		isStreamed := test.engineName == "llamacpp" && fields == "" // It rejects logprobs in a stream with tools.
		testutil.ExpectEqual(t, name+": the engine streams", isStreamed, test.proxy.wasStreamed.Load())
	}
}

var nonASCIIPattern = regexp.MustCompile(`[^[:ascii:]]`)

// parseFields takes a bare list, in which a later field replaces an earlier one.
func parseFields(list string) requestFields {
	fields := requestFields{}
	for key, value := range gjson.Parse("{" + list + "}").ForEach {
		fields[key.Str] = json.RawMessage(value.Raw)
	}
	return fields
}
