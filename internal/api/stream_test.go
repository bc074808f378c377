package api

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

var streamingBodies = map[string]string{
	chatPath:          `{"model":"sim","messages":[{"role":"user","content":"Hi"}],"stream":true,"stream_options":{"include_usage":true}}`,
	"/v1/completions": `{"model":"sim","prompt":"Hi","stream":true}`,
	"/v1/responses":   `{"model":"sim","input":"Hi","stream":true}`,
	"/v1/messages":    `{"model":"sim","max_tokens":99,"messages":[{"role":"user","content":"Hi"}],"stream":true}`,
}

func TestChatStreamHasExpectedBytes(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		response := f.sendPost(chatPath, streamingBodies[chatPath])
		expected := fmt.Sprintf(`id: 1
data: %[1]s[{"index":0,"delta":{"role":"assistant","content":""},"finish_reason":null}]}

id: 2
data: %[1]s[{"index":0,"delta":{"content":"Hello"},"finish_reason":null}]}

id: 3
data: %[1]s[{"index":0,"delta":{"content":" world"},"finish_reason":null}]}

id: 4
data: %[1]s[{"index":0,"delta":{},"finish_reason":"stop"}]}

id: 5
data: %[1]s[],"usage":{"prompt_tokens":7,"completion_tokens":2,"total_tokens":9}}

id: 6
data: [DONE]

`, `{"id":"`+response.header.Get("X-Request-Id")+`","object":"chat.completion.chunk","created":946684800,"model":"sim","choices":`)
		testutil.ExpectEqual(f, "stream", expected, response.readBody(http.StatusOK))
		testutil.ExpectEqual(f, "Content-Type", "text/event-stream", response.header.Get("Content-Type"))
	})
}

func TestResumeAfterEveryEventYieldsExactSuffix(t *testing.T) {
	for path, body := range streamingBodies {
		runWithFixture(t, Options{}, func(f *fixture) {
			live := f.sendPost(path, body, "Idempotency-Key: k")
			for _, token := range []string{"a", "\"é\n", strings.Repeat("x", 5000)} {
				f.backend.getLatest().appendTokens(token)
				synctest.Wait()
			}
			f.backend.getLatest().setSuccess()
			stream := live.readBody(http.StatusOK)
			testutil.ExpectEqual(f, "replay of "+path, stream, f.sendPost(path, body, `Idempotency-Key: "k"`).readBody(http.StatusOK))
			events := splitEvents(stream)
			for index, event := range events {
				header := "Last-Event-ID: " + strings.Fields(event)[1]
				expected := strings.Join(events[index+1:], "")
				testutil.ExpectEqual(f, "POST with "+header, expected, f.sendPost(path, body, "Idempotency-Key: k", header).readBody(http.StatusOK))
				status := map[bool]int{false: http.StatusOK, true: http.StatusNoContent}[index == len(events)-1]
				testutil.ExpectEqual(f, "GET with "+header, expected, f.sendGet(f.getRequestPath()+"/stream", header).readBody(status))
			}
			f.sendGet(f.getRequestPath()+"/stream", "Last-Event-ID: 99").assertError(http.StatusBadRequest, "invalid_event_id")
			testutil.ExpectEqual(f, "connections used", 1, f.listener.acceptCount.Load())
		})
	}
}

func TestResumeAheadOfLaggingReplica(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		live := f.sendPost(chatPath, streamingChatBody)
		stored := f.backend.getLatest()
		stored.applyChange(func() { stored.isLagging = true })
		stored.appendTokens("a", "b", "c")
		f.sendGet(f.getRequestPath()+"/stream", "Last-Event-ID: 5").assertError(http.StatusBadRequest, "invalid_event_id")
		resumed := f.sendGet(f.getRequestPath()+"/stream", "Last-Event-ID: 3")
		synctest.Wait()
		stored.applyChange(func() { stored.isLagging = false })
		completeImmediately(stored)
		testutil.ExpectEqual(f, "resumed stream", strings.Join(splitEvents(live.readBody(http.StatusOK))[3:], ""), resumed.readBody(http.StatusOK))
	})
}

func TestEachUpdateTakesOneWriteAndNoDeadlineCall(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		response := f.sendPost(chatPath, streamingChatBody)
		go func() { _, _ = io.Copy(io.Discard, response.body) }()
		for _, tokenCount := range []int{1, 3, 200} {
			f.listener.writeCount.Store(0)
			f.listener.deadlineCount.Store(0)
			f.backend.getLatest().appendTokens(strings.Split(strings.Repeat("x", tokenCount), "")...)
			synctest.Wait()
			testutil.ExpectEqual(f, fmt.Sprintf("writes for %d tokens", tokenCount), 1, f.listener.writeCount.Load())
			testutil.ExpectEqual(f, fmt.Sprintf("deadline calls for %d tokens", tokenCount), 0, f.listener.deadlineCount.Load())
		}
	})
}

