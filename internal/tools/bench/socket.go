package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"time"
)

const (
	pollingWakeupThreshold = 32 << 10
	// pollingGroupCount is the number of times per interval at which sockets are polled.
	// The sockets of a group share one thread wakeup, and no group is large enough to delay a first token.
	pollingGroupCount = 32
)

// socket is the transport under HTTP and TLS. It detects silence, and can poll
// at an interval instead of waking for every packet, which is most of the cost of a token.
type socket struct {
	net.Conn
	// silenceTimeout and pollInterval are 0 if disabled.
	silenceTimeout, pollInterval time.Duration
	lastReadTime, nextPollTime   time.Time
	// isDrained is true if the last read left nothing in the kernel's buffer.
	isDrained bool
}

// startExchange restarts the silence timeout, which also bounds the write of the request.
func (socket *socket) startExchange(silenceTimeout time.Duration) error {
	socket.setPollInterval(0)
	socket.silenceTimeout, socket.lastReadTime = silenceTimeout, time.Now()
	return socket.SetDeadline(socket.computeReadDeadline())
}

// setPollInterval has no effect where the system cannot suppress wakeups.
func (socket *socket) setPollInterval(interval time.Duration) {
	threshold := 1
	if interval > 0 {
		threshold = pollingWakeupThreshold
	}
	if interval != socket.pollInterval && setWakeupThreshold(socket.Conn, threshold) {
		socket.pollInterval = interval
		now := time.Now()
		groupOffset := interval * rand.N[time.Duration](pollingGroupCount) / pollingGroupCount
		socket.nextPollTime = now.Add(now.Truncate(interval).Sub(now) + groupOffset)
	}
}

func (socket *socket) computeReadDeadline() time.Time {
	switch {
	case socket.pollInterval > 0:
		if overdue := time.Since(socket.nextPollTime); overdue >= 0 {
			socket.nextPollTime = socket.nextPollTime.Add(overdue.Truncate(socket.pollInterval) + socket.pollInterval)
		}
		return socket.nextPollTime
	case socket.silenceTimeout > 0:
		return socket.lastReadTime.Add(socket.silenceTimeout)
	}
	return time.Time{}
}

// Read moves the silence deadline only when it expires, which saves a timer update per token.
func (socket *socket) Read(buffer []byte) (int, error) {
	if socket.pollInterval > 0 {
		if socket.isDrained {
			time.Sleep(time.Until(socket.computeReadDeadline()))
		}
		if err := socket.SetReadDeadline(socket.computeReadDeadline()); err != nil {
			return 0, err
		}
	}
	for {
		byteCount, err := socket.Conn.Read(buffer)
		if byteCount > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			socket.lastReadTime, socket.isDrained = time.Now(), byteCount < len(buffer)
			return byteCount, err
		}
		if socket.silenceTimeout > 0 && time.Since(socket.lastReadTime) >= socket.silenceTimeout+socket.pollInterval {
			return 0, fmt.Errorf("connection was silent for %s", socket.silenceTimeout)
		}
		if err := socket.SetReadDeadline(socket.computeReadDeadline()); err != nil {
			return 0, err
		}
	}
}
