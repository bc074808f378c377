package executor

import (
	"slices"
	"sync"
	"time"

	"lengthwise/internal/request"
)

const (
	// fullBatchBytes is the size at which a batch is proposed without waiting.
	fullBatchBytes = 512 << 10
	// smallBatchFragmentCount is the number of fragments per batch whose readers are
	// notified of the commit at once. A busier shard's next proposal tells them soon enough.
	smallBatchFragmentCount = 2

	// maxUnappliedBytes bounds the memory of one shard's uncommitted proposals.
	maxUnappliedBytes = 32 << 20
	// With over backlogBytes uncommitted, and over backlogProposalCount proposals older than backlogAge,
	// the gateways themselves are overloaded. More requests would make accepted ones miss max_wait.
	backlogBytes         = 512 << 10
	backlogProposalCount = 4
	backlogAge           = 150 * time.Millisecond
)

// proposer batches the records of one shard leader in one term. Records are
// applied in the order of the calls, and the applied ones form a prefix.
type proposer struct {
	propose     func(data []byte, notify []string)
	pacer       *pacer
	clockOrigin time.Time

	mutex        sync.Mutex
	batch        batch
	lastSequence uint64
	lastClock    int64
	codec        request.EntryCodec
	// unapplied lists the proposed batches, oldest first.
	unapplied          []proposal
	unappliedByteCount int
	// fragmentBuffer is reused for the first Outputs record of each batch.
	fragmentBuffer []byte
}

type batch struct {
	records       []*request.Record
	notify        []string
	byteCount     int
	fragmentCount int
	// applied is nil unless a caller waits for the batch.
	applied chan struct{}
}

type proposal struct {
	sequence  uint64
	clock     int64
	byteCount int
	applied   chan struct{}
}

// addRecord proposes record as soon as the pacer allows. reader names a replica
// that waits for it, or is empty. The returned channel is closed once the record
// is applied locally; if leadership is lost, it may never be.
func (proposer *proposer) addRecord(record *request.Record, reader string) <-chan struct{} {
	proposer.mutex.Lock()
	defer proposer.mutex.Unlock()
	batch := &proposer.batch
	if batch.applied == nil {
		batch.applied = make(chan struct{})
	}
	applied := batch.applied
	batch.records = append(batch.records, record)
	batch.byteCount += record.SizeVT()
	batch.addReader(reader)
	// A result that a sweep has just read shares that sweep's proposal.
	proposer.requestFlush(record.GetFinish() == nil || proposer.pacer.sweepCount.Load() == 0)
	return applied
}

// addFragment adds output to the batch. Only a request's first output is urgent.
func (proposer *proposer) addFragment(fragment request.Fragment, reader string, isUrgent bool) {
	proposer.mutex.Lock()
	defer proposer.mutex.Unlock()
	batch := &proposer.batch
	if len(batch.records) == 0 && !isUrgent {
		proposer.pacer.scheduleFlush(batchInterval)
	}
	if len(batch.records) == 0 || batch.records[len(batch.records)-1].GetOutputs() == nil {
		outputs := &request.Outputs{Fragments: proposer.fragmentBuffer}
		proposer.fragmentBuffer = nil
		batch.records = append(batch.records, &request.Record{Operation: &request.Record_Outputs{Outputs: outputs}})
	}
	batch.records[len(batch.records)-1].GetOutputs().Append(fragment)
	batch.byteCount += len(fragment.Events)
	batch.fragmentCount++
	if isUrgent || batch.fragmentCount <= smallBatchFragmentCount {
		batch.addReader(reader)
	}
	proposer.requestFlush(isUrgent)
}

func (batch *batch) addReader(reader string) {
	if reader != "" && !slices.Contains(batch.notify, reader) {
		batch.notify = append(batch.notify, reader)
	}
}

func (proposer *proposer) requestFlush(isUrgent bool) {
	if proposer.batch.byteCount >= fullBatchBytes || isUrgent && proposer.pacer.requestUrgentFlush() {
		proposer.flushLocked()
	}
}

func (proposer *proposer) flush() {
	proposer.mutex.Lock()
	defer proposer.mutex.Unlock()
	if len(proposer.batch.records) > 0 {
		proposer.flushLocked()
	}
}

// advanceClock proposes the batch, even an empty one, if the last proposal is older than
// maxAge. Results and keys expire by the applied shard clock, which only entries advance.
func (proposer *proposer) advanceClock(maxAge time.Duration) {
	proposer.mutex.Lock()
	defer proposer.mutex.Unlock()
	if proposer.measureSince(proposer.lastClock) > maxAge {
		proposer.flushLocked()
	}
}

func (proposer *proposer) flushLocked() {
	flushed := proposer.batch
	proposer.batch = batch{}
	proposer.lastSequence++
	clock := proposer.readClock()
	proposer.lastClock = clock
	data, err := proposer.codec.Encode(&request.Entry{
		Sequence: proposer.lastSequence,
		WallTime: time.Now().UnixMicro(),
		Clock:    clock,
		Records:  flushed.records,
	})
	if err != nil {
		panic(err) // Encoding fails only for invalid compression options.
	}
	for _, record := range flushed.records {
		if fragments := record.GetOutputs().GetFragments(); cap(fragments) > cap(proposer.fragmentBuffer) {
			proposer.fragmentBuffer = fragments[:0]
		}
	}
	proposer.unapplied = append(proposer.unapplied, proposal{sequence: proposer.lastSequence, clock: clock, byteCount: flushed.byteCount, applied: flushed.applied})
	proposer.unappliedByteCount += flushed.byteCount
	proposer.propose(data, flushed.notify)
}

// readClock returns the shard clock (see request.Entry).
func (proposer *proposer) readClock() int64 { return time.Since(proposer.clockOrigin).Microseconds() }

// measureSince returns the time elapsed since the shard clock had the given value.
func (proposer *proposer) measureSince(clock int64) time.Duration {
	return time.Duration(proposer.readClock()-clock) * time.Microsecond
}

// markApplied releases the callers that wait for the proposals up to sequence.
func (proposer *proposer) markApplied(sequence uint64) {
	proposer.mutex.Lock()
	defer proposer.mutex.Unlock()
	for len(proposer.unapplied) > 0 && proposer.unapplied[0].sequence <= sequence {
		oldest := proposer.unapplied[0]
		proposer.unapplied = proposer.unapplied[1:]
		proposer.unappliedByteCount -= oldest.byteCount
		if oldest.applied != nil {
			close(oldest.applied)
		}
	}
}

// isBacklogged reports whether replication is too far behind for new requests. A slow
// commit alone, or one large prompt, is no backlog: many proposals must be waiting.
func (proposer *proposer) isBacklogged() bool {
	proposer.mutex.Lock()
	defer proposer.mutex.Unlock()
	return proposer.unappliedByteCount > maxUnappliedBytes ||
		proposer.unappliedByteCount > backlogBytes && len(proposer.unapplied) > backlogProposalCount &&
			proposer.measureSince(proposer.unapplied[backlogProposalCount].clock) > backlogAge
}
