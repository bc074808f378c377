package engine

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestRejectedRequestsShareOneConnection(t *testing.T) {
	handlers := slices.Repeat([]http.HandlerFunc{func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "invalid", http.StatusBadRequest)
	}}, 50)
	server, pool := startScriptedServer(t, append(handlers, sendStream(encodeTokens("a")+ending))...), newTestPool(t, testOptions{})
	for range handlers {
		testutil.ExpectEqual(t, "message", "invalid", newChatRequest(t, "").runAttempt(t, pool, server.URL).Result.GetFailure().GetMessage())
	}
	requireSuccess(t, newChatRequest(t, "").runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "server requests", 51, len(server.getBodies()))
	testutil.ExpectEqual(t, "dial count", 1, pool.GetStatus().DialCount)
}

// sendWholeStream writes a reply and the end of its body at once, so that the connection is always reusable.
func sendWholeStream(writer http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(writer, encodeTokens("a")+ending)
}

func TestStaleConnectionIsNotServerFailure(t *testing.T) {
	server, pool := startScriptedServer(t, sendWholeStream), newTestPool(t, testOptions{})
	requireSuccess(t, newChatRequest(t, "").runAttempt(t, pool, server.URL))
	server.CloseClientConnections()
	requireSuccess(t, newChatRequest(t, "").runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "dial count", 2, pool.GetStatus().DialCount)
}

func TestConnectionThatBreaksAfterRequestFailsAttempt(t *testing.T) {
	closeOnArrival := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	server := startScriptedServer(t, sendWholeStream, closeOnArrival, sendWholeStream)
	pool := newTestPool(t, testOptions{})
	requireSuccess(t, newChatRequest(t, "").runAttempt(t, pool, server.URL))
	outcome := newChatRequest(t, "").runAttempt(t, pool, server.URL)
	requireReason(t, request.StopReason_SERVER_FAILED, outcome)
	testutil.ExpectEqual(t, "unreached", false, outcome.Unreached)
	testutil.ExpectEqual(t, "server requests", 2, len(server.getBodies()))
}

func TestRefusedDialIsUnreached(t *testing.T) {
	pool := newTestPool(t, testOptions{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }})
	outcome := newChatRequest(t, "").runAttempt(t, pool, "http://server:1")
	requireReason(t, request.StopReason_SERVER_FAILED, outcome)
	testutil.ExpectEqual(t, "unreached", true, outcome.Unreached)
	testutil.ExpectEqual(t, "health error is ECONNREFUSED", true, errors.Is(pool.GetChecker().CheckHealth(t.Context(), "http://server:1", ""), syscall.ECONNREFUSED))
}

func TestCheckHealthRequiresStatus200(t *testing.T) {
	server, pool := startScriptedServer(t, respondWith(http.StatusOK, "ok"), respondWith(http.StatusServiceUnavailable, "")), newTestPool(t, testOptions{})
	testutil.ExpectEqual(t, "error with status 200", nil, pool.GetChecker().CheckHealth(t.Context(), server.URL, ""))
	testutil.ExpectEqual(t, "fails with status 503", true, pool.GetChecker().CheckHealth(t.Context(), server.URL, "") != nil)
}

// startTLSServer returns a server's URL and a client configuration that trusts it.
func startTLSServer(t *testing.T, handler http.HandlerFunc) (string, *tls.Config) {
	server := httptest.NewUnstartedServer(handler)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	return server.URL, &tls.Config{RootCAs: roots}
}

func TestRequestOverTLSCarriesKeyAndIdentity(t *testing.T) {
	state := newChatRequest(t, `,"padding":"`+strings.Repeat("x", 2<<20)+`"`)
	url, config := startTLSServer(t, func(writer http.ResponseWriter, httpRequest *http.Request) {
		byteCount, _ := io.Copy(io.Discard, httpRequest.Body)
		testutil.ExpectEqual(t, "body exceeds 2 MiB", true, byteCount > 2<<20)
		testutil.ExpectEqual(t, "path", "/base/v1/chat/completions", httpRequest.URL.Path)
		testutil.ExpectEqual(t, "Authorization", "Bearer secret", httpRequest.Header.Get("Authorization"))
		testutil.ExpectEqual(t, "X-Request-Id", state.ID.String(), httpRequest.Header.Get("X-Request-Id"))
		testutil.ExpectEqual(t, "X-Lengthwise-Attempt", "1", httpRequest.Header.Get("X-Lengthwise-Attempt"))
		sendWholeStream(writer, httpRequest)
	})
	requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{GetAPIKey: func() string { return "secret\r\n" }, TLS: config}), url+"/base/v1/"))

	untrusted := state.runAttempt(t, newTestPool(t, testOptions{GetAPIKey: func() string { return "secret" }}), url)
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](untrusted.Err)
	testutil.ExpectEqual(t, "untrusted certificate is refused", true, isCertificateError && untrusted.Unreached)
}

func TestOversizedResponseHeaderFails(t *testing.T) {
	server := startScriptedServer(t, func(writer http.ResponseWriter, httpRequest *http.Request) {
		writer.Header().Set("X-Padding", strings.Repeat("x", httpstream.MaxHeaderBytes))
		sendWholeStream(writer, httpRequest)
	})
	requireReason(t, request.StopReason_SERVER_FAILED, newChatRequest(t, "").runAttempt(t, newTestPool(t, testOptions{}), server.URL))
}

// The server sends the last token only after the socket has been empty for
// several intervals, so the test hangs if wake-ups stay suppressed.
func TestCoalescedSocketWakesAfterSilence(t *testing.T) {
	const interval = MinBatchInterval
	handler := func(writer http.ResponseWriter, _ *http.Request) {
		for range EarlyTokenCount + 50 {
			writeAndFlush(writer, encodeTokens("a"))
		}
		time.Sleep(8 * interval)
		writeAndFlush(writer, encodeTokens("z")+ending)
	}
	tlsURL, config := startTLSServer(t, handler)
	pool := newTestPool(t, testOptions{TLS: config, StallTimeout: time.Minute, FirstTokenTimeout: time.Minute})
	for _, url := range slices.Repeat([]string{startScriptedServer(t, handler).URL, tlsURL}, 2) {
		state := newChatRequest(t, "")
		state.setBatchInterval(interval)
		requireSuccess(t, state.runAttempt(t, pool, url))
		testutil.ExpectEqual(t, "text", strings.Repeat("a", EarlyTokenCount+50)+"z", state.getText())
	}
}
