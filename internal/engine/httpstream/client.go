// Package httpstream is an HTTP/1.1 client for thousands of slow response
// streams. net/http wakes a goroutine for every token; here one goroutine polls
// many sockets in turn, and a read allocates nothing.
package httpstream

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"
)

// maxWarmingCount bounds the concurrent dials of WarmConnection, which no descriptor budget covers.
const maxWarmingCount = 64

// SidecarScheme is the URL scheme of a server behind a sidecar. Such a server speaks plain HTTP
// on the connection that Options.Dial returns when it is called with this value as the network.
const SidecarScheme = "sidecar"

// Options configures a Client. Zero values select the defaults.
type Options struct {
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// TLS configures connections to https servers.
	TLS *tls.Config
	// GetAPIKey, if set, returns the bearer token of each request, or "".
	GetAPIKey func() string
	// Verify is required for RequireFingerprint.
	Verify VerifyFunc
	// MaxIdleCount bounds the idle connections to all servers. The default is 8,192.
	MaxIdleCount int
	Polling      Polling
}

// Polling tells when streams are polled. Zero values select the defaults, which suit thousands of streams.
type Polling struct {
	// MinStreamCount is the number of streams from which they are polled.
	MinStreamCount int
	// EndWatchDuration is the age up to which the end of a polled stream is read at once.
	EndWatchDuration time.Duration
	// GatherBatches, if set, calls poll, which flushes the batches of one cycle. All responses with the same
	// Pace.BatchInterval then end their batches in the same cycle, so that they can share a packet.
	GatherBatches func(poll func())
}

// Status is a snapshot of a Client's counters.
type Status struct {
	IdleConnectionCount int
	DialCount           uint64
}

// Client sends requests over reused connections. It is safe for concurrent use.
type Client struct {
	connections *connectionPool
	pollers     pollGroup
	polling     Polling
	// streamCount is the number of responses in Relay.
	streamCount  atomic.Int64
	warmingCount atomic.Int64
}

// NewClient returns a Client. The caller must call CloseExpired periodically, and finally Close.
func NewClient(options Options) *Client {
	if options.Dial == nil {
		options.Dial = DialServer
	}
	polling := Polling{
		MinStreamCount:   cmp.Or(options.Polling.MinStreamCount, minPolledStreamCount),
		EndWatchDuration: cmp.Or(options.Polling.EndWatchDuration, endWatchDuration),
	}
	return &Client{
		connections: newConnectionPool(options), polling: polling,
		pollers: pollGroup{startTime: time.Now(), gatherBatches: options.Polling.GatherBatches},
	}
}

// Send returns once the response header has arrived from server, a base URL.
// The end of ctx interrupts the response, which the caller must close.
func (client *Client) Send(ctx context.Context, server string, request Request) (*Response, error) {
	response, err := client.connections.sendRequest(ctx, server, request)
	if err == nil {
		response.client = client
	}
	return response, err
}

// WarmConnection dials and verifies server unless an idle connection to it is still open. The next Send reports a
// failure.
func (client *Client) WarmConnection(ctx context.Context, server string) {
	defer client.warmingCount.Add(-1)
	if client.warmingCount.Add(1) > maxWarmingCount {
		return
	}
	if connection := client.connections.takeVerified(ctx, server); connection != nil {
		client.connections.putIdle(connection)
	} else {
		client.connections.warmConnection(ctx, server)
	}
}

// CloseExpired closes the connections that have been idle for too long.
func (client *Client) CloseExpired() { client.connections.closeExpired() }

// GetStatus returns a snapshot of the client's counters.
func (client *Client) GetStatus() Status {
	pool := client.connections
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return Status{IdleConnectionCount: pool.idleByAge.Len(), DialCount: pool.dialCount.Load()}
}

// Close stops polling and closes the idle connections. Open responses continue on their own goroutines.
func (client *Client) Close() {
	client.pollers.close()
	client.connections.closeAll()
}
