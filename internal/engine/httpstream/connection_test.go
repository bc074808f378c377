package httpstream

import (
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestIdleConnectionsAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(Options{})
		addIdle := func(server string) {
			conn, _ := net.Pipe()
			client.connections.putIdle(&connection{server: server, socket: newSocket(conn)})
		}
		for range 2 * maxIdleCountPerServer {
			addIdle("one")
		}
		testutil.ExpectEqual(t, "idle connections to one server", maxIdleCountPerServer, client.GetStatus().IdleConnectionCount)
		for index := range maxIdleCount {
			addIdle(fmt.Sprint(index))
		}
		testutil.ExpectEqual(t, "idle connections to many servers", maxIdleCount, client.GetStatus().IdleConnectionCount)
		time.Sleep(idleTimeout + time.Second)
		client.CloseExpired()
		testutil.ExpectEqual(t, "idle connections after idleTimeout", 0, client.GetStatus().IdleConnectionCount)
	})
}
