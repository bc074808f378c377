package api

import (
	"errors"
	"time"

	"lengthwise/internal/base/overload"
	"lengthwise/internal/request"
)

func newSaturationRefusal() *request.RefusedError {
	return &request.RefusedError{Cause: overload.RefusalCause, Reason: "this gateway replica's CPU is saturated"}
}

// scheduleRetry sets the delay of a refusal for CPU, also of a leader's: only this replica sees its clients return.
func (call *call) scheduleRetry(key string, body []byte, err error) {
	if refusal, ok := errors.AsType[*request.RefusedError](err); ok && refusal.Cause == overload.RefusalCause {
		refusal.RetryAfter = call.server.scheduleRetry(key, body)
	}
}

// scheduleRetry recognizes a client by its key, or else by its body.
func (server *Server) scheduleRetry(key string, body []byte) time.Duration {
	if key == "" {
		return server.options.Gate.ScheduleRetry(body)
	}
	return server.options.Gate.ScheduleRetry([]byte(key))
}

// enterGate waits until the replica has CPU time for a new submission. leaveGate must follow, also after an error.
func (call *call) enterGate(key string) error {
	if call.observation.Resumed {
		return nil
	}
	err := call.server.options.Gate.Enter(call.request.Context(), overload.Client)
	if call.isInGate = err == nil; errors.Is(err, overload.ErrSaturated) {
		return call.refuseUnlessStored(key, newSaturationRefusal())
	}
	return err
}

func (call *call) leaveGate() {
	if call.isInGate {
		call.isInGate = false
		call.server.options.Gate.Leave(overload.Client)
	}
}

// refuseUnlessStored returns refusal if the call's key is empty or unused, and nil for the retry of a stored request.
func (call *call) refuseUnlessStored(key string, refusal *request.RefusedError) error {
	if key != "" {
		if isUnused, err := call.backend.IsKeyUnused(call.request.Context(), call.observation.Caller, key); !isUnused {
			return err
		}
	}
	return refusal
}
