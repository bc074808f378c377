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

// All servers but one stop without notice, each while the replies that it has just taken over are in their prefills.
func TestServersReclaimedInTurnAreNotBlamedOnPrompts(t *testing.T) {
	for _, serverCount := range []int{4, 8, 12} {
		configure := func(c *cluster) {
			c.SlotCount = 256
			c.config = c.buildConfig()
		}
		runConfiguredScript(t, serverCount, configure, func(c *cluster) {
			for _, s := range c.servers {
				s.replaceProcess(func(writer http.ResponseWriter, body []byte) {
					time.Sleep(2 * time.Second)
					for range 100 - strings.Count(string(body), " word") {
						writeDelta(writer, `{"content":" word"}`)
						time.Sleep(50 * time.Millisecond)
					}
					writeFinishReason(writer, "stop")
				})
			}
			ids := make([]string, 200)
			for index := range ids {
				c.clients.Go(func() { ids[index] = c.submitReply(fmt.Sprint("key", index), "", 1) })
			}
			c.clients.Wait()
			time.Sleep(3 * time.Second)
			for _, s := range c.servers[1:] {
				s.killProcess()
				time.Sleep(time.Second)
			}
			for _, id := range ids {
				testutil.ExpectEqual(t, "error", "", c.waitForResult(c.replicas[0], id).Get("error.code").Str)
			}
			time.Sleep(10 * time.Second) // The handlers ignore a closed connection.
		})
	}
}

func TestStoppingSidecarMovesEveryMovableReplyAtOnce(t *testing.T) {
	configure := func(c *cluster) {
		c.SlotCount = 4
		c.addSidecars(2)
		c.config = c.buildConfig()
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		leaving, other := c.servers[0], c.servers[1]
		c.changeServer("drain_servers", other)
		expectedAttempts := map[string]int64{streamed: 2, withSchema: 2, streamed + withSchema: 1}
		var checks []func()
		for fields, expected := range expectedAttempts {
			reply := simtext.Reply{Nonce: uint64(len(fields)), TokenCount: 200}
			waitForStatus := c.startReply(c.replicas[0], replyCall{reply, fields})
			checks = append(checks, func() {
				testutil.ExpectEqual(t, "attempts with "+fields, expected, waitForStatus().Get("attempt_count").Int())
			})
		}
		time.Sleep(time.Second)
		c.changeServer("add_servers", other)
		time.Sleep(500 * time.Millisecond)
		leaving.sidecar.terminate()
		time.Sleep(300 * time.Millisecond)
		testutil.ExpectEqual(t, "replies on the other server", 2, other.process.GetStatus().RunningCount)
		for _, check := range checks {
			check()
		}
		<-leaving.sidecar.exited
		leaving.sidecar.startProcess()
	})
}

func TestPinnedStreamPrefersServerThatIsNotPreemptible(t *testing.T) {
	configure := func(c *cluster) {
		for index := range 3 {
			c.config.Pools[0].Servers[index].Preemptible = true
		}
	}
	runConfiguredScript(t, 4, configure, func(c *cluster) {
		ids := []string{c.submitReply("a", withSchema[1:]+",", 100), c.submitReply("b", withSchema[1:]+",", 100)}
		time.Sleep(time.Second)
		for _, s := range c.servers[:3] {
			s.killProcess()
		}
		for _, id := range ids {
			testutil.ExpectEqual(t, "error", "", c.waitForResult(c.replicas[0], id).Get("error.code").Str)
		}
	})
}
