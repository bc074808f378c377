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
		unsentCounts := make(chan int, 1)
		serveStream := func(writer http.ResponseWriter, request *http.Request) {
			raw, _ := getConnection(request).getSocket().(*net.TCPConn).SyscallConn()
			isBlocked := time.AfterFunc(time.Second, func() {
				_ = raw.Control(func(descriptor uintptr) {
					unsentCount, _ := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD)
					unsentCounts <- unsentCount
				})
			})
			defer isBlocked.Stop()
			_, _ = writer.Write(make([]byte, 16<<20))
		}
		server := New(&http.Server{Handler: http.HandlerFunc(serveStream), ReadHeaderTimeout: time.Minute})
		_, err := io.WriteString(dialLoopback(t, server, usesTLS), "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		testutil.RequireNoError(t, err)
		testutil.ExpectInRange(t, "unsent bytes in the kernel", 1, 128<<10, <-unsentCounts)
	}
}
