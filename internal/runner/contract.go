// Package runner owns the connections to the generation servers, so that an attempt outlives the shard leader that
// started it. A runner keeps each attempt's output until a leader acknowledges that it is committed, and a later
// leader attaches at the committed offset. It runs inside a replica for plain servers, and in a sidecar beside an
// engine. It stores nothing and does not depend on replication.
package runner

import (
	"context"
	"sync/atomic"
	"time"

	"lengthwise/internal/engine/stall"
)

// Observer is a leader's end of one attempt.
type Observer struct {
	// OnUpdate receives the attempt's updates in order, without gaps or duplicates, from the offset of the Start or
	// Attach. The last one has an End, also if the runner is lost or serves a later leader, unless the leader releases
	// or detaches first. The calls are sequential. OnUpdate does not block, calls no Handle method, and does not retain
	// update or its events.
	// An update with an End has no events. Its events or final events are within MaxUpdateBytes.
	// A call that has begun may overlap Release or Detach.
	OnUpdate func(update *Update)
	// Evidence is the cell's knowledge of the server, which a replica's runner needs for stall detection.
	Evidence stall.Evidence
	// IsFull is true while the leader has too much uncommitted output.
	IsFull *atomic.Bool
	// IsOverBudget, if set, is true while the leader has no memory for more output of this reply.
	IsOverBudget *atomic.Bool
	// ConfirmLeadership, if set, precedes each request of this replica's runner to the server. It returns true once no
	// successor can have replaced the attempt, and false if ctx or the term ends.
	ConfirmLeadership func(ctx context.Context) bool
	// batchInterval holds the time.Duration for which the leader lets output wait.
	batchInterval *atomic.Int64
}

func (observer *Observer) getBatchInterval() time.Duration {
	if observer == nil || observer.batchInterval == nil {
		return 0
	}
	return time.Duration(observer.batchInterval.Load())
}

func (observer *Observer) isSuspended() bool {
	return observer.IsFull != nil && observer.IsFull.Load() || observer.IsOverBudget != nil && observer.IsOverBudget.Load()
}

// Handle controls an attempt for one leader. Its methods are safe for concurrent use, and do not block.
type Handle interface {
	// Acknowledge reports that the request's output up to byteOffset is committed, so that the runner may drop it.
	// With MaxRetainedBytes of unacknowledged output, the runner stops reading from the engine.
	Acknowledge(byteOffset uint64)
	// Preempt ends the attempt as PREEMPTED, at once or after its next token, if its policy is interruption.Continue
	// there. Otherwise an update with another policy follows. Only the runner knows of output in flight.
	Preempt()
	// Stop ends the attempt in any case. An End follows.
	Stop()
	// Release follows the commit of the attempt's end, and lets the runner forget the attempt. It stops a running one.
	Release()
	// Detach leaves the attempt, running or ended, to a later leader. Without one it stops after a timeout.
	Detach()
}
