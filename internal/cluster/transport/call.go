package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"lengthwise/internal/base/stack"
)

// ErrUnreachable reports that a peer is not Connected or its queue is full. The call may have run.
var ErrUnreachable = errors.New("peer unreachable")

// RemoteError is the error returned by a call's handler. Only its text is transmitted, also for a local call.
type RemoteError struct{ Message string }

func (err *RemoteError) Error() string { return err.Message }

type callResult struct {
	payload []byte
	err     error
}

// Call runs the peer's handler for kind and returns its reply. It takes ownership
// of payload, and fails with ErrUnreachable as soon as the peer is not Connected.
// The local name is a valid destination.
func (t *Transport) Call(ctx context.Context, to string, kind Kind, payload []byte) ([]byte, error) {
	return t.callOnLane(ctx, to, frame{frameType: frameCall, kind: kind, payload: payload}, (*connection).callPeer)
}

// callLane carries a call to the peer of a connection.
type callLane func(*connection, context.Context, frame) callResult

func (t *Transport) callOnLane(ctx context.Context, to string, call frame, lane callLane) ([]byte, error) {
	result := t.routeCall(ctx, to, call, lane)
	if result.err != nil {
		return nil, fmt.Errorf("call replica %q with kind=%d: %w", to, call.kind, result.err)
	}
	return result.payload, nil
}

func (t *Transport) routeCall(ctx context.Context, to string, call frame, lane callLane) callResult {
	if err := errors.Join(ctx.Err(), checkPayloadSize(len(call.payload))); err != nil {
		return callResult{err: err}
	}
	if to == t.name {
		return t.callLocally(ctx, call)
	}
	if p := t.getPeer(to); p != nil {
		if c := p.connection.Load(); c != nil {
			return lane(c, ctx, call)
		}
	}
	return callResult{err: ErrUnreachable}
}

func (t *Transport) callLocally(ctx context.Context, call frame) callResult {
	result := t.runCallHandler(ctx, t.name, call)
	if result.err != nil && ctx.Err() != nil {
		result.err = ctx.Err()
	}
	return result
}

func (t *Transport) runCallHandler(ctx context.Context, from string, call frame) callResult {
	handler := t.callHandlers[call.kind].Load()
	if handler == nil {
		return callResult{err: &RemoteError{Message: "no handler registered"}}
	}
	reply, err := (*handler)(ctx, from, call.payload)
	if err == nil {
		err = checkPayloadSize(len(reply))
	}
	if err != nil {
		return callResult{err: &RemoteError{Message: err.Error()}}
	}
	return callResult{payload: reply}
}

// callTable holds the outbound calls that await their results.
type callTable struct {
	callMutex     sync.Mutex
	lastCallID    uint32
	outboundCalls map[uint32]outboundCall
}

type outboundCall struct {
	ctx     context.Context
	results chan callResult
}

// registerCall returns the channel of a new call's result, which is ErrUnreachable once the peer is not Connected.
// ctx is that of the table's owner, and callContext that of the call.
func (table *callTable) registerCall(ctx, callContext context.Context, p *peer) (callID uint32, results chan callResult) {
	results = make(chan callResult, 1)
	table.callMutex.Lock()
	table.lastCallID++
	callID = table.lastCallID
	table.outboundCalls[callID] = outboundCall{callContext, results}
	table.callMutex.Unlock()
	// The state is checked after registration, so that a concurrent failOutboundCalls cannot miss this call.
	if ctx.Err() != nil || p.getState() != Connected {
		table.finishOutboundCall(callID, callResult{err: ErrUnreachable})
	}
	return callID, results
}

func (c *connection) callPeer(ctx context.Context, call frame) callResult {
	var results chan callResult
	if call.callID, results = c.registerCall(c.ctx, ctx, c.peer); len(results) == 0 && !c.sendFrame(call, maxQueueSize) {
		c.finishOutboundCall(call.callID, callResult{err: ErrUnreachable})
	}
	select {
	case result := <-results:
		return result
	case <-ctx.Done():
		c.sendFrame(frame{frameType: frameCancel, callID: call.callID}, maxQueueSize)
		c.finishOutboundCall(call.callID, callResult{err: ctx.Err()})
		return <-results
	}
}

func (table *callTable) finishOutboundCall(callID uint32, result callResult) {
	table.callMutex.Lock()
	defer table.callMutex.Unlock()
	if call, pending := table.outboundCalls[callID]; pending {
		delete(table.outboundCalls, callID)
		call.results <- result
	}
}

func (table *callTable) failOutboundCalls() {
	table.callMutex.Lock()
	defer table.callMutex.Unlock()
	for _, call := range table.outboundCalls {
		call.results <- callResult{err: ErrUnreachable}
	}
	clear(table.outboundCalls)
}

func (c *connection) startInboundCall(call frame) {
	ctx, cancel := context.WithCancel(c.ctx)
	c.mutex.Lock()
	c.inboundCalls[call.callID] = cancel
	c.mutex.Unlock()
	c.peer.transport.goroutines.Go(func() {
		stack.Grow()
		defer c.cancelInboundCall(call.callID)
		ctx := forwardDeferral(ctx, call, func(notice frame) { c.sendFrame(notice, maxQueueSize) })
		if !c.sendFrame(encodeReply(call, c.peer.transport.runCallHandler(ctx, c.peer.name, call)), maxQueueSize) {
			c.cancel() // Otherwise the caller would wait for a dropped reply.
		}
	})
}

func encodeReply(call frame, result callResult) frame {
	if result.err != nil {
		return frame{frameType: frameError, callID: call.callID, payload: []byte(result.err.Error())}
	}
	return frame{frameType: frameReply, callID: call.callID, payload: result.payload}
}

func decodeReply(reply frame) callResult {
	if reply.frameType == frameError {
		return callResult{err: &RemoteError{Message: string(reply.payload)}}
	}
	return callResult{payload: reply.payload}
}

func (c *connection) cancelInboundCall(callID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cancel, running := c.inboundCalls[callID]; running {
		delete(c.inboundCalls, callID)
		cancel()
	}
}
