package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

func (r *replica) buildChatCall(prompt, fields string) httpCall {
	return httpCall{
		method: http.MethodPost, address: r.Listen, path: chatPath,
		body: fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":%q}],%s%s}`,
			prompt, fields, simtext.Reply{Nonce: 1, TokenCount: 5}.AppendField(nil)),
	}
}

// checkFittingRequestsComplete kills the server with the longest context, and sends requests that fit 1,000 tokens.
func (c *cluster) checkFittingRequestsComplete(promptTokenCount int) error {
	time.Sleep(3 * time.Second)
	c.servers[0].killProcess()
	time.Sleep(5 * time.Second)
	for index, r := range c.replicas {
		for _, call := range []httpCall{
			r.buildChatCall(fmt.Sprint(index, strings.Repeat(" abc", promptTokenCount)), ""),
			r.buildChatCall(fmt.Sprint(index, strings.Repeat(" abc", promptTokenCount)), `"response_format":{"type":"json_object"},`),
			r.buildChatCall(fmt.Sprint("pinned", index), `"response_format":{"type":"json_object"},`),
		} {
			reply, err := c.sendCall(call, callTimeout)
			c.requireNoError(err)
			if reply.statusCode != http.StatusOK {
				return fmt.Errorf("status=%d body=%s, expected 200", reply.statusCode, reply.body)
			}
		}
	}
	return nil
}

func TestRefusedRequestFallsBackToCellWithShorterContext(t *testing.T) {
	configure := func(c *cluster) {
		c.SlotCount = 32
		c.config = c.buildConfig()
		setContextLengths(1000)(c)
	}
	runConfiguredScript(t, twoCellServerCount, configure, func(c *cluster) {
		c.checkNoError(c.checkFittingRequestsComplete(300))
	})
}

func TestRequestFallsBackToShorterContextWithinCell(t *testing.T) {
	runConfiguredScript(t, 3, setContextLengths(1000), func(c *cluster) {
		c.checkNoError(c.checkFittingRequestsComplete(300))
	})
}

func TestPromptOfOverHalfTheShorterContextFallsBack(t *testing.T) {
	configure := func(c *cluster) {
		c.SlotCount = 32
		c.config = c.buildConfig()
		setContextLengths(1000)(c)
	}
	for _, serverCount := range []int{3, twoCellServerCount} {
		runConfiguredScript(t, serverCount, configure, func(c *cluster) {
			c.checkNoError(c.checkFittingRequestsComplete(600))
		})
	}
}

func TestOversizedPromptDoesNotWaitForListingOfDownServer(t *testing.T) {
	runConfiguredScript(t, 3, setContextLengths(4096), func(c *cluster) {
		c.servers[2].killProcess()
		c.restartReplicas()
		time.Sleep(10 * time.Second)
		startTime := time.Now()
		body := c.requireStatus(c.replicas[0].buildChatCall(strings.Repeat("four", 5000), ""), http.StatusBadRequest).body
		testutil.ExpectEqual(c.t, "code", "context_length_exceeded", gjson.GetBytes(body, "error.code").Str)
		testutil.ExpectEqual(c.t, "answered within 2 s", true, time.Since(startTime) < 2*time.Second)
	})
}
