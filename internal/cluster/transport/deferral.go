package transport

import (
	"context"
	"encoding/binary"
	"time"

	"lengthwise/internal/base/deferral"
)

// forwardDeferral returns the context for the handler of call. A deferral.Report on it reaches the caller's context.
func forwardDeferral(ctx context.Context, call frame, send func(frame)) context.Context {
	callID := call.callID
	return deferral.WithObserver(ctx, func(maxDelay time.Duration) {
		send(frame{frameType: frameDeferral, callID: callID, payload: binary.BigEndian.AppendUint64(nil, uint64(maxDelay))})
	})
}

// deliverDeferral ignores the notice of a call that has ended.
func (table *callTable) deliverDeferral(notice frame) {
	table.callMutex.Lock()
	call, isPending := table.outboundCalls[notice.callID]
	table.callMutex.Unlock()
	if isPending && len(notice.payload) == 8 {
		deferral.Report(call.ctx, time.Duration(binary.BigEndian.Uint64(notice.payload)))
	}
}
