package api

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// writeQueueInterval is the time between two passes over a queue that is not empty.
	writeQueueInterval = 10 * time.Millisecond
	// maxWriteDelay bounds the wait in the queue, whatever the rate. A stream whose updates are further apart bypasses it.
	maxWriteDelay = 120 * time.Millisecond
	// writeBurstDuration is the time for which an unused rate accumulates.
	writeBurstDuration = 50 * time.Millisecond
)

// writeQueue limits the rate of the writes in the middle of streams. Past the rate, streams wait in
// turn, and each then sends all its new tokens in one packet. First tokens and endings never wait here.
type writeQueue struct {
	// rate is in writes per second. 0 is unlimited.
	rate atomic.Int64

	mutex sync.Mutex
	// paidUntil is the time at which the writes so far would have ended at the rate.
	paidUntil time.Time
	waiting   []queuedWrite
	// isScheduled is set while a call of runPass is due or in progress.
	isScheduled bool
}

type queuedWrite struct {
	write       func()
	enqueueTime time.Time
}

// SetWriteRate limits the writes per second in the middle of HTTP/1 streams. 0 removes the limit.
func (server *Server) SetWriteRate(rate int) { server.writeQueue.rate.Store(int64(rate)) }

// admitOrEnqueue returns true if the caller may write now. Otherwise write, which must not block, is called later.
func (queue *writeQueue) admitOrEnqueue(write func()) bool {
	if queue.rate.Load() == 0 {
		return true
	}
	now := time.Now()
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.waiting) == 0 && queue.tryCharge(now) {
		return true
	}
	queue.waiting = append(queue.waiting, queuedWrite{write: write, enqueueTime: now})
	queue.schedulePass()
	return false
}

func (queue *writeQueue) tryCharge(now time.Time) bool {
	if queue.paidUntil.After(now) {
		return false
	}
	if earliest := now.Add(-writeBurstDuration); queue.paidUntil.Before(earliest) {
		queue.paidUntil = earliest
	}
	if rate := queue.rate.Load(); rate > 0 {
		queue.paidUntil = queue.paidUntil.Add(time.Second / time.Duration(rate))
	}
	return true
}

func (queue *writeQueue) schedulePass() {
	if !queue.isScheduled && len(queue.waiting) > 0 {
		queue.isScheduled = true
		time.AfterFunc(writeQueueInterval, queue.runPass)
	}
}

// runPass makes the writes that the rate allows, and those that have waited for maxWriteDelay.
func (queue *writeQueue) runPass() {
	now := time.Now()
	queue.mutex.Lock()
	dueCount := 0
	for dueCount < len(queue.waiting) && (queue.tryCharge(now) || now.Sub(queue.waiting[dueCount].enqueueTime) >= maxWriteDelay) {
		dueCount++
	}
	due := queue.waiting[:dueCount:dueCount]
	queue.waiting = queue.waiting[dueCount:]
	queue.mutex.Unlock()
	for _, queued := range due {
		queued.write()
	}
	clear(due)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.isScheduled = false
	queue.schedulePass()
}
