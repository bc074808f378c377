package proxy

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"time"

	"lengthwise/internal/config"
)

// Defaults of Options.
const (
	DefaultFailureTimeout   = 800 * time.Millisecond
	DefaultRetryTimeout     = time.Minute
	DefaultShutdownGrace    = 10 * time.Minute
	DefaultMaxConnections   = 20_000
	DefaultMaxBodyBytes     = 32 << 20
	DefaultMaxBufferedBytes = 256 << 20
)

// MinFailureTimeout is the least Options.FailureTimeout.
const MinFailureTimeout = 100 * time.Millisecond

// Options configures a Proxy. Only URLs is required; zero values select the defaults.
type Options struct {
	// URLs are the base URLs of replicas, or of load balancers in front of them.
	URLs []string
	// DisablesDiscovery restricts the proxy to URLs.
	DisablesDiscovery bool
	// RequiresAPIKeys restricts the proxy to replicas that refuse a call without an API key.
	// It must be set if other hosts can reach the proxy.
	RequiresAPIKeys bool
	// ReplicaTLS is used for https URLs. Nil trusts the system's certificate authorities.
	ReplicaTLS *tls.Config
	// FailureTimeout is the silence after which a replica's calls move to other replicas.
	FailureTimeout time.Duration
	// RetryTimeout bounds the time for which a call is retried while no replica serves it.
	RetryTimeout time.Duration
	// ShutdownGrace bounds the drain.
	ShutdownGrace time.Duration
	// MaxConnections bounds the clients' open connections.
	MaxConnections int
	// MaxBodyBytes bounds one request body, and MaxBufferedBytes the sum of the request and response bodies in memory.
	MaxBodyBytes, MaxBufferedBytes int64
	// Dial connects to a replica. The default uses TCP.
	Dial   func(ctx context.Context, network, address string) (net.Conn, error)
	Logger *slog.Logger
}

// normalize applies the defaults, and normalizes and deduplicates URLs.
func (options *Options) normalize() error {
	options.FailureTimeout = cmp.Or(options.FailureTimeout, DefaultFailureTimeout)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, DefaultRetryTimeout)
	options.ShutdownGrace = cmp.Or(options.ShutdownGrace, DefaultShutdownGrace)
	options.MaxConnections = cmp.Or(options.MaxConnections, DefaultMaxConnections)
	options.MaxBodyBytes = cmp.Or(options.MaxBodyBytes, DefaultMaxBodyBytes)
	options.MaxBufferedBytes = max(cmp.Or(options.MaxBufferedBytes, DefaultMaxBufferedBytes), 2*options.MaxBodyBytes)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.Dial == nil {
		// TCP keep-alives find the lost connection of a non-streaming call, which has no pings.
		keepAlive := net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: time.Second, Count: 5}
		options.Dial = (&net.Dialer{KeepAliveConfig: keepAlive}).DialContext
	}
	if options.FailureTimeout < MinFailureTimeout {
		return fmt.Errorf("failure timeout=%s, expected at least %s", options.FailureTimeout, MinFailureTimeout)
	}
	var err error
	options.URLs, err = config.NormalizeReplicaURLs(options.URLs)
	return err
}

// parseURL parses a result of config.NormalizeServerURL.
func parseURL(normalized string) *url.URL {
	parsed, _ := url.Parse(normalized)
	return parsed
}
