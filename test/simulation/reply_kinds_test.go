package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

const (
	withTools  = `,"tools":[{"type":"function","function":{"name":"f"}}]`
	withSchema = `,"response_format":{"type":"json_object"}`
	streamed   = `,"stream":true`
)

// replyCall is a keyed request for a self-verifying reply. fields holds further fields, each with a leading comma.
type replyCall struct {
	reply  simtext.Reply
	fields string
}

// startReply submits the request in the background, and returns a function that waits for its status object.
func (c *cluster) startReply(entry *replica, call replyCall) (waitForStatus func() gjson.Result) {
	body := fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":"%d"}],%s%s}`, call.reply.Nonce, call.reply.AppendField(nil), call.fields)
	post := httpCall{method: http.MethodPost, address: entry.Listen, path: chatPath, body: body, idempotencyKey: fmt.Sprint(call.reply.Nonce)}
	ids := make(chan string, 1)
	c.clients.Go(func() {
		reply, err := c.sendCall(post, recoveryTimeout)
		c.checkNoError(err)
		ids <- reply.requestID
	})
	return func() (status gjson.Result) {
		get := httpCall{address: entry.Listen, path: requestsPath + <-ids}
		c.requireNoError(waitUntilSuccess(func() error {
			body, err := c.fetchBody(get, callTimeout)
			if status = gjson.ParseBytes(body); err == nil && !slices.Contains([]string{"completed", "failed"}, status.Get("status").Str) {
				err = fmt.Errorf("status=%s, expected a terminal one", status.Get("status"))
			}
			return err
		}))
		c.expectWholeMessage(call, status)
		return status
	}
}

func (c *cluster) expectWholeMessage(call replyCall, status gjson.Result) {
	c.t.Helper()
	message := status.Get("result.choices.0.message")
	verifier := simtext.NewMessageVerifier(call.reply, gjson.Get("{"+call.fields[min(1, len(call.fields)):]+"}", "response_format").Exists())
	for channel, path := range []string{"reasoning_content", "content", "tool_calls.0.function.arguments"} {
		_ = verifier.AppendBytes(simtext.Channel(channel), []byte(message.Get(path).Str)) // Errors are permanent.
	}
	if err := verifier.CheckComplete(); err != nil {
		c.t.Errorf("reply %+v: %v: %s", call, err, status.Raw)
	}
}

func TestEveryReplyKindSurvivesLossOfServerOrLeader(t *testing.T) {
	calls := map[string]replyCall{
		"reasoning":                   {simtext.Reply{TokenCount: 120, ReasoningTokenCount: 100}, streamed},
		"answer after reasoning":      {simtext.Reply{TokenCount: 120, ReasoningTokenCount: 10}, streamed},
		"tool call after text":        {simtext.Reply{TokenCount: 120, CallTokenCount: 110}, streamed + withTools},
		"tool call alone":             {simtext.Reply{TokenCount: 120, CallTokenCount: 120}, streamed + withTools},
		"unstreamed schema":           {simtext.Reply{TokenCount: 120}, withSchema},
		"reasoning before its schema": {simtext.Reply{TokenCount: 120, ReasoningTokenCount: 110}, streamed + withSchema},
		"stream with a seed":          {simtext.Reply{TokenCount: 120}, streamed + `,"seed":7`},
		"unstreamed penalty":          {simtext.Reply{TokenCount: 120}, `,"frequency_penalty":1`},
	}
	for name, call := range calls {
		for _, fault := range []string{"server", "leader"} {
			t.Run(name+"/"+fault, func(t *testing.T) {
				runConfiguredScript(t, 1, enableProbe, func(c *cluster) {
					status, err := c.replicas[0].fetchStatus()
					c.requireNoError(err)
					leaderIndex := slices.IndexFunc(c.replicas, func(r *replica) bool { return r.Name == status.Shards[0].Leader })
					waitForStatus := c.startReply(c.replicas[(leaderIndex+1)%len(c.replicas)], call)
					time.Sleep(1500 * time.Millisecond)
					if fault == "leader" {
						c.replicas[leaderIndex].killProcess(newRandom(1))
					} else {
						c.servers[0].killProcess()
						c.servers[0].startProcess()
					}
					testutil.ExpectEqual(t, "continued in another attempt", true, waitForStatus().Get("attempt_count").Int() > 1)
				})
			})
		}
	}
}

