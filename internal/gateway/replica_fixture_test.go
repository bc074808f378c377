package gateway

import (
	"io"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/catalog/source"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

const singleReplicaText = `
replicas: [{name: gw1, listen: "localhost:1", peer: "localhost:2", admin: "localhost:3"}]
shards: 1
`

// replicaFixture is one replica on an in-memory network. It must be used within a synctest bubble.
type replicaFixture struct {
	t       *testing.T
	network *memnet.Network
	config  atomic.Pointer[config.Config]
	reloads chan os.Signal
	// apiKeys, if set, is the value of config.APIKeysVariable. sendCall presents bearerKey unless it is empty.
	apiKeys    atomic.Pointer[string]
	bearerKey  string
	lookupHost source.LookupHost
}

func newReplicaFixture(t *testing.T) *replicaFixture {
	t.Cleanup(func() { time.Sleep(time.Second) }) // Lets net/http's lingering closes end.
	return &replicaFixture{t: t, network: memnet.New(memnet.Options{}), reloads: make(chan os.Signal)}
}

// startServer serves on port 8000 of host. If set, intercept sees each call first.
func (f *replicaFixture) startServer(host string, options simserver.Options, intercept func(*http.Request)) {
	simulated, err := simserver.New(options)
	testutil.RequireNoError(f.t, err)
	listener, err := f.network.Listen(host + ":8000")
	testutil.RequireNoError(f.t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
		if intercept != nil {
			intercept(call)
		}
		simulated.ServeHTTP(writer, call)
	})}
	go func() { _ = server.Serve(listener) }()
	f.t.Cleanup(func() {
		testutil.RequireNoError(f.t, server.Close())
		testutil.RequireNoError(f.t, simulated.Close())
	})
}

func (f *replicaFixture) setConfig(text string) {
	parsed, err := config.Parse("lengthwise.yaml", []byte(singleReplicaText+text))
	testutil.RequireNoError(f.t, err)
	f.config.Store(parsed)
}

func (f *replicaFixture) startReplica(text string) {
	f.setConfig(text)
	result := make(chan error)
	go func() {
		result <- Run(f.t.Context(), Options{
			Config: f.config.Load(), Name: "gw1", DataDirectory: "data", FS: vfs.NewMem(),
			ReloadSignals: f.reloads, ReloadConfig: func() (*config.Config, error) { return f.config.Load(), nil },
			Listen: f.network.Listen, Dial: f.network.NewDialer("localhost"),
			Logger: slog.New(slog.DiscardHandler), Getenv: f.getVariable, LookupHost: f.lookupHost,
		})
	}()
	f.t.Cleanup(func() { testutil.RequireNoError(f.t, <-result) })
	time.Sleep(5 * time.Second)
}

func (f *replicaFixture) getVariable(name string) string {
	if keys := f.apiKeys.Load(); keys != nil && name == config.APIKeysVariable {
		return *keys
	}
	return ""
}

func (f *replicaFixture) reloadConfig(text string) {
	f.setConfig(text)
	f.reloads <- syscall.SIGHUP
}

// sendCall posts body, or gets the URL if that is empty. It returns status 0 if the exchange fails.
func (f *replicaFixture) sendCall(url, body, idempotencyKey string) (status int, response string) {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	call, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	if idempotencyKey != "" {
		call.Header.Set("Idempotency-Key", idempotencyKey)
	}
	if f.bearerKey != "" {
		call.Header.Set("Authorization", "Bearer "+f.bearerKey)
	}
	transport := &http.Transport{DialContext: f.network.NewDialer("localhost"), DisableKeepAlives: true}
	received, err := transport.RoundTrip(call)
	if err != nil {
		return 0, err.Error()
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	if err != nil {
		return 0, err.Error()
	}
	return received.StatusCode, string(content)
}
