package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
)

const (
	protocolMagic = "LWPEER"
	preambleSize  = len(protocolMagic) + 2
)

// preamble is the plaintext with which each end begins a connection. It is the same in every release.
type preamble struct {
	version int
	usesTLS bool
}

// exchange sends the preamble, and returns that of the other end.
func (own preamble) exchange(socket io.ReadWriter, ownMagic string) (preamble, error) {
	var tlsFlag byte
	if own.usesTLS {
		tlsFlag = 1
	}
	encoded := append([]byte(ownMagic), byte(own.version), tlsFlag)
	if _, err := socket.Write(encoded); err != nil {
		return preamble{}, err
	}
	if _, err := io.ReadFull(socket, encoded); err != nil {
		return preamble{}, err
	}
	magic, fields := string(encoded[:len(protocolMagic)]), encoded[len(protocolMagic):]
	if magic != ownMagic {
		return preamble{}, fmt.Errorf("%w: preamble=%q, expected %q from a Lengthwise peer address",
			errRejected, magic, ownMagic)
	}
	return preamble{version: int(fields[0]), usesTLS: fields[1] != 0}, nil
}

func (t *Transport) exchangePreambles(socket io.ReadWriter, usesTLS bool) error {
	received, err := preamble{int(t.clusterVersion.Load()), usesTLS}.exchange(socket, networks[t.network].magic)
	switch {
	case err != nil:
		return err
	case received.version < MinVersion:
		return fmt.Errorf("%w: peer protocol version=%d, expected at least %d: restart the peer with this release",
			errRejected, received.version, MinVersion)
	case received.version > t.supportedVersion:
		return fmt.Errorf("%w: peer protocol version=%d, expected at most %d: upgrade this replica",
			errRejected, received.version, t.supportedVersion)
	case received.usesTLS != usesTLS:
		return fmt.Errorf("%w (only one end has a secret)", networks[t.network].mismatchError)
	}
	return nil
}

// VersionExchange exchanges only preambles, for a replica that must know its peers' releases before it starts.
type VersionExchange struct {
	// Dial defaults to the operating system's.
	Dial    DialFunc
	UsesTLS bool
}

// Serve announces MinVersion to each connection, and closes it. It returns once listener is closed.
func (versions VersionExchange) Serve(listener net.Listener) {
	ctx, cancel := context.WithCancel(context.Background())
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	defer cancel()
	for {
		switch socket, err := listener.Accept(); {
		case err == nil:
			exchanges.Go(func() { _, _ = versions.exchangeAndClose(ctx, socket) })
		case errors.Is(err, net.ErrClosed):
			return
		default:
			timing.Sleep(ctx, maxRedialDelay)
		}
	}
}

// FetchVersion returns the cluster version of the replica at a peer address.
func (versions VersionExchange) FetchVersion(ctx context.Context, address string) (int, error) {
	dial := versions.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := dial(dialContext, "tcp", address)
	if err != nil {
		return 0, err
	}
	return versions.exchangeAndClose(ctx, socket)
}

func (versions VersionExchange) exchangeAndClose(ctx context.Context, socket net.Conn) (int, error) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	_ = socket.SetDeadline(time.Now().Add(dialTimeout)) // A closed socket also fails the exchange.
	received, err := preamble{MinVersion, versions.UsesTLS}.exchange(socket, protocolMagic)
	return received.version, err
}
