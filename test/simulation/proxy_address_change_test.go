package simulation

import (
	"net/http"
	"slices"
	"testing"
	"time"
)

func TestProxyFollowsAddressChangeOfAllReplicas(t *testing.T) {
	runConfiguredScript(t, 2, func(*cluster) {}, func(c *cluster) {
		c.startProxy()
		edited := *c.config
		edited.Replicas = slices.Clone(edited.Replicas)
		for index, r := range c.replicas {
			edited.Replicas[index].Listen = r.Name + ":8090"
		}
		c.config = &edited
		listModels := httpCall{address: proxyAddress, path: "/v1/models"}
		for index, r := range c.replicas {
			for range 10 { // Each call can bring a new directory.
				c.requireStatus(listModels, http.StatusOK)
				time.Sleep(time.Second)
			}
			r.stopInOrder()
			r.Replica = edited.Replicas[index]
			r.startProcess()
			c.requireNoError(waitUntilSuccess(c.checkReady))
		}
		c.requireNoError(waitUntilSuccess(func() error {
			_, err := c.fetchBody(listModels, callTimeout)
			return err
		}))
	})
}
