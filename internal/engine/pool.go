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
	"sync"
	"time"

	"lengthwise/internal/base/sse"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/health"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/engine/probe"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/request"
)

// DefaultMaxOutputBytes is the default of Options.MaxOutputBytes.
const DefaultMaxOutputBytes = 16 << 20

// maintenanceInterval is the period at which idle connections expire.
const maintenanceInterval = 100 * time.Millisecond

// warmingTimeout keeps a hung server from holding one of the few concurrent dials of WarmConnection.
const warmingTimeout = 2 * time.Second

// Options configures a Pool. Zero values select the defaults.
type Options struct {
	// Model is the model name of the gateway's own requests.
	Model string
	// ForwardedEndpoint is set for an embedding or rerank pool, whose checks use it instead of a generation.
	ForwardedEndpoint request.Endpoint
	// HealthPath defaults to health.DefaultPath.
	HealthPath string
	// ReasoningMarkers defaults to adapter.DefaultMarkers.
	ReasoningMarkers adapter.Markers
	// StreamsToolCalls gives clients a call's arguments as they are generated. It is off because such a reply is pinned, and
	// fails with its server. Turn it on for clients that show long arguments. See journal/withheld-output.md.
	StreamsToolCalls bool
	// StreamInterval asks for that many tokens per chunk of a long reply, which divides the gateway's reads by it. It is off
	// because such replies then arrive in bursts. Turn it on for vLLM if gateway CPU matters. See journal/withheld-output.md.
	StreamInterval int
	// UsesNativePriority lets SGLang pause long replies that the gateway cannot. It is off because it needs more slots
	// than SGLang runs, and that pause has no bound. Turn it on if most replies are constrained. See journal/withheld-output.md.
	UsesNativePriority bool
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
	options.ReasoningMarkers = cmp.Or(options.ReasoningMarkers, adapter.DefaultMarkers)
	options.MaxOutputBytes = cmp.Or(options.MaxOutputBytes, DefaultMaxOutputBytes)
	options.MaxEventBytes = cmp.Or(options.MaxEventBytes, sse.DefaultMaxEventBytes)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.GetAPIKey == nil {
		options.GetAPIKey = func() string { return "" }
	}
}

// Status is a snapshot of a Pool's state and counters.
type Status struct {
	httpstream.Status
	StreamCount int
	StallCount  uint64
	// TokenInterval is the observed mean time per token, or 0 before the first observation.
	TokenInterval time.Duration
}

// Pool is the client of one model's servers. It knows a server only by the profile that comes with each call. It is
// safe for concurrent use.
type Pool struct {
	options Options
	client  *httpstream.Client
	stalls  *stall.Detector
	prober  *probe.Prober
	checker *health.Checker

	// countPermits holds one value for each running CountPromptTokens.
	countPermits chan struct{}

	ctx        context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup
}

// NewPool returns a Pool. The caller must finally call Close.
func NewPool(options Options) *Pool {
	options.setDefaults()
	ctx, stop := context.WithCancel(context.Background())
	pool := &Pool{options: options, ctx: ctx, stop: stop}
	pool.prober = probe.New(probe.Options{
		Model: options.Model, Markers: options.ReasoningMarkers, GetAPIKey: options.GetAPIKey, TLS: options.TLS,
		Dial: options.Dial,
	})
	pool.client = httpstream.NewClient(httpstream.Options{
		Dial: options.Dial, TLS: options.TLS, GetAPIKey: options.GetAPIKey, MaxIdleCount: options.MaxIdleCount,
		Polling: options.Polling, Verify: pool.prober.VerifyConnection,
	})
	pool.checker = health.NewChecker(health.Options{
		Dial: options.Dial, TLS: options.TLS, GetAPIKey: options.GetAPIKey, MaxIdleCount: options.MaxIdleCount,
		Model: options.Model, Path: options.HealthPath,
	})
	pool.countPermits = make(chan struct{}, maxConcurrentCounts)
	pool.stalls = stall.NewDetector(stall.Options{
		FirstTokenTimeout: options.FirstTokenTimeout, StallTimeout: options.StallTimeout,
		CheckHealth: pool.checkReachable, GenerateToken: pool.generateToken, FetchTokenCount: pool.checker.FetchGeneratedTokenCount,
	})
	pool.goroutines.Go(func() { pool.stalls.Run(ctx) })
	pool.goroutines.Go(func() { timing.RunPeriodically(ctx, maintenanceInterval, pool.client.CloseExpired) })
	return pool
}

// WarmConnection dials and verifies server in the background, unless a connection to it is idle. It generates nothing.
func (pool *Pool) WarmConnection(server string, described profile.Profile) {
	pool.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(pool.ctx, warmingTimeout)
		defer cancel()
		pool.client.WarmConnection(httpstream.RequireFingerprint(ctx, described.Fingerprint), server)
	})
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
	stalls := pool.stalls.GetStatus()
	return Status{
		Status: pool.client.GetStatus(), StreamCount: stalls.StreamCount, StallCount: stalls.StallCount,
		TokenInterval: stalls.TokenInterval,
	}
}

// Close stops the pool's goroutines and closes its idle connections. Running attempts end with their contexts.
func (pool *Pool) Close() {
	pool.stop()
	pool.goroutines.Wait()
	pool.client.Close()
	pool.checker.Close()
}
