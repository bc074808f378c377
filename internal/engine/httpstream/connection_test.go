package httpstream

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestIdleConnectionsAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(Options{})
		addIdle := func(server string) {
			conn, _ := net.Pipe()
			client.connections.putIdle(&connection{server: server, socket: newSocket(conn)})
		}
		for range 2 * maxIdleCountPerServer {
			addIdle("one")
		}
		testutil.ExpectEqual(t, "idle connections to one server", maxIdleCountPerServer, client.GetStatus().IdleConnectionCount)
		for index := range maxIdleCount {
			addIdle(fmt.Sprint(index))
		}
		testutil.ExpectEqual(t, "idle connections to many servers", maxIdleCount, client.GetStatus().IdleConnectionCount)
		time.Sleep(idleTimeout + time.Second)
		client.CloseExpired()
		testutil.ExpectEqual(t, "idle connections after idleTimeout", 0, client.GetStatus().IdleConnectionCount)
	})
}

func TestServerClosesNewConnectionDuringWaitBeforeWrite(t *testing.T) {
	const serverIdleTimeout = 5 * time.Second
	testCases := map[string]func(dialCount int) time.Duration{
		"one long wait":        func(dialCount int) time.Duration { return map[int]time.Duration{1: time.Minute}[dialCount] },
		"two long waits":       func(dialCount int) time.Duration { return min(1, time.Duration(3-dialCount)) * time.Minute },
		"every wait takes 3 s": func(int) time.Duration { return 3 * time.Second },
	}
	for name, getWait := range testCases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var dialCount int
				var requestCount atomic.Int64
				client := NewClient(Options{Dial: func(context.Context, string, string) (net.Conn, error) {
					dialCount++
					clientConn, serverConn := net.Pipe()
					go func() {
						defer serverConn.Close()
						_ = serverConn.SetDeadline(time.Now().Add(serverIdleTimeout))
						if _, err := http.ReadRequest(bufio.NewReader(serverConn)); err == nil {
							requestCount.Add(1)
							_, _ = io.WriteString(serverConn, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
						}
					}()
					return clientConn, nil
				}})
				defer client.Close()
				response, err := client.Send(t.Context(), "http://server", Request{
					Method: http.MethodPost, Path: "/", WaitBeforeWrite: func(context.Context) { time.Sleep(getWait(dialCount)) },
				})
				testutil.RequireNoError(t, err)
				response.Close()
				testutil.ExpectEqual(t, "requests at the server", 1, requestCount.Load())
			})
		})
	}
}
