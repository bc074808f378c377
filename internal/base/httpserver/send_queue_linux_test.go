package httpserver

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lengthwise/internal/testing/testutil"
)

func TestKernelHoldsLittleForClientThatDoesNotRead(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		sockets := make(chan *net.TCPConn, 1)
		serveStream := func(writer http.ResponseWriter, request *http.Request) {
			sockets <- getConnection(request).getSocket().(*net.TCPConn)
			_, _ = writer.Write(make([]byte, 16<<20))
		}
		server := New(&http.Server{Handler: http.HandlerFunc(serveStream), ReadHeaderTimeout: time.Minute})
		_, err := io.WriteString(dialLoopback(t, server, usesTLS), "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		testutil.RequireNoError(t, err)
		raw, err := (<-sockets).SyscallConn()
		testutil.RequireNoError(t, err)
		unsentCount := 0
		testutil.WaitUntil(t, "the client's receive buffer is full", func() bool {
			time.Sleep(time.Second) // Without a limit, the kernel takes megabytes in this time.
			testutil.RequireNoError(t, raw.Control(func(descriptor uintptr) {
				unsentCount, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD)
			}))
			testutil.RequireNoError(t, err)
			return unsentCount > 0
		})
		testutil.ExpectInRange(t, "unsent bytes in the kernel", 1, 128<<10, unsentCount)
	}
}
