package simulation

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

func (c *cluster) expectCompletion(entry *replica, requestID string) {
	c.t.Helper()
	testutil.ExpectEqual(c.t, "state", `["completed"]`, c.waitForResult(entry, requestID).Get("[status,error.message]").Raw)
}

func TestShutdownWithoutSuccessorWaitsForPinnedReply(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		requestID := c.submitReply("pinned", twoChoices, 500)
		follower.terminateProcess(nil)
		time.Sleep(time.Second)
		leader.terminateProcess(nil)()
		c.expectCompletion(leader, requestID)
	})
}

func TestDrainingReplicasThatLeadAgainFinishTheirStreams(t *testing.T) {
	runScript(t, func(c *cluster, _, _ *replica) {
		body := `{"model":"sim","stream":true,"messages":[{"role":"user","content":"a"}],` +
			string(simtext.Reply{Nonce: 1, TokenCount: 600}.AppendField(nil)) + "}"
		startTime := time.Now()
		for _, r := range c.replicas[:2] {
			response, err := c.openCall(c.ctx, httpCall{method: http.MethodPost, address: r.Listen, path: chatPath, body: body})
			c.requireNoError(err)
			defer response.Body.Close()
			c.clients.Go(func() {
				events, _ := io.ReadAll(response.Body) // An aborted stream lacks its last event.
				testutil.ExpectEqual(t, "the stream is complete", true, strings.HasSuffix(string(events), "[DONE]\n\n"))
			})
		}
		for _, r := range c.replicas {
			r.process.terminate()
			time.Sleep(time.Second)
		}
		c.clients.Wait()
		testutil.ExpectInRange(t, "duration of the streams", 0, time.Minute, time.Since(startTime))
	})
}

func TestPinnedReplyOnPlainServerSurvivesShortLossOfItsReplica(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		requestID := c.submitReply("pinned", twoChoices, 500)
		time.Sleep(time.Second)
		time.AfterFunc(3*time.Second, leader.disconnectFromPeers(nil))
		c.expectCompletion(follower, requestID)
	})
}

// The replica that relays the reply loses its link to the cell's host, but reaches the reply's leader and its server.
func TestRelayedReplySurvivesCutLinkToCellHost(t *testing.T) {
	runConfiguredScript(t, 4, func(c *cluster) { c.resize(3, 3, 16) }, func(c *cluster) {
		time.Sleep(10 * time.Second) // The leaders spread.
		var requestIDs []string
		for _, key := range strings.Split("abcdefghijkl", "") {
			requestIDs = append(requestIDs, c.submitReply(key, twoChoices, 600))
		}
		host := c.findTarget(cellHost, newRandom(1))
		time.AfterFunc(4*time.Second, c.listFollowers(host)[0].disconnectFrom(host.Name))
		for _, requestID := range requestIDs {
			c.expectCompletion(host, requestID)
		}
	})
}

func TestPinnedReplyOnPlainServerSurvivesCrashOfItsReplica(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		requestID := c.submitReply("pinned", twoChoices, 500)
		time.Sleep(time.Second)
		leader.killProcess(newRandom(1))
		var violation error
		if code := c.waitForResult(follower, requestID).Get("error.code").Str; code != "" {
			violation = fmt.Errorf("expected a completed reply, actual error %s", code)
		}
		testutil.ExpectKnownBug(c.t, `actual error server_lost`, violation)
	})
}
