package executor

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/request"
)

const (
	// fullBatchBytes is the size at which a batch is proposed without waiting.
	fullBatchBytes = 512 << 10

	// maxUnappliedBytes bounds one shard's uncommitted proposals. Past it, the shard's attempts stop reading.
	maxUnappliedBytes = 32 << 20
	// Commits are late with over backlogBytes uncommitted, and over backlogProposalCount proposals older than backlogAge.
	backlogBytes         = 512 << 10
	backlogProposalCount = 4
	backlogAge           = 150 * time.Millisecond
	// A pause of a process or a disk delays commits too, but ends. The gateways themselves are overloaded, so that more requests
	// would make accepted ones miss max_wait, once commits have been late for a part of it, at most maxLateDuration.
	maxWaitPerLateDuration = 10
	maxLateDuration        = time.Second
	// lateDecayDivisor makes timely commits count less than late ones, because the refusals themselves cause them.
	lateDecayDivisor = 4
)

// urgency tells who waits for a record.
type urgency bool

const (
	// deferred records share the packets and syncs of a poll cycle, which takes up to about 50 ms.
	deferred urgency = false
	// urgent records are replicated at once.
	urgent urgency = true
)

// proposer batches the records of one shard leader in one term. Records are
// applied in the order of the calls, and the applied ones form a prefix.
type proposer struct {
	propose     func(data []byte, delivery replication.Delivery)
	pacer       *pacer
	clockOrigin time.Time
	// isFull is set while the uncommitted proposals exceed maxUnappliedBytes.
	isFull atomic.Bool

	mutex        sync.Mutex
	batch        batch
	lastSequence uint64
	lastClock    int64
	codec        request.EntryCodec
	// unapplied lists the proposed batches, oldest first.
	unapplied          []proposal
	unappliedByteCount int
	// lateDuration, as of the shard clock lateClock, rises while commits are late, and otherwise falls.
	lateDuration time.Duration
	lateClock    int64
	// fragmentBuffer is reused for the first Outputs record of each batch.
	fragmentBuffer []byte
}

type batch struct {
	records   []*request.Record
	delivery  replication.Delivery
	byteCount int
	// isScheduled is set once a flush is due.
	isScheduled bool
	onApplied   []func()
}

type proposal struct {
	sequence  uint64
	clock     int64
	byteCount int
	onApplied []func()
}

// addRecords proposes records in one entry, as soon as the pacer allows. reader names a replica that waits for them,
// or is empty. onApplied, which must not block, is called once they are applied locally; if leadership is lost, it may never be.
func (proposer *proposer) addRecords(records []*request.Record, reader string, urgency urgency, onApplied func()) {
	proposer.mutex.Lock()
	defer proposer.mutex.Unlock()
	batch := &proposer.batch
	batch.records, batch.onApplied = append(batch.records, records...), append(batch.onApplied, onApplied)
	for _, record := range records {
		batch.byteCount += record.SizeVT()
	}
	// A result that a poll cycle has just read shares that cycle's proposal.
	isResult := records[len(records)-1].GetFinish() != nil
	proposer.requestFlush(reader, urgency, isResult && proposer.pacer.cycleCount.Load() > 0)
}

// addFragment adds output to the batch.
func (proposer *proposer) addFragment(fragment request.Fragment, reader string, urgency urgency) {
	proposer.mutex.Lock()
	defer proposer.mutex.Unlock()
	batch := &proposer.batch
	if len(batch.records) == 0 || batch.records[len(batch.records)-1].GetOutputs() == nil {
		outputs := &request.Outputs{Fragments: proposer.fragmentBuffer}
		proposer.fragmentBuffer = nil
		batch.records = append(batch.records, &request.Record{Operation: &request.Record_Outputs{Outputs: outputs}})
	}
	batch.records[len(batch.records)-1].GetOutputs().Append(fragment)
	batch.byteCount += len(fragment.Events)
	proposer.requestFlush(reader, urgency, false)
}

