//go:build external

package engine

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/tools/devcluster"
)

type requestStatus struct {
	OutputText      string `json:"output_text"`
	OutputTokens    int    `json:"output_tokens"`
	AttemptCount    int    `json:"attempt_count"`
	PreemptionCount int    `json:"preemption_count"`
}

// startGateways starts three replicas with continuation: auto, and returns a client of the first.
func startGateways(t *testing.T, hasSidecars bool, serverURLs ...string) openai.Client {
	for index, url := range serverURLs {
		if hasSidecars {
			serverURLs[index] = startSidecar(t, url, new(atomic.Int64))
		}
	}
	cluster := devclustertest.StartCluster(t, devcluster.Options{
		ServerURLs: serverURLs, Model: modelName, SlotCount: 1,
		EditConfig: func(settings *config.Config) {
			pool := &settings.Pools[0]
			pool.Continuation, pool.MaxAttempts = "auto", 20
			pool.Scheduler.MaxWait, pool.Scheduler.MaxPause = 5*time.Minute, 5*time.Minute // The engine has one thread.
		},
	})
	return openai.NewClient(option.WithBaseURL(cluster.Gateways[0].URL+"/v1"), option.WithAPIKey("unused"), option.WithMaxRetries(0))
}

// streamReply checks that the stored text equals the streamed text.
func streamReply(t *testing.T, client openai.Client, body requestBody) requestStatus {
	stream := client.Chat.Completions.NewStreaming(t.Context(), openai.ChatCompletionNewParams{},
		option.WithRequestBody("application/json", body.encodeJSON()))
	defer stream.Close()
	var text strings.Builder
	var id string
	for stream.Next() {
		id = stream.Current().ID
		text.WriteString(stream.Current().Choices[0].Delta.Content)
	}
	var status requestStatus
	if err := stream.Err(); err != nil {
		t.Errorf("stream after %q: %v", text.String(), err)
	} else if err := client.Get(t.Context(), "requests/"+id, nil, &status); err != nil || status.OutputText != text.String() {
		t.Errorf("stored text: expected %q, actual %q with error %v", text.String(), status.OutputText, err)
	}
	t.Logf("%d tokens, %d attempts, %d preemptions", status.OutputTokens, status.AttemptCount, status.PreemptionCount)
	return status
}

// eventBody calls beforeEvent with the number of each event of a stream. Its error breaks the stream.
type eventBody struct {
	io.Closer
	reader      *bufio.Reader
	line        []byte
	eventCount  int
	beforeEvent func(eventNumber int) error
}

func (body *eventBody) Read(buffer []byte) (count int, err error) {
	if len(body.line) == 0 {
		if body.line, err = body.reader.ReadBytes('\n'); bytes.HasPrefix(body.line, []byte("data:")) {
			body.eventCount++
			if err := body.beforeEvent(body.eventCount); err != nil {
				return 0, err
			}
		}
	}
	count = copy(buffer, body.line)
	body.line = body.line[count:]
	return count, err
}

// startEventProxy returns the URL of a proxy that passes the events of each attempt on server to an eventBody. A test
// can thus act at a fixed position of a reply, however far its client lags behind the engine.
func startEventProxy(t *testing.T, server *llamaServer, beforeEvent func(eventNumber int) error) string {
	handler := newEngineProxy(t, server.url)
	handler.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	handler.ModifyResponse = func(response *http.Response) error {
		if response.Request.Header.Get("X-Lengthwise-Attempt") != "" {
			response.Body = &eventBody{Closer: response.Body, reader: bufio.NewReader(response.Body), beforeEvent: beforeEvent}
		}
		return nil
	}
	proxy := httptest.NewServer(handler)
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestSmolLMGatewayContinuesAfterEngineKills(t *testing.T) {
	runWithAndWithoutSidecars(t, testEngineKills)
}

func testEngineKills(t *testing.T, hasSidecars bool) {
	const killCount, killEventNumber = 3, 20
	var (
		urls         []string
		reachedCount atomic.Int64
		status       requestStatus
	)
	victims, killed, done := make(chan *llamaServer), make(chan struct{}), make(chan struct{})
	for range 2 {
		server := startLlamaServer(t)
		urls = append(urls, startEventProxy(t, server, func(eventNumber int) error {
			if eventNumber != killEventNumber || reachedCount.Add(1) > killCount {
				return nil
			}
			victims <- server
			<-killed
			return http.ErrAbortHandler
		}))
	}
	client := startGateways(t, hasSidecars, urls...)
	go func() {
		defer close(done)
		status = streamReply(t, client, newCopyRequest(120))
	}()
	for range killCount {
		select {
		case server := <-victims:
			server.killProcess()
			killed <- struct{}{}
			server.startProcess(t)
		case <-done:
			t.Fatalf("kills: expected %d, actual %d", killCount, reachedCount.Load())
		}
	}
	<-done
	assertCopiesPassage(t, status.OutputText)
	if status.AttemptCount <= killCount {
		t.Errorf("attempts: expected more than %d, actual %d", killCount, status.AttemptCount)
	}
}

func TestSmolLMGatewayPreemptsLongReplyForShortOne(t *testing.T) {
	runWithAndWithoutSidecars(t, testPreemption)
}

func testPreemption(t *testing.T, hasSidecars bool) {
	const arrivalEventNumber = 270 // It is past the scheduler's protected quantum of 256 tokens.
	var (
		client       atomic.Pointer[openai.Client]
		shortRequest sync.WaitGroup
	)
	sendShortRequest := sync.OnceFunc(func() { shortRequest.Go(func() { streamReply(t, *client.Load(), newCopyRequest(3)) }) })
	client.Store(new(startGateways(t, hasSidecars, startEventProxy(t, startLlamaServer(t), func(eventNumber int) error {
		if eventNumber >= arrivalEventNumber {
			sendShortRequest()
			time.Sleep(200 * time.Millisecond) // The rest of this attempt would take over 20 s.
		}
		return nil
	}))))
	status := streamReply(t, *client.Load(), newCopyRequest(400))
	shortRequest.Wait()
	assertCopiesPassage(t, status.OutputText)
	if status.PreemptionCount == 0 {
		t.Error("expected a preemption, actual none")
	}
}
