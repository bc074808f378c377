// Package engine runs generations on OpenAI-compatible servers. It turns a
// server's stream into request events, continues a reply from its committed
// reasoning and text, and tells a finished reply from a failed or busy server.
//
// An attempt starts no goroutine and uses a connection that the package owns.
// Relaying plain text or reasoning allocates nothing and resets no timer per token.
package engine

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/sse"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/health"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/request"
)

// DefaultMaxOutputBytes is the default of Options.MaxOutputBytes.
const DefaultMaxOutputBytes = 16 << 20

// maintenanceInterval is the period at which idle connections expire.
const maintenanceInterval = 100 * time.Millisecond

// Options configures a Pool. Zero values select the defaults.
type Options struct {
	// Model is the model name that the probe requests.
	Model string
	// Continuation is ContinuationAuto (the default), ContinuationPrefill or ContinuationNone.
	Continuation string
	// ReasoningContinuation defaults to ContinuationAuto if Continuation is, and otherwise to ContinuationNone.
	ReasoningContinuation string
	// ReasoningMarkers defaults to adapter.DefaultMarkers.
	ReasoningMarkers adapter.Markers
	// Adapter applies to all servers. By default each server is asked for its engine.
	Adapter *adapter.Adapter
	// StreamsToolCalls gives clients a call's arguments as they are generated. It is off because such a reply is pinned, and
	// fails with its server. Turn it on for clients that show long arguments. See journal/withheld-output.md.
	StreamsToolCalls bool
	// StreamInterval asks for that many tokens per chunk of a long reply, which divides the gateway's reads by it. It is off
	// because such replies then arrive in bursts. Turn it on for vLLM if gateway CPU matters. See journal/withheld-output.md.
	StreamInterval int
	// UsesNativePriority lets SGLang pause long replies that the gateway cannot. It is off because it needs more slots
	// than SGLang runs, and that pause has no bound. Turn it on if most replies are constrained. See journal/withheld-output.md.
	UsesNativePriority bool
	// DefersProbe makes the initial probe wait for StartProbe or SetProbeResult.
	DefersProbe bool
	// ShareServerProfile receives each result for the other replicas' SetServerProfile. It must not block.
	ShareServerProfile func(server string, profile Profile)
	// ShareProbeResult receives the result of a repeated probe for the replicas' SetProbeResult. It must not block.
	ShareProbeResult func(ProbeResult)
	// GetAPIKey returns the bearer token of each request to a server, or "".
	GetAPIKey func() string
	// TLS configures connections to https servers.
	TLS  *tls.Config
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// MaxIdleCount bounds the idle connections to all servers. The default is 8,192.
	MaxIdleCount int
	Polling      httpstream.Polling
	// FirstTokenTimeout and StallTimeout replace the adaptive limits on silence before and after the first token.
	FirstTokenTimeout time.Duration
	StallTimeout      time.Duration
	// MaxOutputBytes bounds a request's stored output, and MaxEventBytes one event of a server.
	MaxOutputBytes int
	MaxEventBytes  int
	// BuildTraceparent returns an attempt's W3C trace context. The default is the client's.
	BuildTraceparent func(id request.ID, attemptNumber int, clientTraceparent string) string
	Logger           *slog.Logger
}

func (options *Options) setDefaults() {
	if options.Continuation = cmp.Or(options.Continuation, ContinuationAuto); options.Continuation == ContinuationAuto {
		options.ReasoningContinuation = cmp.Or(options.ReasoningContinuation, ContinuationAuto)
	}
	options.ReasoningContinuation = cmp.Or(options.ReasoningContinuation, ContinuationNone)
	options.ReasoningMarkers = cmp.Or(options.ReasoningMarkers, adapter.DefaultMarkers)
	options.MaxOutputBytes = cmp.Or(options.MaxOutputBytes, DefaultMaxOutputBytes)
	options.MaxEventBytes = cmp.Or(options.MaxEventBytes, sse.DefaultMaxEventBytes)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.GetAPIKey == nil {
		options.GetAPIKey = func() string { return "" }
	}
	if options.ShareProbeResult == nil {
		options.ShareProbeResult = func(ProbeResult) {}
	}
	if options.ShareServerProfile == nil {
		options.ShareServerProfile = func(string, Profile) {}
	}
}

// Status is a snapshot of a Pool's state and counters.
type Status struct {
	httpstream.Status
	// Continuation is ContinuationPrefill or ContinuationNone, or ContinuationAuto until the probe concludes.
	Continuation string
	// ReasoningContinuation is an adapter.Encoding or ContinuationNone, or ContinuationAuto likewise.
	ReasoningContinuation string
	// Engine is the name of the adapter that all identified servers have, or else of the generic one.
	Engine      string
	StreamCount int
	StallCount  uint64
	// TokenInterval is the observed mean time per token, or 0 before the first observation.
	TokenInterval      time.Duration
	CoalescingInterval time.Duration
}

