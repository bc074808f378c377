package cell

import "lengthwise/internal/request"

// AttemptEnd tells what the end of an attempt means for its slot and its server.
// The values are part of the peer format.
type AttemptEnd uint8

const (
	// EndUnused sent nothing to the server, for a reason that is not the server's.
	EndUnused AttemptEnd = iota + 1
	// EndCompleted was ended by the server, with a reply or a rejection of the prompt. The slot is free at once.
	EndCompleted
	// EndDisconnected was closed by the gateway, as for a preemption or a cancellation. The server frees the slot later.
	EndDisconnected
	// EndBusy was refused by the server for lack of a slot.
	EndBusy
	// EndFailed got an error, a timeout or no connection. It counts against the server once the request succeeds on another.
	EndFailed
	// EndCannotContinue found that the server does not continue replies, although its profile says so.
	EndCannotContinue
	// EndContextExceeded was rejected for the length of its prompt, or filled the server's context. The job then
	// leaves for a cell with a longer one.
	EndContextExceeded
	// EndEvicted was closed by the gateway because the server has announced its end.
	EndEvicted
)

// GetStopReason returns the reason that has the same effect on a scheduler.
func (end AttemptEnd) GetStopReason() request.StopReason {
	switch end {
	case EndCompleted, EndContextExceeded:
		return request.StopReason_FINISHED
	case EndDisconnected:
		return request.StopReason_PREEMPTED
	case EndBusy, EndCannotContinue:
		return request.StopReason_SERVER_BUSY
	case EndFailed, EndEvicted:
		return request.StopReason_SERVER_FAILED
	default:
		return request.StopReason_NOT_STOPPED
	}
}

// ConvertStopReason is the inverse of GetStopReason.
func ConvertStopReason(reason request.StopReason) AttemptEnd {
	switch reason {
	case request.StopReason_FINISHED:
		return EndCompleted
	case request.StopReason_PREEMPTED, request.StopReason_LEADER_CHANGED:
		return EndDisconnected
	case request.StopReason_SERVER_BUSY:
		return EndBusy
	case request.StopReason_SERVER_FAILED:
		return EndFailed
	default:
		return EndUnused
	}
}