// requestFlush proposes the batch, or makes sure that it is proposed in time. awaitsCycle rules out the former.
func (proposer *proposer) requestFlush(reader string, urgency urgency, awaitsCycle bool) {
	batch, pacer := &proposer.batch, proposer.pacer
	interval := deferredInterval
	if urgency == urgent {
		pacer.urgentRecordCount.Add(1)
	}
	if urgency == urgent || !pacer.isBusy.Load() && !pacer.isPaced.Load() {
		interval, batch.delivery.IsUrgent = batchInterval, true
		if reader != "" && !slices.Contains(batch.delivery.Readers, reader) {
			batch.delivery.Readers = append(batch.delivery.Readers, reader)
		}
	}
	if batch.byteCount >= fullBatchBytes || urgency == urgent && !awaitsCycle && pacer.requestUrgentFlush() {
		proposer.flushLocked()
	} else if !batch.isScheduled {
		batch.isScheduled = true
		pacer.scheduleFlush(interval)
	}
}

func (proposer *proposer) flush() {
	proposer.mutex.Lock()
	defer proposer.mutex.Unlock()
	if proposer.batch.isScheduled {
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
	proposer.unapplied = append(proposer.unapplied, proposal{
		sequence: proposer.lastSequence, clock: clock, byteCount: flushed.byteCount, onApplied: flushed.onApplied,
	})
	proposer.unappliedByteCount += flushed.byteCount
	proposer.isFull.Store(proposer.unappliedByteCount > maxUnappliedBytes)
	proposer.propose(data, flushed.delivery)
}

// readElapsed returns the shard clock (see request.Entry), and readClock the same in microseconds.
func (proposer *proposer) readElapsed() time.Duration { return time.Since(proposer.clockOrigin) }

func (proposer *proposer) readClock() int64 { return proposer.readElapsed().Microseconds() }

// measureSince returns the time elapsed since the shard clock had the given value.
func (proposer *proposer) measureSince(clock int64) time.Duration {
	return time.Duration(proposer.readClock()-clock) * time.Microsecond
}

// markApplied releases the callers that wait for the proposals up to sequence.
func (proposer *proposer) markApplied(sequence uint64) {
	proposer.mutex.Lock()
	defer proposer.mutex.Unlock()
	proposer.updateLateDuration()
	for len(proposer.unapplied) > 0 && proposer.unapplied[0].sequence <= sequence {
		oldest := proposer.unapplied[0]
		proposer.unapplied = proposer.unapplied[1:]
		proposer.unappliedByteCount -= oldest.byteCount
		for _, onApplied := range oldest.onApplied {
			onApplied()
		}
	}
	proposer.isFull.Store(proposer.unappliedByteCount > maxUnappliedBytes)
}

// isBacklogged reports whether replication is too far behind for a new request that must start within maxWait.
func (proposer *proposer) isBacklogged(maxWait time.Duration) bool {
	proposer.mutex.Lock()
	defer proposer.mutex.Unlock()
	proposer.updateLateDuration()
	return proposer.isFull.Load() ||
		proposer.measureLateness() > 0 && proposer.lateDuration >= min(maxLateDuration, maxWait/maxWaitPerLateDuration)
}

// measureLateness is 0 for a slow commit alone, or one large prompt: many proposals must be waiting.
func (proposer *proposer) measureLateness() time.Duration {
	if proposer.unappliedByteCount <= backlogBytes || len(proposer.unapplied) <= backlogProposalCount {
		return 0
	}
	return max(proposer.measureSince(proposer.unapplied[backlogProposalCount].clock)-backlogAge, 0)
}

// updateLateDuration must precede each removal from unapplied.
func (proposer *proposer) updateLateDuration() {
	elapsed := proposer.measureSince(proposer.lateClock)
	late := min(proposer.measureLateness(), elapsed)
	proposer.lateClock += elapsed.Microseconds()
	proposer.lateDuration = min(max(proposer.lateDuration-(elapsed-late)/lateDecayDivisor, 0)+late, maxLateDuration)
}
