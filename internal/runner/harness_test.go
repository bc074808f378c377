package runner_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/config"
	"lengthwise/internal/engine"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/sidecar"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

const (
	model             = "sim"
	plainServer       = "http://engine:8000"
	sidecarServer     = "sidecar://sidecar:7100"
	quantumTokenCount = 200
	slotCount         = 4
	tokenInterval     = 20 * time.Millisecond
	// schemaFields make a reply that is pinned from its first token.
	schemaFields = `,"response_format":{"type":"json_object"}`
)

var discardLogger = slog.New(slog.DiscardHandler)

// world holds one engine, its sidecar and some replicas' directories on a network in virtual time.
type world struct {
	// losesHandshakes makes a dial to a server hang, also after it is cleared, like a lost SYN.
	losesHandshakes atomic.Bool
	// refusesConnections makes a dial to a server fail, like a firewall that rejects it.
	refusesConnections atomic.Bool
	refusedDialCount   atomic.Int64
	// dialDelay precedes each dial to a server.
	dialDelay time.Duration

	t       *testing.T
	network *memnet.Network
	// requestCount counts the generations that the engine has received, and runningCount those that have not ended.
	requestCount, runningCount, writtenByteCount atomic.Int64
	lastHeader                                   atomic.Pointer[http.Header]
	// generate, if set, replaces the engine's reply of max_tokens numbered tokens.
	generate http.HandlerFunc
	// wrapConnection, if set, is applied to the connections to runners of the replicas that start afterwards.
	wrapConnection func(net.Conn) net.Conn

	sidecar      *sidecar.Sidecar
	drainSidecar context.CancelFunc
	sidecarDone  chan struct{}
	secret       string
}

func runInWorld(t *testing.T, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, network: memnet.New(memnet.Options{}), secret: "a secret of the sidecars"}
		w.network.SetLatency(time.Millisecond, 0)
		server := &http.Server{Handler: http.HandlerFunc(w.serveEngine)}
		listener := w.listen("engine:8000")
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() {
			_ = server.Close()
			time.Sleep(time.Minute) // The bubble's clock stops when the test returns.
		})
		w.startSidecar()
		test(t, w)
	})
}

func (w *world) listen(address string) net.Listener {
	listener, err := w.network.Listen(address)
	testutil.RequireNoError(w.t, err)
	return listener
}

func (w *world) deriveCredentials(secret string) sidecar.Credentials {
	credentials, err := sidecar.DeriveCredentials(config.SecretPair{Primary: secret})
	testutil.RequireNoError(w.t, err)
	return credentials
}

func (w *world) startSidecar() {
	ctx, cancel := context.WithCancel(context.Background())
	started := sidecar.New(sidecar.Options{
		EngineAddress: "engine:8000", Credentials: w.deriveCredentials(w.secret),
		Dial: w.network.NewDialer("sidecar"), Logger: discardLogger,
	})
	listener, done := w.listen("sidecar:7100"), make(chan struct{})
	go func() {
		defer close(done)
		_ = started.Serve(ctx, listener)
	}()
	w.sidecar, w.drainSidecar, w.sidecarDone = started, cancel, done
	w.t.Cleanup(func() {
		_ = listener.Close()
		<-done
		cancel()
	})
}

func (w *world) serveEngine(writer http.ResponseWriter, call *http.Request) {
	if call.Method == http.MethodGet {
		return
	}
	w.requestCount.Add(1)
	w.runningCount.Add(1)
	defer w.runningCount.Add(-1)
	w.lastHeader.Store(&call.Header)
	body, _ := io.ReadAll(call.Body)
	if w.generate != nil {
		w.generate(writer, call)
		return
	}
	for index := range gjson.GetBytes(body, "max_tokens").Int() {
		if !w.sendDelta(writer, call, fmt.Sprintf(`{"content":" %d"}`, index)) {
			return
		}
	}
	sendEnding(writer)
}

// sendDelta returns false once the connection is closed.
func (w *world) sendDelta(writer http.ResponseWriter, call *http.Request, delta string) bool {
	select {
	case <-call.Context().Done():
		return false
	case <-time.After(tokenInterval):
	}
	byteCount, _ := fmt.Fprintf(writer, `data: {"choices":[{"index":0,"delta":%s}]}`+"\n\n", delta)
	w.writtenByteCount.Add(int64(byteCount))
	return http.NewResponseController(writer).Flush() == nil
}

