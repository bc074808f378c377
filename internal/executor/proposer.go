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
	// fullBatchBytes is the size at which a batch becomes an entry without waiting for a round.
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

// urgency is the time for which a record waits for another's round before it starts one.
type urgency time.Duration

const (
	// deferred records wait for the next flush of the replication, which takes up to about 50 ms.
	deferred = urgency(replication.UntilFlush)
	// urgent records start a round.
	urgent urgency = 0
)

func selectUrgency(isUrgent bool) urgency {
	if isUrgent {
		return urgent
	}
	return deferred
}

// proposer is the replication.ProposalSource of one shard leader in one term. It has no timer: its records accumulate
// until a round takes them. They are applied in the order of the calls, and the applied ones form a prefix.
type proposer struct {
	// requestReplication ensures a call of TakeEntries, possibly before it returns. It must not block.
	requestReplication func(urgency)
	clockOrigin        time.Time
	// isFull is set while the uncommitted proposals exceed maxUnappliedBytes, or isPaused is set.
	isFull atomic.Bool

	mutex    sync.Mutex
	batch    batch
	isPaused bool
	// entries, readers, isRequested and urgency describe what has been added since the last TakeEntries.
	entries      [][]byte
	readers      []string
	isRequested  bool
	urgency      urgency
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
	byteCount int
	onApplied []func()
}

type proposal struct {
	sequence  uint64
	clock     int64
	byteCount int
	onApplied []func()
}

// addRecords proposes records in one entry. reader names a replica that waits for them,
// or is empty. onApplied, which may be nil and must not block, is called once they are applied locally;
// if leadership is lost, it may never be.
func (proposer *proposer) addRecords(records []*request.Record, reader string, urgency urgency, onApplied func()) {
	proposer.mutex.Lock()
	defer proposer.unlockAndRequestRound(reader, urgency)
	batch := &proposer.batch
	if batch.records = append(batch.records, records...); onApplied != nil {
		batch.onApplied = append(batch.onApplied, onApplied)
	}
	for _, record := range records {
		batch.byteCount += record.SizeVT()
	}
}

// addFragment adds output to the batch.
func (proposer *proposer) addFragment(fragment request.Fragment, reader string, urgency urgency) {
	proposer.mutex.Lock()
	defer proposer.unlockAndRequestRound(reader, urgency)
	batch := &proposer.batch
	if len(batch.records) == 0 || batch.records[len(batch.records)-1].GetOutputs() == nil {
		outputs := &request.Outputs{Fragments: proposer.fragmentBuffer}
		proposer.fragmentBuffer = nil
		batch.records = append(batch.records, &request.Record{Operation: &request.Record_Outputs{Outputs: outputs}})
	}
	batch.records[len(batch.records)-1].GetOutputs().Append(fragment)
	batch.byteCount += len(fragment.Events)
}

// unlockAndRequestRound follows each addition to the batch.
func (proposer *proposer) unlockAndRequestRound(reader string, urgency urgency) {
	if proposer.batch.byteCount >= fullBatchBytes {
		proposer.encodeBatch()
	}
	if urgency != deferred && reader != "" && !slices.Contains(proposer.readers, reader) {
		proposer.readers = append(proposer.readers, reader)
	}
	needsRequest := !proposer.isRequested || urgency < proposer.urgency
	if needsRequest {
		proposer.isRequested, proposer.urgency = true, urgency
	}
	if proposer.mutex.Unlock(); needsRequest {
		proposer.requestReplication(urgency)
	}
}

// TakeEntries implements replication.ProposalSource.
func (proposer *proposer) TakeEntries() (entries [][]byte, readers []string) {
	proposer.mutex.Lock()
	defer proposer.mutex.Unlock()
	if len(proposer.batch.records) > 0 {
		proposer.encodeBatch()
	}
	entries, readers = proposer.entries, proposer.readers
	proposer.entries, proposer.readers, proposer.isRequested = nil, nil, false
	return entries, readers
}

// advanceClock proposes the batch, even an empty one, if the last proposal is older than
// maxAge. Results and keys expire by the applied shard clock, which only entries advance.
func (proposer *proposer) advanceClock(maxAge time.Duration) {
	proposer.mutex.Lock()
	if proposer.measureSince(proposer.lastClock) <= maxAge {
		proposer.mutex.Unlock()
		return
	}
	proposer.encodeBatch()
	proposer.unlockAndRequestRound("", deferred)
}

// encodeBatch turns the batch into the next entry. The caller holds mutex.
func (proposer *proposer) encodeBatch() {
	encoded := proposer.batch
	proposer.batch = batch{}
	proposer.lastSequence++
	clock := proposer.readClock()
	proposer.lastClock = clock
	data, err := proposer.codec.Encode(&request.Entry{
		Sequence: proposer.lastSequence,
		WallTime: time.Now().UnixMicro(),
		Clock:    clock,
		Records:  encoded.records,
	})
	if err != nil {
		panic(err) // Encoding fails only for invalid compression options.
	}
	for _, record := range encoded.records {
		if fragments := record.GetOutputs().GetFragments(); cap(fragments) > cap(proposer.fragmentBuffer) {
			proposer.fragmentBuffer = fragments[:0]
		}
	}
	proposer.unapplied = append(proposer.unapplied, proposal{
		sequence: proposer.lastSequence, clock: clock, byteCount: encoded.byteCount, onApplied: encoded.onApplied,
	})
	proposer.unappliedByteCount += encoded.byteCount
	proposer.updateFull()
	proposer.entries = append(proposer.entries, data)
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
	proposer.updateFull()
}

// setPaused sets whether the shard's attempts stop reading. Records are proposed regardless.
func (proposer *proposer) setPaused(isPaused bool) {
	proposer.mutex.Lock()
	defer proposer.mutex.Unlock()
	proposer.isPaused = isPaused
	proposer.updateFull()
}

// updateFull requires that the caller holds mutex.
func (proposer *proposer) updateFull() {
	proposer.isFull.Store(proposer.isPaused || proposer.unappliedByteCount > maxUnappliedBytes)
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
