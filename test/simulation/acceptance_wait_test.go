package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

const streamField = `"stream":true,`

// timedReply has the whole body, also of a stream.
type timedReply struct {
	httpReply
	duration, longestSilence time.Duration
}

func (c *cluster) readTimedReply(call httpCall) (reply timedReply) {
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Minute)
	defer cancel()
	startTime := time.Now()
	response, err := c.openCall(ctx, call)
	if !c.checkNoError(err) {
		return reply
	}
	defer response.Body.Close()
	reply.statusCode, reply.requestID = response.StatusCode, response.Header.Get("X-Request-Id")
	for buffer := make([]byte, 4096); err == nil; {
		reply.longestSilence = max(reply.longestSilence, time.Since(startTime)-reply.duration)
		reply.duration = time.Since(startTime)
		var size int
		size, err = response.Body.Read(buffer)
		reply.body = append(reply.body, buffer[:size]...)
	}
	if !errors.Is(err, io.EOF) {
		c.checkNoError(err)
	}
	return reply
}

// checkCompletedOrRefused sends a short request with the given fields, and returns an error if it is accepted and fails.
func (c *cluster) checkCompletedOrRefused(prompt, fields string) error {
	reply := c.readTimedReply(c.replicas[0].buildChatCall(prompt, fields+`"max_tokens":10,`))
	if reply.statusCode == http.StatusTooManyRequests || reply.statusCode == http.StatusOK && !bytes.Contains(reply.body, []byte(`"error"`)) {
		return nil
	}
	return fmt.Errorf("fields=%s: status=%d body=%s, expected a reply or 429", fields, reply.statusCode, reply.body)
}

// fillBothSlots starts two replies that are protected until they end, after about 6 s.
func (c *cluster) fillBothSlots() {
	c.submitReply("a", "", 200)
	c.submitReply("b", "", 200)
}

func TestQueuedStreamIsNeverSilentForTwoSeconds(t *testing.T) {
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		c.fillBothSlots()
		reply := c.readTimedReply(c.replicas[0].buildChatCall("c", streamField))
		testutil.ExpectEqual(t, "completed", true, bytes.Contains(reply.body, []byte("[DONE]")))
		testutil.ExpectInRange(t, "duration", 5*time.Second, 7*time.Second, reply.duration)
		testutil.ExpectInRange(t, "longest silence", 0, 1500*time.Millisecond, reply.longestSilence)
	})
}

// The wait exceeds the timeout of an operation, on the leader and on the replicas that forward to it.
func TestConcurrentCopiesShareOneWaitAndOneRequest(t *testing.T) {
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		c.fillBothSlots()
		replies := c.sendCopies()
		for _, reply := range replies {
			testutil.ExpectEqual(t, "status", http.StatusOK, reply.statusCode)
			testutil.ExpectEqual(t, "ID", replies[0].requestID, reply.requestID)
		}
	})
}

func TestConcurrentCopiesShareOneRefusal(t *testing.T) {
	runConfiguredScript(t, 1, func(c *cluster) { c.config.Pools[0].Scheduler.MaxWait = 5 * time.Second }, func(c *cluster) {
		c.fillBothSlots()
		for _, reply := range c.sendCopies() {
			testutil.ExpectEqual(t, "status", http.StatusTooManyRequests, reply.statusCode)
			testutil.ExpectInRange(t, "duration", 4*time.Second, 5200*time.Millisecond, reply.duration)
		}
	})
}

// sendCopies sends one unstreamed request with one key to every replica.
func (c *cluster) sendCopies() []timedReply {
	replies := make([]timedReply, len(c.replicas))
	for index, r := range c.replicas {
		call := r.buildChatCall("c", "")
		call.idempotencyKey = "c"
		c.clients.Go(func() { replies[index] = c.readTimedReply(call) })
		time.Sleep(100 * time.Millisecond)
	}
	c.clients.Wait()
	return replies
}

func TestClientThatLeavesBeforeAcceptanceLeavesNothing(t *testing.T) {
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		c.fillBothSlots()
		for _, r := range c.replicas {
			if _, err := c.sendCall(r.buildChatCall("c", ""), time.Second); err == nil {
				t.Errorf("replica %s answered within 1s, expected a wait", r.Name)
			}
		}
		time.Sleep(time.Second)
		testutil.ExpectEqual(t, "queued requests", 0, c.fetchAdminJSON("status?fresh").Get("pools.0.queued_count").Int())
	})
}

func TestQueuedBackgroundRequestSurvivesItsLeader(t *testing.T) {
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		c.fillBothSlots()
		body := `{"model":"sim","background":true,"max_output_tokens":16,"input":"c"}`
		reply := c.readTimedReply(httpCall{method: http.MethodPost, address: c.replicas[0].Listen, path: "/v1/responses", body: body})
		testutil.ExpectEqual(t, "status", "queued", gjson.GetBytes(reply.body, "status").Str)
		testutil.ExpectInRange(t, "duration", 0, 100*time.Millisecond, reply.duration)
		c.restartReplicas()
		time.Sleep(15 * time.Second)
		c.expectState(reply.requestID, `["completed",1]`)
	})
}

// The stream can neither wait in silence nor preempt, so it is accepted on a forecast.
func TestStreamWithLongMaxWaitSurvivesSlowdownOfPinnedReplies(t *testing.T) {
	configure := func(c *cluster) {
		c.config.Pools[0].Continuation, c.config.Pools[0].Scheduler.MaxWait = "none", 30*time.Second
	}
	runConfiguredScript(t, 1, configure, func(c *cluster) {
		c.submitReply("a", `"max_tokens":150,`, 140)
		c.submitReply("b", `"max_tokens":150,`, 140)
		time.AfterFunc(2*time.Second, func() { c.setFaultsOfAllServers(simserver.Faults{SlowdownFactor: 30}) })
		testutil.ExpectKnownBug(t, `start_timeout`, c.checkCompletedOrRefused("c", streamField))
	})
}
