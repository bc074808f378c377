package httpstream

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

const watchedTokenBytes = 100

// polledConsumer is never urgent.
type polledConsumer struct{ recordingConsumer }

func (*polledConsumer) GetPace() Pace { return Pace{} }

// startWatchedRelay polls a response of 4 tokens on a real socket. The first token has been read, and no further cycle runs.
func startWatchedRelay(ctx context.Context, t *testing.T) (server net.Conn, result <-chan error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	var consumer polledConsumer
	tokenSent, tokenRead := make(chan struct{}), make(chan struct{})
	client := NewClient(Options{})
	// This poller precedes the response's in each cycle, and holds up the first cycle after the token.
	client.pollers.addPoller(newPoller(func() (time.Duration, error) {
		if <-tokenSent; consumer.byteCount.Load() > 0 && t.Context().Err() == nil {
			close(tokenRead)
			<-t.Context().Done()
		}
		return 0, nil
	}))
	t.Cleanup(client.Close)
	results, headerRead := make(chan error, 1), make(chan struct{})
	go func() {
		response, err := client.Send(ctx, "http://"+listener.Addr().String(), Request{Method: http.MethodGet, Path: "/"})
		if close(headerRead); err == nil {
			defer response.Close()
			err = response.relayByPolling(ctx, &consumer, time.Now().Add(time.Hour))
		}
		results <- err
	}()
	server, err = listener.Accept()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	writeText(t, server, "HTTP/1.1 200 OK\r\nContent-Length: 400\r\n\r\n")
	<-headerRead
	writeText(t, server, strings.Repeat("a", watchedTokenBytes))
	close(tokenSent)
	<-tokenRead
	return server, results
}

func TestEndOfYoungResponseNeedsNoPollCycle(t *testing.T) {
	server, result := startWatchedRelay(t.Context(), t)
	writeText(t, server, strings.Repeat("b", 3*watchedTokenBytes))
	testutil.ExpectEqual(t, "error is io.EOF", true, errors.Is(<-result, io.EOF))
}

func TestCancellationEndsWatch(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	server, result := startWatchedRelay(ctx, t)
	writeText(t, server, strings.Repeat("b", watchedTokenBytes))
	cancel()
	testutil.ExpectEqual(t, "error is os.ErrDeadlineExceeded", true, errors.Is(<-result, os.ErrDeadlineExceeded))
}
