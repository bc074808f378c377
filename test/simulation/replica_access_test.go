package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

// serveWithErrors replaces each server with a silentServer that answers a request with the status that selectStatus
// returns, unless that is 0. The caller must call stop.
func (c *cluster) serveWithErrors(selectStatus func(*http.Request) int) (stop func()) {
	handler := c.servers[0].keepIdentity(new(silentServer))
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if status := selectStatus(request); status != 0 {
			writer.WriteHeader(status)
		} else {
			handler.ServeHTTP(writer, request)
		}
	})}
	for _, s := range c.servers {
		s.killProcess()
		listener, err := c.network.Listen(s.getAddress())
		c.requireNoError(err)
		go func() { _ = server.Serve(listener) }()
	}
	return func() { _ = server.Close() }
}

func TestReplicaWithRejectedPoolKeyGivesUpItsShards(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		defer c.serveWithErrors(func(request *http.Request) int {
			if request.URL.Path != "/health" && strings.HasPrefix(request.RemoteAddr, leader.Name+":") {
				return http.StatusUnauthorized
			}
			return 0
		})()
		time.Sleep(15 * time.Second)
		c.requireStatus(httpCall{method: http.MethodGet, address: leader.Listen, path: "/readyz"}, http.StatusServiceUnavailable)
		for index := range 5 {
			requestID := c.submitFields(fmt.Sprint(index), "Hi", `"token_count":5`)
			time.Sleep(time.Second)
			c.expectState(requestID, `["completed",1]`)
		}
	})
}

func TestReplicasStayRoutableWhileAllDisksAreFull(t *testing.T) {
	runScript(t, func(c *cluster, _, _ *replica) {
		for _, r := range c.replicas {
			r.fillDisk(nil)
		}
		time.Sleep(5 * time.Second)
		for _, r := range c.replicas {
			c.requireStatus(r.buildShortRequest(), http.StatusTooManyRequests)
			c.requireStatus(httpCall{method: http.MethodGet, address: r.Listen, path: "/readyz"}, http.StatusServiceUnavailable)
			c.requireStatus(httpCall{method: http.MethodGet, address: r.Listen, path: "/readyz/replica"}, http.StatusOK)
		}
	})
}

func TestIsolationIsStableIfMostReplicasShareTheFault(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		leader.disconnectFromServers(nil)
		follower.disconnectFromServers(nil)
		time.Sleep(20 * time.Second)
		for range 100 {
			for _, r := range []*replica{leader, follower} {
				c.requireStatus(httpCall{method: http.MethodGet, address: r.Listen, path: "/readyz"}, http.StatusServiceUnavailable)
			}
			time.Sleep(500 * time.Millisecond)
		}
	})
}
