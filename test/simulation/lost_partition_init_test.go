package simulation

import (
	"net/http"
	"testing"
	"time"
)

func TestInitNamesPartitionThatHasLostItsData(t *testing.T) {
	runPartitionedScript(t, func(*settings) {}, func(c *cluster) {
		intact, lost := c.listReplicas("a"), c.listReplicas("b")
		eraseHosts(lost...)
		startHosts(lost...)
		time.Sleep(5 * time.Second)
		remedy := "`lengthwise partition fence b`"
		c.expectReply(intact[0].buildInitCall(), http.StatusGatewayTimeout, remedy)
		// This call founds the partition again, under another cluster ID.
		_, _ = c.sendCall(lost[0].buildInitCall(), callTimeout)
		time.Sleep(10 * time.Second)
		for _, entry := range []*replica{intact[0], lost[0]} {
			c.expectReply(entry.buildInitCall(), http.StatusGatewayTimeout, remedy)
		}
	})
}
