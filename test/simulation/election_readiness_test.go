package simulation

import (
	"net/http"
	"testing"
	"time"
)

func TestReplicaStaysReadyDuringAnElection(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		c.network.SetLatency(20*time.Millisecond, 0)
		leader.killProcess(newRandom(1))
		for range 20 {
			c.requireStatus(httpCall{address: follower.Listen, path: "/readyz"}, http.StatusOK)
		}
	})
}
