package simulation

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

// llama.cpp answers an image for a text model with status 500. Large bodies stand in for those requests.
func TestFailingPromptsCauseNoRefusalOfOthers(t *testing.T) {
	const failingBytes = 1000
	runConfiguredScript(t, 2, func(c *cluster) { c.SlotCount = 4; c.config = c.buildConfig() }, func(c *cluster) {
		defer c.serveWithErrors(func(request *http.Request) int {
			if request.ContentLength > failingBytes {
				return http.StatusInternalServerError
			}
			return 0
		})()
		time.Sleep(5 * time.Second)
		c.submitFastReplies("Hi")
		var clients sync.WaitGroup
		endTime := time.Now().Add(30 * time.Second)
		for range 12 {
			clients.Go(func() {
				for ; time.Now().Before(endTime); time.Sleep(time.Second) {
					_, _ = c.sendCall(c.replicas[0].buildChatCall(strings.Repeat("a", failingBytes), ""), time.Minute)
				}
			})
		}
		for ; time.Now().Before(endTime); time.Sleep(1500 * time.Millisecond) {
			reply, err := c.sendCall(c.replicas[0].buildChatCall("Hi", `"token_count":5,`), time.Minute)
			c.requireNoError(err)
			if reply.statusCode != http.StatusOK {
				t.Errorf("status=%d body=%s, expected 200", reply.statusCode, reply.body)
			}
		}
		clients.Wait()
	})
}
