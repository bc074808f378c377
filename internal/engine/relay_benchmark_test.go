package engine

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

const (
	// peerVariable makes the test binary run as the benchmark's server and client, so that their CPU time is not counted.
	peerVariable = "LENGTHWISE_BENCHMARK_PEER"
	// phaseCount is the token interval in milliseconds. The streams are spread evenly over it.
	phaseCount = 30
)

var streamCount = flag.Int("streams", 1000, "concurrent streams of BenchmarkRelay")

func TestMain(m *testing.M) {
	if os.Getenv(peerVariable) != "" {
		runBenchmarkPeer()
		return
	}
	goleak.VerifyTestMain(m)
}

// runBenchmarkPeer sends tokens on descriptor 3's connections and discards the data of descriptor 4's, until stdin closes.
func runBenchmarkPeer() {
	arrivals := make(chan net.Conn)
	go acceptConnections(3, func(conn net.Conn) {
		if _, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n")
			arrivals <- conn
		}
	})
	go acceptConnections(4, func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) })
	for phase := range phaseCount {
		time.AfterFunc(time.Duration(phase)*time.Millisecond, func() { sendTokens(arrivals) })
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func acceptConnections(descriptor uintptr, handle func(net.Conn)) {
	listener, err := net.FileListener(os.NewFile(descriptor, "listener"))
	for err == nil {
		var conn net.Conn
		if conn, err = listener.Accept(); err == nil {
			go handle(conn)
		}
	}
	panic(err)
}

func sendTokens(arrivals <-chan net.Conn) {
	tokenCounts := make(map[net.Conn]int)
	chunks := make(map[int][]byte)
	for ticks := time.Tick(phaseCount * time.Millisecond); ; {
		select {
		case conn := <-arrivals:
			tokenCounts[conn] = 0
		case <-ticks:
			for conn, count := range tokenCounts {
				if chunks[count] == nil {
					event := encodeEvents(fmt.Sprintf(engineChunkFormats["vllm"], " word", count+1))
					chunks[count] = fmt.Appendf(nil, "%x\r\n%s\r\n", len(event), event)
				}
				_, _ = conn.Write(chunks[count])
				tokenCounts[conn]++
			}
		}
	}
}

// listenForChild returns a loopback listener as a file for a child process, and its address.
func listenForChild(b *testing.B) (*os.File, string) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		b.Fatal(err)
	}
	defer listener.Close()
	file, err := listener.File()
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = file.Close() })
	return file, listener.Addr().String()
}

func startChild(b *testing.B, command *exec.Cmd) {
	if _, err := command.StdinPipe(); err != nil {
		b.Fatal(err)
	}
	if err := command.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = command.Wait() })
}

func startBenchmarkPeer(b *testing.B) (serverAddress, clientAddress string) {
	serverFile, serverAddress := listenForChild(b)
	clientFile, clientAddress := listenForChild(b)
	command := exec.CommandContext(b.Context(), os.Args[0])
	command.Env, command.ExtraFiles = append(os.Environ(), peerVariable+"=1", "GOMAXPROCS=4"), []*os.File{serverFile, clientFile}
	startChild(b, command)
	return serverAddress, clientAddress
}

// countingSink counts tokens. With a client, it also writes 200 bytes per token to it, once per read.
type countingSink struct {
	tokenCount atomic.Int64
	readCount  atomic.Int64
	client     net.Conn
}

var clientPayload [64 << 10]byte

func (sink *countingSink) Append(_ request.Output, tokenCount int, _ bool) bool {
	sink.tokenCount.Add(int64(tokenCount))
	sink.readCount.Add(1)
	if sink.client == nil {
		return true
	}
	_, err := sink.client.Write(clientPayload[:min(200*tokenCount, len(clientPayload))])
	return err == nil
}

func (*countingSink) SetWithheldTokenCount(int) {}

func getOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureStreams calls runStream once per stream, concurrently, and reports CPU time per token in the steady state.
func measureStreams(b *testing.B, getCPUTime func() time.Duration, runStream func(context.Context, *countingSink)) {
	sinks := make([]countingSink, *streamCount)
	var streams sync.WaitGroup
	b.Cleanup(streams.Wait)
	for index := range sinks {
		streams.Go(func() {
			time.Sleep(time.Duration(index) * time.Second / time.Duration(len(sinks)))
			runStream(b.Context(), &sinks[index])
		})
	}
	countTokens := func() (tokenCount, readCount float64) {
		for index := range sinks {
			tokenCount += float64(sinks[index].tokenCount.Load())
			readCount += float64(sinks[index].readCount.Load())
		}
		return tokenCount, readCount
	}
	time.Sleep(1500 * time.Millisecond)
	initialTokenCount, initialReadCount := countTokens()
	initialCPUTime := getCPUTime()
	for b.Loop() {
		time.Sleep(100 * time.Millisecond)
	}
	tokenCount, readCount := countTokens()
	tokenCount -= initialTokenCount
	// A relay that lacks CPU reads several tokens at once and looks cheaper per token.
	b.ReportMetric(tokenCount/(readCount-initialReadCount), "tokens/read")
	b.ReportMetric(float64((getCPUTime()-initialCPUTime).Microseconds())/tokenCount, "cpu-µs/token")
	b.ReportMetric(tokenCount/b.Elapsed().Seconds(), "tokens/s")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkRelay measures reading vLLM-format streams at 30 ms a token, alone and with a
// write to a client per read. In the reference workload 71% of tokens are past EarlyTokenCount.
// The other streams reach it after 7 s, so -benchtime must be at most 5s.
func BenchmarkRelay(b *testing.B) {
	for _, writes := range []bool{false, true} {
		for _, coalescedPercent := range []int64{0, 71, 100} {
			b.Run(fmt.Sprintf("write=%t/coalesced=%d", writes, coalescedPercent), func(b *testing.B) {
				measureRelay(b, writes, coalescedPercent)
			})
		}
	}
}

func measureRelay(b *testing.B, writes bool, coalescedPercent int64) {
	serverAddress, clientAddress := startBenchmarkPeer(b)
	pool := newTestPool(b, testOptions{})
	var startedCount atomic.Int64
	measureStreams(b, getOwnCPUTime, func(ctx context.Context, sink *countingSink) {
		attempt := newChatRequest(b, "").Attempt
		attempt.Server = "http://" + serverAddress
		if startedCount.Add(1)%100 < coalescedPercent {
			attempt.TokenCount = EarlyTokenCount + 1
			attempt.GetBatchInterval = func() time.Duration { return MaxBatchInterval }
		}
		if writes {
			client, err := net.Dial("tcp", clientAddress)
			if err != nil {
				b.Error(err)
				return
			}
			defer client.Close()
			sink.client = client
		}
		testutil.ExpectEqual(b, "error", nil, pool.Generate(ctx, attempt, sink).Err)
	})
}

// BenchmarkParseChunk measures the template against the full parser.
func BenchmarkParseChunk(b *testing.B) {
	chunk := fmt.Appendf(nil, engineChunkFormats["vllm"], " word", 100)
	for _, usesTemplate := range []bool{false, true} {
		b.Run(fmt.Sprintf("template=%t", usesTemplate), func(b *testing.B) {
			b.ReportAllocs()
			parser := chunkParser{isChat: true}
			for b.Loop() {
				if !usesTemplate {
					parser.template = chunkTemplate{}
				}
				if err := parser.parseChunk(chunk, &payload{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
