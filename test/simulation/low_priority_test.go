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

const flexField = `"service_tier":"flex",`

func (r *replica) buildReplyCall(fields string, reply simtext.Reply) httpCall {
	body := fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":"%d"}],%s%s}`, reply.Nonce, fields, reply.AppendField(nil))
	return httpCall{method: http.MethodPost, address: r.Listen, path: chatPath, body: body}
}

// expectImmediateReplies sends a short request for each of the two slots, which may wait for a preemption only.
func (c *cluster) expectImmediateReplies() {
	durations := make(chan time.Duration)
	for index := range 2 {
		go func() {
			reply := c.readTimedReply(c.replicas[index].buildChatCall("chat", ""))
			testutil.ExpectEqual(c.t, "status of the chat request", http.StatusOK, reply.statusCode)
			durations <- reply.duration
		}()
	}
	testutil.ExpectInRange(c.t, "duration of the chat requests", 0, 600*time.Millisecond, max(<-durations, <-durations))
}

func TestLowPriorityRepliesThatCannotBeContinuedYield(t *testing.T) {
	const jsonField = `"response_format":{"type":"json_object"},`
	for name, fields := range map[string]string{
		"grammar": jsonField, "streamed grammar": jsonField + streamField, "streamed seed": `"seed":1,` + streamField,
		"whole response": `"logprobs":true,`,
	} {
		t.Run(name, func(t *testing.T) {
			runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
				for nonce := range uint64(2) {
					c.clients.Go(func() {
						expected := simtext.Reply{Nonce: nonce + 1, TokenCount: 400}
						reply := c.readTimedReply(c.replicas[0].buildReplyCall(fields+flexField, expected))
						text := gjson.GetBytes(reply.body, "choices.0.message.content").Str
						if strings.Contains(fields, streamField) {
							text = ""
							for line := range strings.Lines(string(reply.body)) {
								text += gjson.Get(strings.TrimPrefix(line, "data: "), "choices.0.delta.content").Str
							}
						}
						if strings.Contains(fields, jsonField) {
							text = gjson.Get(text, simtext.ObjectKey).Str
						}
						c.checkNoError(simtext.VerifyText(expected, text))
					})
				}
				// More interruptions than max_attempts, because none is a failure.
				for range 6 {
					time.Sleep(3 * time.Second)
					c.expectImmediateReplies()
				}
				c.clients.Wait()
			})
		})
	}
}

func TestBackgroundLowPriorityRequestsQueueInBulk(t *testing.T) {
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		var ids []string
		for index := range 100 {
			body := fmt.Sprintf(`{"model":"sim","background":true,%s"max_output_tokens":32,"input":"%d"}`, flexField, index)
			call := httpCall{method: http.MethodPost, address: c.replicas[0].Listen, path: "/v1/responses", body: body}
			ids = append(ids, c.requireStatus(call, http.StatusOK).requestID)
		}
		c.restartReplicas()
		time.Sleep(3 * time.Second)
		c.expectImmediateReplies()
		for range 20 {
			c.requireStatus(c.replicas[0].buildChatCall("flex", flexField), http.StatusTooManyRequests)
		}
		time.Sleep(2 * time.Second)
		pool := c.fetchAdminJSON("status?fresh").Get("pools.0")
		testutil.ExpectEqual(t, "severity, queued and paused requests, and needed servers", `["good",0,0,0]`,
			pool.Get("[diagnosis.severity,queued_count,paused_count,demand.needed_server_count]").Raw)
		testutil.ExpectInRange(t, "waiting requests", 10, 100, pool.Get("yielded_count").Int())
		time.Sleep(time.Minute)
		for _, id := range ids {
			testutil.ExpectEqual(t, "status", "completed", c.readStatusField(c.replicas[0], id, "status").Str)
		}
	})
}