// Pool is the client of one model's servers. It is safe for concurrent use.
type Pool struct {
	options   Options
	client    *httpstream.Client
	stalls    *stall.Detector
	prober    *prober
	records   *serverRecords
	checker   *health.Checker
	startTime time.Time

	servers            atomic.Pointer[[]string]
	availability       availabilityState
	coalescingInterval atomic.Int64
	// countPermits holds one value for each running CountPromptTokens.
	countPermits chan struct{}

	ctx        context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup
}

// NewPool returns a Pool. The caller must call SetServers, and finally Close.
func NewPool(options Options) *Pool {
	options.setDefaults()
	ctx, stop := context.WithCancel(context.Background())
	pool := &Pool{options: options, startTime: time.Now(), ctx: ctx, stop: stop}
	pool.client = httpstream.NewClient(httpstream.Options{
		Dial: options.Dial, TLS: options.TLS, GetAPIKey: options.GetAPIKey, MaxIdleCount: options.MaxIdleCount,
		Polling: options.Polling,
	})
	pool.checker = health.NewChecker(health.Options{
		Dial: options.Dial, TLS: options.TLS, GetAPIKey: options.GetAPIKey, MaxIdleCount: options.MaxIdleCount,
	})
	pool.servers.Store(new([]string))
	pool.countPermits = make(chan struct{}, maxConcurrentCounts)
	pool.records = newServerRecords(options.Adapter, &pool.servers)
	probeContext, stopProbe := context.WithCancel(ctx)
	pool.prober = newProber(pool, stopProbe)
	pool.stalls = stall.NewDetector(stall.Options{
		FirstTokenTimeout: options.FirstTokenTimeout, StallTimeout: options.StallTimeout,
		CheckHealth: pool.checkReachable, GenerateToken: pool.generateToken, FetchTokenCount: pool.checker.FetchGeneratedTokenCount,
	})
	pool.goroutines.Go(func() { pool.stalls.Run(ctx) })
	pool.goroutines.Go(func() { timing.RunPeriodically(ctx, maintenanceInterval, pool.client.CloseExpired) })
	pool.goroutines.Go(func() { pool.prober.runInitialProbe(probeContext) })
	pool.goroutines.Go(func() { pool.identifyServers(ctx) })
	return pool
}

// SetServers sets the base URLs of the pool's servers. Generate accepts other URLs too.
func (pool *Pool) SetServers(urls []string) {
	if previous := pool.servers.Swap(new(slices.Clone(urls))); !slices.Equal(*previous, urls) {
		pool.records.removeUnlisted()
		pool.prober.disableUnsupportedReasoning("the server list")
		pool.prober.restoreReasoning(*previous)
		wakeup.Send(pool.prober.serversChanged)
	}
}

// IsListed reports whether the last SetServers included server.
func (pool *Pool) IsListed(server string) bool { return slices.Contains(*pool.servers.Load(), server) }

// CountServers returns the number of listed servers.
func (pool *Pool) CountServers() int { return len(*pool.servers.Load()) }

// SetCoalescing makes streams past CoalescingThreshold tokens read once per interval. 0 turns that off.
func (pool *Pool) SetCoalescing(interval time.Duration) {
	pool.coalescingInterval.Store(int64(min(interval, MaxCoalescingInterval)))
}

// WarmConnection dials server in the background unless a connection to it is idle. It sends no request.
func (pool *Pool) WarmConnection(server string) {
	pool.goroutines.Go(func() { pool.client.WarmConnection(pool.ctx, server) })
}

// GetChecker returns the client for health checks and load reports.
func (pool *Pool) GetChecker() *health.Checker { return pool.checker }

// checkReachable avoids /health, which SGLang does not answer during a prefill.
func (pool *Pool) checkReachable(ctx context.Context, server string) error {
	if !pool.checker.IsReachable(ctx, server) {
		return fmt.Errorf("server %s does not answer", server)
	}
	return nil
}

// GetStatus returns a snapshot of the pool's state.
func (pool *Pool) GetStatus() Status {
	profile := pool.prober.getProfile()
	if !pool.CanContinue() {
		profile.Continuation = ContinuationNone
	}
	status := Status{
		Status: pool.client.GetStatus(), Continuation: profile.Continuation, ReasoningContinuation: profile.getMode(true),
		Engine: pool.records.getCommonAdapter().Name, CoalescingInterval: time.Duration(pool.coalescingInterval.Load()),
	}
	stalls := pool.stalls.GetStatus()
	status.StreamCount, status.StallCount, status.TokenInterval = stalls.StreamCount, stalls.StallCount, stalls.TokenInterval
	return status
}

// Close stops the pool's goroutines and closes its idle connections. Running attempts end with their contexts.
func (pool *Pool) Close() {
	pool.stop()
	pool.goroutines.Wait()
	pool.client.Close()
	pool.checker.Close()
}
