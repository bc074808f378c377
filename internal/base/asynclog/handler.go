// Package asynclog writes log records from one goroutine, so that a blocked
// output, such as a full pipe, never delays a caller that holds a lock.
package asynclog

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	maxQueuedRecords = 4096
	flushTimeout     = time.Second
)

type queuedRecord struct {
	output slog.Handler
	record slog.Record
}

type queue struct {
	records      chan queuedRecord
	droppedCount atomic.Uint64
}

type handler struct {
	slog.Handler
	queue *queue
}

// Start returns a logger that never blocks: it drops and counts records while 4,096 are waiting for output.
// Attribute values must not change after the call that logs them. stop writes the waiting records, for a second at most.
func Start(output *slog.Logger) (logger *slog.Logger, stop func()) {
	q := &queue{records: make(chan queuedRecord, maxQueuedRecords)}
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		q.writeRecords(output, stopping)
	}()
	return slog.New(handler{output.Handler(), q}), func() {
		close(stopping)
		select {
		case <-stopped:
		case <-time.After(flushTimeout):
		}
	}
}

func (q *queue) writeRecords(output *slog.Logger, stopping <-chan struct{}) {
	for {
		select {
		case queued := <-q.records:
			_ = queued.output.Handle(context.Background(), queued.record) // There is nowhere to report an error.
			if count := q.droppedCount.Swap(0); count > 0 {
				output.Warn("log output was blocked", "dropped_record_count", count)
			}
		case <-stopping:
			if len(q.records) == 0 {
				return
			}
		}
	}
}

// Handle implements slog.Handler.
func (h handler) Handle(_ context.Context, record slog.Record) error {
	select {
	case h.queue.records <- queuedRecord{h.Handler, record.Clone()}:
	default:
		h.queue.droppedCount.Add(1)
	}
	return nil
}

// WithAttrs implements slog.Handler.
func (h handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attributes), h.queue}
}

// WithGroup implements slog.Handler.
func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.queue}
}
