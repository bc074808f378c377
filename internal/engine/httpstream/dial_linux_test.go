package httpstream

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lengthwise/internal/testing/testutil"
)

// dropIncomingPackets attaches a socket filter that accepts nothing, so the kernel acknowledges nothing.
func dropIncomingPackets(t *testing.T, connection *net.TCPConn) {
	socket, err := connection.SyscallConn()
	testutil.RequireNoError(t, err)
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	testutil.RequireNoError(t, socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	}))
	if errors.Is(err, unix.ENOPROTOOPT) || errors.Is(err, unix.EPERM) {
		t.Skipf("the kernel refuses SO_ATTACH_FILTER: %v", err)
	}
	testutil.RequireNoError(t, err)
}

func TestOnlyUnacknowledgedRequestTimesOut(t *testing.T) {
	const timeout = 300 * time.Millisecond
	connections := make(chan net.Conn, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(2 * timeout) }))
	server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		connections <- connection
		return ctx
	}
	server.Start()
	defer server.Close()
	client := NewClient(Options{Dial: newDialer(timeout).DialContext})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()

	response, err := client.Send(ctx, server.URL, Request{Method: http.MethodPost, Path: "/"})
	testutil.RequireNoError(t, err)
	response.Close()

	dropIncomingPackets(t, (<-connections).(*net.TCPConn))
	if _, err = client.Send(ctx, server.URL, Request{Method: http.MethodPost, Path: "/"}); !errors.Is(err, unix.ETIMEDOUT) {
		t.Errorf("expected ETIMEDOUT, actual %v", err)
	}
}
