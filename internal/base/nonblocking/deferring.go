package nonblocking

import (
	"io"
	"net"
	"sync"
)

// MaxWriteBytes is the most data that one write deadline should cover.
const MaxWriteBytes = 256 << 10

// TryWriter is non-blocking access to a destination.
type TryWriter interface {
	// TryWrite returns the number of bytes that fit. An error appears at the next blocking write.
	TryWrite(data []byte) int
}

// DeferringWriter has a mode in which Write never blocks: what does not fit is kept in order until Flush.
type DeferringWriter struct {
	destination io.Writer
	access      TryWriter

	mutex       sync.Mutex
	isDeferring bool
	backlog     []byte
}

// SetDestination must precede all other calls. If access is nil, every deferred write waits for Flush.
func (writer *DeferringWriter) SetDestination(destination io.Writer, access TryWriter) {
	writer.destination, writer.access = destination, access
}

// StartDeferring makes later writes non-blocking. No Write may be in progress.
func (writer *DeferringWriter) StartDeferring() {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.isDeferring = true
}

// StopDeferring flushes, and on success makes later writes block again.
func (writer *DeferringWriter) StopDeferring() error { return writer.flush(false, func() {}) }

// Write implements io.Writer. While deferring, the caller bounds memory by flushing whenever HasBacklog is true.
func (writer *DeferringWriter) Write(data []byte) (int, error) {
	writer.mutex.Lock()
	if !writer.isDeferring {
		writer.mutex.Unlock()
		return writer.destination.Write(data)
	}
	defer writer.mutex.Unlock()
	writtenCount := 0
	if len(writer.backlog) == 0 && writer.access != nil {
		writtenCount = writer.access.TryWrite(data)
	}
	writer.backlog = append(writer.backlog, data[writtenCount:]...)
	return len(data), nil
}

// HasBacklog reports whether written data waits for Flush.
func (writer *DeferringWriter) HasBacklog() bool {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return len(writer.backlog) > 0
}

// Flush blocks until the backlog is written. It calls extendDeadline before each MaxWriteBytes, so that a deadline can
// bound a stall instead of the transfer. Only one goroutine may call it at a time.
func (writer *DeferringWriter) Flush(extendDeadline func()) error {
	return writer.flush(true, extendDeadline)
}

func (writer *DeferringWriter) flush(keepsDeferring bool, extendDeadline func()) error {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	for len(writer.backlog) > 0 {
		pending := writer.backlog[:min(len(writer.backlog), MaxWriteBytes)]
		writer.mutex.Unlock()
		extendDeadline()
		writtenCount, err := writer.destination.Write(pending)
		writer.mutex.Lock()
		if writer.backlog = writer.backlog[writtenCount:]; err != nil {
			return err
		}
	}
	writer.backlog, writer.isDeferring = nil, writer.isDeferring && keepsDeferring
	return nil
}

// DeferringConn is a connection with a DeferringWriter. It works below TLS, whose writes cannot be repeated.
type DeferringConn struct {
	net.Conn
	DeferringWriter
}

// NewDeferringConn wraps conn. If conn can only block, every deferred write waits for Flush.
func NewDeferringConn(conn net.Conn) *DeferringConn {
	wrapped := &DeferringConn{Conn: conn}
	wrapped.SetDestination(conn, Wrap(conn))
	return wrapped
}

// NetConn returns the wrapped connection.
func (conn *DeferringConn) NetConn() net.Conn { return conn.Conn }

// Write implements net.Conn.
func (conn *DeferringConn) Write(data []byte) (int, error) { return conn.DeferringWriter.Write(data) }

// CloseWrite half-closes a TCP connection, which net/http does so that a client can still read a refusal.
func (conn *DeferringConn) CloseWrite() error {
	if tcp, ok := conn.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}
