package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

// A new cell has no servers until all sessions know it, and can answer a session before the first cell does.
func TestChangeOfCellCountRefusesNoRequest(t *testing.T) {
	configure := func(c *cluster) {
		c.SlotCount, c.ShardCount = 32, 3
		c.config = c.buildConfig()
	}
	runConfiguredScript(t, twoCellServerCount, configure, func(c *cluster) {
		time.Sleep(3 * time.Second)
		for round := range 6 {
			next := c.buildConfig()
			next.Pools[0].Servers = next.Pools[0].Servers[:twoCellServerCount-1+round%2]
			c.config = next
			c.clients.Go(func() {
				c.requireStatus(httpCall{method: http.MethodPost, address: c.replicas[0].Admin, path: "/admin/v1/reload"}, http.StatusOK)
			})
			for index := range 600 {
				call := c.replicas[index%len(c.replicas)].buildKeyedRequest()
				call.idempotencyKey = fmt.Sprint("key", round, "-", index)
				call.body = `{"model":"sim","max_tokens":1,"messages":[{"role":"user","content":"a"}]}`
				c.clients.Go(func() { c.requireStatus(call, http.StatusOK) })
				time.Sleep(250 * time.Microsecond)
			}
			c.clients.Wait()
			time.Sleep(3 * time.Second)
		}
	})
}
