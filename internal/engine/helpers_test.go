package engine

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const (
	roleEvent = `data: {"id":"a","choices":[{"index":0,"delta":{"role":"assistant","content":""},"finish_reason":null}]}` + "\n\n"
	stopEvent = `data: {"id":"a","choices":[{"index":0,"delta":{},"finish_reason":"stop"}]}` + "\n\n"
	doneEvent = "data: [DONE]\n\n"
	ending    = stopEvent + doneEvent
)

func encodeEvents(data ...string) string { return "data: " + strings.Join(data, "\n\ndata: ") + "\n\n" }

func encodeTokens(tokens ...string) string { return encodeDeltas("content", tokens...) }

func encodeReasoning(tokens ...string) string { return encodeDeltas("reasoning_content", tokens...) }

func encodeDeltas(field string, tokens ...string) string {
	var stream []byte
	for _, token := range tokens {
		stream = fmt.Appendf(stream, `data: {"id":"a","choices":[{"index":0,"delta":{%q:%s},"finish_reason":null}]}`+"\n\n",
			field, gjson.AppendJSONString(nil, token))
	}
	return string(stream)
}

func requireReason(t testing.TB, expected request.StopReason, outcome Outcome) {
	t.Helper()
	if outcome.Reason != expected {
		t.Fatalf("reason: expected %s, actual %s (error %v, result %v)", expected, outcome.Reason, outcome.Err, outcome.Result)
	}
}

func requireSuccess(t testing.TB, outcome Outcome) *request.Result {
	t.Helper()
	requireReason(t, request.StopReason_FINISHED, outcome)
	if outcome.Result.Failure != nil {
		t.Fatalf("expected success, actual failure %v", outcome.Result.Failure)
	}
	return outcome.Result
}

// testRequest is a Sink that commits everything, and carries a request's state across attempts.
type testRequest struct {
	Attempt
	FailureCount int
	pinned       bool
	appendTimes  []time.Time
	// withheldCounts lists the arguments of SetWithheldTokenCount.
	withheldCounts []int
	// editProfile, if set, changes the profile of each attempt.
	editProfile func(*profile.Profile)
	// onAppend, if set, runs after each Append and gives its result.
	onAppend func() bool
}

func newRequest(t testing.TB, endpoint request.Endpoint, body string) *testRequest {
	t.Helper()
	parsed, err := openai.ParseRequest(endpoint, []byte(body))
	if err != nil {
		t.Fatalf("ParseRequest: %v", err)
	}
	return &testRequest{Attempt: Attempt{StallHistory: new(stall.History), ID: request.NewID(0, time.Now()), Spec: parsed.BuildSpec("caller")}}
}

// newChatRequest returns a streamed request with further top-level fields, each with a leading comma.
func newChatRequest(t testing.TB, fields string) *testRequest {
	t.Helper()
	return newRequest(t, request.Endpoint_CHAT, `{"model":"sim","stream":true,"messages":[{"role":"user","content":"Hi"}]`+fields+`}`)
}

func (state *testRequest) Append(events request.Output, tokenCount int, pinned bool) bool {
	state.Output = append(state.Output, events...)
	state.TokenCount += tokenCount
	state.pinned = state.pinned || pinned
	state.appendTimes = append(state.appendTimes, time.Now())
	return state.onAppend == nil || state.onAppend()
}

func (state *testRequest) SetWithheldTokenCount(tokenCount int) {
	state.withheldCounts = append(state.withheldCounts, tokenCount)
}

func (state *testRequest) runAttempt(t testing.TB, pool *testPool, server string) Outcome {
	state.Number++
	state.Server = server
	attempt := state.Attempt
	attempt.Profile = cmp.Or(attempt.Profile, pool.profile)
	if state.editProfile != nil {
		state.editProfile(&attempt.Profile)
	}
	outcome := pool.Generate(t.Context(), attempt, state)
	state.Output, state.TokenCount = append(state.Output, outcome.FinalOutput...), state.TokenCount+outcome.FinalTokenCount
	if outcome.Reason == request.StopReason_SERVER_FAILED {
		state.FailureCount++
	}
	return outcome
}

func (state *testRequest) getText() string { return openai.ExtractText(state.Output) }

func (state *testRequest) getReasoning() string {
	_, reasoning := openai.ExtractChannels(state.Output)
	return reasoning
}

// formatEvents joins the events' data with "|".
func (state *testRequest) formatEvents() string {
	var events []string
	for event := range state.Output.Events() {
		events = append(events, string(event.Data))
	}
	return strings.Join(events, "|")
}

// scriptedServer answers request i with handler i, and all later ones with the last handler.
type scriptedServer struct {
	*httptest.Server
	mutex  sync.Mutex
	bodies []string
}

func startScriptedServer(t testing.TB, handlers ...http.HandlerFunc) *scriptedServer {
	server := &scriptedServer{}
	server.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		body, _ := io.ReadAll(httpRequest.Body)
		server.mutex.Lock()
		handler := handlers[min(len(server.bodies), len(handlers)-1)]
		server.bodies = append(server.bodies, string(body))
		server.mutex.Unlock()
		handler(writer, httpRequest)
	}))
	t.Cleanup(server.Close)
	return server
}

func (server *scriptedServer) getBodies() []string {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return server.bodies
}

func (server *scriptedServer) getLastBody() string {
	bodies := server.getBodies()
	return bodies[len(bodies)-1]
}

func writeAndFlush(writer http.ResponseWriter, text string) {
	_, _ = io.WriteString(writer, text)
	_ = http.NewResponseController(writer).Flush()
}

func respondWith(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		writeAndFlush(writer, body)
	}
}

func sendStream(stream string) http.HandlerFunc { return respondWith(http.StatusOK, stream) }

func sendAndDisconnect(stream string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writeAndFlush(writer, stream)
		panic(http.ErrAbortHandler)
	}
}

// startBodyServer passes each request's body to respond.
func startBodyServer(t *testing.T, respond func(body gjson.Result) http.HandlerFunc) *scriptedServer {
	var server *scriptedServer
	server = startScriptedServer(t, func(writer http.ResponseWriter, httpRequest *http.Request) {
		respond(gjson.Parse(server.getLastBody()))(writer, httpRequest)
	})
	return server
}
