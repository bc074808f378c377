package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"lengthwise/internal/base/nonblocking"
	"lengthwise/internal/base/secrettls"
	"lengthwise/internal/base/timing"
)

// A handshake has four steps. Both ends send a plaintext preamble (magic, version,
// TLS flag) and negotiate TLS; the dialer sends its hello; the acceptor answers with
// its name; the dialer confirms. The confirmation keeps a resumed process from
// installing abandoned connections that waited in its listen backlog.
const (
	maxNameLength = 255
	dialTimeout   = time.Second
	// handshakeTimeout covers the three and a half round trips of a handshake on links of 400 ms, and a retransmission.
	handshakeTimeout = 5 * time.Second
)

var errRejected = errors.New("handshake rejected")

type hello struct {
	from, to string
	// streamKind is 0 for the shared message connection.
	streamKind Kind
}

// OpenStream opens a separate connection to the peer's handler for kind.
// ctx covers only the dial and the handshake. The caller closes the stream.
func (t *Transport) OpenStream(ctx context.Context, to string, kind Kind) (net.Conn, error) {
	p := t.getPeer(to)
	if p == nil || kind == 0 {
		return nil, fmt.Errorf("open stream to replica %q with kind=%d: expected a known peer and a nonzero kind", to, kind)
	}
	stream, err := t.dialPeer(ctx, p.getAddress(), hello{from: t.name, to: to, streamKind: kind})
	if err != nil {
		return nil, fmt.Errorf("open stream to replica %q with kind=%d: %w", to, kind, err)
	}
	return stream, nil
}

func (t *Transport) dialPeer(ctx context.Context, address string, greeting hello) (net.Conn, error) {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := t.dial(dialContext, "tcp", address)
	if err != nil {
		return nil, err
	}
	return t.runHandshake(ctx, socket, nil, func(socket net.Conn) error {
		if err := writeFields(socket, greeting.from, string([]byte{byte(greeting.streamKind)})); err != nil {
			return err
		}
		var name string
		if err := readFields(socket, &name); err != nil {
			return err
		}
		if name != greeting.to {
			return fmt.Errorf("%w: address belongs to replica %q, expected %q", errRejected, name, greeting.to)
		}
		return writeFields(socket, "")
	})
}

func (t *Transport) acceptConnections() {
	for t.ctx.Err() == nil {
		socket, err := t.listener.Accept()
		switch {
		case err == nil:
			endHandshake := t.handshakes.AddSocket(socket)
			t.goroutines.Go(func() { t.dispatchSocket(socket, endHandshake) })
		case errors.Is(err, net.ErrClosed):
			return
		default:
			t.logger.Warn("cannot accept peer connection", "error", err)
			timing.Sleep(t.ctx, maxRedialDelay)
		}
	}
}

func (t *Transport) serveSocket(rawSocket net.Conn, receivedPreamble []byte, endHandshake func()) {
	var greeting hello
	socket, err := t.runHandshake(t.ctx, rawSocket, receivedPreamble, func(socket net.Conn) (err error) {
		greeting, err = t.answerHello(socket)
		return err
	})
	endHandshake()
	switch {
	case errors.Is(err, errRejected):
		t.rejectionLog.Do(func() {
			t.logger.Error("rejected peer connection", "address", rawSocket.RemoteAddr().String(), "error", err)
		})
	case err != nil:
		t.logger.Debug("peer handshake failed", "error", err)
	case greeting.streamKind != 0:
		t.serveStream(greeting, socket)
	default:
		t.mutex.Lock()
		p := t.ensurePeerLocked(greeting.from)
		t.mutex.Unlock()
		p.installConnection(socket, greeting.from < t.name)
	}
}

func (t *Transport) answerHello(socket net.Conn) (hello, error) {
	var from, kind, confirmation string
	if err := readFields(socket, &from, &kind); err != nil {
		return hello{}, err
	}
	if from == "" || from == t.name || len(kind) != 1 {
		return hello{}, fmt.Errorf("%w: name=%q and kind=%q, expected another replica's name and one byte", errRejected, from, kind)
	}
	if kind[0] == 0 {
		t.yieldReplacement(from)
	}
	if err := writeFields(socket, t.name); err != nil {
		return hello{}, err
	}
	return hello{from: from, to: t.name, streamKind: Kind(kind[0])}, readFields(socket, &confirmation)
}

func (t *Transport) serveStream(greeting hello, stream net.Conn) {
	defer context.AfterFunc(t.ctx, func() { abortSocket(stream) })()
	defer stream.Close()
	if handler := t.streamHandlers[greeting.streamKind].Load(); handler != nil {
		(*handler)(greeting.from, stream)
	}
}

// runHandshake secures rawSocket and runs exchangeNames on the result. It closes rawSocket on failure.
// receivedPreamble is what the acceptor has already read, and is nil for the dialer.
func (t *Transport) runHandshake(ctx context.Context, rawSocket net.Conn,
	receivedPreamble []byte, exchangeNames func(net.Conn) error,
) (net.Conn, error) {
	tlsConfig := t.tlsConfig.Load()
	socket, err := secrettls.Handshake{
		Config: tlsConfig, IsAcceptor: receivedPreamble != nil, Timeout: handshakeTimeout,
		MismatchError: networks[t.network].mismatchError,
		ExchangePreambles: func(socket net.Conn) error {
			reader := io.MultiReader(bytes.NewReader(receivedPreamble), socket)
			return t.exchangePreambles(readWriter{reader, socket}, tlsConfig != nil)
		},
		ExchangeGreetings: exchangeNames,
	}.Run(ctx, nonblocking.NewDeferringConn(rawSocket))
	if err == nil {
		t.sessions.addSession(socket, tlsConfig)
	}
	return socket, err
}

type readWriter struct {
	io.Reader
	io.Writer
}

// writeFields writes strings of at most 255 bytes, each after its length.
func writeFields(writer io.Writer, fields ...string) error {
	var buffer []byte
	for _, field := range fields {
		buffer = append(append(buffer, byte(len(field))), field...)
	}
	_, err := writer.Write(buffer)
	return err
}

func readFields(reader io.Reader, fields ...*string) error {
	for _, field := range fields {
		var length [1]byte
		if _, err := io.ReadFull(reader, length[:]); err != nil {
			return err
		}
		value := make([]byte, length[0])
		if _, err := io.ReadFull(reader, value); err != nil {
			return err
		}
		*field = string(value)
	}
	return nil
}
