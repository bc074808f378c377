package api

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/base/overload"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// startGate returns a running gate that takes a sample every sampleInterval, without any delay.
func startGate(t *testing.T, sampleInterval time.Duration) (gate *overload.Gate, stop func()) {
	gate = overload.NewGate(func() time.Duration {
		time.Sleep(sampleInterval)
		return 0
	}, func() time.Duration { return 0 })
	var worker sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	worker.Go(func() { gate.Run(ctx) })
	return gate, func() {
		cancel()
		worker.Wait()
	}
}

func TestHandshakesArePacedBeforeAnySubmission(t *testing.T) {
	const clientCount = 100
	serverConfig, clientConfig := createTLSConfigs()
	synctest.Test(t, func(t *testing.T) {
		gate, stop := startGate(t, time.Second)
		defer stop()
		var clients sync.WaitGroup
		f := newFixture(t, Options{Gate: gate, TLS: serverConfig})
		var handshakeCount atomic.Int64
		for range clientCount {
			conn := tls.Client(f.sendRawBytes(""), clientConfig)
			clients.Go(func() {
				if conn.Handshake() == nil {
					handshakeCount.Add(1)
				}
			})
		}
		synctest.Wait()
		testutil.ExpectInRange(t, "handshakes before the first sample", 1, clientCount/2, handshakeCount.Load())
		clients.Wait()
		testutil.ExpectEqual(t, "handshakes", clientCount, handshakeCount.Load())
	})
}

func TestAbandonedHandshakeCostsNoKeyExchange(t *testing.T) {
	const clientCount = 100
	serverConfig, clientConfig := createTLSConfigs()
	synctest.Test(t, func(t *testing.T) {
		var helloCount atomic.Int64
		serverConfig.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			helloCount.Add(1)
			return nil, nil
		}
		gate, stop := startGate(t, time.Second)
		defer stop()
		f := newFixture(t, Options{Gate: gate, TLS: serverConfig})
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		var clients sync.WaitGroup
		for range clientCount {
			conn := tls.Client(f.sendRawBytes(""), clientConfig)
			clients.Go(func() { _ = conn.HandshakeContext(ctx) }) // It closes the connection at the timeout.
		}
		clients.Wait()
		countBeforeTimeout := helloCount.Load()
		time.Sleep(5 * time.Second)
		testutil.ExpectInRange(t, "handshakes before the timeout", 1, clientCount/2, countBeforeTimeout)
		testutil.ExpectEqual(t, "handshakes", countBeforeTimeout, helloCount.Load())
	})
}

func TestClientsThatKeepRetryingGetLongerDelays(t *testing.T) {
	const clientCount = 1000
	synctest.Test(t, func(t *testing.T) {
		gate, stop := startGate(t, 50*time.Millisecond)
		defer stop()
		f := newFixture(t, Options{Gate: gate})
		f.backend.err = &request.RefusedError{Cause: overload.RefusalCause, Reason: "its leader is saturated"}
		client := f.openRawClient()
		defer client.Close()
		var delays []string
		for range 8 {
			for index := range clientCount {
				gate.SetStreamLoad(overload.StreamLoad{}, false)
				body := strings.Replace(chatBody, "Hi", strconv.Itoa(index), 1)
				response := client.sendParts(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s",
					chatPath, len(body), body))
				if response.readBody(http.StatusTooManyRequests); index == clientCount-1 {
					delays = append(delays, response.header.Get("Retry-After"))
				}
			}
			time.Sleep(900 * time.Millisecond)
		}
		testutil.ExpectEqual(t, "Retry-After of the first calls", "1 1 1", strings.Join(delays[:3], " "))
		lastDelay, _ := strconv.Atoi(delays[len(delays)-1])
		testutil.ExpectInRange(t, "Retry-After of the last call", 2, 30, lastDelay)
	})
}
