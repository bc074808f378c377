package secrettls

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"
)

// Handshake is one end's part in authenticating a connection.
type Handshake struct {
	// Config is a result of DeriveConfig. Nil leaves the connection in plaintext.
	Config     *tls.Config
	IsAcceptor bool
	Timeout    time.Duration
	// MismatchError wraps the other end's rejection of this end's key.
	MismatchError error
	// ExchangePreambles runs in plaintext, and ExchangeGreetings afterwards on the secured connection.
	ExchangePreambles func(socket net.Conn) error
	ExchangeGreetings func(connection net.Conn) error
}

// Run returns the secured connection. It closes socket on failure.
func (handshake Handshake) Run(ctx context.Context, socket net.Conn) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshake.Timeout)
	defer cancel()
	keepOpen := context.AfterFunc(ctx, func() { _ = socket.Close() })
	connection := handshake.secureSocket(socket)
	err := handshake.ExchangePreambles(socket)
	if err == nil {
		err = handshake.ExchangeGreetings(connection)
	}
	// crypto/tls reports the other end's rejection of the certificate as a "remote error" operation.
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
		err = fmt.Errorf("%w (%w)", handshake.MismatchError, err)
	}
	if !keepOpen() {
		return nil, fmt.Errorf("handshake: %w", ctx.Err())
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return connection, nil
}

// secureSocket makes the dialer the TLS server. A server presents its key first, and that key allows offline guesses of
// the secret, so the acceptor must not show it to strangers.
func (handshake Handshake) secureSocket(socket net.Conn) net.Conn {
	switch {
	case handshake.Config == nil:
		return socket
	case handshake.IsAcceptor:
		return tls.Client(socket, handshake.Config)
	default:
		return tls.Server(socket, handshake.Config)
	}
}
