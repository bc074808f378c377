package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

// The last turn is still running when the first is deleted, so its result outlasts that deletion's own retention.
func TestDeletedTurnEndsConversationOnEveryReplica(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		continueFrom := func(id string) string { return fmt.Sprintf(`"input":"a","previous_response_id":%q`, id) }
		firstID := c.createResponse(leader, `"input":"a","max_output_tokens":16`).requestID
		secondID := c.createResponse(leader, continueFrom(firstID)+`,"max_output_tokens":16`).requestID
		longReply := string(simtext.Reply{Nonce: 1, TokenCount: 1500}.AppendField(nil))
		lastID := c.createResponse(leader, continueFrom(secondID)+`,"background":true,`+longReply).requestID
		deletion := httpCall{method: http.MethodDelete, address: leader.Listen, path: requestsPath + firstID}
		c.requireStatus(deletion, http.StatusOK)
		time.Sleep(c.config.Retention.Results + 10*time.Second)
		for _, r := range c.replicas {
			body := `{"model":"sim",` + continueFrom(lastID) + `}`
			call := httpCall{method: http.MethodPost, address: r.Listen, path: "/v1/responses", body: body}
			message := string(c.requireStatus(call, http.StatusBadRequest).body)
			testutil.ExpectEqual(t, message+" names the deletion", true, strings.Contains(message, firstID))
		}
	})
}
