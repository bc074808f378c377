package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// windowSize is the number of unread bytes at which a writer blocks.
const windowSize = 256 << 10

type segment struct {
	data        []byte
	arrivalTime time.Time
}

// connection is one end of a connection. It implements net.Conn.
type connection struct {
	network *Network
	address address
	peer    *connection
	changed *sync.Cond

	inbound                     []segment
	inboundSize                 int
	readDeadline, writeDeadline time.Time
	closed, reset               bool
	resetsOnClose               bool
	// peerCloseTime is the time at which the peer's close arrives, or zero while the peer is open.
	peerCloseTime time.Time
}

func (n *Network) addConnectionLocked(local address) *connection {
	c := &connection{network: n, address: local, changed: sync.NewCond(&n.mutex)}
	n.connections[c] = struct{}{}
	return c
}

func (c *connection) Read(buffer []byte) (int, error) { return c.read(buffer, true) }

// TryRead implements nonblocking.Conn.
func (c *connection) TryRead(buffer []byte) (int, error) { return c.read(buffer, false) }

func (c *connection) read(buffer []byte, mayWait bool) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for {
		if err := c.checkUsableLocked("read", c.readDeadline); err != nil || len(buffer) == 0 {
			return 0, err
		}
		var wakeTime time.Time
		switch {
		case !c.canReceiveLocked():
		case len(c.inbound) > 0 && hasPassed(c.inbound[0].arrivalTime):
			return c.copyArrivedLocked(buffer), nil
		case len(c.inbound) > 0:
			wakeTime = c.inbound[0].arrivalTime
		case !hasPassed(c.peerCloseTime):
			wakeTime = c.peerCloseTime
		case c.peer.reset:
			return 0, newOperationError("read", c.peer.address, syscall.ECONNRESET)
		default:
			return 0, io.EOF
		}
		if !mayWait {
			return 0, os.ErrDeadlineExceeded
		}
		c.waitLocked(c.readDeadline, wakeTime)
	}
}

func (c *connection) copyArrivedLocked(buffer []byte) int {
	total := 0
	for total < len(buffer) && len(c.inbound) > 0 && hasPassed(c.inbound[0].arrivalTime) {
		first := &c.inbound[0]
		size := copy(buffer[total:], first.data)
		total += size
		if first.data = first.data[size:]; len(first.data) == 0 {
			first.data, c.inbound = nil, c.inbound[1:]
		}
	}
	if c.inboundSize == windowSize {
		c.peer.changed.Broadcast()
	}
	c.inboundSize -= total
	return total
}

func (c *connection) Write(data []byte) (int, error) { return c.write(data, true) }

// TryWrite implements nonblocking.Conn.
func (c *connection) TryWrite(data []byte) int {
	total, _ := c.write(data, false) // The next Write repeats the error.
	return total
}

func (c *connection) write(data []byte, mayWait bool) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for total := 0; ; {
		if err := c.checkUsableLocked("write", c.writeDeadline); err != nil {
			return total, err
		}
		var peerCloseTime time.Time
		if c.canReceiveLocked() {
			peerCloseTime = c.peerCloseTime
		}
		if hasPassed(peerCloseTime) {
			return total, newOperationError("write", c.peer.address, syscall.EPIPE)
		}
		if size := min(len(data)-total, windowSize-c.peer.inboundSize); size > 0 {
			c.peer.inbound = append(c.peer.inbound, segment{bytes.Clone(data[total : total+size]), c.drawArrivalTimeLocked()})
			c.peer.inboundSize += size
			c.network.writeCounts[route{c.address.host, c.peer.address.host}]++
			c.peer.changed.Broadcast()
			total += size
		}
		if total == len(data) || !mayWait {
			return total, nil
		}
		c.waitLocked(c.writeDeadline, peerCloseTime)
	}
}

func (c *connection) canReceiveLocked() bool {
	n, from, to := c.network, c.peer.address.host, c.address.host
	return n.isOpenLocked(from, to) && (from == to || !n.pausedHosts[from] && !n.pausedHosts[to])
}

func (c *connection) drawArrivalTimeLocked() time.Time {
	return time.Now().Add(c.network.drawLatencyLocked(c.address.host, c.peer.address.host))
}

func (c *connection) checkUsableLocked(operation string, deadline time.Time) error {
	switch {
	case c.closed:
		return newOperationError(operation, c.peer.address, net.ErrClosed)
	case hasPassed(deadline):
		return newOperationError(operation, c.peer.address, os.ErrDeadlineExceeded)
	}
	return nil
}

// waitLocked blocks until the connection changes or the earliest nonzero time in wakeTimes.
func (c *connection) waitLocked(wakeTimes ...time.Time) {
	var earliest time.Time
	for _, wakeTime := range wakeTimes {
		if !wakeTime.IsZero() && (earliest.IsZero() || wakeTime.Before(earliest)) {
			earliest = wakeTime
		}
	}
	if !earliest.IsZero() {
		defer time.AfterFunc(time.Until(earliest), func() { _ = c.update(func() {}) }).Stop()
	}
	c.changed.Wait()
}

// update applies change and wakes blocked reads and writes. It always returns nil.
func (c *connection) update(change func()) error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	change()
	c.changed.Broadcast()
	return nil
}

// SetLinger with 0 seconds makes Close reset the connection, as net.TCPConn.SetLinger does.
func (c *connection) SetLinger(seconds int) error {
	return c.update(func() { c.resetsOnClose = seconds == 0 })
}

func (c *connection) Close() error {
	return c.update(func() {
		if c.resetsOnClose && !c.closed {
			c.resetLocked()
		}
		c.closeLocked()
	})
}

func (c *connection) closeLocked() {
	if c.closed {
		return
	}
	c.closed, c.inbound = true, nil
	c.peer.peerCloseTime = c.drawArrivalTimeLocked()
	delete(c.network.connections, c)
	c.changed.Broadcast()
	c.peer.changed.Broadcast()
}

// resetLocked closes the connection and discards the data that a partition has stalled.
func (c *connection) resetLocked() {
	if !c.peer.canReceiveLocked() {
		c.peer.inbound = nil
	}
	c.reset = true
	c.closeLocked()
}

func (c *connection) LocalAddr() net.Addr  { return c.address }
func (c *connection) RemoteAddr() net.Addr { return c.peer.address }

func (c *connection) SetDeadline(deadline time.Time) error {
	return c.update(func() { c.readDeadline, c.writeDeadline = deadline, deadline })
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	return c.update(func() { c.readDeadline = deadline })
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.update(func() { c.writeDeadline = deadline })
}

func hasPassed(instant time.Time) bool { return !instant.IsZero() && !time.Now().Before(instant) }
