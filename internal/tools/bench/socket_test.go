package bench

import (
	"net"
	"strings"
	"testing"
	"time"
)

func TestPollingSocketDeliversSmallWritesAndDetectsSilence(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	sender, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	receiver, buffer := &socket{Conn: dialed}, make([]byte, 16)
	for _, interval := range []time.Duration{time.Millisecond, time.Millisecond, 0, time.Millisecond} {
		receiver.setPollInterval(interval)
		time.AfterFunc(10*time.Millisecond, func() { _, _ = sender.Write([]byte("a")) })
		if byteCount, err := receiver.Read(buffer); byteCount != 1 || err != nil {
			t.Fatalf("interval=%s: expected 1 byte, actual %d, error %v", interval, byteCount, err)
		}
	}
	receiver.silenceTimeout = 10 * time.Millisecond
	if _, err := receiver.Read(buffer); err == nil || !strings.Contains(err.Error(), "silent") {
		t.Errorf("expected a silence error, actual %v", err)
	}
}
