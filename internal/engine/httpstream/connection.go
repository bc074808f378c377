package httpstream

import (
	"bufio"
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// dialTimeout allows for one retransmitted SYN.
	dialTimeout     = 1500 * time.Millisecond
	readBufferBytes = 4096

	// engineIdleTimeout is the time after which vLLM, SGLang and llama.cpp close an idle connection. A request that
	// crosses that close fails its attempt, so no connection is used within idleCloseMargin of it.
	engineIdleTimeout = 5 * time.Second
	idleCloseMargin   = 500 * time.Millisecond

	idleTimeout           = 90 * time.Second
	maxIdleCount          = 8192
	maxIdleCountPerServer = 16
)

// connection is one HTTP/1.1 connection to a server.
type connection struct {
	server string
	// host and basePath come from the server's URL.
	host, basePath string
	socket         *socket
	// transport is socket, or a TLS connection over it.
	transport net.Conn
	// limiter bounds the response header, between transport and reader.
	limiter io.LimitedReader
	reader  *bufio.Reader

	// fingerprint, unless it is empty, is the one for which the connection has passed Options.Verify.
	fingerprint string
	// lastUseTime is that of the dial or of the last response. Unlike idleSince, WarmConnection does not change it.
	lastUseTime time.Time
	idleSince   time.Time
	idleElement *list.Element
}

// interrupt makes blocking reads and writes fail. What has arrived stays available to polled reads.
func (connection *connection) interrupt() { _ = connection.socket.SetDeadline(time.Unix(1, 0)) }

// close closes the socket without a TLS alert, whose write could block.
func (connection *connection) close() { _ = connection.socket.Close() }

// connectionPool dials servers and keeps a bounded set of idle connections. Engines close
// an idle connection after about 5 s, so each is tested before it counts as usable.
type connectionPool struct {
	dial         func(ctx context.Context, network, address string) (net.Conn, error)
	tlsConfig    *tls.Config
	getAPIKey    func() string
	verify       VerifyFunc
	maxIdleCount int

	dialCount atomic.Uint64

	mutex        sync.Mutex
	idleByServer map[string][]*connection
	// warmingByServer holds the dials of WarmConnection that are in progress, oldest first.
	warmingByServer map[string][]*warming
	// idleByAge holds every idle *connection, oldest first.
	idleByAge list.List
	closed    bool
}

func newConnectionPool(options Options) *connectionPool {
	tlsConfig := cmp.Or(options.TLS, &tls.Config{}).Clone()
	tlsConfig.NextProtos = []string{"http/1.1"}
	if tlsConfig.ClientSessionCache == nil {
		tlsConfig.ClientSessionCache = tls.NewLRUClientSessionCache(maxIdleCount)
	}
	if options.GetAPIKey == nil {
		options.GetAPIKey = func() string { return "" }
	}
	return &connectionPool{
		dial: options.Dial, tlsConfig: tlsConfig, getAPIKey: options.GetAPIKey, verify: options.Verify,
		idleByServer: make(map[string][]*connection), maxIdleCount: cmp.Or(options.MaxIdleCount, maxIdleCount),
		warmingByServer: make(map[string][]*warming),
	}
}

func (pool *connectionPool) dialServer(ctx context.Context, server string) (*connection, error) {
	address, err := url.Parse(server)
	if err != nil || address.Host == "" || !slices.Contains([]string{"http", "https", SidecarScheme}, address.Scheme) {
		return nil, fmt.Errorf("invalid server URL %q: expected http://host:port or https://host:port", server)
	}
	port := cmp.Or(address.Port(), map[string]string{"http": "80", "https": "443"}[address.Scheme])
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	pool.dialCount.Add(1)
	network := "tcp"
	if address.Scheme == SidecarScheme {
		network = SidecarScheme
	}
	conn, err := pool.dial(dialContext, network, net.JoinHostPort(address.Hostname(), port))
	if err != nil {
		return nil, err
	}
	basePath := strings.TrimSuffix(strings.TrimRight(address.EscapedPath(), "/"), "/v1")
	connection := &connection{server: server, host: address.Host, basePath: basePath, socket: newSocket(conn)}
	connection.transport, connection.lastUseTime = connection.socket, time.Now()
	if address.Scheme == "https" {
		config := pool.tlsConfig.Clone()
		config.ServerName = cmp.Or(config.ServerName, address.Hostname())
		client := tls.Client(connection.socket, config)
		if err := client.HandshakeContext(ctx); err != nil {
			connection.close()
			return nil, fmt.Errorf("TLS handshake: %w", err)
		}
		connection.transport = client
	}
	connection.limiter = io.LimitedReader{R: connection.transport, N: math.MaxInt64}
	connection.reader = bufio.NewReaderSize(&connection.limiter, readBufferBytes)
	return connection, nil
}

// takeIdle returns the most recently used connection to server that is still open, or nil.
func (pool *connectionPool) takeIdle(server string) *connection {
	for {
		pool.mutex.Lock()
		idle := pool.idleByServer[server]
		if len(idle) == 0 {
			pool.mutex.Unlock()
			return nil
		}
		connection := pool.removeIdleLocked(idle[len(idle)-1])
		pool.mutex.Unlock()
		mayBeClosing := (time.Since(connection.lastUseTime) - engineIdleTimeout).Abs() < idleCloseMargin
		if !mayBeClosing && !connection.socket.isStale() {
			return connection
		}
		connection.close()
	}
}

// putIdle keeps connection for reuse. At a limit it closes the oldest connection.
func (pool *connectionPool) putIdle(idle *connection) {
	pool.mutex.Lock()
	idle.idleSince, idle.idleElement = time.Now(), pool.idleByAge.PushBack(idle)
	pool.idleByServer[idle.server] = append(pool.idleByServer[idle.server], idle)
	var evicted *connection
	if sameServer := pool.idleByServer[idle.server]; len(sameServer) > maxIdleCountPerServer {
		evicted = pool.removeIdleLocked(sameServer[0])
	}
	pool.mutex.Unlock()
	if evicted != nil {
		evicted.close()
	}
	pool.closeExpired()
}

func (pool *connectionPool) removeIdleLocked(idle *connection) *connection {
	pool.idleByAge.Remove(idle.idleElement)
	remaining := slices.DeleteFunc(pool.idleByServer[idle.server], func(other *connection) bool { return other == idle })
	if pool.idleByServer[idle.server] = remaining; len(remaining) == 0 {
		delete(pool.idleByServer, idle.server)
	}
	return idle
}

// closeExpired closes the idle connections past idleTimeout or maxIdleCount, or all of them once the pool is closed.
func (pool *connectionPool) closeExpired() {
	var expired []*connection
	pool.mutex.Lock()
	for pool.idleByAge.Len() > 0 {
		oldest := pool.idleByAge.Front().Value.(*connection)
		if !pool.closed && pool.idleByAge.Len() <= pool.maxIdleCount && time.Since(oldest.idleSince) < idleTimeout {
			break
		}
		expired = append(expired, pool.removeIdleLocked(oldest))
	}
	pool.mutex.Unlock()
	for _, connection := range expired {
		connection.close()
	}
}

func (pool *connectionPool) closeAll() {
	pool.mutex.Lock()
	pool.closed = true
	pool.mutex.Unlock()
	pool.closeExpired()
}
