package remote

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

const (
	// flushInterval is the least time between two writes that carry only the middle of replies. A change of a summary,
	// which includes the first token and the end, is written at once.
	flushInterval = 10 * time.Millisecond
	// windowBytes bounds the updates that a client has not acknowledged. Queued feeds use only queueWindowBytes of it,
	// so that tokens pass a large transfer.
	windowBytes      = 2 << 20
	queueWindowBytes = windowBytes / 2
	// chunkBytes bounds one record's payload, and a change that bypasses the queue. It is also the step in which a
	// client acknowledges.
	chunkBytes = 256 << 10
	// maxQueuedBytes bounds the views that the queue keeps in memory, unless it has only one.
	maxQueuedBytes = 256 << 20
)

var errQueueFull = fmt.Errorf("over %d MiB of output wait for the link: %w", maxQueuedBytes>>20, request.ErrUnavailable)

// sender batches the updates of one link. It has no goroutine and never blocks. A feed whose change does not fit the
// window waits in a queue, without a copy of that change. The queue sends one view after another, so a client has at
// most one incomplete view for each link.
type sender struct {
	write      func(message []byte)
	flushTimer *time.Timer

	mutex     sync.Mutex
	batch     []byte
	flushTime time.Time
	// isTimerSet is true from the first deferred record of a batch until its flush.
	isTimerSet bool
	// unacknowledgedBytes excludes batch.
	unacknowledgedBytes int
	queue               []*feed
	queuedBytes         int
}

func newSender(write func(message []byte)) *sender {
	created := &sender{write: write}
	created.flushTimer = time.AfterFunc(time.Hour, func() {
		created.mutex.Lock()
		defer created.mutex.Unlock()
		created.flush()
	})
	created.flushTimer.Stop()
	return created
}

func (sender *sender) sendStatus(status []byte) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	sender.batch = record{recordType: recordStatus, payload: status}.appendTo(sender.batch)
	sender.flush()
}

// sendUntilEnd sends the feed's state, and again after each signal of updates.
func (sender *sender) sendUntilEnd(ctx context.Context, sent *feed, updates <-chan struct{}) {
	for {
		sender.sendChanges(sent)
		select {
		case <-updates:
		case <-sent.ended:
			return
		case <-ctx.Done():
			return
		}
	}
}

// sendChanges is the per-token path. It runs on the goroutine that applied the tokens.
func (sender *sender) sendChanges(sent *feed) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	sender.addChanges(sent)
	sender.sendQueue()
}

// endFeed drops what is pending, and passes a non-nil err to the client.
func (sender *sender) endFeed(ended *feed, err error) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if err != nil {
		sender.failFeed(ended, err)
	}
	// The queue removes a feed without records when it reaches the front.
	sender.queuedBytes -= sumPayloadBytes(ended.pending)
	ended.pending = nil
	ended.end()
}

func (sender *sender) acknowledge(byteCount int) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	sender.unacknowledgedBytes -= byteCount
	sender.sendQueue()
}

// The following methods require that the caller holds mutex.

func (sender *sender) addChanges(sent *feed) {
	if sent.hasEnded || len(sent.pending) > 0 {
		return
	}
	view, err := sent.read()
	if err != nil {
		sender.failFeed(sent, err)
		return
	}
	if !sent.isBehind(view) {
		return
	}
	isUrgent := view.Summary != sent.summary || sent.outputByteCount == 0
	records, output := sent.advance(view)
	if size := sumPayloadBytes(records) + len(output); size > chunkBytes || !sender.hasRoom(windowBytes) {
		sender.enqueueFeed(sent, append(records, record{recordOutput, sent.number, output}), size)
		return
	}
	for _, added := range records {
		sender.batch = added.appendTo(sender.batch)
	}
	sender.completeView(sent, output, isUrgent)
}

func (sender *sender) hasRoom(limit int) bool {
	return sender.unacknowledgedBytes+len(sender.batch) < limit
}

func (sender *sender) completeView(sent *feed, output []byte, isUrgent bool) {
	var buffer [binary.MaxVarintLen64]byte
	tokenCount := binary.AppendUvarint(buffer[:0], uint64(sent.tokenCount))
	sender.batch = appendRecordHeader(sender.batch, recordView, sent.number, len(tokenCount)+len(output))
	sender.batch = append(append(sender.batch, tokenCount...), output...)
	if sent.isAtLastView() {
		sent.end()
	}
	if isUrgent || len(sender.batch) >= chunkBytes {
		sender.flush()
	} else if !sender.isTimerSet {
		sender.isTimerSet = true
		sender.flushTimer.Reset(flushInterval - time.Since(sender.flushTime))
	}
}

func (sender *sender) enqueueFeed(queued *feed, records []record, size int) {
	if sender.queuedBytes > 0 && sender.queuedBytes+size > maxQueuedBytes {
		sender.failFeed(queued, errQueueFull)
		return
	}
	queued.pending, sender.queuedBytes = records, sender.queuedBytes+size
	sender.queue = append(sender.queue, queued)
}

func (sender *sender) sendQueue() {
	for len(sender.queue) > 0 && sender.hasRoom(queueWindowBytes) {
		first := sender.queue[0]
		if len(first.pending) > 0 {
			sender.addChunk(first)
		}
		if len(first.pending) > 0 {
			sender.flush()
			continue
		}
		sender.queue[0], sender.queue = nil, sender.queue[1:]
		if !first.hasEnded {
			sender.completeView(first, nil, len(sender.queue) == 0)
			sender.addChanges(first)
		}
	}
}

func (sender *sender) addChunk(queued *feed) {
	chunk := queued.pending[0]
	chunk.payload = chunk.payload[:min(len(chunk.payload), chunkBytes)]
	sender.batch, sender.queuedBytes = chunk.appendTo(sender.batch), sender.queuedBytes-len(chunk.payload)
	if queued.pending[0].payload = queued.pending[0].payload[len(chunk.payload):]; len(queued.pending[0].payload) == 0 {
		queued.pending = slices.Delete(queued.pending, 0, 1)
	}
}

func (sender *sender) failFeed(failed *feed, err error) {
	sender.batch = record{recordFailure, failed.number, transport.MustMarshal(encodeFailure(err))}.appendTo(sender.batch)
	failed.end()
	sender.flush()
}

func (sender *sender) flush() {
	if sender.isTimerSet {
		sender.isTimerSet = false
		sender.flushTimer.Stop()
	}
	if len(sender.batch) > 0 {
		sender.unacknowledgedBytes, sender.flushTime = sender.unacknowledgedBytes+len(sender.batch), time.Now()
		sender.write(slices.Clone(sender.batch))
		sender.batch = sender.batch[:0]
	}
}
