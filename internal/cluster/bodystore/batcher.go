package bodystore

import (
	"context"
	"slices"
	"sync"
)

// batcher concatenates the payloads that wait while process is busy, so that they share one
// call or one sync. Each gets the reply to the whole batch. process runs on a submitter's goroutine.
type batcher struct {
	// ctx is the lifetime of the store.
	ctx     context.Context
	process func(payload []byte) (reply []byte, err error)
	// permits holds a value for each running call of process.
	permits chan struct{}
	// beforeBatch, if set, runs with a permit and can wait for more submissions.
	beforeBatch func(pendingByteCount int)

	mutex   sync.Mutex
	pending []*submission
}

type submission struct {
	payload []byte
	// done is closed after reply and err are set.
	done  chan struct{}
	reply []byte
	err   error
}

func newBatcher(ctx context.Context, concurrency int, process func([]byte) ([]byte, error)) *batcher {
	return &batcher{ctx: ctx, process: process, permits: make(chan struct{}, concurrency)}
}

func (batcher *batcher) submit(ctx context.Context, payload []byte) ([]byte, error) {
	submitted := &submission{payload: payload, done: make(chan struct{})}
	batcher.mutex.Lock()
	batcher.pending = append(batcher.pending, submitted)
	batcher.mutex.Unlock()
	for permits := batcher.permits; ; {
		select {
		case <-submitted.done:
			return submitted.reply, submitted.err
		case permits <- struct{}{}:
			if !batcher.processBatch(submitted) {
				permits = nil
			}
			<-batcher.permits
		case <-ctx.Done():
			batcher.withdraw(submitted)
			return nil, context.Cause(ctx)
		case <-batcher.ctx.Done():
			return nil, errClosed
		}
	}
}

func (batcher *batcher) withdraw(submitted *submission) {
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	batcher.pending = slices.DeleteFunc(batcher.pending, func(other *submission) bool { return other == submitted })
}

// processBatch processes the oldest submissions. It returns false, and does nothing, if own is no longer pending.
func (batcher *batcher) processBatch(own *submission) bool {
	if batcher.beforeBatch != nil {
		if byteCount, isPending := batcher.measurePending(own); isPending {
			batcher.beforeBatch(byteCount)
		}
	}
	batch := batcher.takeBatch(own)
	if batch == nil {
		return false
	}
	payload := batch[0].payload
	if len(batch) > 1 {
		payloads := make([][]byte, len(batch))
		for index, submitted := range batch {
			payloads[index] = submitted.payload
		}
		payload = slices.Concat(payloads...)
	}
	reply, err := batcher.process(payload)
	for _, submitted := range batch {
		submitted.reply, submitted.err = reply, err
		close(submitted.done)
	}
	return true
}

func (batcher *batcher) measurePending(own *submission) (byteCount int, isPending bool) {
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	for _, submitted := range batcher.pending {
		byteCount, isPending = byteCount+len(submitted.payload), isPending || submitted == own
	}
	return byteCount, isPending
}

func (batcher *batcher) takeBatch(own *submission) []*submission {
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	if !slices.Contains(batcher.pending, own) {
		return nil
	}
	count := 0
	for byteCount := 0; count < len(batcher.pending) && byteCount < maxPayloadBytes; count++ {
		byteCount += len(batcher.pending[count].payload)
	}
	batch := slices.Clone(batcher.pending[:count])
	batcher.pending = slices.Delete(batcher.pending, 0, count)
	return batch
}
