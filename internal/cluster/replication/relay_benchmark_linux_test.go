package replication

import (
	"bytes"
	"flag"
	"net"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

var linkDelay = flag.Duration("link-delay", 0, "least one-way delay between the replicas of BenchmarkLoad")

// startDelayingRelay returns a loopback address that forwards connections to target with linkDelay in each direction.
func startDelayingRelay(b *testing.B, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(b, err)
	b.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", target)
			if err != nil {
				client.Close()
				continue
			}
			go copyWithDelay(server, client)
			go copyWithDelay(client, server)
		}
	}()
	return listener.Addr().String()
}

func copyWithDelay(destination, source net.Conn) {
	type packet struct {
		content []byte
		dueTime time.Time
	}
	packets := make(chan packet, 1024)
	defer close(packets)
	go func() {
		defer destination.Close()
		for p := range packets {
			time.Sleep(time.Until(p.dueTime))
			_, _ = destination.Write(p.content) // The opposite direction notices a closed connection.
		}
	}()
	buffer := make([]byte, 64<<10)
	for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
		packets <- packet{bytes.Clone(buffer[:size]), time.Now().Add(*linkDelay)}
	}
}
