package simulation

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// serveMinimalAPI replaces the simulated server with one that has only /health and the completion endpoints.
func (s *server) serveMinimalAPI(answerOtherPath func(http.ResponseWriter), generationCount *atomic.Int32) {
	s.killProcess()
	listener, err := s.cluster.network.Listen(s.getAddress())
	s.cluster.requireNoError(err)
	handler := http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
		if call.Method == http.MethodPost {
			generationCount.Add(1)
			writeDelta(writer, `{"content":" a"}`)
			writeFinishReason(writer, "stop")
		} else if call.URL.Path != "/health" {
			answerOtherPath(writer)
		}
	})
	s.cluster.processes.Go(func() { _ = http.Serve(listener, handler) }) // Serve fails when the listener is closed.
}

// writeAndDisconnect closes the connection after response, although that has no Connection: close.
func writeAndDisconnect(writer http.ResponseWriter, response string) {
	if connection, _, err := http.NewResponseController(writer).Hijack(); err == nil {
		_, _ = io.WriteString(connection, response)
		time.Sleep(20 * time.Millisecond)
		_ = connection.Close()
	}
}

func TestServerWithoutListOfModelsServesEachRequestOnce(t *testing.T) {
	const requestCount = 5
	for name, answerOtherPath := range map[string]func(http.ResponseWriter){
		"status 404": func(writer http.ResponseWriter) { writer.WriteHeader(http.StatusNotFound) },
		"status 500": func(writer http.ResponseWriter) { writer.WriteHeader(http.StatusInternalServerError) },
		"no answer":  func(writer http.ResponseWriter) { writeAndDisconnect(writer, "") },
		"unannounced close": func(writer http.ResponseWriter) {
			writeAndDisconnect(writer, "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runConfiguredScript(t, 1, func(c *cluster) { c.config.Pools[0].Continuation = "prefill" }, func(c *cluster) {
				var generationCount atomic.Int32
				c.servers[0].serveMinimalAPI(answerOtherPath, &generationCount)
				c.restartReplicasTogether()
				time.Sleep(10 * time.Second)
				for index := range requestCount {
					id := c.submitReply(fmt.Sprint("key", index), "", 1)
					time.Sleep(10 * time.Second)
					c.expectState(id, `["completed",1]`)
				}
				testutil.ExpectEqual(t, "generations", requestCount, generationCount.Load())
			})
		})
	}
}
