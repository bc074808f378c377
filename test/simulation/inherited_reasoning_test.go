package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

// A request without output that a restarted cluster inherits must not start before the probe has verified reasoning.
func TestReasoningThatStartsAfterFullRestartIsContinued(t *testing.T) {
	configure := func(c *cluster) {
		c.config.Pools[0].Continuation, c.config.Pools[0].ReasoningContinuation = "probed", "auto"
	}
	runConfiguredScript(t, 4, configure, func(c *cluster) {
		setFaults := func(faults simserver.Faults) {
			for _, s := range c.servers {
				c.requireNoError(s.process.SetFaults(faults))
			}
		}
		restartReplicas := func() {
			for _, r := range c.replicas {
				r.killProcess(newRandom(1))
			}
			setFaults(simserver.Faults{})
			for _, r := range c.replicas {
				r.startProcess()
			}
			c.requireNoError(waitUntilSuccess(c.checkReady))
		}
		setFaults(simserver.Faults{Hang: true})
		reply := simtext.Reply{Nonce: 1, TokenCount: 400, ReasoningTokenCount: 300}
		body := `{"model":"sim","stream":true,"messages":[{"role":"user","content":"a"}],` + string(reply.AppendField(nil)) + `}`
		submission := httpCall{method: http.MethodPost, address: c.replicas[0].Listen, path: chatPath, body: body, idempotencyKey: "key"}
		c.clients.Go(func() { _, _ = c.sendCall(submission, time.Minute) }) // The restart aborts it.
		time.Sleep(time.Second)
		restartReplicas()
		time.Sleep(3 * time.Second)
		restartReplicas()
		time.Sleep(20 * time.Second)
		id := c.requireStatus(submission, http.StatusOK).requestID
		result := c.requireStatus(httpCall{address: submission.address, path: requestsPath + id}, http.StatusOK).body
		testutil.ExpectEqual(t, "status and attempt count", `["completed",3]`, gjson.GetBytes(result, "[status,attempt_count]").Raw)
	})
}
