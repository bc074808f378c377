package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"weak"

	"lengthwise/internal/base/nonblocking"
	"lengthwise/internal/base/secrettls"
	"lengthwise/internal/base/timing"
)

const (
	keySalt = "lengthwise peer key 1"
	// revocationDelay lets the handshakes with the previous secrets end, and the replies to a reload arrive.
	revocationDelay = handshakeTimeout
)

// SetSecrets makes later handshakes present secret, and accept it and secondarySecret. After revocationDelay it
// replaces the connections that such a handshake would not have produced, and closes those of a rejected key.
// Replicas can connect while all of them pass through the pairs (old, new), (new, old) and (new, "").
func (t *Transport) SetSecrets(secret, secondarySecret string) error {
	network := networks[t.network]
	tlsConfig, err := secrettls.DeriveConfig(network.keySalt, secret, secondarySecret, network.mismatchError)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.tlsConfig.Store(tlsConfig); t.started && t.ctx.Err() == nil {
		t.goroutines.Go(t.revokeSessions)
	}
	return nil
}

// revokeSessions first replaces the shared connections, because on a slow link a new handshake outlasts the leaders.
func (t *Transport) revokeSessions() {
	timing.Sleep(t.ctx, revocationDelay)
	config := t.tlsConfig.Load()
	outdated := t.sessions.listSockets(func(s *session) bool { return !s.matchesConfig(config) })
	revoked := t.sessions.listSockets(func(s *session) bool { return s.isRevoked(config) })
	var replacements sync.WaitGroup
	for _, p := range *t.peers.Load() {
		if c := p.connection.Load(); c != nil && slices.Contains(outdated, unwrapTLS(c.socket)) {
			replacements.Go(func() { p.replaceConnection(c) })
		}
	}
	replacements.Wait()
	for _, socket := range revoked {
		abortSocket(socket)
	}
}

// replaceConnection returns once outdated is closed, with or without a successor.
func (p *peer) replaceConnection(outdated *connection) {
	defer outdated.cancel()
	t := p.transport
	// Simultaneous dials would lose messages, so the replica with the lower name gets time for its own.
	if t.name > p.name && !timing.Sleep(outdated.ctx, dialTimeout+handshakeTimeout) {
		return
	}
	ctx, cancel := context.WithCancel(outdated.ctx)
	defer cancel()
	p.cancelReplacement.Store(&cancel)
	if socket, err := t.dialPeer(ctx, p.getAddress(), hello{from: t.name, to: p.name}); err == nil {
		outdated.isRetiring.Store(true)
		p.installConnection(socket, t.name < p.name)
	} else if ctx.Err() == nil {
		return
	}
	timing.Sleep(outdated.ctx, dialTimeout) // Its successor closes it after one round trip.
}

// yieldReplacement abandons this replica's replacement of the connection if a peer with a lower name is dialing too.
func (t *Transport) yieldReplacement(from string) {
	if p := t.getPeer(from); p != nil && from < t.name {
		if cancel := p.cancelReplacement.Load(); cancel != nil {
			(*cancel)()
		}
	}
}

// session records how a connection was authenticated.
type session struct {
	// socket is weak because the users of streams close them without telling the transport.
	socket weak.Pointer[nonblocking.DeferringConn]
	// config is nil for a plaintext connection.
	config *tls.Config
	state  tls.ConnectionState
}

// matchesConfig reports whether current presents the same key, and still accepts the peer's.
func (s *session) matchesConfig(current *tls.Config) bool {
	// Ed25519 signatures are deterministic, so equal keys have equal certificates.
	return !s.isRevoked(current) &&
		(current == nil || bytes.Equal(s.config.Certificates[0].Certificate[0], current.Certificates[0].Certificate[0]))
}

// isRevoked reports whether current no longer accepts the peer's key.
func (s *session) isRevoked(current *tls.Config) bool {
	if s.config == nil || current == nil {
		return s.config != current
	}
	return current.VerifyConnection(s.state) != nil
}

type sessionList struct {
	mutex    sync.Mutex
	sessions []*session
}

func (list *sessionList) addSession(socket net.Conn, config *tls.Config) {
	added := &session{socket: weak.Make(unwrapTLS(socket).(*nonblocking.DeferringConn)), config: config}
	if secured, ok := socket.(*tls.Conn); ok {
		added.state.PeerCertificates = secured.ConnectionState().PeerCertificates
	}
	list.mutex.Lock()
	defer list.mutex.Unlock()
	list.sessions = slices.DeleteFunc(list.sessions, func(s *session) bool { return s.socket.Value() == nil })
	list.sessions = append(list.sessions, added)
}

func (list *sessionList) listSockets(isSelected func(*session) bool) (sockets []net.Conn) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	for _, s := range list.sessions {
		if socket := s.socket.Value(); socket != nil && isSelected(s) {
			sockets = append(sockets, socket)
		}
	}
	return sockets
}
