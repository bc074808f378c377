package bench

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simtext"
	"lengthwise/internal/tools/workload"
)

const replyTokenCount = 10

// responder answers one exchange, given the events that a correct gateway would send.
type responder func(writer http.ResponseWriter, request *http.Request, events []string)

// scriptedGateway serves one reply on every replica. It answers with its responders in order, and correctly after the last.
type scriptedGateway struct {
	mutex      sync.Mutex
	responders []responder
	events     []string
	text       string
}

func sendEvents(writer http.ResponseWriter, _ *http.Request, events []string) {
	writer.Header().Set("X-Request-Id", "req_1")
	fmt.Fprint(writer, strings.Join(events, ""))
	writer.(http.Flusher).Flush()
}

func abortStream(writer http.ResponseWriter, request *http.Request, events []string) {
	sendEvents(writer, request, []string{events[0], events[1], events[2][:30]})
	panic(http.ErrAbortHandler)
}

func stallStream(writer http.ResponseWriter, request *http.Request, events []string) {
	sendEvents(writer, request, events[:2])
	<-request.Context().Done()
}

func sendStatus(statusCode int) responder {
	return func(writer http.ResponseWriter, _ *http.Request, _ []string) {
		writer.Header().Set("Retry-After", "7")
		writer.WriteHeader(statusCode)
	}
}

func editEvents(edit func([]string) []string) responder {
	return func(writer http.ResponseWriter, request *http.Request, events []string) {
		sendEvents(writer, request, edit(slices.Clone(events)))
	}
}

func (gateway *scriptedGateway) generateReply(body []byte) {
	generator, _ := simtext.NewGenerator(simtext.Reply{Nonce: gjson.GetBytes(body, "sim_reply.nonce").Uint(), TokenCount: replyTokenCount}, "", 1)
	addEvent := func(data string) {
		gateway.events = append(gateway.events, fmt.Sprintf("id: %d\ndata: %s\n\n", len(gateway.events)+1, data))
	}
	for range replyTokenCount {
		token := generator.GenerateToken()
		gateway.text += token
		addEvent(`{"choices":[{"delta":{"content":"` + token + `"},"finish_reason":null}]}`)
	}
	addEvent(`{"choices":[{"delta":{},"finish_reason":"stop"}]}`)
	addEvent("[DONE]")
}

func (gateway *scriptedGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	respond := sendEvents
	gateway.mutex.Lock()
	if gateway.events == nil {
		gateway.generateReply(body)
	}
	if len(gateway.responders) > 0 {
		respond, gateway.responders = gateway.responders[0], gateway.responders[1:]
	}
	gateway.mutex.Unlock()
	if request.URL.Path == "/v1/requests/req_1" {
		fmt.Fprintf(writer, `{"status":"completed","error":null,"output_text":%q}`, gateway.text)
		return
	}
	lastEventID, _ := strconv.Atoi(request.Header.Get("Last-Event-ID"))
	respond(writer, request, gateway.events[lastEventID:])
}

// serveReplicas serves handler at two URLs of an in-memory network and points options at them.
func serveReplicas(t *testing.T, options Options, handler http.Handler) Options {
	const latency = time.Millisecond
	network, server := memnet.New(memnet.Options{Latency: latency}), &http.Server{Handler: handler}
	t.Cleanup(func() {
		server.Close()
		// net/http forgets a stream asynchronously, so the client may keep an HTTP/2 connection until the close reaches it.
		time.Sleep(2 * latency)
	})
	server.Protocols = &http.Protocols{}
	server.Protocols.SetHTTP1(!options.HTTP2)
	server.Protocols.SetUnencryptedHTTP2(options.HTTP2)
	options.Dial, options.URLs = network.NewDialer("client"), []string{"http://first", "HTTP://second:80/v1/"}
	for _, address := range []string{"first:80", "second:80"} {
		listener, err := network.Listen(address)
		if err != nil {
			t.Fatal(err)
		}
		go func() { _ = server.Serve(listener) }()
	}
	return options
}

func runScript(t *testing.T, options Options, responders ...responder) (request *history.Request) {
	t.Helper()
	rows := []workload.TraceRow{{OutputTokenCount: replyTokenCount}, {Offset: time.Minute}}
	options.Workload = workload.Options{Name: workload.Replay, Trace: rows, Peak: time.Second}
	synctest.Test(t, func(t *testing.T) {
		recorded, err := Run(t.Context(), serveReplicas(t, options, &scriptedGateway{responders: responders}))
		if err != nil {
			t.Fatal(err)
		}
		request = recorded.Requests[0]
	})
	return request
}

