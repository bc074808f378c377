package nonblocking

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func connectPair(t *testing.T) (local, remote net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	local, err = net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	remote, err = listener.Accept()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _, _ = local.Close(), remote.Close() })
	return local, remote
}

func pollUntilResult(conn Conn) (string, error) {
	buffer := make([]byte, 16)
	for {
		if byteCount, err := conn.TryRead(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
			return string(buffer[:byteCount]), err
		}
		time.Sleep(time.Millisecond)
	}
}

func TestTryReadSeesDataWhileWakeupsAreSuppressed(t *testing.T) {
	local, remote := connectPair(t)
	conn := Wrap(local)
	SetWakeupThreshold(conn, 16<<10)
	if _, err := conn.TryRead(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("without data: expected os.ErrDeadlineExceeded, actual %v", err)
	}
	_, err := io.WriteString(remote, "token")
	testutil.RequireNoError(t, err)
	if text, err := pollUntilResult(conn); text != "token" {
		t.Errorf(`expected "token", actual %q and %v`, text, err)
	}
	testutil.RequireNoError(t, remote.Close())
	if _, err := pollUntilResult(conn); !errors.Is(err, io.EOF) {
		t.Errorf("after the peer closed: expected io.EOF, actual %v", err)
	}
	testutil.RequireNoError(t, local.Close())
	if _, err := pollUntilResult(conn); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close: expected net.ErrClosed, actual %v", err)
	}
}

func TestDeferredWritesKeepTheirOrder(t *testing.T) {
	local, remote := connectPair(t)
	conn, random := NewDeferringConn(local), rand.NewChaCha8([32]byte{})
	var expected bytes.Buffer
	writeBlock := func() {
		_, err := io.CopyN(io.MultiWriter(conn, &expected), random, 9973)
		testutil.RequireNoError(t, err)
	}
	// Nobody reads yet, so a blocking write would never return.
	for conn.StartDeferring(); !conn.HasBacklog(); {
		writeBlock()
	}
	received := make(chan []byte)
	go func() {
		data, _ := io.ReadAll(remote)
		received <- data
	}()
	for range 100 {
		writeBlock()
	}
	testutil.RequireNoError(t, conn.StopDeferring())
	writeBlock()
	testutil.RequireNoError(t, conn.CloseWrite())
	if actual := <-received; !bytes.Equal(actual, expected.Bytes()) {
		t.Errorf("expected the %d written bytes in order, actual %d other bytes", expected.Len(), len(actual))
	}
}
