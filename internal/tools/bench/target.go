package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync"
	"time"
)

const (
	connectTimeout = 2 * time.Second
	// maxIdleTime is below the keep-alive timeout of common servers, so a pooled connection is still open when it is used.
	maxIdleTime = 3 * time.Second
	// avoidanceDuration is how long clients prefer other targets after one failed, as a load balancer's health check would make them.
	avoidanceDuration = time.Second
)

// target is one base URL and its pool of idle connections.
type target struct {
	address, pathPrefix string
	// commonHeaders holds the header lines of every request.
	commonHeaders string
	tlsConfig     *tls.Config
	dial          DialFunc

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
		address:       net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPorts[parsed.Scheme])),
		pathPrefix:    strings.TrimSuffix(strings.TrimSuffix(path, chatCompletionsPath), "/v1"),
		commonHeaders: "Host: " + parsed.Host + "\r\nUser-Agent: lengthwise-bench\r\n",
		dial:          options.Dial,
	}
	if result.dial == nil {
		result.dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	if options.APIKey != "" {
		result.commonHeaders += "Authorization: Bearer " + options.APIKey + "\r\n"
	}
	if parsed.Scheme == "https" {
		result.tlsConfig = cmp.Or(options.TLS, &tls.Config{}).Clone()
		result.tlsConfig.ServerName = cmp.Or(result.tlsConfig.ServerName, parsed.Hostname())
		result.tlsConfig.NextProtos = []string{"http/1.1"}
	}
	return result, nil
}

// encodeRequest returns a whole HTTP request. Each line of headers ends in CRLF.
func (target *target) encodeRequest(method, path, headers string, body []byte) []byte {
	message := fmt.Appendf(make([]byte, 0, 512+len(body)), "%s %s%s HTTP/1.1\r\n%s%s", method, target.pathPrefix, path, target.commonHeaders, headers)
	if len(body) > 0 {
		message = fmt.Appendf(message, "Content-Type: application/json\r\nContent-Length: %d\r\n", len(body))
	}
	return append(append(message, "\r\n"...), body...)
}

// acquireConnection returns an idle or new connection, which is closed if ctx ends before its release.
func (target *target) acquireConnection(ctx context.Context) (*connection, error) {
	target.closeIdleConnections(maxIdleTime)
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
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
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
	target.closeIdleConnections(0)
	target.mutex.Lock()
	defer target.mutex.Unlock()
	target.failureTime = time.Now()
}

func (target *target) hasFailedRecently() bool {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	return time.Since(target.failureTime) < avoidanceDuration
}
