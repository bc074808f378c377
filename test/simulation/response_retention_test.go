package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/tools/simtext"
)

func (r *replica) buildTurn(fields string) httpCall {
	body := fmt.Sprintf(`{"model":"sim","input":"Hi",%s%s}`, fields, simtext.Reply{Nonce: 1, TokenCount: 5}.AppendField(nil))
	return httpCall{method: http.MethodPost, address: r.Listen, path: "/v1/responses", body: body}
}

func TestStoredResponseOutlastsResultsWithinItsBudget(t *testing.T) {
	configure := func(c *cluster) {
		c.config.Retention.Results, c.config.Retention.Responses = 10*time.Second, time.Minute
		c.config.Limits.MaxStoredResponseBytes = 8 << 10
	}
	runConfiguredScript(t, 1, configure, func(c *cluster) {
		first := c.replicas[0]
		expectStatus := func(id string, status int) {
			c.requireStatus(httpCall{address: first.Listen, path: requestsPath + id}, status)
		}
		chat := c.requireStatus(first.buildChatCall("Hi", ""), http.StatusOK).requestID
		response := c.requireStatus(first.buildTurn(""), http.StatusOK).requestID
		for range 20 {
			c.requireStatus(first.buildTurn(""), http.StatusOK)
		}
		time.Sleep(20 * time.Second)
		expectStatus(chat, http.StatusGone)
		overBudget := c.requireStatus(first.buildTurn(`"previous_response_id":"`+response+`",`), http.StatusOK).requestID
		c.expectMetric(first, "lengthwise_response_retention_seconds 10\n")
		time.Sleep(15 * time.Second)
		expectStatus(overBudget, http.StatusGone)
		expectStatus(response, http.StatusOK)
		time.Sleep(50 * time.Second)
		expectStatus(response, http.StatusGone)
		c.expectMetric(first, "lengthwise_response_retention_seconds 60\n")
	})
}
