package engine

import (
	"sync/atomic"

	"lengthwise/internal/engine/httpstream"
)

// Preemption ends an attempt at a position that does not depend on the tokens which the cut discards. Discarding a
// token for what it is, such as whitespace or the start of a call, would make it less likely than the model has it.
// It is safe for concurrent use, and a nil Preemption is never due.
type Preemption struct {
	isDue atomic.Bool
	// mayHoldTokens is set while the stream or the server's parser may hold tokens that are not released.
	mayHoldTokens atomic.Bool
	// response is the latest one that has been relayed.
	response atomic.Pointer[httpstream.Response]
}

// Request returns true if the caller may cancel the attempt at once. Otherwise the attempt ends as PREEMPTED as soon as
// it holds no token, unless it finishes, or withholds or pins its output first. The unread tokens of a batch may be such
// that it would hold them, so they are read first.
func (preemption *Preemption) Request() bool {
	response := preemption.response.Load()
	isPolled := response != nil && response.IsPolled()
	if !isPolled && !preemption.mayHoldTokens.Load() {
		return true
	}
	if !preemption.isDue.Swap(true) && isPolled {
		response.PollNow()
	}
	return false
}

// IsDue reports whether Request has returned false.
func (preemption *Preemption) IsDue() bool { return preemption != nil && preemption.isDue.Load() }

func (preemption *Preemption) setResponse(response *httpstream.Response) {
	if preemption != nil {
		preemption.response.Store(response)
	}
}

func (preemption *Preemption) setMayHoldTokens(mayHoldTokens bool) {
	if preemption != nil && preemption.mayHoldTokens.Load() != mayHoldTokens {
		preemption.mayHoldTokens.Store(mayHoldTokens)
	}
}
