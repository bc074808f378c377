// Package health checks generation servers and reads the size and use of their KV caches.
package health

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/semaphore"

	"lengthwise/internal/base/descriptor"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/httpstream"
)

// DefaultPath is the default of Options.Path.
const DefaultPath = "/health"

const (
	// connectionTimeout ends a dial that its request has abandoned, and an idle connection. Engines close one after 5 s too.
	connectionTimeout = 5 * time.Second
	maxBodyBytes      = 4 << 20
	// maxReachabilityCheckCount bounds the descriptors that silent streams can cost.
	maxReachabilityCheckCount = 128
)

var (
	// ErrUnreachable marks a check that got no connection, although none was refused.
	ErrUnreachable = errors.New("no connection")
	// ErrUnanswered marks a check that got a connection but no answer in time.
	ErrUnanswered = errors.New("no answer")
)

// Options configures a Checker. Zero values select the defaults.
type Options struct {
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Model selects the slots of llama.cpp's router mode.
	Model string
	// Path is that of the health check.
	Path string
	// TLS configures connections to https servers.
	TLS *tls.Config
	// GetAPIKey returns the bearer token, or "".
	GetAPIKey func() string
	// MaxIdleCount bounds the idle connections to all servers.
	MaxIdleCount int
}

// Checker is safe for concurrent use. Each method takes a server's base URL and returns when ctx ends, or earlier.
type Checker struct {
	// sidecarTransport dials the network httpstream.SidecarScheme.
	transport, sidecarTransport *http.Transport
	getAPIKey                   func() string
	path, slotsPath             string
	reachabilityChecks          *semaphore.Weighted
}

// NewChecker returns a Checker, which the caller must close.
func NewChecker(options Options) *Checker {
	dial := options.Dial
	if dial == nil {
		dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	if options.GetAPIKey == nil {
		options.GetAPIKey = func() string { return "" }
	}
	newTransport := func(network string) *http.Transport {
		return &http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				ctx, cancel := context.WithTimeout(ctx, connectionTimeout)
				defer cancel()
				return dial(ctx, network, address)
			},
			TLSClientConfig: options.TLS.Clone(), TLSHandshakeTimeout: connectionTimeout,
			MaxIdleConns: options.MaxIdleCount, MaxIdleConnsPerHost: 1, IdleConnTimeout: connectionTimeout,
		}
	}
	return &Checker{
		getAPIKey: options.GetAPIKey, reachabilityChecks: semaphore.NewWeighted(maxReachabilityCheckCount),
		path: cmp.Or(options.Path, DefaultPath), slotsPath: "/slots?autoload=false&model=" + url.QueryEscape(options.Model),
		transport: newTransport("tcp"), sidecarTransport: newTransport(httpstream.SidecarScheme),
	}
}

// Close closes the idle connections.
func (checker *Checker) Close() {
	checker.transport.CloseIdleConnections()
	checker.sidecarTransport.CloseIdleConnections()
}

// CheckHealth returns nil if Options.Path answers with status 200. source is that of the server's last Load, if any.
// SGLang answers /health only between two steps of its scheduler, so it is asked for /ready if it has that.
func (checker *Checker) CheckHealth(ctx context.Context, server string, source LoadSource) error {
	path := checker.path
	if source == sourceSGLang && path == DefaultPath {
		path = "/ready"
	}
	status, _, err := checker.fetchPath(ctx, server, path)
	switch {
	case descriptor.IsExhaustionError(err):
		return nil // The failure is local, so it must not eject the server.
	case err != nil:
		return err
	case status == http.StatusNotFound && path != checker.path:
		return checker.CheckHealth(ctx, server, "")
	case status != http.StatusOK:
		return fmt.Errorf("GET %s%s: status %d, expected 200", server, path, status)
	default:
		return nil
	}
}

// IsReachable reports whether the server answers, with any status, a request that does not involve its model.
func (checker *Checker) IsReachable(ctx context.Context, server string) bool {
	_, _, isAnswered := checker.fetchStatus(ctx, server, "/v1/models")
	return isAnswered
}

// IsAccessible reports whether the server is reachable and rejects neither this process's API key nor its certificate.
func (checker *Checker) IsAccessible(ctx context.Context, server string) bool {
	status, listing, isAnswered := checker.fetchStatus(ctx, server, "/v1/models")
	switch {
	case !isAnswered || status == http.StatusUnauthorized || status == http.StatusForbidden:
		return false
	case isClientRejection(status): // The server may lack this path, or a proxy may reject all, as nginx does for a certificate.
		status, _, _ = checker.fetchStatus(ctx, server, checker.path)
		return !isClientRejection(status)
	case adapter.Identify(listing) == adapter.LlamaCpp: // It lists its models without a key.
		status, body, _ := checker.fetchStatus(ctx, server, "/props")
		// Only the engine's own error counts, because a proxy may deny this path to every replica.
		return status != http.StatusUnauthorized || gjson.GetBytes(body, "error.type").Str != "authentication_error"
	default:
		return true
	}
}

func isClientRejection(status int) bool {
	return status/100 == 4 && status != http.StatusTooManyRequests
}

func (checker *Checker) fetchStatus(ctx context.Context, server, path string) (status int, body []byte, isAnswered bool) {
	if checker.reachabilityChecks.Acquire(ctx, 1) != nil {
		return 0, nil, false
	}
	defer checker.reachabilityChecks.Release(1)
	status, body, err := checker.fetchPath(ctx, server, path)
	return status, body, err == nil || descriptor.IsExhaustionError(err)
}

// fetchPath follows no redirect, and truncates the body at maxBodyBytes.
func (checker *Checker) fetchPath(ctx context.Context, server, path string) (status int, body []byte, err error) {
	var isConnected atomic.Bool
	trace := &httptrace.ClientTrace{
		GetConn: func(string) { isConnected.Store(false) }, GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) },
	}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodGet, server+path, nil)
	if err != nil {
		return 0, nil, err
	}
	if key := strings.TrimSpace(checker.getAPIKey()); key != "" {
		request.Header.Set("Authorization", "Bearer "+key)
	}
	transport := checker.transport
	if request.URL.Scheme == httpstream.SidecarScheme {
		transport, request.URL.Scheme = checker.sidecarTransport, "http"
	}
	response, err := transport.RoundTrip(request)
	if err == nil {
		defer response.Body.Close()
		status = response.StatusCode
		body, err = io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	}
	switch {
	case err == nil:
		return status, body, nil
	case !isConnected.Load() && !errors.Is(err, syscall.ECONNREFUSED):
		err = fmt.Errorf("%w: %w", ErrUnreachable, err)
	case isConnected.Load() && ctx.Err() != nil:
		err = fmt.Errorf("%w: %w", ErrUnanswered, err)
	}
	return 0, nil, fmt.Errorf("GET %s%s: %w", server, path, err)
}
