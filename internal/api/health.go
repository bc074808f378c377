package api

import "net/http"

func checkHealth(call *call) error { return call.writeResult([]byte(`{"status":"ok"}`)) }

func checkReadiness(call *call) error {
	if err := call.backend.CheckReady(); err != nil {
		return newError(http.StatusServiceUnavailable, "not_ready", "This replica is not ready: %v.", err)
	}
	return checkHealth(call)
}
