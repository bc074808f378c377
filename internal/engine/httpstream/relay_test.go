package httpstream

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

// recordingConsumer reads once per second after its first bytes.
type recordingConsumer struct {
	byteCount   atomic.Int64
	isSuspended atomic.Bool
}

func (consumer *recordingConsumer) Consume(fragment []byte) error {
	consumer.byteCount.Add(int64(len(fragment)))
	return nil
}

func (consumer *recordingConsumer) Flush() error { return nil }

func (consumer *recordingConsumer) GetPace() Pace {
	return Pace{
		IsUrgent: consumer.byteCount.Load() == 0, IsSuspended: consumer.isSuspended.Load(), BatchInterval: time.Second,
		IsOld: true, TokenCount: int(consumer.byteCount.Load()),
	}
}

// startRelay relays a response whose body is written to the returned connection. stop ends the context and returns Relay's error.
func startRelay(t *testing.T, consumer Consumer) (server net.Conn, stop func() error) {
	network := memnet.New(memnet.Options{})
	listener, err := network.Listen("server:80")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	client := NewClient(Options{Dial: network.NewDialer("gateway")})
	t.Cleanup(client.Close)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		response, err := client.Send(ctx, "http://server", Request{Method: http.MethodGet, Path: "/"})
		if err == nil {
			defer response.Close()
			err = response.Relay(ctx, consumer)
		}
		result <- err
	}()
	server, err = listener.Accept()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	writeText(t, server, "HTTP/1.1 200 OK\r\n\r\na")
	return server, func() error {
		cancel()
		return <-result
	}
}

func writeText(t *testing.T, server net.Conn, text string) {
	_, err := io.WriteString(server, text)
	testutil.RequireNoError(t, err)
	time.Sleep(5 * PollInterval)
}

func TestCancellationRelaysUnreadBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var consumer recordingConsumer
		server, stop := startRelay(t, &consumer)
		writeText(t, server, strings.Repeat("b", 3*readBufferBytes))
		testutil.ExpectEqual(t, "bytes before the cancellation", 1, consumer.byteCount.Load())
		testutil.ExpectEqual(t, "error is context.Canceled", true, errors.Is(stop(), context.Canceled))
		testutil.ExpectEqual(t, "bytes after the cancellation", 1+3*readBufferBytes, consumer.byteCount.Load())
	})
}

func TestSuspendedResponseIsNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var consumer recordingConsumer
		server, stop := startRelay(t, &consumer)
		consumer.isSuspended.Store(true)
		writeText(t, server, "b")
		time.Sleep(time.Minute)
		testutil.ExpectEqual(t, "bytes while suspended", 1, consumer.byteCount.Load())
		consumer.isSuspended.Store(false)
		time.Sleep(2 * PollInterval)
		testutil.ExpectEqual(t, "bytes after the suspension", 2, consumer.byteCount.Load())
		testutil.ExpectEqual(t, "error is context.Canceled", true, errors.Is(stop(), context.Canceled))
	})
}

func TestOnlyFrequentDataIsPolled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var consumer recordingConsumer
		server, stop := startRelay(t, &consumer)
		time.Sleep(PollInterval / 2) // No write coincides with a cycle.
		isReadAtOnce := func(gap time.Duration) bool {
			time.Sleep(gap)
			previousCount := consumer.byteCount.Load()
			_, _ = io.WriteString(server, "b")
			time.Sleep(PollInterval / 4)
			isRead := consumer.byteCount.Load() > previousCount
			time.Sleep(5*PollInterval - PollInterval/4)
			return isRead
		}
		testutil.ExpectEqual(t, "frequent data is read at once", false, isReadAtOnce(0))
		for range 3 {
			testutil.ExpectEqual(t, "sparse data is read at once", true, isReadAtOnce((maxEmptyPollCount+1)*time.Second))
		}
		isReadAtOnce(0)
		testutil.ExpectEqual(t, "data that is frequent again is read at once", false, isReadAtOnce(0))
		testutil.ExpectEqual(t, "error is context.Canceled", true, errors.Is(stop(), context.Canceled))
		testutil.ExpectEqual(t, "bytes", 7, consumer.byteCount.Load())
	})
}
