// Package transport carries messages, calls and streams between the replicas of a cluster.
//
// Each pair of replicas shares one TCP connection. Messages to a peer arrive in
// order and at most once. A message for which Send returned true is lost only
// with its connection, and both ends then get a Connected notification once the
// next connection is established. With a secret, every connection uses mutual TLS 1.3.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lengthwise/internal/base/secrettls"
	"lengthwise/internal/base/wakeup"
)

// MaxPayloadSize is the largest payload of a message, call or reply, in bytes.
const MaxPayloadSize = 64 << 20

// The range of cluster versions at which this build runs.
const (
	// MinVersion is the lowest version of a peer. A replica converts data of a lower one when it starts.
	MinVersion    = 5
	LatestVersion = 5
)

// DialFunc opens a connection, like net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Options configures a Transport. Name is required, and so is Listener in the PeerNetwork.
type Options struct {
	Name string
	// Peers maps replica names to addresses. An entry for Name is ignored.
	Peers map[string]string
	// Secret authenticates and encrypts all connections unless it is empty.
	Secret string
	// SecondarySecret, unless empty, is accepted from peers too. See Transport.SetSecrets.
	SecondarySecret string
	// Listener is closed by Close.
	Listener net.Listener
	Network  Network
	// Host, if set, accepts the connections of Network on its Listener. Without either, the Transport only dials.
	Host   *Transport
	Dial   DialFunc
	Logger *slog.Logger
	// SupportedVersion, if not 0, replaces LatestVersion. Tests of a rolling upgrade use it for a later build.
	SupportedVersion int
	// GetAllowance, if set, is overload.Gate.GetAllowance. A part of it delays the state Silent.
	GetAllowance func() time.Duration
}

// Transport is one replica's endpoint. All methods are safe for concurrent use.
type Transport struct {
	name     string
	network  Network
	listener net.Listener
	// guests holds, by network, the transports whose Options.Host this is.
	guests [len(networks)]atomic.Pointer[Transport]
	dial   DialFunc
	logger *slog.Logger
	// tlsConfig is nil without a secret.
	tlsConfig  atomic.Pointer[tls.Config]
	sessions   sessionList
	handshakes secrettls.HandshakeLimiter

	clusterVersion   atomic.Uint32
	supportedVersion int
	getAllowance     func() time.Duration

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	messageHandlers [256]atomic.Pointer[func(string, []byte)]
	callHandlers    [256]atomic.Pointer[func(context.Context, string, []byte) ([]byte, error)]
	streamHandlers  [256]atomic.Pointer[func(string, net.Conn)]
	linkHandlers    map[Kind]LinkHandler
	localQueue      *frameQueue
	notifier        *notifier
	rejectionLog    rate.Sometimes

	mutex   sync.Mutex // Guards started and serializes replacements of peers.
	started bool
	peers   atomic.Pointer[map[string]*peer] // Copy-on-write.
}

// New returns a Transport that does nothing until Start.
func New(options Options) (*Transport, error) {
	if options.Name == "" || len(options.Name) > maxNameLength {
		return nil, fmt.Errorf("create transport: name=%q, expected 1 to %d bytes", options.Name, maxNameLength)
	}
	if options.Listener == nil && options.Network == PeerNetwork {
		return nil, fmt.Errorf("create transport %q: Listener is nil", options.Name)
	}
	t := &Transport{
		name:             options.Name,
		supportedVersion: cmp.Or(options.SupportedVersion, LatestVersion),
		network:          options.Network,
		getAllowance:     options.GetAllowance,
		linkHandlers:     map[Kind]LinkHandler{},
		listener:         options.Listener,
		dial:             options.Dial,
		logger:           cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		localQueue:       newFrameQueue(),
		notifier:         &notifier{ready: make(chan struct{}, 1)},
		rejectionLog:     rate.Sometimes{Interval: rejectionLogInterval},
	}
	if err := t.SetSecrets(options.Secret, options.SecondarySecret); err != nil {
		return nil, fmt.Errorf("create transport %q: %w", options.Name, err)
	}
	if t.dial == nil {
		t.dial = new(net.Dialer).DialContext
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.peers.Store(&map[string]*peer{})
	t.SetClusterVersion(MinVersion)
	t.HandleStream(kindBulk, t.serveBulkCalls)
	t.SetPeers(options.Peers)
	if options.Host != nil {
		options.Host.guests[t.network].Store(t)
	}
	return t, nil
}

// GetName returns the local replica's name.
func (t *Transport) GetName() string { return t.name }

// GetSupportedVersion returns the highest cluster version that this build supports.
func (t *Transport) GetSupportedVersion() int { return t.supportedVersion }

// SetClusterVersion sets the version that later handshakes announce. A build that does not support it refuses the connection.
func (t *Transport) SetClusterVersion(version int) { t.clusterVersion.Store(uint32(version)) }

// HandleMessage registers the handler of a message kind. It runs on the sender's
// reader goroutine, must not block, and owns the payload. Messages without a handler are dropped.
func (t *Transport) HandleMessage(kind Kind, handler func(from string, payload []byte)) {
	registerHandler(&t.messageHandlers[kind], kind, handler)
}

// HandleCall registers the handler of a call kind. Each call runs on its own
// goroutine; ctx ends when the caller abandons the call or disconnects.
func (t *Transport) HandleCall(kind Kind, handler func(ctx context.Context, from string, payload []byte) ([]byte, error)) {
	registerHandler(&t.callHandlers[kind], kind, handler)
}

// HandleStream registers the handler of a stream kind. The stream is closed when the handler returns.
func (t *Transport) HandleStream(kind Kind, handler func(from string, stream net.Conn)) {
	registerHandler(&t.streamHandlers[kind], kind, handler)
}

// registerHandler panics on a second registration, which would take the messages of the first handler.
func registerHandler[Handler any](slot *atomic.Pointer[Handler], kind Kind, handler Handler) {
	if !slot.CompareAndSwap(nil, &handler) {
		panic(fmt.Sprintf("transport: kind=%d already has a handler", kind))
	}
}

// Start accepts connections and dials the peers.
func (t *Transport) Start() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.started || t.ctx.Err() != nil {
		return
	}
	t.started = true
	if t.listener != nil {
		t.goroutines.Go(t.acceptConnections)
	}
	t.goroutines.Go(t.deliverLocalMessages)
	t.goroutines.Go(t.monitorPeers)
	t.goroutines.Go(func() { t.notifier.run(t.ctx) })
	for _, p := range *t.peers.Load() {
		t.goroutines.Go(p.maintainConnection)
	}
}

