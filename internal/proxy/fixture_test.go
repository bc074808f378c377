package proxy

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/api/directory"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

const (
	chatPath      = "/v1/chat/completions"
	authorization = "Bearer test-key"
	eventCount    = 100
	eventInterval = 30 * time.Millisecond
	streamBody    = `{"stream":true}`
	lastEvent     = "id: 100\ndata: [DONE]\n\n"
)

// mockReplica streams eventCount numbered events for a request, unless handle is set.
type mockReplica struct {
	fixture *fixture
	name    string
	// The other fields determine the answers to probes, which get memberIDs in turn.
	memberIDs                  []string
	probeCount                 atomic.Int64
	isUnready, allowsAnonymous atomic.Bool
	clusterID                  atomic.Pointer[string]
}

// receivedCall is a call that is not a probe.
type receivedCall struct {
	replicaName, method, path string
	header                    http.Header
}

type fixture struct {
	t        *testing.T
	network  *memnet.Network
	replicas []*mockReplica
	options  Options
	proxy    *Proxy
	client   *http.Client
	// stopProxy begins the drain, and stopped is closed at its end.
	stopProxy context.CancelFunc
	stopped   chan struct{}
	handle    func(replica *mockReplica, writer http.ResponseWriter, request *http.Request)
	directory atomic.Pointer[directory.Directory]

	mutex sync.Mutex
	calls []receivedCall
}

// runFixture starts three replicas, gw0 to gw2. The test calls startProxy.
func runFixture(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, network: memnet.New(memnet.Options{Latency: time.Millisecond}), handle: serveStream}
		f.options = Options{Dial: f.network.NewDialer("proxy"), Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
		f.client = &http.Client{Transport: &http.Transport{DialContext: f.network.NewDialer("application")}}
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Virtual time stops at the return, but handlers may still sleep.
		for range 3 {
			f.options.URLs = append(f.options.URLs, "http://"+f.addReplica().getAddress())
		}
		test(f)
	})
}

func (f *fixture) addReplica() *mockReplica {
	name := fmt.Sprint("gw", len(f.replicas))
	added := &mockReplica{fixture: f, name: name, memberIDs: []string{"id-" + name}}
	listener, err := f.network.Listen(added.getAddress())
	testutil.RequireNoError(f.t, err)
	server := &http.Server{Handler: added}
	go func() { _ = server.Serve(listener) }()
	f.t.Cleanup(func() { _ = server.Close() })
	f.replicas = append(f.replicas, added)
	return added
}

func (replica *mockReplica) getAddress() string { return replica.name + ":8081" }

func (replica *mockReplica) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	f := replica.fixture
	if request.Header.Get("Authorization") == "" {
		index := int(replica.probeCount.Add(1)) % len(replica.memberIDs)
		writer.Header().Set(directory.ReplicaHeader, replica.memberIDs[index])
		if clusterID := replica.clusterID.Load(); clusterID != nil {
			writer.Header().Set(directory.ClusterHeader, *clusterID)
		}
		if request.URL.Path == "/v1/models" && !replica.allowsAnonymous.Load() {
			writer.WriteHeader(http.StatusUnauthorized)
		} else if replica.isUnready.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		return
	}
	f.mutex.Lock()
	f.calls = append(f.calls, receivedCall{replica.name, request.Method, request.URL.Path, request.Header})
	f.mutex.Unlock()
	if view := f.directory.Load(); view != nil {
		writer.Header().Set(directory.DirectoryHeader, view.BuildAnnouncement("").Encoded)
	}
	if !strings.HasSuffix(request.URL.Path, "/cancel") && !strings.HasSuffix(request.URL.Path, "/release") {
		_, _ = io.Copy(io.Discard, request.Body)
		f.handle(replica, writer, request)
	}
}

func formatEvents(firstID, lastID int) (text string) {
	for id := firstID; id <= lastID; id++ {
		if id == eventCount {
			return text + lastEvent
		}
		text += fmt.Sprintf("id: %d\ndata: token %d\n\n", id, id)
	}
	return text
}

func beginStream(writer http.ResponseWriter) {
	writer.Header().Set("Content-Type", "text/event-stream")
	writer.Header().Set(requestIDHeader, "req_1")
}

func writeText(writer http.ResponseWriter, text string) {
	_, _ = io.WriteString(writer, text)
	_ = http.NewResponseController(writer).Flush()
}

