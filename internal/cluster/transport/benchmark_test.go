package transport

import (
	"net"
	"testing"
	"time"
)

// runLoopbackPair runs benchmark without and with TLS on two replicas connected by loopback TCP.
func runLoopbackPair(b *testing.B, benchmark func(b *testing.B, sender, receiver *Transport)) {
	for _, mode := range []struct{ name, secret string }{{"plain", ""}, {"tls", "secret"}} {
		b.Run(mode.name, func(b *testing.B) {
			peers := map[string]string{}
			startTransport := func(name string) *Transport {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				if err != nil {
					b.Fatal(err)
				}
				peers[name] = listener.Addr().String()
				started, err := New(Options{Name: name, Peers: peers, Secret: mode.secret, Listener: listener})
				if err != nil {
					b.Fatal(err)
				}
				started.Start()
				b.Cleanup(started.Close)
				return started
			}
			receiver, sender := startTransport("b"), startTransport("a")
			for sender.GetPeerState("b") != Connected {
				time.Sleep(time.Millisecond)
			}
			benchmark(b, sender, receiver)
		})
	}
}

func BenchmarkSend(b *testing.B) {
	runLoopbackPair(b, func(b *testing.B, sender, receiver *Transport) {
		inFlight, payload := make(chan struct{}, 256), make([]byte, 200)
		receiver.HandleMessage(kindEcho, func(string, []byte) { <-inFlight })
		for b.Loop() {
			inFlight <- struct{}{}
			if !sender.Send("b", kindEcho, payload) {
				b.Fatal("Send dropped a message")
			}
		}
		b.ReportMetric(float64(b.N)/float64(sender.GetStatus()[0].WriteCount), "messages/write")
	})
}

func BenchmarkCall(b *testing.B) {
	runLoopbackPair(b, func(b *testing.B, sender, receiver *Transport) {
		receiver.HandleCall(kindEcho, echoPayload)
		payload := make([]byte, 3000)
		for b.Loop() {
			if _, err := sender.Call(b.Context(), "b", kindEcho, payload); err != nil {
				b.Fatal(err)
			}
		}
	})
}
