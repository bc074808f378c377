package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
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
				if cellIndex := cell.FindServerCell(configured.URL, 2); !hasSuitableServer[cellIndex] {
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
