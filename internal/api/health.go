package api

import "net/http"

func checkHealth(call *call) error { return call.writeResult([]byte(`{"status":"ok"}`)) }

func checkReadiness(call *call) error { return call.writeReadiness(call.backend.CheckReady()) }

// checkReplicaReadiness is for a load balancer that drops unready replicas. The loss of every server affects all
// replicas, and clients must still reach their stored results and get a 429.
func checkReplicaReadiness(call *call) error {
	return call.writeReadiness(call.server.options.CheckReplicaReady())
}

func (call *call) writeReadiness(err error) error {
	call.announceMemberID()
	if err != nil {
		return newError(http.StatusServiceUnavailable, "not_ready", "This replica is not ready: %v.", err)
	}
	return checkHealth(call)
}
