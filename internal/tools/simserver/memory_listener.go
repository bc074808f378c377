package simserver

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/test/bufconn"
)

// memoryBufferBytes is the capacity of each direction of a connection. It holds the tokens of a sidecar's batch.
const memoryBufferBytes = 8 << 10

// MemoryListener connects a Server to a client in the same process, without the system calls that are most of the cost
// of a simulated token.
type MemoryListener struct {
	*bufconn.Listener
	address net.Addr
	// dialed holds the state of the one connection that is between DialServer and Accept.
	dialed chan *responseState
}

// responseState tells a client whether a read would return without waiting for the server.
type responseState struct {
	// unreadCount includes the bytes of a write in progress.
	unreadCount atomic.Int64
	isClosed    atomic.Bool
}

// NewMemoryListener returns a listener whose server has address in the attempt log.
func NewMemoryListener(address net.Addr) *MemoryListener {
	return &MemoryListener{bufconn.Listen(memoryBufferBytes), address, make(chan *responseState, 1)}
}

// Accept implements net.Listener.
func (listener *MemoryListener) Accept() (net.Conn, error) {
	accepted, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return memoryServerConn{&deadlineConn{Conn: accepted}, <-listener.dialed, listener.address}, nil
}

// DialServer connects to the listener, whatever the network and the address. The connection implements
// nonblocking.Conn, because a sidecar forms batches only of streams that it can poll.
func (listener *MemoryListener) DialServer(ctx context.Context, _, _ string) (net.Conn, error) {
	state := new(responseState)
	select {
	case listener.dialed <- state:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	conn, err := listener.DialContext(ctx)
	if err != nil {
		<-listener.dialed
		return nil, err
	}
	return memoryClientConn{&deadlineConn{Conn: conn}, state}, nil
}

// deadlineConn ignores the timeout of a read deadline that has been replaced. In bufconn, that deadline's timer can still
// fire, after which net/http cancels every later request of the connection.
type deadlineConn struct {
	net.Conn
	mutex    sync.Mutex
	deadline time.Time
}

func (conn *deadlineConn) SetDeadline(deadline time.Time) error {
	return errors.Join(conn.SetReadDeadline(deadline), conn.SetWriteDeadline(deadline))
}

func (conn *deadlineConn) SetReadDeadline(deadline time.Time) error {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	conn.deadline = deadline
	return conn.Conn.SetReadDeadline(deadline)
}

func (conn *deadlineConn) Read(buffer []byte) (int, error) {
	for {
		if byteCount, err := conn.Conn.Read(buffer); !os.IsTimeout(err) || !conn.renewUnexpiredDeadline() {
			return byteCount, err
		}
	}
}

// renewUnexpiredDeadline returns false if the current deadline has passed.
func (conn *deadlineConn) renewUnexpiredDeadline() bool {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	return (conn.deadline.IsZero() || time.Now().Before(conn.deadline)) && conn.Conn.SetReadDeadline(conn.deadline) == nil
}

type memoryServerConn struct {
	net.Conn
	state        *responseState
	localAddress net.Addr
}

func (conn memoryServerConn) LocalAddr() net.Addr { return conn.localAddress }

func (conn memoryServerConn) Write(data []byte) (int, error) {
	conn.state.unreadCount.Add(int64(len(data)))
	writtenCount, err := conn.Conn.Write(data)
	if err != nil { // The client may already wait for the remaining bytes.
		_ = conn.Close()
	}
	return writtenCount, err
}

func (conn memoryServerConn) Close() error {
	defer conn.state.isClosed.Store(true)
	return conn.Conn.Close()
}

type memoryClientConn struct {
	net.Conn
	state *responseState
}

func (conn memoryClientConn) Read(buffer []byte) (int, error) {
	byteCount, err := conn.Conn.Read(buffer)
	conn.state.unreadCount.Add(-int64(byteCount))
	return byteCount, err
}

func (conn memoryClientConn) TryRead(buffer []byte) (int, error) {
	if conn.state.unreadCount.Load() == 0 && !conn.state.isClosed.Load() {
		return 0, os.ErrDeadlineExceeded
	}
	byteCount, err := conn.Read(buffer)
	if err == nil && byteCount < len(buffer) && conn.state.unreadCount.Load() > 0 { // The ring buffer has wrapped.
		furtherCount, _ := conn.Read(buffer[byteCount:]) // The next read repeats an error.
		byteCount += furtherCount
	}
	return byteCount, err
}

func (memoryClientConn) TryWrite([]byte) int { return 0 }
