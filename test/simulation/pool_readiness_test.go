package simulation

import (
	"net/http"
	"testing"

	"lengthwise/internal/config"
)

func TestPoolWithoutLiveServerLeavesOtherPoolsReady(t *testing.T) {
	configure := func(c *cluster) {
		enableProbe(c)
		dead := c.config.Pools[0]
		dead.Model, dead.Servers = "dead", []config.Server{{URL: "http://absent:8000"}}
		c.config.Pools = append(c.config.Pools, dead)
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		c.restartReplicas()
		c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusOK)
	})
}
