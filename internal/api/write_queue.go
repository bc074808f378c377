package api

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// writeQueueInterval is the time between two passes over a queue that is not empty.
	writeQueueInterval = 10 * time.Millisecond
	// maxWriteGap is the time since a stream's last write from which it no longer waits, whatever the rate. Counting
	// from that write keeps the delays of earlier stages, such as a sidecar's batches, from adding to the gap.
	maxWriteGap = 120 * time.Millisecond
	// writeBurstDuration is the time for which an unused rate accumulates.
	writeBurstDuration = 50 * time.Millisecond
)

// writeQueue limits the rate of the writes in the middle of streams. Past the rate, streams wait in
// turn, and each then sends all its new tokens in one packet. First tokens and endings never wait here.
type writeQueue struct {
	// limiter is nil if the rate is unlimited.
	limiter atomic.Pointer[rate.Limiter]

	mutex   sync.Mutex
	waiting []queuedWrite
	// isScheduled is set while a call of runPass is due or in progress. That call owns due.
	isScheduled bool
	due         []func()
}

type queuedWrite struct {
	write    func()
	deadline time.Time
}

// SetWriteRate limits the writes per second in the middle of streams. writeRate must be positive.
func (server *Server) SetWriteRate(writeRate int) { server.writeQueue.setRate(writeRate) }

func (queue *writeQueue) setRate(writeRate int) {
	queue.limiter.Store(rate.NewLimiter(rate.Limit(writeRate), 1+int(float64(writeRate)*writeBurstDuration.Seconds())))
}

// admitOrEnqueue returns true if a stream may write now. Otherwise write, which must not block, is called later.
func (queue *writeQueue) admitOrEnqueue(write func(), lastWriteTime time.Time) bool {
	limiter, now, deadline := queue.limiter.Load(), time.Now(), lastWriteTime.Add(maxWriteGap)
	if limiter == nil || !now.Before(deadline) {
		return true
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.waiting) == 0 && limiter.AllowN(now, 1) {
		return true
	}
	queue.waiting = append(queue.waiting, queuedWrite{write: write, deadline: deadline})
	queue.schedulePass()
	return false
}

func (queue *writeQueue) schedulePass() {
	if !queue.isScheduled && len(queue.waiting) > 0 {
		queue.isScheduled = true
		time.AfterFunc(writeQueueInterval, queue.runPass)
	}
}

// runPass makes the writes that the rate allows, and those whose deadline has passed.
func (queue *writeQueue) runPass() {
	limiter, now, hasRate := queue.limiter.Load(), time.Now(), true
	queue.mutex.Lock()
	queue.waiting = slices.DeleteFunc(queue.waiting, func(queued queuedWrite) bool {
		hasRate = hasRate && limiter.AllowN(now, 1)
		isDue := hasRate || !now.Before(queued.deadline)
		if isDue {
			queue.due = append(queue.due, queued.write)
		}
		return isDue
	})
	queue.mutex.Unlock()
	for _, write := range queue.due {
		write()
	}
	clear(queue.due)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.due, queue.isScheduled = queue.due[:0], false
	queue.schedulePass()
}
