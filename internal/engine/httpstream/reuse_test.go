package httpstream

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
)

// newClientOfClosingServer returns a client whose server answers the first request of a connection. It reads the
// second one, and then closes the connection.
func newClientOfClosingServer(t *testing.T, requestCount *atomic.Int64) *Client {
	client := NewClient(Options{Dial: func(context.Context, string, string) (net.Conn, error) {
		clientConn, serverConn := net.Pipe()
		go func() {
			defer serverConn.Close()
			reader := bufio.NewReader(serverConn)
			for index := range 2 {
				if _, err := http.ReadRequest(reader); err != nil {
					return
				}
				if requestCount.Add(1); index == 0 {
					_, _ = io.WriteString(serverConn, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
				}
			}
		}()
		return clientConn, nil
	}})
	t.Cleanup(client.Close)
	return client
}

func sendEmptyRequest(t *testing.T, client *Client, method string) error {
	response, err := client.Send(t.Context(), "http://server", Request{Method: method, Path: "/"})
	if err == nil {
		response.Close()
	}
	return err
}

func TestResetOfReusedConnectionStartsNoSecondGeneration(t *testing.T) {
	for method, expectedCount := range map[string]int64{http.MethodPost: 2, http.MethodGet: 3} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			client := newClientOfClosingServer(t, &requestCount)
			testutil.RequireNoError(t, sendEmptyRequest(t, client, method))
			err := sendEmptyRequest(t, client, method)
			testutil.ExpectEqual(t, method+": the second request fails", method == http.MethodPost, err != nil)
			testutil.ExpectEqual(t, method+": requests at the server", expectedCount, requestCount.Load())
		})
	}
}

func TestConnectionIsNotReusedWhileEngineClosesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newClientOfClosingServer(t, new(atomic.Int64))
		testutil.RequireNoError(t, sendEmptyRequest(t, client, http.MethodPost))
		time.Sleep(engineIdleTimeout / 2)
		client.WarmConnection(t.Context(), "http://server")
		time.Sleep(engineIdleTimeout / 2)
		testutil.RequireNoError(t, sendEmptyRequest(t, client, http.MethodPost))
	})
}

func TestConnectionIsNotReusedAfterStreamOfLlamaCpp(t *testing.T) {
	for name, expectedIdleCount := range map[string]int{"llama.cpp": 0, "uvicorn": 1} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Server", name)
			_ = http.NewResponseController(writer).Flush()
		}))
		client := NewClient(Options{})
		response, err := client.Send(t.Context(), server.URL, Request{Method: http.MethodPost, Path: "/"})
		testutil.RequireNoError(t, err)
		response.ReadBody()
		response.Close()
		testutil.ExpectEqual(t, "idle connections to "+name, expectedIdleCount, client.GetStatus().IdleConnectionCount)
		client.Close()
		server.Close()
	}
}