func serveStream(_ *mockReplica, writer http.ResponseWriter, request *http.Request) {
	beginStream(writer)
	var lastID int
	_, _ = fmt.Sscan(request.Header.Get(lastEventIDHeader), &lastID)
	for id := lastID + 1; id <= eventCount && request.Context().Err() == nil; id++ {
		writeText(writer, formatEvents(id, id))
		time.Sleep(eventInterval)
	}
}

// newResultHandler answers like a non-streaming call whose reply takes duration.
func newResultHandler(duration time.Duration) func(*mockReplica, http.ResponseWriter, *http.Request) {
	return func(_ *mockReplica, writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(requestIDHeader, "req_1")
		writer.WriteHeader(http.StatusProcessing)
		select {
		case <-time.After(duration):
			_, _ = io.WriteString(writer, "result")
		case <-request.Context().Done():
		}
	}
}

func (f *fixture) startProxy() {
	listener, err := f.network.Listen("proxy:8080")
	testutil.RequireNoError(f.t, err)
	f.proxy, err = New(f.options)
	testutil.RequireNoError(f.t, err)
	var ctx context.Context
	ctx, f.stopProxy = context.WithCancel(f.t.Context())
	f.stopped = make(chan struct{})
	go func() {
		defer close(f.stopped)
		if err := f.proxy.Serve(ctx, listener); err != nil {
			f.t.Errorf("Serve: expected no error, actual %v", err)
		}
	}()
	f.t.Cleanup(func() { <-f.stopped })
	time.Sleep(100 * time.Millisecond)
}

// sendPost takes pairs of header names and values.
func (f *fixture) sendPost(ctx context.Context, path, body string, headers ...string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://proxy:8080"+path, strings.NewReader(body))
	testutil.RequireNoError(f.t, err)
	request.Header.Set("Authorization", authorization)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	return f.client.Do(request)
}

type result struct {
	status       int
	header       http.Header
	text         string
	longestStall time.Duration
	err          error
}

// fetchResult reads a whole response, and disconnects after timeout.
func (f *fixture) fetchResult(timeout time.Duration, path, body string, headers ...string) (fetched result) {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	lastTime := time.Now()
	response, err := f.sendPost(ctx, path, body, headers...)
	if err != nil {
		return result{err: err}
	}
	defer response.Body.Close()
	fetched.status, fetched.header = response.StatusCode, response.Header
	for buffer := make([]byte, 4096); err == nil; lastTime = time.Now() {
		var byteCount int
		byteCount, err = response.Body.Read(buffer)
		fetched.text += string(buffer[:byteCount])
		fetched.longestStall = max(fetched.longestStall, time.Since(lastTime))
	}
	if err != io.EOF { //nolint:errorlint // Only a bare io.EOF is the end of the body.
		fetched.err = err
	}
	return fetched
}

func (f *fixture) fetchChat(headers ...string) result {
	return f.fetchResult(time.Hour, chatPath, streamBody, headers...)
}

// listCalls returns the calls whose paths end in suffix.
func (f *fixture) listCalls(suffix string) (calls []receivedCall) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, received := range f.calls {
		if strings.HasSuffix(received.path, suffix) {
			calls = append(calls, received)
		}
	}
	return calls
}

// countNewCalls sends callCount calls, 10 ms apart, and returns the number that each replica received.
func (f *fixture) countNewCalls(callCount int) map[string]int {
	initialCount := len(f.listCalls(chatPath))
	var clients sync.WaitGroup
	for range callCount {
		clients.Go(func() { testutil.ExpectEqual(f.t, "status", http.StatusOK, f.fetchChat().status) })
		time.Sleep(10 * time.Millisecond)
	}
	clients.Wait()
	countByName := map[string]int{}
	for _, received := range f.listCalls(chatPath)[initialCount:] {
		countByName[received.replicaName]++
	}
	return countByName
}

func (f *fixture) countKeys() int {
	keys := map[string]bool{}
	for _, received := range f.listCalls(chatPath) {
		keys[received.header.Get(idempotencyKeyHeader)] = true
	}
	return len(keys)
}

// injectFault calls inject after delay, with the replica that received the last call.
func (f *fixture) injectFault(delay time.Duration, inject func(name string)) {
	time.AfterFunc(delay, func() {
		calls := f.listCalls("")
		inject(calls[len(calls)-1].replicaName)
	})
}

func (f *fixture) silenceHost(name string) { f.network.SetSilent(name, true) }
