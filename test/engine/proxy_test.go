//go:build external

package engine

import (
	"bytes"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"

	"lengthwise/internal/testing/testutil"
)

// newEngineProxy returns a reverse proxy that forwards each event at once.
func newEngineProxy(t *testing.T, engineURL string) *httputil.ReverseProxy {
	target, err := url.Parse(engineURL)
	testutil.RequireNoError(t, err)
	return &httputil.ReverseProxy{
		Rewrite: func(call *httputil.ProxyRequest) {
			call.SetURL(target)
			// The server closes the inbound body once the response begins. If the transport has not yet read its
			// end by then, it aborts the response, so it gets a copy. An incomplete one fails in the transport.
			if call.Out.Body != nil {
				body, _ := io.ReadAll(call.Out.Body)
				call.Out.Body = io.NopCloser(bytes.NewReader(body))
			}
		},
		Transport:     &http.Transport{DisableKeepAlives: true}, // llama.cpp closes a connection after a stream.
		FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
	}
}