func sendEnding(writer http.ResponseWriter) {
	fmt.Fprint(writer, `data: {"choices":[{"index":0,"delta":{},"finish_reason":"length"}]}`+"\n\ndata: [DONE]\n\n")
}

func formatReply(tokenCount int) string {
	var reply strings.Builder
	for index := range tokenCount {
		fmt.Fprintf(&reply, " %d", index)
	}
	return reply.String()
}

// replica is a Directory with the pool and the peer listener that a gateway gives it.
type replica struct {
	*runner.Directory
	pool          *engine.Pool
	clusterID     string
	isIsolated    atomic.Bool
	batchInterval atomic.Int64
}

func (w *world) startReplica(name string) *replica { return w.startReplicaWithSecret(name, w.secret) }

func (w *world) startReplicaWithSecret(name, secret string) *replica {
	credentials, dial := w.deriveCredentials(secret), w.network.NewDialer(name)
	dialServer := func(ctx context.Context, network, address string) (net.Conn, error) {
		if w.refusesConnections.Load() {
			w.refusedDialCount.Add(1)
			return nil, syscall.ECONNREFUSED
		}
		if time.Sleep(w.dialDelay); w.losesHandshakes.Load() {
			<-ctx.Done()
		}
		return dial(ctx, network, address)
	}
	dialer := sidecar.Dialer{Dial: dialServer, GetCredentials: func() sidecar.Credentials { return credentials }}
	wrapConnection := w.wrapConnection
	wrapDialed := func(connection net.Conn, err error) (net.Conn, error) {
		if err != nil || wrapConnection == nil {
			return connection, err
		}
		return wrapConnection(connection), nil
	}
	started := &replica{clusterID: "first", pool: engine.NewPool(engine.Options{
		Model: model, Dial: dialer.DialServer,
		GetAPIKey: func() string { return "engine-key" }, Logger: discardLogger,
	})}
	started.Directory = runner.NewDirectory(runner.DirectoryOptions{
		Name: name, GetPool: func(string) *engine.Pool { return started.pool },
		FindProfile:  func(string, string) profile.Profile { return serverProfile },
		GetClusterID: func() string { return started.clusterID },
		DialSidecar: func(ctx context.Context, address string) (net.Conn, error) {
			return wrapDialed(dialer.DialRunner(ctx, address))
		},
		DialReplica: func(ctx context.Context, peer string) (net.Conn, error) {
			return wrapDialed(dial(ctx, "tcp", peer+":7081"))
		},
		IsConnected: func(string) bool { return true }, IsIsolated: started.isIsolated.Load,
		ComputeBatchInterval: func(int) time.Duration { return time.Duration(started.batchInterval.Load()) },
	})
	started.SetSlotCount(model, sidecarServer, slotCount)
	listener := w.listen(name + ":7081")
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() { _ = started.GetLocalRunner().Serve(connection) }()
		}
	}()
	go started.Run(w.t.Context())
	w.t.Cleanup(func() {
		_ = listener.Close()
		started.Close()
		started.pool.Close()
	})
	time.Sleep(50 * time.Millisecond)
	return started
}

// serverProfile is that of an unrecognized server with continuation: prefill.
var serverProfile = profile.Profile{Engine: profile.EngineGeneric, ContinuesText: true, IsOptedIn: true}

func (w *world) newStart(server string, tokenCount int, fields string) *runner.Start {
	body := fmt.Sprintf(`{"model":"sim","stream":true,"max_tokens":%d,"messages":[{"role":"user","content":"Hi"}]%s}`,
		tokenCount, fields)
	parsed, err := openai.ParseRequest(request.Endpoint_CHAT, []byte(body))
	testutil.RequireNoError(w.t, err)
	id := request.NewID(0, time.Now())
	start := &runner.Start{
		Target: &runner.Target{Id: id[:], AttemptNumber: 1, Term: 5, Model: model, Server: server},
		Spec:   parsed.BuildSpec("caller"), MaxAttemptCount: 5, AlternativeCount: 1, QuantumTokenCount: quantumTokenCount,
		RemainingWaitNanoseconds: int64(10 * time.Second),
	}
	start.SetProfile(serverProfile)
	return start
}

