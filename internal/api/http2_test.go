package api

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/base/multiplex"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func enableClientHTTP2(client *http.Client) {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	client.Transport.(*http.Transport).Protocols = protocols
}

func runWithHTTP2(t *testing.T, options Options, test func(*fixture)) {
	runWithFixture(t, options, func(f *fixture) {
		enableClientHTTP2(f.client)
		test(f)
	})
}

func runWithEachProtocol(t *testing.T, options Options, test func(*fixture)) {
	runWithFixture(t, options, test)
	runWithHTTP2(t, options, test)
}

func TestHTTP2StreamsShareConnectionAndOutliveTimeouts(t *testing.T) {
	serverConfig, clientConfig := createTLSConfigs()
	for _, options := range []Options{{}, {TLS: serverConfig}} {
		runWithHTTP2(t, options, func(f *fixture) {
			if options.TLS != nil {
				f.client.Transport.(*http.Transport).TLSClientConfig, f.baseURL = clientConfig, "https://"+gatewayAddress
			}
			first := f.sendPost(chatPath, streamingChatBody)
			second := f.sendGet(f.getRequestPath() + "/stream")
			f.backend.getLatest().appendTokens("a")
			time.Sleep(200 * time.Second)
			completeImmediately(f.backend.getLatest())
			for _, response := range []exchange{first, second} {
				testutil.ExpectEqual(f, "event count", 6, len(splitEvents(response.readBody(http.StatusOK))))
			}
			testutil.ExpectEqual(f, "connections used", 1, f.listener.acceptCount.Load())
		})
	}
}

func TestHTTP2AbortResetsOnlyItsStream(t *testing.T) {
	runWithHTTP2(t, Options{}, func(f *fixture) {
		aborted := f.sendPost(chatPath, streamingChatBody)
		stored := f.backend.getLatest()
		other := f.sendPost(chatPath, streamingChatBody)
		stored.applyChange(func() { stored.readError = request.ErrUnavailable })
		_, err := io.ReadAll(aborted.body)
		testutil.ExpectErrorContains(f, err, "INTERNAL_ERROR")
		completeImmediately(f.backend.getLatest())
		testutil.ExpectEqual(f, "event count", 5, len(splitEvents(other.readBody(http.StatusOK))))
	})
}

func TestHTTP2StreamWithoutCreditDoesNotBlockOthers(t *testing.T) {
	runWithHTTP2(t, Options{}, func(f *fixture) {
		f.sendPost(chatPath, streamingChatBody)
		unread := f.backend.getLatest()
		unread.appendTokens(make([]string, 50_000)...)
		synctest.Wait()
		unread.appendTokens("a")
		startTime := time.Now()
		f.backend.onSubmit = completeImmediately
		f.sendPost(chatPath, streamingChatBody).readBody(http.StatusOK)
		testutil.ExpectInRange(f, "virtual time of another stream", 0, 0, time.Since(startTime))
		time.Sleep(32 * time.Second)
		testutil.ExpectEqual(f, "subscriptions after WriteTimeout", 0, unread.countSubscriptions())
	})
}

func TestHTTP2RefusalsKeepConnection(t *testing.T) {
	runWithHTTP2(t, Options{Limits: Limits{MaxConnections: 2, MaxBodyBytes: 1 << 10}}, func(f *fixture) {
		f.sendPost(chatPath, padBody(4<<20)).assertError(http.StatusRequestEntityTooLarge, "request_too_large")
		synctest.Wait()
		first := f.sendPost(chatPath, streamingChatBody)
		f.sendPost(chatPath, streamingChatBody)
		f.sendPost(chatPath, streamingChatBody).assertError(http.StatusTooManyRequests, "too_many_connections")
		testutil.RequireNoError(f, first.body.Close())
		synctest.Wait()
		testutil.ExpectEqual(f, "status after a stream closed", http.StatusOK, f.sendPost(chatPath, streamingChatBody).status)
		testutil.ExpectEqual(f, "connections used", 1, f.listener.acceptCount.Load())
	})
}

func TestHTTP2StreamsShareWritesExceptAtTheirStartAndEnd(t *testing.T) {
	runWithHTTP2(t, Options{}, func(f *fixture) {
		const streamCount = 50
		f.sendPost(chatPath, streamingChatBody)
		stored := f.backend.getLatest()
		for range streamCount - 1 {
			f.sendGet(f.getRequestPath() + "/stream")
		}
		countWrites := func(change func(), duration time.Duration) int64 {
			synctest.Wait()
			f.listener.writeCount.Store(0)
			change()
			time.Sleep(duration)
			synctest.Wait()
			return f.listener.writeCount.Load()
		}
		appendToken := func() { stored.appendTokens("a") }
		testutil.ExpectInRange(f, "writes at once for the first token", 1, streamCount, countWrites(appendToken, 0))
		testutil.ExpectEqual(f, "writes for the second token", 1, countWrites(appendToken, multiplex.FlushDelay))
		complete := func() { completeImmediately(stored) }
		testutil.ExpectInRange(f, "writes at once for the end", 1, streamCount, countWrites(complete, 0))
		testutil.ExpectEqual(f, "writes after the end", 0, countWrites(func() {}, time.Second))
	})
}

// BenchmarkHTTP2StreamWrite reports the server's writes and the CPU time of both sides, per token. One operation updates every stream.
func BenchmarkHTTP2StreamWrite(b *testing.B) {
	for _, streamCount := range []int{1, 25, 500} {
		b.Run(fmt.Sprint(streamCount), func(b *testing.B) {
			backend, listener := newFakeBackend(), &countingListener{Listener: listenOnLoopback(b)}
			startServer(b, listener, backend, Options{KeepAliveInterval: time.Hour})
			client := &http.Client{Transport: &http.Transport{}}
			enableClientHTTP2(client)
			var pendingEvents sync.WaitGroup
			for range streamCount {
				pendingEvents.Add(1)
				//nolint:bodyclose // The goroutine closes it.
				response, err := client.Post("http://"+listener.Addr().String()+chatPath, "", strings.NewReader(streamingChatBody))
				testutil.RequireNoError(b, err)
				go func() {
					defer response.Body.Close()
					for buffer := make([]byte, 4096); ; pendingEvents.Done() {
						if _, err := response.Body.Read(buffer); err != nil {
							return
						}
					}
				}()
				pendingEvents.Wait()
			}
			listener.writeCount.Store(0)
			userStart, systemStart := getCPUTimes(b)
			for b.Loop() {
				pendingEvents.Add(streamCount)
				for _, stored := range backend.requests {
					stored.appendTokens(" token")
				}
				pendingEvents.Wait()
			}
			userEnd, systemEnd := getCPUTimes(b)
			tokenCount := float64(b.N * streamCount)
			b.ReportMetric(float64(listener.writeCount.Load())/tokenCount, "writes/token")
			b.ReportMetric(float64(userEnd-userStart+systemEnd-systemStart)/tokenCount, "cpu-ns/token")
		})
	}
}