// Close closes the listener and all connections and waits for running handlers.
func (t *Transport) Close() {
	t.mutex.Lock()
	// The listener closes first, so that a peer's immediate redial is refused.
	if t.listener != nil {
		_ = t.listener.Close()
	}
	t.cancel()
	t.mutex.Unlock()
	t.goroutines.Wait()
}

// SetPeers replaces the peers to dial and disconnects those that were removed.
// An unlisted replica may still connect, because a replica that missed a
// membership change may have to learn of it from the new member.
func (t *Transport) SetPeers(addresses map[string]string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peers := maps.Clone(*t.peers.Load())
	for name, p := range peers {
		if _, listed := addresses[name]; !listed && p.getAddress() != "" {
			p.cancel()
			delete(peers, name)
		}
	}
	t.peers.Store(&peers)
	for name, address := range addresses {
		if name != t.name {
			t.ensurePeerLocked(name).setAddress(address)
		}
	}
}

func (t *Transport) getPeer(name string) *peer { return (*t.peers.Load())[name] }

func (t *Transport) ensurePeerLocked(name string) *peer {
	if p := t.getPeer(name); p != nil {
		return p
	}
	p := newPeer(t, name)
	peers := maps.Clone(*t.peers.Load())
	peers[name] = p
	t.peers.Store(&peers)
	if t.started && t.ctx.Err() == nil {
		t.goroutines.Go(p.maintainConnection)
	}
	return p
}

// Send queues a message without blocking and takes ownership of payload. It
// returns false if the message was dropped: the peer is disconnected, its queue
// is full, or payload exceeds MaxPayloadSize. The local name is a valid destination.
func (t *Transport) Send(to string, kind Kind, payload []byte) bool {
	return t.routeMessage(to, frame{frameType: frameMessage, kind: kind, payload: payload})
}

// SendCopy is Send for a payload that the caller may use again. An idle connection needs no allocation for it.
func (t *Transport) SendCopy(to string, kind Kind, payload []byte) bool {
	return t.routeMessage(to, frame{frameType: frameMessage, kind: kind, payload: payload, isBorrowed: true})
}

// SendDeferred is Send for a message that may wait for the next packet to the peer, up to
// MaxDeferral. It keeps its order with all other messages and calls.
func (t *Transport) SendDeferred(to string, kind Kind, payload []byte) bool {
	return t.routeMessage(to, frame{frameType: frameMessage, kind: kind, payload: payload, isDeferred: true})
}

func (t *Transport) routeMessage(to string, message frame) bool {
	if to == t.name {
		_, isQueued := t.localQueue.push(message, maxQueueSize)
		wakeup.Send(t.localQueue.ready)
		return isQueued
	}
	p := t.getPeer(to)
	return p != nil && p.send(message)
}

func (t *Transport) deliverMessage(from string, message frame) {
	if handler := t.messageHandlers[message.kind].Load(); handler != nil {
		(*handler)(from, message.payload)
	}
}

func (t *Transport) deliverLocalMessages() {
	t.localQueue.consume(t.ctx, func() bool {
		t.localQueue.drain(maxQueueSize, func(message frame) { t.deliverMessage(t.name, message) })
		return true
	})
}
