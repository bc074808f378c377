package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
)

const (
	connectTimeout = 2 * time.Second
	// maxIdleTime is below the keep-alive timeout of common servers, so a pooled connection is still open when it is used.
	maxIdleTime = 3 * time.Second
	// sdkTimeout replaces both with Options.ImitatesSDK.
	sdkTimeout = 5 * time.Second
	// avoidanceDuration is how long clients prefer other targets after one failed, as a load balancer's health check would make them.
	avoidanceDuration = time.Second
)

// target is one base URL and its pool of idle connections.
type target struct {
	scheme, host, address, pathPrefix string
	commonHeader                      http.Header
	tlsConfig                         *tls.Config
	dial                              DialFunc
	imitatesSDK                       bool
	// http2Transports, each of which has one connection, replaces idleConnections unless it is empty.
	http2Transports []*http.Transport

	mutex sync.Mutex
	// idleConnections is ordered from least to most recently used.
	idleConnections []*connection
	failureTime     time.Time
}

func newTarget(baseURL string, options Options) (*target, error) {
	defaultPorts := map[string]string{"http": "80", "https": "443"}
	parsed, err := url.Parse(strings.TrimSpace(baseURL))
	if err != nil || parsed.Hostname() == "" || defaultPorts[parsed.Scheme] == "" {
		return nil, fmt.Errorf("url=%q, expected http://HOST[:PORT] or https://HOST[:PORT]", baseURL)
	}
	path := strings.TrimRight(parsed.EscapedPath(), "/")
	result := &target{
		address:    net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPorts[parsed.Scheme])),
		pathPrefix: strings.TrimSuffix(strings.TrimSuffix(path, chatCompletionsPath), "/v1"),
		scheme:     parsed.Scheme, host: parsed.Host,
		commonHeader: http.Header{"User-Agent": {"lengthwise-bench"}},
		dial:         options.Dial, imitatesSDK: options.ImitatesSDK,
	}
	if result.dial == nil {
		result.dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	if options.APIKey != "" {
		result.commonHeader.Set("Authorization", "Bearer "+options.APIKey)
	}
	if parsed.Scheme == "https" {
		result.tlsConfig = cmp.Or(options.TLS, &tls.Config{}).Clone()
		result.tlsConfig.ServerName = cmp.Or(result.tlsConfig.ServerName, parsed.Hostname())
		result.tlsConfig.NextProtos = nil
	}
	if options.HTTP2 {
		for range max(options.HTTP2ConnectionCount, 1) {
			result.http2Transports = append(result.http2Transports, result.newHTTP2Transport(options.SilenceTimeout))
		}
	}
	return result, nil
}

func (target *target) selectTimeout(defaultTimeout time.Duration) time.Duration {
	if target.imitatesSDK {
		return sdkTimeout
	}
	return defaultTimeout
}

// acquireConnection returns an idle or new connection, which is closed if ctx ends before its release.
func (target *target) acquireConnection(ctx context.Context) (*connection, error) {
	target.closeIdleConnections(target.selectTimeout(maxIdleTime))
	result := target.popIdleConnection()
	if result == nil {
		var err error
		if result, err = target.openConnection(ctx); err != nil {
			return nil, err
		}
	}
	result.stopCancellation = context.AfterFunc(ctx, result.close)
	return result, nil
}

func (target *target) openConnection(ctx context.Context) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, target.selectTimeout(connectTimeout))
	defer cancel()
	dialed, err := target.dial(ctx, "tcp", target.address)
	if err != nil {
		return nil, err
	}
	socket := &socket{Conn: dialed}
	if target.tlsConfig == nil {
		return newConnection(socket, socket), nil
	}
	encrypted := tls.Client(socket, target.tlsConfig)
	if err := encrypted.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return newConnection(socket, encrypted), nil
}

func (target *target) popIdleConnection() *connection {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	lastIndex := len(target.idleConnections) - 1
	if lastIndex < 0 {
		return nil
	}
	result := target.idleConnections[lastIndex]
	target.idleConnections = target.idleConnections[:lastIndex]
	return result
}

// closeIdleConnection reports whether there was one to close.
func (target *target) closeIdleConnection() bool {
	idle := target.popIdleConnection()
	if idle != nil {
		idle.close()
	}
	return idle != nil
}

// releaseConnection pools a connection whose response was read to its end, and closes any other.
func (target *target) releaseConnection(released *connection) {
	if !released.stopCancellation() || !released.reusable {
		released.close()
		return
	}
	target.mutex.Lock()
	defer target.mutex.Unlock()
	target.idleConnections = append(target.idleConnections, released)
}

func (target *target) closeIdleConnections(minIdleTime time.Duration) {
	for _, transport := range target.http2Transports {
		transport.CloseIdleConnections()
	}
	target.mutex.Lock()
	idle, expiredCount := target.idleConnections, 0
	for expiredCount < len(idle) && time.Since(idle[expiredCount].socket.lastReadTime) >= minIdleTime {
		expiredCount++
	}
	target.idleConnections = idle[expiredCount:]
	target.mutex.Unlock()
	for _, expired := range idle[:expiredCount] {
		expired.close()
	}
}

func (target *target) recordFailure() {
	target.closeIdleConnections(target.selectTimeout(0))
	target.mutex.Lock()
	defer target.mutex.Unlock()
	target.failureTime = time.Now()
}

func (target *target) hasFailedRecently() bool {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	return time.Since(target.failureTime) < avoidanceDuration
}
