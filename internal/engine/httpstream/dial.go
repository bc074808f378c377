package httpstream

import (
	"context"
	"net"
	"time"
)

// acknowledgmentTimeout is the time after which data that a server's host has not acknowledged ends the connection.
// A prefill and a connection that drops its data are equally silent otherwise. It is half of the default max_wait.
const acknowledgmentTimeout = 5 * time.Second

// DialServer is the default Options.Dial.
func DialServer(ctx context.Context, network, address string) (net.Conn, error) {
	return newDialer(acknowledgmentTimeout).DialContext(ctx, network, address)
}

// newDialer returns a dialer without keep-alives, because the callers detect silent servers.
func newDialer(acknowledgmentTimeout time.Duration) *net.Dialer {
	return &net.Dialer{KeepAlive: -1, Control: buildTimeoutControl(acknowledgmentTimeout)}
}
