package httpstream

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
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
	client := NewClient(Options{Polling: Polling{EndWatchDuration: time.Hour}})
	// This poller precedes the response's in each cycle, and holds up the first cycle after the token.
	client.pollers.addPoller(newPoller(func(cycle int) (int, error) {
		if <-tokenSent; consumer.byteCount.Load() > 0 && t.Context().Err() == nil {
			close(tokenRead)
			<-t.Context().Done()
		}
		return cycle + 1, nil
	}))
	t.Cleanup(client.Close)
	results, headerRead := make(chan error, 1), make(chan struct{})
	go func() {
		response, err := client.Send(ctx, "http://"+listener.Addr().String(), Request{Method: http.MethodGet, Path: "/"})
		if close(headerRead); err == nil {
			defer response.Close()
			err = response.relayByPolling(ctx, &consumer, time.Now())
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

// delayedContext runs the functions of context.AfterFunc when notification ends, later than its own end. An ordinary
// context does so if the goroutine that cancels it loses its CPU.
type delayedContext struct {
	context.Context
	notification context.Context
}

// Value hides the embedded context, with which context.AfterFunc would otherwise register directly.
func (delayedContext) Value(any) any { return nil }

func (ctx delayedContext) AfterFunc(function func()) func() bool {
	return context.AfterFunc(ctx.notification, function)
}

// cancellingConsumer calls cancel at the first body bytes.
type cancellingConsumer struct {
	polledConsumer
	cancel func()
}

func (consumer *cancellingConsumer) Consume([]byte) error {
	consumer.cancel()
	return nil
}

func TestCancellationAtEndOfResponseBlocksNoLaterRequest(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	client := NewClient(Options{Polling: Polling{MinStreamCount: 1, EndWatchDuration: time.Hour}})
	defer client.Close()
	request := Request{Method: http.MethodGet, Path: "/"}

	cancelled, cancel := context.WithCancel(t.Context())
	defer cancel()
	notification, notify := context.WithCancel(t.Context())
	defer notify()
	ctx := delayedContext{cancelled, notification}
	response, err := client.Send(ctx, server.URL, request)
	testutil.RequireNoError(t, err)
	err = response.Relay(ctx, &cancellingConsumer{cancel: func() {
		cancel()
		time.AfterFunc(200*time.Millisecond, notify)
	}})
	testutil.ExpectEqual(t, "error is io.EOF", true, errors.Is(err, io.EOF))
	response.DrainAndClose()

	nextContext, cancelNext := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancelNext()
	response, err = client.Send(nextContext, server.URL, request)
	testutil.RequireNoError(t, err)
	response.Close()
}
