package probe

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/memnet"
)

const (
	virtualServer = "http://server:80"
	stopEvent     = `data: {"choices":[{"delta":{},"finish_reason":"stop"}]}` + "\n\n"
	doneEvent     = "data: [DONE]\n\n"
)

// startProber must run in a synctest bubble. The handler answers at virtualServer.
func startProber(t *testing.T, options Options, handler http.Handler) *Prober {
	network := memnet.New(memnet.Options{})
	listener, err := network.Listen(strings.TrimPrefix(virtualServer, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	options.Model, options.Dial = "sim", network.NewDialer("gateway")
	return New(options)
}

func describeServer(t *testing.T, prober *Prober) (profile.Profile, error) {
	identity, err := prober.Identify(t.Context(), virtualServer)
	if err != nil {
		return profile.Profile{}, err
	}
	description, err := prober.Describe(t.Context(), virtualServer, identity)
	return description.Profile, err
}

// describeHandler identifies and describes a server in virtual time.
func describeHandler(t *testing.T, options Options, handler http.Handler) (described profile.Profile, err error) {
	synctest.Test(t, func(t *testing.T) { described, err = describeServer(t, startProber(t, options, handler)) })
	return described, err
}

func requireProfile(t *testing.T, options Options, handler http.Handler) profile.Profile {
	t.Helper()
	described, err := describeHandler(t, options, handler)
	if err != nil {
		t.Fatalf("expected a profile, actual error %v", err)
	}
	return described
}

// summarizeContinuation returns the text's obstacle, or else the encoding or the obstacle of reasoning.
func summarizeContinuation(described profile.Profile, err error) string {
	switch {
	case err != nil:
		return "error"
	case !described.ContinuesText:
		return "uncut: " + string(described.TextObstacle)
	default:
		return "cut: " + string(described.ReasoningEncoding) + string(described.ReasoningObstacle)
	}
}

// responder answers a request with the given JSON body.
type responder func(writer http.ResponseWriter, body gjson.Result)

// routes is a server with a health check. It answers 404 for any other path without an entry.
type routes map[string]responder

func (routes routes) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	data, _ := io.ReadAll(request.Body)
	if respond := routes[request.URL.Path]; respond != nil {
		respond(writer, gjson.ParseBytes(data))
	} else if request.URL.Path != "/health" {
		writer.WriteHeader(http.StatusNotFound)
	}
}

func respondWith(status int, response string) responder {
	return func(writer http.ResponseWriter, _ gjson.Result) {
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, response)
	}
}

func respondOK(response string) responder { return respondWith(http.StatusOK, response) }

func rejectWith(writer http.ResponseWriter, format string, arguments ...any) {
	writer.WriteHeader(http.StatusBadRequest)
	fmt.Fprintf(writer, `{"error":{"message":%q}}`, fmt.Sprintf(format, arguments...))
}

func disconnect(http.ResponseWriter, gjson.Result) { panic(http.ErrAbortHandler) }

func encodeDeltas(field string, tokens ...string) (stream string) {
	for _, token := range tokens {
		stream += fmt.Sprintf(`data: {"choices":[{"delta":{%q:%q}}]}`+"\n\n", field, token)
	}
	return stream
}

func encodeEnding(promptTokenCount int) string {
	return stopEvent + fmt.Sprintf(`data: {"usage":{"prompt_tokens":%d}}`+"\n\n", promptTokenCount) + doneEvent
}

// newEngineRoutes returns a server that lists engine, has a context of 100 tokens, and continues its replies.
func newEngineRoutes(engine profile.Engine) routes {
	return routes{
		adapter.ModelsPath: respondOK(fmt.Sprintf(`{"data":[{"id":"sim","owned_by":%q,"max_model_len":100}]}`, engine)),
		adapter.ChatPath:   (&wordEngine{selectWord: selectLetterWord}).respond,
	}
}

// interceptChat answers the chat requests that have the JSON path with respond.
func (routes routes) interceptChat(path string, respond responder) routes {
	other := routes[adapter.ChatPath]
	routes[adapter.ChatPath] = func(writer http.ResponseWriter, body gjson.Result) {
		if body.Get(path).Exists() {
			respond(writer, body)
		} else {
			other(writer, body)
		}
	}
	return routes
}

// wordEngine generates one word per token.
type wordEngine struct {
	// selectWord returns the word at index of the reply to the requestNumber-th request.
	selectWord func(index, requestNumber int) string
	// continuationStatus, if set, is the answer to every continuation.
	continuationStatus int
	// startsNewTurn makes a continuation start at newTurnIndex, after turn markers in the prompt.
	startsNewTurn bool
	newTurnIndex  int
	ignoresLimit  bool
	// busyCount is the number of initial requests that get status 429.
	busyCount    int
	requestCount atomic.Int64
}

func selectNumberedWord(index, _ int) string { return fmt.Sprintf("w%d ", index) }

func selectTaggedWord(index, requestNumber int) string {
	return fmt.Sprintf(" r%d-%d", requestNumber, index)
}

func selectLetterWord(index, _ int) string { return fmt.Sprintf(" %c", 'a'+index%26) }

func selectSampledWord(index, requestNumber int) string {
	return selectLetterWord(index*requestNumber+7*requestNumber, 0)
}

func (engine *wordEngine) respond(writer http.ResponseWriter, body gjson.Result) {
	requestNumber, start := int(engine.requestCount.Add(1)), len(strings.Fields(body.Get("messages.1.content").Str))
	promptTokenCount, tokenCount := 30+start, min(50, int(body.Get("max_tokens").Int()))
	switch {
	case requestNumber <= engine.busyCount:
		writer.WriteHeader(http.StatusTooManyRequests)
		return
	case start > 0 && engine.continuationStatus != 0:
		writer.WriteHeader(engine.continuationStatus)
		return
	case start > 0 && engine.startsNewTurn:
		start, promptTokenCount = engine.newTurnIndex, promptTokenCount+5
	}
	if engine.ignoresLimit {
		tokenCount = 50
	}
	for index := range tokenCount {
		_, _ = io.WriteString(writer, encodeDeltas("content", engine.selectWord(start+index, requestNumber)))
	}
	_, _ = io.WriteString(writer, encodeEnding(promptTokenCount))
}