func TestIdleStreamReceivesKeepAlives(t *testing.T) {
	runWithFixture(t, Options{KeepAliveInterval: 2 * time.Second}, func(f *fixture) {
		response := f.sendPost("/v1/completions", streamingBodies["/v1/completions"])
		buffer := make([]byte, len(eventstream.KeepAlive))
		for range 200 { // Longer than every timeout in Limits.
			startTime := time.Now()
			_, err := io.ReadFull(response.body, buffer)
			if gap := time.Since(startTime); err != nil || gap > 2*time.Second || string(buffer) != ": ping\n" {
				f.Fatalf("expected a keep-alive within 2s, actual %q after %s with error %v", buffer, gap, err)
			}
		}
		completeImmediately(f.backend.getLatest())
		testutil.ExpectEqual(f, "event count", 4, len(splitEvents(response.readBody(http.StatusOK))))
	})
}

func TestStreamAbortsWithoutEnding(t *testing.T) {
	faults := map[string]func(*fixture, *fakeRequest){
		"subscription fails": func(_ *fixture, stored *fakeRequest) {
			stored.applyChange(func() { stored.readError = request.ErrUnavailable })
		},
		"server closes": func(f *fixture, _ *fakeRequest) { testutil.RequireNoError(f, f.server.Close()) },
	}
	for name, injectFault := range faults {
		runWithFixture(t, Options{}, func(f *fixture) {
			response := f.sendPost(chatPath, streamingChatBody)
			f.backend.getLatest().appendTokens("a")
			synctest.Wait()
			injectFault(f, f.backend.getLatest())
			body, err := io.ReadAll(response.body)
			if !errors.Is(err, io.ErrUnexpectedEOF) || len(splitEvents(string(body))) != 2 {
				f.Errorf("%s: expected 2 events and an unexpected EOF, actual %q and %v", name, body, err)
			}
		})
	}
}

func TestFailureEndsStreamWithOneErrorEvent(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		response := f.sendPost(chatPath, streamingChatBody)
		status := f.sendPost(f.getRequestPath()+"/cancel", "").readBody(http.StatusOK)
		assertFields(f, status, map[string]string{"status": `"failed"`, "error.code": `"cancelled"`, "result": "null"})
		events := splitEvents(response.readBody(http.StatusOK))
		testutil.ExpectEqual(f, "event count", 2, len(events))
		assertFields(f, getEventData(events[1]), map[string]string{"error.code": `"cancelled"`})
	})
}

func TestDisconnectReleasesSubscription(t *testing.T) {
	for _, body := range []string{chatBody, streamingChatBody} {
		runWithFixture(t, Options{}, func(f *fixture) {
			connection := f.sendRawBytes(formatRawPost("HTTP/1.1", len(body), body))
			testutil.ExpectEqual(f, "subscriptions while connected", 1, f.backend.getLatest().countSubscriptions())
			testutil.RequireNoError(f, connection.Close())
			synctest.Wait()
			testutil.ExpectEqual(f, "subscriptions after disconnect", 0, f.backend.getLatest().countSubscriptions())
		})
	}
}

func TestHTTP10StreamHasNoChunkFraming(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		connection := f.sendRawBytes(formatRawPost("HTTP/1.0", len(streamingChatBody), streamingChatBody))
		f.backend.getLatest().appendTokens("a")
		synctest.Wait()
		f.backend.getLatest().setSuccess()
		testutil.ExpectEqual(f, "stream", f.sendGet(f.getRequestPath()+"/stream").readBody(http.StatusOK), f.readResponse(connection).readBody(http.StatusOK))
	})
}

func TestHTTP10AbortResetsConnection(t *testing.T) {
	listener := listenOnLoopback(t)
	server := startServer(t, listener, newFakeBackend(), Options{})
	connection, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, formatRawPost("HTTP/1.0", len(streamingChatBody), streamingChatBody))
	testutil.RequireNoError(t, err)
	_, err = connection.Read(make([]byte, 1))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, server.Close())
	if _, err := io.ReadAll(connection); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("expected a connection reset, actual %v", err)
	}
}

func TestLongReplayIsComplete(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		const tokenCount = 5000
		f.backend.onSubmit = func(stored *fakeRequest) {
			stored.appendTokens(make([]string, tokenCount)...)
			stored.setSuccess()
		}
		events := splitEvents(f.sendPost(chatPath, streamingChatBody).readBody(http.StatusOK))
		testutil.ExpectEqual(f, "event count", tokenCount+3, len(events))
		testutil.ExpectEqual(f, "replay", strings.Join(events[1000:], ""), f.sendGet(f.getRequestPath()+"/stream", "Last-Event-ID: 1000").readBody(http.StatusOK))
	})
}