// leader records an attempt's updates, and fails the test if they have a gap or continue after the End.
type leader struct {
	runner.Handle
	t      *testing.T
	target *runner.Target
	done   chan struct{}

	mutex                       sync.Mutex
	output                      request.Output
	tokenCount, withheldCount   uint32
	isPinned, refusesPreemption bool
	outputTimes                 []time.Time
	end                         *runner.End
	isServerLeaving             bool
}

func (w *world) start(from *replica, start *runner.Start) *leader {
	created := &leader{t: w.t, target: start.Target, done: make(chan struct{})}
	created.Handle = from.Start(start, runner.Observer{OnUpdate: created.recordUpdate})
	return created
}

// committed is a copy of what a leader had received at some time.
type committed struct {
	target     *runner.Target
	output     request.Output
	tokenCount uint32
	isPinned   bool
}

func (l *leader) getCommitted() committed {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return committed{l.target, append(request.Output{}, l.output...), l.tokenCount, l.isPinned}
}

// attach follows the attempt in the next term. holder is the replica that has started it.
func (w *world) attach(from *replica, holder string, state committed) *leader {
	old := state.target
	target := &runner.Target{
		Id:            old.Id,
		AttemptNumber: old.AttemptNumber,
		Term:          old.Term + 1,
		Model:         model,
		Server:        old.Server,
	}
	created := &leader{
		t:          w.t,
		target:     target,
		done:       make(chan struct{}),
		output:     state.output,
		tokenCount: state.tokenCount,
	}
	attach := &runner.Attach{
		Target:     target,
		Replica:    holder,
		ByteOffset: uint64(len(state.output)),
		Pinned:     state.isPinned,
	}
	created.Handle = from.Attach(attach, runner.Observer{OnUpdate: created.recordUpdate})
	return created
}

func (l *leader) recordUpdate(update *runner.Update) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.end != nil || update.ByteOffset != uint64(len(l.output)) {
		l.t.Errorf("update at byte_offset=%d: expected offset %d and no earlier end, actual end %v",
			update.ByteOffset, len(l.output), l.end)
		return
	}
	if len(update.Events) > 0 {
		l.outputTimes = append(l.outputTimes, time.Now())
	}
	l.output, l.tokenCount = append(l.output, update.Events...), l.tokenCount+update.TokenCount
	l.isPinned, l.refusesPreemption, l.withheldCount = update.Pinned, update.RefusesPreemption, update.WithheldTokenCount
	if l.isServerLeaving = update.IsServerLeaving; update.IsRunnerLeaving {
		go l.Preempt()
	}
	if l.end = update.End; l.end != nil {
		l.output, l.tokenCount = append(l.output, l.end.FinalEvents...), l.tokenCount+l.end.FinalTokenCount
		close(l.done)
	}
}

func (l *leader) hasEnded() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.end != nil
}

func (l *leader) waitForEnd(expected request.StopReason, timeout time.Duration) *runner.End {
	l.t.Helper()
	select {
	case <-l.done:
	case <-time.After(timeout):
		l.t.Fatalf("expected %s within %s, actual no end", expected, timeout)
	}
	if l.end.Reason != expected {
		l.t.Fatalf("expected %s, actual %v", expected, l.end)
	}
	return l.end
}

// expectWholeReply waits for a reply of tokenCount tokens.
func (l *leader) expectWholeReply(tokenCount int) {
	l.t.Helper()
	l.waitForEnd(request.StopReason_FINISHED, time.Minute)
	testutil.ExpectEqual(l.t, "text", formatReply(tokenCount), openai.ExtractText(l.output))
	testutil.ExpectEqual(l.t, "token count", uint32(tokenCount), l.tokenCount)
}

// runOnBothRunners runs test for a replica's own runner and for a sidecar.
func runOnBothRunners(t *testing.T, test func(t *testing.T, w *world, server string)) {
	for name, server := range map[string]string{"plain": plainServer, "sidecar": sidecarServer} {
		t.Run(name, func(t *testing.T) { runInWorld(t, func(t *testing.T, w *world) { test(t, w, server) }) })
	}
}
