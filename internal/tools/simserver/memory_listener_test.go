package simserver

import (
	"net"
	"runtime"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// net/http sets and clears a past deadline after each request, and a later timeout cancels all of the connection's requests.
func TestClearedReadDeadlineOfMemoryConnectionNeverExpires(t *testing.T) {
	listener := NewMemoryListener(&net.TCPAddr{})
	defer listener.Close()
	go func() {
		client, err := listener.DialServer(t.Context(), "", "")
		for buffer := make([]byte, 1); err == nil; {
			if _, err = client.Read(buffer); err == nil {
				_, err = client.Write(buffer)
			}
		}
	}()
	server, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer server.Close()
	buffer := make([]byte, 1)
	for range 20_000 {
		testutil.RequireNoError(t, server.SetReadDeadline(time.Unix(1, 0)))
		runtime.Gosched()
		testutil.RequireNoError(t, server.SetReadDeadline(time.Time{}))
		_, err = server.Write(buffer)
		testutil.RequireNoError(t, err)
		_, err = server.Read(buffer)
		testutil.RequireNoError(t, err)
	}
}
