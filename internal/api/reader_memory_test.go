package api

import (
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/telemetry"
	"lengthwise/internal/testing/testutil"
)

func (f *fixture) openBlockedReader(path string) net.Conn {
	return f.sendRawBytes("GET " + path + " HTTP/1.1\r\nHost: gateway\r\n\r\n")
}

func TestBlockedReadersFillOnlyTheirBudget(t *testing.T) {
	const metadataBytes, limit = 1 << 20, 16 << 20
	causes := make(chan string, 100)
	options := Options{Limits: Limits{MaxReaderBytes: limit}, Observer: func(call telemetry.Observation) {
		if call.RefusalCause != "" {
			causes <- call.RefusalCause
		}
	}}
	for _, query := range []string{"?stream=true", ""} {
		runWithFixture(t, options, func(f *fixture) {
			f.backend.onSubmit = completeImmediately
			body := `{"model":"sim","input":"Hi","metadata":{"a":"` + strings.Repeat("a", metadataBytes) + `"}}`
			f.sendPost("/v1/responses", body, "Idempotency-Key: stored").readBody(http.StatusOK)
			path := "/v1/responses/" + f.backend.getLatest().id.String() + query
			for range 30 {
				f.openBlockedReader(path)
			}
			testutil.ExpectInRange(f, "reader bytes", limit/2, limit, f.server.GetStatus().ReaderByteCount)
			f.sendGet(path).assertError(http.StatusServiceUnavailable, "reader_memory_full")
			f.sendPost("/v1/responses", body).assertError(http.StatusTooManyRequests, "overloaded")
			f.sendPost("/v1/responses", body, "Idempotency-Key: new").
				assertError(http.StatusTooManyRequests, "overloaded")
			f.sendPost("/v1/responses", body, "Idempotency-Key: stored").
				assertError(http.StatusServiceUnavailable, "reader_memory_full")
			testutil.ExpectEqual(f, "stored requests", 1, len(f.backend.requests))
			testutil.ExpectEqual(f, "cause", "reader_memory_full", <-causes)
			f.sendPost(chatPath, streamingChatBody).readBody(http.StatusOK)
			time.Sleep(time.Minute)
			f.sendGet(path).readBody(http.StatusOK)
		})
	}
}

func TestGrowingOutputCountsOnceAndEndsNoStream(t *testing.T) {
	const outputBytes = 1 << 20
	runWithFixture(t, Options{Limits: Limits{MaxReaderBytes: 2 * outputBytes}}, func(f *fixture) {
		var readers []exchange
		var requests []*fakeRequest
		for range 3 {
			readers = append(readers, f.sendPost(chatPath, streamingChatBody), f.sendGet(f.getRequestPath()+"/stream"))
			requests = append(requests, f.backend.getLatest())
		}
		for _, stored := range requests {
			stored.appendTokens(strings.Repeat("a", outputBytes/2))
			synctest.Wait()
		}
		testutil.ExpectInRange(f, "outputs counted", 3, 3, len(f.server.readers.outputs))
		f.sendPost(chatPath, streamingChatBody).assertError(http.StatusTooManyRequests, "overloaded")
		for index, reader := range readers {
			requests[index/2].setSuccess()
			reader.readBody(http.StatusOK)
		}
	})
}