func TestClientRecoversWhereItSafelyCan(t *testing.T) {
	unavailable, refused := sendStatus(http.StatusServiceUnavailable), sendStatus(http.StatusTooManyRequests)
	failed := editEvents(func(events []string) []string { return append(events[:2], "data: {\"error\":{\"code\":\"lost\"}}\n\n") })
	escaped := editEvents(func(events []string) []string {
		return []string{strings.ReplaceAll(strings.Join(events, ""), `" `, `"\u0020`)}
	})
	testCases := []struct {
		name                  string
		options               Options
		responders            []responder
		expectedEnding        history.Ending
		expectedExchangeCount int
	}{
		{"escaped content", Options{}, []responder{escaped}, history.Ending_COMPLETED, 1},
		{"keyed failures", Options{}, []responder{unavailable, abortStream, stallStream, abortStream}, history.Ending_COMPLETED, 5},
		{"keyless stream resumes by ID", Options{KeylessShare: 1}, []responder{abortStream, unavailable}, history.Ending_COMPLETED, 3},
		{"keyless request is not repeated", Options{KeylessShare: 1}, []responder{unavailable}, history.Ending_UNFINISHED, 1},
		{"plain stream is not resumed", Options{Plain: true}, []responder{abortStream}, history.Ending_UNFINISHED, 1},
		{"planned disconnect", Options{DisconnectShare: 1}, nil, history.Ending_COMPLETED, 2},
		{"stopped reader", Options{StopReadingShare: 1, StopReadingDuration: time.Minute}, nil, history.Ending_COMPLETED, 1},
		{"refusal", Options{}, []responder{refused}, history.Ending_REFUSED, 1},
		{"rejection", Options{}, []responder{sendStatus(http.StatusBadRequest)}, history.Ending_REJECTED, 1},
		{"explicit error", Options{}, []responder{failed}, history.Ending_EXPLICIT_ERROR, 1},
		{"drain timeout", Options{DrainTimeout: time.Second}, []responder{stallStream}, history.Ending_UNFINISHED, 1},
		{"retry timeout", Options{RetryTimeout: time.Millisecond}, []responder{unavailable, unavailable}, history.Ending_UNFINISHED, 2},
	}
	for index, testCase := range slices.Repeat(testCases, 2) {
		if testCase.options.HTTP2 = index >= len(testCases); testCase.options.HTTP2 {
			testCase.name += " over HTTP/2"
		}
		client := runScript(t, testCase.options, testCase.responders...).Clients[0]
		if client.Ending != testCase.expectedEnding || len(client.Exchanges) != testCase.expectedExchangeCount || client.StreamDefect != "" {
			t.Errorf("%s: expected %s after %d exchanges, actual %v", testCase.name, testCase.expectedEnding, testCase.expectedExchangeCount, client)
		} else if len(client.Exchanges) > 1 && client.Exchanges[0].UrlIndex == client.Exchanges[1].UrlIndex {
			t.Errorf("%s: expected a retry on another replica, actual %v", testCase.name, client.Exchanges)
		}
	}
}

func TestClientDetectsStreamDefects(t *testing.T) {
	const finishIndex = replyTokenCount
	removeID := func(event string) string { return strings.SplitN(event, "\n", 2)[1] }
	testCases := []struct {
		expected string
		edit     func([]string) []string
	}{
		{"not a valid reply", func(events []string) []string { return slices.Delete(events, 3, 4) }},
		{"not a valid reply", func(events []string) []string { return slices.Insert(events, 4, removeID(events[3])) }},
		{"event id=", func(events []string) []string { return slices.Insert(events, 4, events[3]) }},
		{"ends early", func(events []string) []string { return slices.Delete(events, finishIndex-1, finishIndex) }},
		{"without a finish_reason", func(events []string) []string { return slices.Delete(events, finishIndex, finishIndex+1) }},
		{"second finish_reason", func(events []string) []string {
			return slices.Insert(events, finishIndex, removeID(events[finishIndex]))
		}},
		{"not valid JSON", func(events []string) []string { return slices.Insert(events, 1, "data: {\n\n") }},
	}
	for _, testCase := range testCases {
		if actual := runScript(t, Options{}, editEvents(testCase.edit)).Clients[0].StreamDefect; !strings.Contains(actual, testCase.expected) {
			t.Errorf("expected a defect containing %q, actual %q", testCase.expected, actual)
		}
	}
	if !runScript(t, Options{}, editEvents(func(events []string) []string { return append(events, events[0]) })).Clients[0].EventAfterEnd {
		t.Error("expected EventAfterEnd for a token after [DONE]")
	}
}

func TestClientObeysRetryAfter(t *testing.T) {
	exchanges := runScript(t, Options{RefusalRetryCount: 1}, sendStatus(http.StatusTooManyRequests)).Clients[0].Exchanges
	const connectDuration = 2 * time.Millisecond // A retry connects only when it is due.
	if len(exchanges) != 2 || exchanges[1].SendTime-exchanges[0].EndTime != int64(7*time.Second+connectDuration) {
		t.Errorf("expected one retry after 7s, actual %v", exchanges)
	}
}

func TestDuplicatesAndStatusReadRecordSameDigest(t *testing.T) {
	request := runScript(t, Options{DuplicateShare: 1, StatusReadShare: 1})
	first, read := request.Clients[0], request.StatusRead
	if len(request.Clients) < 2 || request.Clients[1].TextDigest != first.TextDigest ||
		read.TextDigest != first.TextDigest || read.UrlIndex == first.Exchanges[0].UrlIndex {
		t.Errorf("expected a duplicate and a status read on another replica, with equal digests, actual %v", request)
	}
}

func TestClientLikeSDKObeysRetryAfterInMilliseconds(t *testing.T) {
	refuse := func(writer http.ResponseWriter, request *http.Request, events []string) {
		writer.Header().Set("Retry-After-Ms", "6500")
		sendStatus(http.StatusTooManyRequests)(writer, request, events)
	}
	exchanges := runScript(t, Options{RefusalRetryCount: 1, ImitatesSDK: true}, refuse).Clients[0].Exchanges
	delay := time.Duration(exchanges[1].SendTime - exchanges[0].EndTime)
	if delay.Round(100*time.Millisecond) != 6500*time.Millisecond {
		t.Errorf("delay of the retry: expected 6.5s, actual %s", delay)
	}
}
