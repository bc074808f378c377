package api

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"time"

	"lengthwise/internal/base/nonblocking"
	"lengthwise/internal/base/overload"
)

const (
	// minAbandonedWait is the wait for a handshake from which its client may have closed the connection.
	minAbandonedWait = 500 * time.Millisecond
	maxHelloBytes    = 4 << 10

	cleartextResponse = "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n"
)

var errHandshakeOverdue = errors.New("the handshake has had no CPU time, or its client has left")

// performHandshake replaces that of net/http, which would read the requests of a tls.Conn past the intakeConn.
func (conn *intakeConn) performHandshake(encrypted *tls.Conn) error {
	options := &conn.server.options
	_ = conn.SetDeadline(time.Now().Add(options.Limits.HeaderTimeout)) // The handshake reports a closed connection.
	err := encrypted.HandshakeContext(conn.server.ctx)
	if err == nil {
		_ = conn.SetWriteDeadline(time.Time{})
		return conn.SetReadDeadline(time.Now().Add(options.Limits.HeaderTimeout))
	}
	// The type of a TLS record is below 32, and an HTTP method starts with a capital letter.
	if failure, ok := errors.AsType[tls.RecordHeaderError](err); ok && failure.Conn != nil &&
		'A' <= failure.RecordHeader[0] && failure.RecordHeader[0] <= 'Z' {
		_, _ = io.WriteString(failure.Conn, cleartextResponse)
		err = errors.New("client sent an HTTP request to an HTTPS server")
	}
	_ = conn.Close()
	conn.server.handshakeLog.Do(func() {
		options.Logger.Warn("TLS handshake failed", "client", conn.RemoteAddr().String(), "error", err)
	})
	return io.EOF // net/http would answer another error.
}

// pacedHandshakeConn is the layer below TLS. It holds back the client's hello until the gate has CPU time for it.
type pacedHandshakeConn struct {
	*nonblocking.DeferringConn
	gate    *overload.Gate
	hasData bool
	held    heldBytes
}

func (conn *pacedHandshakeConn) Read(buffer []byte) (int, error) {
	if len(conn.held) > 0 {
		return conn.held.take(buffer), nil
	}
	byteCount, err := conn.DeferringConn.Read(buffer)
	if !conn.hasData && byteCount > 0 {
		if conn.hasData = true; !conn.waitForHandshake() {
			return 0, errHandshakeOverdue
		}
	}
	return byteCount, err
}

// waitForHandshake returns false if the handshake has had no turn, or if its client has given up meanwhile.
func (conn *pacedHandshakeConn) waitForHandshake() bool {
	startTime := time.Now()
	if !conn.gate.WaitForIntake(overload.Handshake) {
		return false
	}
	if time.Since(startTime) < minAbandonedWait {
		return true
	}
	socket, rest := nonblocking.Wrap(conn.NetConn()), make([]byte, maxHelloBytes)
	// The end of the stream follows the unread part of the client's hello.
	for socket != nil && len(conn.held) < maxHelloBytes {
		byteCount, err := socket.TryRead(rest)
		if conn.held = append(conn.held, rest[:byteCount]...); err != nil {
			return errors.Is(err, os.ErrDeadlineExceeded)
		}
	}
	return true
}
