package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

func TestRequestReachesLongestContextInAnotherCell(t *testing.T) {
	configure := func(c *cluster) {
		c.SlotCount = 32
		c.config = c.buildConfig()
		setContextLengths(100)(c)
	}
	runConfiguredScript(t, twoCellServerCount, configure, func(c *cluster) {
		time.Sleep(3 * time.Second)
		var ids []string
		for index := range 10 {
			key := fmt.Sprint("key", index)
			ids = append(ids, c.submitAndDisconnect(key+strings.Repeat(" word", 300), 120, "prompt-"+key),
				c.submitAndDisconnect(key, 120, "reply-"+key))
		}
		time.Sleep(8 * time.Second)
		for _, id := range ids {
			body := c.requireStatus(httpCall{address: c.replicas[0].Listen, path: requestsPath + id}, http.StatusOK).body
			actual := gjson.GetBytes(body, "[status,result.choices.0.finish_reason,result.usage.completion_tokens]").Raw
			testutil.ExpectEqual(c.t, "status, finish reason and token count", `["completed","stop",120]`, actual)
		}
	})
}

// Each of two cells has one server with enough context, or enough slots. The one that runs the request crashes.
func TestRequestLeavesCellWithoutSuitableServer(t *testing.T) {
	for _, needsSlots := range []bool{false, true} {
		configure := func(c *cluster) {
			hasSuitableServer := map[int]bool{}
			for index, s := range c.servers {
				configured := &c.config.Pools[0].Servers[index]
				s.contextLength = 400
				if cellIndex := c.findCell(s); !hasSuitableServer[cellIndex] {
					hasSuitableServer[cellIndex], s.contextLength = true, 4096
				} else {
					configured.Slots = 1
				}
			}
		}
		runConfiguredScript(t, twoCellServerCount, configure, func(c *cluster) {
			time.Sleep(3 * time.Second)
			call := c.replicas[0].buildChatCall(strings.Repeat(" abc", 600), "")
			if needsSlots {
				call = c.replicas[0].buildChatCall("a", `"n":2,"max_tokens":9,`)
			}
			for _, s := range c.servers {
				c.requireNoError(s.process.SetFaults(simserver.Faults{SlowdownFactor: 5}))
			}
			c.clients.Go(func() {
				time.Sleep(300 * time.Millisecond)
				busiest := c.findBusiestServer()
				testutil.ExpectEqual(c.t, "the request runs", true, busiest.process.GetStatus().RunningCount > 0)
				busiest.killProcess()
			})
			reply, err := c.sendCall(call, 30*time.Second)
			c.checkNoError(err)
			testutil.ExpectEqual(c.t, fmt.Sprint("status with needsSlots=", needsSlots), http.StatusOK, reply.statusCode)
			c.clients.Wait()
		})
	}
}

// runBeforeLongCellStarts runs script on restarted replicas, while the cell with the longer context has no server in service.
func runBeforeLongCellStarts(t *testing.T, script func(c *cluster, longServer *server)) {
	var longServers []*server
	configure := func(c *cluster) {
		c.SlotCount = 32
		c.config = c.buildConfig()
		for _, s := range c.servers {
			if s.contextLength = 400; c.findCell(s) == 1 {
				s.contextLength, longServers = 4096, append(longServers, s)
			}
		}
	}
	runConfiguredScript(t, twoCellServerCount, configure, func(c *cluster) {
		for _, s := range longServers {
			s.killProcess()
		}
		c.restartReplicasTogether()
		time.Sleep(3 * time.Second)
		script(c, longServers[0])
	})
}

func TestPinnedStreamAwaitsCellOfUnknownContextLength(t *testing.T) {
	runBeforeLongCellStarts(t, func(c *cluster, longServer *server) {
		c.clients.Go(func() {
			time.Sleep(5 * time.Second)
			longServer.startProcess()
		})
		reply, err := c.sendCall(httpCall{
			method: http.MethodPost, address: c.replicas[0].Listen, path: chatPath,
			body: fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":"a"}],"stream":true,%s,%s}`,
				`"response_format":{"type":"json_object"}`, simtext.Reply{Nonce: 1, TokenCount: 600}.AppendField(nil)),
		}, 5*time.Minute)
		c.requireNoError(err)
		c.clients.Wait()
		if reply.statusCode != http.StatusTooManyRequests && !strings.Contains(string(reply.body), `"finish_reason":"stop"`) {
			t.Errorf("status=%d without finish_reason stop, expected the whole reply or 429", reply.statusCode)
		}
	})
}

func TestUnstreamedReplyAwaitsCellWithLongerContext(t *testing.T) {
	runBeforeLongCellStarts(t, func(c *cluster, longServer *server) {
		var waits []func() gjson.Result
		for nonce, fields := range []string{"", "", "", withSchema} {
			waits = append(waits, c.startReply(c.replicas[0], replyCall{simtext.Reply{Nonce: uint64(nonce), TokenCount: 600}, fields}))
		}
		time.Sleep(14 * time.Second)
		longServer.startProcess()
		for _, waitForStatus := range waits {
			testutil.ExpectEqual(t, "attempts", 2, waitForStatus().Get("attempt_count").Int())
		}
	})
}

func TestPinnedStreamAvoidsShortContextWhileCellCountChanges(t *testing.T) {
	configure := func(c *cluster) {
		c.SlotCount, c.ShardCount = 32, 3
		c.config = c.buildConfig()
		for index, s := range c.servers {
			if s.contextLength = 100; index%4 == 0 {
				s.contextLength = 4096
			}
		}
	}
	runConfiguredScript(t, twoCellServerCount, configure, func(c *cluster) {
		time.Sleep(3 * time.Second)
		const burstSize = 60
		requestIDs := make([]string, 2*burstSize)
		for round, key := range []string{"remove_servers", "add_servers"} {
			c.changeServer(key, c.servers[1])
			for index := round * burstSize; index < (round+1)*burstSize; index++ {
				c.clients.Go(func() {
					requestIDs[index] = c.submitReply(fmt.Sprint("key", index), `"response_format":{"type":"json_object"},`, 120)
				})
				time.Sleep(15 * time.Millisecond)
			}
			time.Sleep(4 * time.Second)
		}
		c.clients.Wait()
		for _, requestID := range requestIDs {
			actual := c.waitForResult(c.replicas[0], requestID).Get("result.choices.0.finish_reason").Str
			testutil.ExpectEqual(c.t, "finish reason", "stop", actual)
		}
	})
}

// Servers fail together with the host of their cell.
func TestEqualContextsDelayNoReplyAfterFailover(t *testing.T) {
	configure := func(c *cluster) {
		c.SlotCount, c.ShardCount = 32, 6
		c.config = c.buildConfig()
		for _, s := range c.servers {
			s.contextLength = 100
		}
	}
	runConfiguredScript(t, twoCellServerCount, configure, func(c *cluster) {
		time.Sleep(5 * time.Second)
		host := c.findTarget(cellHost, newRandom(1))
		c.useEntryReplica(c.listFollowers(host)[0])
		for _, s := range c.servers[:8] {
			s.killProcess()
		}
		host.killProcess(newRandom(1))
		for round := range 2 {
			time.Sleep(3 * time.Second)
			var requestIDs []string
			for index := range 8 {
				requestIDs = append(requestIDs, c.submitReply(fmt.Sprint("key", round, index), "", 200))
			}
			time.Sleep(5 * time.Second)
			for _, requestID := range requestIDs {
				c.expectState(requestID, `["completed",1]`)
			}
		}
	})
}
