package simulation

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

// buildLargePrompt returns text that does not repeat, and so has no chunk in common with another.
func buildLargePrompt() string {
	var prompt strings.Builder
	for prompt.Len() < 40_000 {
		prompt.WriteString(rand.Text())
	}
	return prompt.String()
}

func (c *cluster) createResponse(r *replica, fields string) httpReply {
	c.t.Helper()
	return c.requireStatus(httpCall{method: http.MethodPost, address: r.Listen, path: "/v1/responses", body: `{"model":"sim",` + fields + `}`}, http.StatusOK)
}

// The only copies are on two replicas at first, and every disk is then replaced while the reply continues.
func TestLargeBodySurvivesReplacementOfEveryDisk(t *testing.T) {
	for name, replaceDisk := range map[string]func(r *replica) repairFunc{
		"empty disk":        func(r *replica) repairFunc { return r.eraseDisk(newRandom(1)) },
		"membership change": func(r *replica) repairFunc { return r.removeMember(newRandom(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(c *cluster, leader, follower *replica) {
				restart := follower.killProcess(newRandom(1))
				finishedID := gjson.GetBytes(c.createResponse(leader, fmt.Sprintf(`"input":%q,"max_output_tokens":16`, buildLargePrompt())).body, "id").Str
				reply := simtext.Reply{Nonce: 7, TokenCount: 1500}
				liveID := c.createResponse(leader, fmt.Sprintf(`"background":true,"input":%q,%s`, buildLargePrompt(), reply.AppendField(nil))).requestID
				restart()
				c.requireNoError(waitUntilSuccess(c.checkReady))
				for _, r := range c.replicas {
					restart := replaceDisk(r)
					restart()
					c.requireNoError(waitUntilSuccess(c.checkReady))
				}
				c.requireNoError(waitUntilSuccess(func() error {
					result, err := c.fetchBody(httpCall{address: leader.Listen, path: requestsPath + liveID}, callTimeout)
					if state := gjson.GetBytes(result, "[status,output_tokens,error.code]").Raw; err != nil || state != `["completed",1500]` {
						return fmt.Errorf("expected a completed reply of 1500 tokens, actual %s and error %w", state, err)
					}
					testutil.ExpectInRange(c.t, "attempts", 2, 100, gjson.GetBytes(result, "attempt_count").Int())
					return nil
				}))
				next := c.createResponse(follower, fmt.Sprintf(`"input":"next","max_output_tokens":16,"previous_response_id":%q`, finishedID))
				testutil.ExpectInRange(c.t, "prompt tokens of the next turn", 5000, 50_000, gjson.GetBytes(next.body, "usage.input_tokens").Int())
			})
		})
	}
}

func TestRequestIsNotAcceptedWhileMajorityCannotStoreBody(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		setFailing := func(isFailing bool) {
			for _, r := range c.replicas {
				r.process.disk.failsBodySyncs.Store(isFailing && r != leader)
			}
		}
		body := fmt.Sprintf(`{"model":"sim","max_tokens":8,"messages":[{"role":"user","content":%q}]}`, buildLargePrompt())
		call := httpCall{method: http.MethodPost, address: leader.Listen, path: chatPath, body: body, idempotencyKey: "key"}
		setFailing(true)
		testutil.ExpectEqual(c.t, "request ID", "", c.requireStatus(call, http.StatusServiceUnavailable).requestID)
		c.requireStatus(leader.buildShortRequest(), http.StatusOK)
		time.Sleep(time.Minute)
		c.requireNoError(c.checkSlotsFree())
		setFailing(false)
		c.requireStatus(call, http.StatusOK)
	})
}
