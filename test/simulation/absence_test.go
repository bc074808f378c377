package simulation

import (
	"net/http"
	"testing"
)

func TestCutOffReplicaDoesNotDenyAcceptedRequest(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		follower.disconnectFromPeers(nil)
		// The follower still counts as current, because this takes less than its timeout for a silent leader.
		path := requestsPath + c.requireStatus(leader.buildShortRequest(), http.StatusOK).requestID
		call := httpCall{method: http.MethodPost, address: follower.Listen, path: path + "/cancel"}
		c.requireStatus(call, http.StatusServiceUnavailable)
	})
}