// A continuation would reset the penalty's counts, so the stream ends in an explicit error.
func TestStreamWithPenaltyIsNeverContinued(t *testing.T) {
	for _, fault := range []string{"server", "leader"} {
		t.Run(fault, func(t *testing.T) {
			runConfiguredScript(t, 1, enableProbe, func(c *cluster) {
				time.Sleep(3 * time.Second)
				leader := c.findLeader()
				follower := c.listFollowers(leader)[0]
				c.useEntryReplica(follower)
				id := c.submitReply("key", `"frequency_penalty":1,`, 120)
				time.Sleep(1500 * time.Millisecond)
				if fault == "leader" {
					leader.killProcess(newRandom(1))
				} else {
					c.servers[0].killProcess()
					c.servers[0].startProcess()
				}
				actual := c.waitForResult(follower, id).Get("[attempt_count,error.code]").Raw
				testutil.ExpectEqual(t, "attempt count and error code", `[1,"server_lost"]`, actual)
			})
		})
	}
}

func TestShortRequestPreemptsOnlyWhatResumesExactly(t *testing.T) {
	testCases := map[string]struct {
		call        replyCall
		isPreempted bool
	}{
		"reasoning":          {replyCall{simtext.Reply{TokenCount: 500, ReasoningTokenCount: 490}, streamed}, true},
		"start of tool call": {replyCall{simtext.Reply{TokenCount: 500, CallTokenCount: 130}, streamed + withTools}, false},
		"text before a call": {replyCall{simtext.Reply{TokenCount: 500, CallTokenCount: 10}, streamed + withTools}, true},
		"long tool call":     {replyCall{simtext.Reply{TokenCount: 500, CallTokenCount: 400}, streamed + withTools}, false},
		"seed":               {replyCall{simtext.Reply{TokenCount: 500}, streamed + `,"seed":7`}, false},
		"penalty":            {replyCall{simtext.Reply{TokenCount: 500}, streamed + `,"frequency_penalty":1`}, false},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			configure := func(c *cluster) { enableProbe(c); c.config.Pools[0].Servers[0].Slots = 1 }
			runConfiguredScript(t, 1, configure, func(c *cluster) {
				waitForLong := c.startReply(c.replicas[0], testCase.call)
				time.Sleep(12 * time.Second) // About 400 tokens.
				_, err := c.sendCall(c.replicas[0].buildShortRequest(), recoveryTimeout)
				c.requireNoError(err)
				testutil.ExpectEqual(t, "preempted", testCase.isPreempted, waitForLong().Get("preemption_count").Int() > 0)
			})
		})
	}
}

func TestMixedPoolNeverRestartsReply(t *testing.T) {
	runConfiguredScript(t, 3, enableProbe, func(c *cluster) {
		c.quirks.Continuation = simserver.ContinuationIgnore
		for _, s := range c.servers[1:] {
			s.killProcess()
			s.startProcess()
			c.requireNoError(s.process.SetFaults(simserver.Faults{CutAfterTokenCount: 5}))
		}
		time.Sleep(10 * time.Second)
		var waits []func() gjson.Result
		for nonce := range uint64(6) {
			waits = append(waits, c.startReply(c.replicas[0], replyCall{simtext.Reply{Nonce: nonce, TokenCount: 20}, streamed}))
		}
		var attemptCount int64
		for _, waitForStatus := range waits {
			attemptCount += waitForStatus().Get("attempt_count").Int()
		}
		testutil.ExpectEqual(t, "some replies were continued", true, attemptCount > int64(len(waits)))
	})
}

func TestServerThatRefusesEverythingFailsNoRequest(t *testing.T) {
	for _, status := range []int{http.StatusUnauthorized, http.StatusNotFound} {
		runConfiguredScript(t, 4, func(*cluster) {}, func(c *cluster) {
			c.requireNoError(c.servers[0].process.SetFaults(simserver.Faults{ErrorStatus: status}))
			for range 100 {
				c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusOK)
			}
		})
	}
}
