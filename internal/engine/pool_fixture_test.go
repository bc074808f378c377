package engine

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"testing"
	"time"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/engine/probe"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// testOptions holds a pool's configuration keys. The first three determine the profile, and the others are Options.
type testOptions struct {
	// Adapter defaults to adapter.Generic.
	Adapter *adapter.Adapter
	// Continuation defaults to probe.ContinuationPrefill. With probe.ContinuationNone, no operator has opted in.
	Continuation          string
	ReasoningContinuation string

	ReasoningMarkers                     adapter.Markers
	StreamsToolCalls, UsesNativePriority bool
	StreamInterval                       int
	MaxOutputBytes, MaxEventBytes        int
	FirstTokenTimeout, StallTimeout      time.Duration
	GetAPIKey                            func() string
	TLS                                  *tls.Config
	Dial                                 func(ctx context.Context, network, address string) (net.Conn, error)
}

// testPool is a Pool whose attempts all get one profile.
type testPool struct {
	*Pool
	profile profile.Profile
}

// newTestPool assumes the profile that options describe, so that no other request reaches a scripted server.
func newTestPool(t testing.TB, options testOptions) *testPool {
	pool := NewPool(Options{
		Model: "sim", ReasoningMarkers: options.ReasoningMarkers, StreamsToolCalls: options.StreamsToolCalls,
		UsesNativePriority: options.UsesNativePriority, StreamInterval: options.StreamInterval,
		MaxOutputBytes: options.MaxOutputBytes, FirstTokenTimeout: options.FirstTokenTimeout,
		StallTimeout: options.StallTimeout, GetAPIKey: options.GetAPIKey, TLS: options.TLS, Dial: options.Dial,
		MaxEventBytes: options.MaxEventBytes, Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(pool.Close)
	isOptedIn, engine := options.Continuation != probe.ContinuationNone, cmp.Or(options.Adapter, adapter.Generic)
	assumed := profile.Profile{Engine: profile.Engine(engine.Name), ContinuesText: isOptedIn, IsOptedIn: isOptedIn}
	if assumed.Engine.IsRecognized() {
		assumed.CacheIsolation = profile.IsolationSalt
	}
	if encoding := options.ReasoningContinuation; encoding != probe.ContinuationNone {
		assumed.ReasoningEncoding = profile.Encoding(encoding)
	}
	return &testPool{Pool: pool, profile: assumed}
}

// describeServer replaces the assumed profile by the one that server gets with continuation: probed.
func (pool *testPool) describeServer(t testing.TB, server string) *testPool {
	t.Helper()
	prober := probe.New(probe.Options{Model: "sim", Continuation: probe.ContinuationProbed, Dial: pool.options.Dial})
	identity, err := prober.Identify(t.Context(), server)
	testutil.RequireNoError(t, err)
	description, err := prober.Describe(t.Context(), server, identity)
	testutil.RequireNoError(t, err)
	pool.profile = description.Profile
	return pool
}

// Generate gives an attempt without a profile that of the pool.
func (pool *testPool) Generate(ctx context.Context, attempt Attempt, sink Sink) Outcome {
	attempt.Profile = cmp.Or(attempt.Profile, pool.profile)
	return pool.Pool.Generate(ctx, attempt, sink)
}

func (pool *testPool) canPreempt(spec *request.Spec) bool {
	return interruption.DecideForRequest(pool.profile, spec) == interruption.Continue
}

func (pool *testPool) canResume(spec *request.Spec, output request.Output) bool {
	return interruption.Decide(pool.profile, spec, interruption.LocateOutput(output, 0, false)) != interruption.Fail
}
