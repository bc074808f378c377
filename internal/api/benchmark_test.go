package api

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lengthwise/internal/base/nonblocking"
	"lengthwise/internal/testing/testutil"
)

const (
	benchmarkStreamCount = 5000
	promptLine           = `The \"quarterly\" figures are in the table below, as agreed in the café on Monday morning.\n`
)

// notifyingListener calls pendingWrites.Done after each write while isCounting is set.
type notifyingListener struct {
	net.Listener
	isCounting    atomic.Bool
	pendingWrites sync.WaitGroup
}

type notifyingConnection struct {
	net.Conn
	nonblockingAccess
	listener *notifyingListener
}

func (listener *notifyingListener) Accept() (net.Conn, error) {
	connection, err := listener.Listener.Accept()
	return notifyingConnection{connection, nonblocking.Wrap(connection), listener}, err
}

func (connection notifyingConnection) TryWrite(data []byte) int {
	if connection.listener.isCounting.Load() {
		defer connection.listener.pendingWrites.Done()
	}
	return connection.nonblockingAccess.TryWrite(data)
}

func getCPUTimes(b *testing.B) (user, system time.Duration) {
	var usage syscall.Rusage
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano()), time.Duration(usage.Stime.Nano())
}

func drainEvents(b *testing.B, connection net.Conn, buffer []byte, eventCount int) {
	for eventCount > 0 {
		byteCount, err := connection.Read(buffer)
		testutil.RequireNoError(b, err)
		eventCount -= bytes.Count(buffer[:byteCount], []byte("]")) // Each chunk has one.
	}
}

// BenchmarkStreamWrite reports CPU time per token over loopback TCP. One operation is
// 20 updates of every stream. The clients read outside the measured interval.
func BenchmarkStreamWrite(b *testing.B) {
	serverConfig, clientConfig := createTLSConfigs()
	for _, tokensPerUpdate := range []int{1, 3, 8} {
		b.Run(fmt.Sprintf("plain/%d", tokensPerUpdate), func(b *testing.B) { measureStreamWrites(b, nil, nil, tokensPerUpdate) })
	}
	b.Run("tls/1", func(b *testing.B) { measureStreamWrites(b, serverConfig, clientConfig, 1) })
}

func measureStreamWrites(b *testing.B, serverConfig, clientConfig *tls.Config, tokensPerUpdate int) {
	const updateCount = 20
	backend, listener := newFakeBackend(), &notifyingListener{Listener: listenOnLoopback(b)}
	startServer(b, listener, backend, Options{TLS: serverConfig, KeepAliveInterval: time.Hour})
	clients, buffer := make([]net.Conn, benchmarkStreamCount), make([]byte, 64<<10)
	for index := range clients {
		client, err := net.Dial("tcp", listener.Addr().String())
		testutil.RequireNoError(b, err)
		b.Cleanup(func() { _ = client.Close() })
		if clients[index] = client; clientConfig != nil {
			clients[index] = tls.Client(client, clientConfig)
		}
		_, err = io.WriteString(clients[index], formatRawPost("HTTP/1.1", len(streamingChatBody), streamingChatBody))
		testutil.RequireNoError(b, err)
		drainEvents(b, clients[index], buffer, 1)
	}
	listener.isCounting.Store(true)
	defer listener.isCounting.Store(false)
	tokens := slices.Repeat([]string{" token"}, tokensPerUpdate)
	var userTime, systemTime time.Duration
	for b.Loop() {
		userStart, systemStart := getCPUTimes(b)
		for range updateCount {
			listener.pendingWrites.Add(benchmarkStreamCount)
			for _, stored := range backend.requests {
				stored.appendTokens(tokens...)
			}
			listener.pendingWrites.Wait()
		}
		userEnd, systemEnd := getCPUTimes(b)
		userTime, systemTime = userTime+userEnd-userStart, systemTime+systemEnd-systemStart
		for _, client := range clients {
			drainEvents(b, client, buffer, updateCount*tokensPerUpdate)
		}
	}
	tokenCount := float64(b.N * updateCount * benchmarkStreamCount * tokensPerUpdate)
	b.ReportMetric(float64(userTime)/tokenCount, "user-ns/token")
	b.ReportMetric(float64(userTime+systemTime)/tokenCount, "cpu-ns/token")
}

// BenchmarkEndpoint times a non-streaming call over loopback TCP, with a backend that answers at once.
func BenchmarkEndpoint(b *testing.B) {
	for _, size := range []int{100, 48_000, 2_000_000} {
		text := `"` + strings.Repeat(promptLine, size/len(promptLine)) + `"`
		history := buildHistory(size)
		for _, endpoint := range []struct{ name, path, fields string }{
			{"chat", chatPath, `"messages":[{"role":"user","content":` + text + `}]`},
			{"chat_history", chatPath, `"messages":` + history},
			{"completions", "/v1/completions", `"prompt":` + text},
			{"responses", "/v1/responses", `"input":` + text},
			{"responses_history", "/v1/responses", `"input":` + history},
		} {
			b.Run(fmt.Sprintf("%s/%d", endpoint.name, size), func(b *testing.B) {
				url, body := startInstantServer(b)+endpoint.path, `{"model":"sim",`+endpoint.fields+`}`
				b.ReportAllocs()
				for b.Loop() {
					postBody(b, url, body)
				}
			})
		}
	}
}

func buildHistory(byteCount int) string {
	return `[` + strings.Repeat(`{"role":"user","content":"`+promptLine+`"},`, byteCount/len(promptLine)*3/4) + `{"role":"user","content":"Hi"}]`
}

func startInstantServer(b *testing.B) (baseURL string) {
	backend, listener := newFakeBackend(), listenOnLoopback(b)
	backend.onSubmit = func(stored *fakeRequest) {
		stored.spec.Body = nil
		completeImmediately(stored)
	}
	startServer(b, listener, backend, Options{})
	return "http://" + listener.Addr().String()
}

func postBody(b *testing.B, url, body string) {
	response, err := http.Post(url, "application/json", strings.NewReader(body))
	if err != nil {
		b.Error(err)
		return
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	testutil.ExpectEqual(b, "read error", nil, err)
	testutil.ExpectEqual(b, "status", http.StatusOK, response.StatusCode)
}

// BenchmarkSmallCallBesideLargeBodies reports the latency of a 100-byte call while 8 clients send 2 MB bodies.
func BenchmarkSmallCallBesideLargeBodies(b *testing.B) {
	url := startInstantServer(b) + chatPath
	largeBody := `{"model":"sim","messages":` + buildHistory(2_000_000) + `}`
	var senders sync.WaitGroup
	var isStopped atomic.Bool
	var largeCount atomic.Int64
	for range 8 {
		senders.Go(func() {
			for ; !isStopped.Load(); largeCount.Add(1) {
				postBody(b, url, largeBody)
			}
		})
	}
	var latencies []time.Duration
	for b.Loop() {
		sendTime := time.Now().Add(5 * time.Millisecond)
		time.Sleep(time.Until(sendTime))
		postBody(b, url, chatBody)
		latencies = append(latencies, time.Since(sendTime))
	}
	b.ReportMetric(float64(largeCount.Load())/b.Elapsed().Seconds(), "large/s")
	isStopped.Store(true)
	senders.Wait()
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
}
