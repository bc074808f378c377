package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

// revisionTokenCount is the length of each reply in runWithTwoRevisions, which takes 12 s.
const revisionTokenCount = 400

// runWithTwoRevisions starts a stream and an unstreamed request on the first of two servers, whose tokens name their
// revision. The second server then enters service. waitForBody returns the answer to the unstreamed request.
func runWithTwoRevisions(t *testing.T, sidecarCount int, script func(c *cluster, id string, waitForBody func() []byte)) {
	configure := func(c *cluster) {
		c.addSidecars(sidecarCount)
		c.config = c.buildConfig()
		pool := &c.config.Pools[0]
		pool.Servers[0].Revision, pool.Servers[1].Revision, pool.ResumeTimeout = "1", "2", 40*time.Second
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		for index, s := range c.servers {
			s.replaceProcess(func(writer http.ResponseWriter, body []byte) {
				for range revisionTokenCount - strings.Count(string(body), " v") {
					time.Sleep(30 * time.Millisecond)
					writeDelta(writer, fmt.Sprintf(`{"content":" v%d"}`, index+1))
				}
				writeFinishReason(writer, "stop")
			})
		}
		entry := c.listFollowers(c.findLeader())[0]
		c.useEntryReplica(entry)
		c.changeServer("drain_servers", c.servers[1])
		id, bodies := c.submitReply("stream", "", 1), make(chan []byte, 1)
		call := entry.buildChatCall("a", "")
		call.idempotencyKey = "unstreamed"
		c.clients.Go(func() {
			reply, err := c.sendCall(call, 2*time.Minute)
			c.checkNoError(err)
			bodies <- reply.body
		})
		time.Sleep(3 * time.Second)
		c.changeServer("add_servers", c.servers[1])
		script(c, id, func() []byte {
			body := <-bodies
			c.restartReplicasTogether()
			testutil.ExpectEqual(t, "answer after a restart", string(body), string(c.requireStatus(call, http.StatusOK).body))
			return body
		})
		time.Sleep(15 * time.Second) // The handlers ignore a closed connection.
	})
}

func expectWholeReplyOfRevision(t *testing.T, revision int, actual string) {
	t.Helper()
	testutil.ExpectEqual(t, "text", strings.Repeat(fmt.Sprint(" v", revision), revisionTokenCount), actual)
}

func TestNoReplyHasTextOfTwoRevisions(t *testing.T) {
	for _, sidecarCount := range []int{0, 2} {
		for _, killsLeader := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d sidecars, leader killed %t", sidecarCount, killsLeader), func(t *testing.T) {
				runWithTwoRevisions(t, sidecarCount, func(c *cluster, id string, waitForBody func() []byte) {
					if c.servers[0].killProcess(); killsLeader {
						leader := c.findLeader()
						leader.killProcess(newRandom(1))
						time.Sleep(3 * time.Second)
						leader.startProcess()
					}
					time.Sleep(5 * time.Second)
					c.submitReply("arrival", "", 1) // The paused stream blocks no slot.
					body := waitForBody()
					expectWholeReplyOfRevision(t, 2, gjson.GetBytes(body, "choices.0.message.content").Str)
					actualCount := gjson.GetBytes(body, "usage.completion_tokens").Int()
					testutil.ExpectEqual(t, "completion tokens", revisionTokenCount, actualCount)
					status := c.waitForResult(c.replicas[0], id)
					testutil.ExpectEqual(t, "error of the stream", "resume_timeout", status.Get("error.code").Str)
					testutil.ExpectEqual(t, "its other text", "", strings.ReplaceAll(status.Get("output_text").Str, " v1", ""))
				})
			})
		}
	}
}

// The stream has nowhere to go and finishes within the grace period. The other request starts again at once.
func TestLastServerOfRevisionKeepsOnlyItsStreams(t *testing.T) {
	runWithTwoRevisions(t, 2, func(c *cluster, id string, waitForBody func() []byte) {
		host := c.servers[0].sidecar
		host.terminate()
		<-host.exited
		host.startProcess()
		expectWholeReplyOfRevision(t, 1, c.waitForResult(c.replicas[0], id).Get("output_text").Str)
		expectWholeReplyOfRevision(t, 2, gjson.GetBytes(waitForBody(), "choices.0.message.content").Str)
	})
}
