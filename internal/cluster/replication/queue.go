package replication

import (
	"context"
	"sync"

	"lengthwise/internal/base/wakeup"
)

// queue is an unbounded FIFO with one consumer, which takes items in batches.
// Raft's flow control bounds appends, writes and tasks, and maxUncommittedBytes proposals.
type queue[Item any] struct {
	signal chan struct{}
	mutex  sync.Mutex
	items  []Item
	spare  []Item
}

func newQueue[Item any]() *queue[Item] {
	return &queue[Item]{signal: make(chan struct{}, 1)}
}

// push adds items and wakes the consumer.
func (q *queue[Item]) push(items ...Item) {
	q.pushWithoutSignal(items...)
	wakeup.Send(q.signal)
}

// pushWithoutSignal adds items for the consumer's next wake-up.
func (q *queue[Item]) pushWithoutSignal(items ...Item) {
	q.mutex.Lock()
	q.items = append(q.items, items...)
	q.mutex.Unlock()
}

// drain passes all queued items to consume, which must not retain the slice.
func (q *queue[Item]) drain(consume func([]Item)) {
	q.mutex.Lock()
	items := q.items
	q.items = q.spare
	q.mutex.Unlock()
	consume(items)
	clear(items)
	q.spare = items[:0]
}

// consumeUntilDone drains the queue after each signal until ctx ends.
func (q *queue[Item]) consumeUntilDone(ctx context.Context, consume func([]Item)) {
	for ctx.Err() == nil {
		select {
		case <-q.signal:
			q.drain(consume)
		case <-ctx.Done():
		}
	}
}

func (q *queue[Item]) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.items) == 0
}
