package api

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/nonblocking"
	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

const (
	chatPath          = "/v1/chat/completions"
	chatBody          = `{"model":"sim","messages":[{"role":"user","content":"Hi"}]}`
	streamingChatBody = `{"model":"sim","messages":[{"role":"user","content":"Hi"}],"stream":true}`
	gatewayAddress    = "gateway:80"
)

// fixture is a Server and a client in virtual time.
type fixture struct {
	*testing.T
	server   *Server
	backend  *fakeBackend
	network  *memnet.Network
	listener *countingListener
	client   *http.Client
	baseURL  string
}

// exchange is a response whose body may still be in progress.
type exchange struct {
	t      *testing.T
	status int
	header http.Header
	body   io.ReadCloser
}

type countingListener struct {
	net.Listener
	acceptCount, writeCount, deadlineCount atomic.Int64
	// discardsWrites makes every non-blocking write succeed, like a client that always keeps up.
	discardsWrites atomic.Bool
}

type nonblockingAccess = nonblocking.Conn

type countingConnection struct {
	net.Conn
	nonblockingAccess
	listener *countingListener
}

func (listener *countingListener) Accept() (net.Conn, error) {
	connection, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	listener.acceptCount.Add(1)
	return countingConnection{connection, nonblocking.Wrap(connection), listener}, nil
}

func (connection countingConnection) Write(data []byte) (int, error) {
	connection.listener.writeCount.Add(1)
	return connection.Conn.Write(data)
}

func (connection countingConnection) TryWrite(data []byte) int {
	connection.listener.writeCount.Add(1)
	if connection.listener.discardsWrites.Load() {
		return len(data)
	}
	return connection.nonblockingAccess.TryWrite(data)
}

func (connection countingConnection) SetWriteDeadline(deadline time.Time) error {
	connection.listener.deadlineCount.Add(1)
	return connection.Conn.SetWriteDeadline(deadline)
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	return listener
}

func startServer(t testing.TB, listener net.Listener, backend Backend, options Options) *Server {
	options.Backend, options.Logger = backend, slog.New(slog.DiscardHandler)
	options.Predict = func(string, predictor.Input) predictor.Distribution { return predictor.Distribution{0.5} }
	options.GetModels = func() []string { return []string{"sim", "vendor/large"} }
	server := NewServer(options)
	result := make(chan error)
	go func() { result <- server.Serve(listener) }()
	t.Cleanup(func() {
		testutil.RequireNoError(t, server.Close())
		testutil.RequireNoError(t, <-result)
		testutil.ExpectEqual(t, "status after Close", Status{}, server.GetStatus())
	})
	return server
}

func runWithFixture(t *testing.T, options Options, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, options)
		defer f.client.CloseIdleConnections()
		test(f)
	})
}

func newFixture(t *testing.T, options Options) *fixture {
	network := memnet.New(memnet.Options{})
	listener, err := network.Listen(gatewayAddress)
	testutil.RequireNoError(t, err)
	f := &fixture{
		T: t, backend: newFakeBackend(), network: network, listener: &countingListener{Listener: listener},
		client:  &http.Client{Transport: &http.Transport{DialContext: network.NewDialer("client")}},
		baseURL: "http://" + gatewayAddress,
	}
	f.server = startServer(t, f.listener, f.backend, options)
	return f
}

// sendRequest returns once the response headers arrive. Each header is "Name: value".
func (f *fixture) sendRequest(method, path, body string, headers ...string) exchange {
	f.Helper()
	httpRequest, err := http.NewRequestWithContext(f.Context(), method, f.baseURL+path, strings.NewReader(body))
	testutil.RequireNoError(f, err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		httpRequest.Header.Add(name, value)
	}
	response, err := f.client.Do(httpRequest)
	testutil.RequireNoError(f, err)
	f.Cleanup(func() { _ = response.Body.Close() })
	return exchange{f.T, response.StatusCode, response.Header, response.Body}
}

func (f *fixture) sendPost(path, body string, headers ...string) exchange {
	return f.sendRequest(http.MethodPost, path, body, headers...)
}

func (f *fixture) sendGet(path string, headers ...string) exchange {
	return f.sendRequest(http.MethodGet, path, "", headers...)
}

func (f *fixture) sendRawBytes(text string) net.Conn {
	connection, err := f.network.NewDialer("client")(f.Context(), "tcp", gatewayAddress)
	testutil.RequireNoError(f, err)
	f.Cleanup(func() { _ = connection.Close() })
	_, err = io.WriteString(connection, text)
	testutil.RequireNoError(f, err)
	synctest.Wait()
	return connection
}

func (f *fixture) getRequestPath() string { return "/v1/requests/" + f.backend.getLatest().id.String() }

func (response exchange) readBody(expectedStatus int) string {
	response.t.Helper()
	body, err := io.ReadAll(response.body)
	if err != nil || response.status != expectedStatus {
		response.t.Fatalf("expected status %d, actual %d with error %v and body %.2000s", expectedStatus, response.status, err, body)
	}
	return string(body)
}

func (response exchange) assertError(expectedStatus int, expectedCode string) {
	response.t.Helper()
	assertFields(response.t, response.readBody(expectedStatus), map[string]string{"error.code": `"` + expectedCode + `"`})
}

// assertFields compares the JSON text at each gjson path.
func assertFields(t testing.TB, document string, expectedByPath map[string]string) {
	t.Helper()
	testutil.ExpectEqual(t, "validity of "+document, true, gjson.Valid(document))
	for path, expected := range expectedByPath {
		testutil.ExpectEqual(t, path+" of "+document, expected, gjson.Get(document, path).Raw)
	}
}

func splitEvents(stream string) []string {
	events := strings.SplitAfter(stream, "\n\n")
	return events[:len(events)-1]
}

func getEventData(event string) string {
	_, data, _ := strings.Cut(event, "data: ")
	return strings.TrimSpace(data)
}
