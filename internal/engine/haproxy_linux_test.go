package engine

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"lengthwise/internal/testing/testutil"
)

const haproxyConfiguration = `global
  nbthread %d
  maxconn %d
defaults
  mode http
  option http-no-delay
  timeout connect 5s
  timeout client 1m
  timeout server 1m
listen relay
  bind fd@3
  server source %s
`

// BenchmarkHAProxy measures HAProxy on the streams of BenchmarkRelay, with GOMAXPROCS threads.
func BenchmarkHAProxy(b *testing.B) {
	if _, err := exec.LookPath("haproxy"); err != nil {
		b.Skip(err)
	}
	serverAddress, _ := startBenchmarkPeer(b)
	listener, proxyAddress := listenForChild(b)
	path := filepath.Join(b.TempDir(), "haproxy.cfg")
	if err := os.WriteFile(path, fmt.Appendf(nil, haproxyConfiguration, runtime.GOMAXPROCS(0), *streamCount, serverAddress), 0o600); err != nil {
		b.Fatal(err)
	}
	command := exec.CommandContext(b.Context(), "haproxy", "-db", "-f", path)
	command.ExtraFiles = []*os.File{listener}
	startChild(b, command)
	getCPUTime := func() time.Duration {
		process, err := procfs.NewProc(command.Process.Pid)
		testutil.ExpectEqual(b, "NewProc error", nil, err)
		status, err := process.Stat()
		testutil.ExpectEqual(b, "Stat error", nil, err)
		return time.Duration(status.CPUTime() * float64(time.Second))
	}
	measureStreams(b, getCPUTime, func(ctx context.Context, sink *countingSink) {
		conn, err := net.Dial("tcp", proxyAddress)
		if err != nil {
			b.Error(err)
			return
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		byteCount, err := conn.Write([]byte("GET / HTTP/1.1\r\nHost: relay\r\n\r\n"))
		for buffer := make([]byte, 4096); err == nil; byteCount, err = conn.Read(buffer) {
			sink.Append(nil, bytes.Count(buffer[:byteCount], []byte("data:")), false)
		}
	})
}
