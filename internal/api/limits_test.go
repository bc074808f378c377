package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

func formatRawPost(protocol string, contentLength int, body string) string {
	return fmt.Sprintf("POST %s %s\r\nHost: gateway\r\nContent-Length: %d\r\n\r\n%s", chatPath, protocol, contentLength, body)
}

func (f *fixture) readResponse(connection net.Conn) exchange {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	testutil.RequireNoError(f, err)
	f.Cleanup(func() { _ = response.Body.Close() })
	return exchange{f.T, response.StatusCode, response.Header, response.Body}
}

func padBody(byteCount int) string { return chatBody + strings.Repeat(" ", byteCount-len(chatBody)) }

func TestBodySizeLimit(t *testing.T) {
	const limit = 1 << 20
	runWithFixture(t, Options{Limits: Limits{MaxBodyBytes: limit}}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		sendChunked := func(body string) exchange {
			return f.readResponse(f.sendRawBytes(fmt.Sprintf(
				"POST %s HTTP/1.1\r\nHost: gateway\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", chatPath, len(body), body)))
		}
		for _, response := range []exchange{
			f.sendPost(chatPath, padBody(limit+1)),
			sendChunked(padBody(limit + 1)),
			f.readResponse(f.sendRawBytes(formatRawPost("HTTP/1.1", limit+1, ""))),
			f.readResponse(f.sendRawBytes(formatRawPost("HTTP/1.1", 16*limit, padBody(16*limit)))),
		} {
			response.assertError(http.StatusRequestEntityTooLarge, "request_too_large")
			testutil.ExpectEqual(f, "X-Request-Id", "", response.header.Get("X-Request-Id"))
		}
		f.sendPost(chatPath, padBody(limit)).readBody(http.StatusOK)
		sendChunked(padBody(limit)).readBody(http.StatusOK)
	})
}

func TestRequestLargerThanLogEntryIsRefused(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		tool := `{"type":"function","name":"f","description":"` + strings.Repeat("<", 29<<20) + `"}`
		body := `{"model":` + gjson.Get(chatBody, "model").Raw + `,"input":"Hi","tools":[` + tool + `]}`
		f.sendPost("/v1/responses", body).assertError(http.StatusRequestEntityTooLarge, "request_too_large")
	})
}

func TestLargeUploadsCannotStarveSmallOnes(t *testing.T) {
	const limit = 1 << 20
	runWithFixture(t, Options{Limits: Limits{MaxBodyBytes: limit, MaxBufferedBodyBytes: 2 * limit}}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		slowSender := f.sendRawBytes(formatRawPost("HTTP/1.1", limit, padBody(limit-1)))
		f.sendPost(chatPath, padBody(limit)).assertError(http.StatusTooManyRequests, "body_buffer_full")
		f.sendPost(chatPath, padBody(limit), "Idempotency-Key: k").assertError(http.StatusServiceUnavailable, "body_buffer_full")
		f.sendPost(chatPath, chatBody).readBody(http.StatusOK)
		f.readResponse(slowSender).assertError(http.StatusRequestTimeout, "body_timeout")
		f.sendPost(chatPath, padBody(limit)).readBody(http.StatusOK)
	})
}

func TestHeaderLimits(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.sendGet("/v1/models", "X-Padding: "+strings.Repeat("x", 40<<10)).readBody(http.StatusRequestHeaderFieldsTooLarge)
		startTime := time.Now()
		_, err := io.ReadAll(f.sendRawBytes("GET /v1/models HTTP/1.1\r\n"))
		testutil.RequireNoError(f, err)
		testutil.ExpectEqual(f, "virtual time until incomplete headers are dropped", 10*time.Second, time.Since(startTime))
	})
}

func TestTimeoutWithinHeaderLineIsRetryable(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		for _, text := range []string{"POST /v1/chat/compl", "GET /v1/models HTTP/1.1\r\nHos"} {
			f.readResponse(f.sendRawBytes(text)).readBody(http.StatusRequestTimeout)
		}
		reused := f.sendRawBytes("GET /healthz HTTP/1.1\r\nHost: gateway\r\n\r\n")
		f.readResponse(reused).readBody(http.StatusOK)
		unsolicited, err := io.ReadAll(reused)
		testutil.RequireNoError(f, err)
		testutil.ExpectEqual(f, "data before an idle connection closes", "", string(unsolicited))
	})
}

func TestLargeHeadersKeepHTTP2Connection(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		protocols := new(http.Protocols)
		protocols.SetUnencryptedHTTP2(true)
		f.client.Transport.(*http.Transport).Protocols = protocols
		other := f.sendPost(chatPath, streamingChatBody)
		f.sendGet("/v1/models", "X-Padding: "+strings.Repeat("x", 200<<10)).
			assertError(http.StatusRequestHeaderFieldsTooLarge, "headers_too_large")
		f.backend.getLatest().setSuccess()
		other.readBody(http.StatusOK)
		testutil.ExpectEqual(f, "connections", 1, f.listener.acceptCount.Load())
	})
}

func TestConnectionLimit(t *testing.T) {
	runWithFixture(t, Options{Limits: Limits{MaxConnections: 1}}, func(f *fixture) {
		first := f.sendPost(chatPath, streamingChatBody)
		refused := f.sendPost(chatPath, chatBody)
		refused.assertError(http.StatusTooManyRequests, "too_many_connections")
		testutil.ExpectEqual(f, "Retry-After", "1", refused.header.Get("Retry-After"))
		f.sendGet("/readyz").assertError(http.StatusServiceUnavailable, "too_many_connections")
		f.sendGet("/healthz").readBody(http.StatusOK)
		testutil.RequireNoError(f, first.body.Close())
		time.Sleep(time.Second)
		f.sendGet("/readyz").readBody(http.StatusOK)
	})
}

func TestReaderThatNeverReadsIsDisconnected(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.sendRawBytes(formatRawPost("HTTP/1.1", len(streamingChatBody), streamingChatBody))
		stored, startTime := f.backend.getLatest(), time.Now()
		stored.appendTokens(make([]string, 50_000)...)
		stored.setSuccess()
		f.sendGet(f.getRequestPath() + "/stream").readBody(http.StatusOK)
		testutil.ExpectEqual(f, "virtual time of another reader", 0, time.Since(startTime))
		synctest.Wait()
		testutil.ExpectEqual(f, "subscriptions before WriteTimeout", 1, stored.countSubscriptions())
		time.Sleep(32 * time.Second)
		testutil.ExpectEqual(f, "subscriptions after WriteTimeout", 0, stored.countSubscriptions())
	})
}

func TestLongReplayYieldsBetweenBatches(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runWithFixture(t, Options{}, func(f *fixture) {
		f.sendRawBytes(formatRawPost("HTTP/1.1", len(streamingChatBody), streamingChatBody))
		f.listener.discardsWrites.Store(true)
		f.backend.getLatest().appendTokens(make([]string, 50_000)...)
		const batchCount = 60
		observedCounts := map[int64]struct{}{}
		for ; f.listener.writeCount.Load() < batchCount; runtime.Gosched() {
			observedCounts[f.listener.writeCount.Load()] = struct{}{}
		}
		if len(observedCounts) < batchCount/2 {
			f.Errorf("yields in %d batches: expected at least %d, actual %d", batchCount, batchCount/2, len(observedCounts))
		}
	})
}
