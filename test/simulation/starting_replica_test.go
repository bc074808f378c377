package simulation

import (
	"net/http"
	"testing"
	"time"
)

// A load balancer without health checks sends requests as soon as the port is open, and cannot repeat a keyless one.
func TestStartingReplicaHoldsRequestUntilItHasCaughtUp(t *testing.T) {
	runConfiguredScript(t, 2, enableProbe, func(c *cluster) {
		for _, r := range c.replicas {
			r.process.terminate()
			<-r.process.exited
			r.startProcess()
			for {
				if _, err := c.fetchBody(httpCall{address: r.Listen, path: "/healthz"}, callTimeout); err == nil {
					break
				}
				time.Sleep(time.Millisecond)
			}
			c.requireStatus(r.buildShortRequest(), http.StatusOK)
			c.requireNoError(waitUntilSuccess(c.checkReady))
		}
	})
}
