package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"lengthwise/internal/cluster/database"
	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/request"
)

// Shard is the replicated state machine of one shard. It is safe for concurrent use.
type Shard struct {
	store   *Store
	index   int
	durable atomic.Pointer[position]
	// publishedLiveBytes is liveByteCount after the last entry.
	publishedLiveBytes atomic.Int64
	publishedKeyLayout atomic.Pointer[request.KeyLayout]
	// writePermit admits one checkpoint or restore at a time.
	writePermit chan struct{}
	// writtenBatchCount counts the checkpoints. The first flushedBatchCount of them are durable.
	writtenBatchCount, flushedBatchCount atomic.Uint64
	// codec and pendingUpdates belong to the goroutine that calls Apply.
	codec          request.EntryCodec
	pendingUpdates pendingUpdates

	// mutex guards the fields below. It is taken before any requestState.mutex.
	mutex sync.Mutex
	shardState
	peerClock peerClock
	// restoredClock is the last report of the previous run on this machine.
	restoredClock peerClock
	// catalogWatcher may be nil.
	catalogWatcher CatalogWatcher
	// unwrittenByteCount estimates the memory that the next checkpoint releases.
	unwrittenByteCount int64
	// applySignal, if not nil, is closed when appliedIndex advances.
	applySignal chan struct{}
}

// position names a log entry.
type position struct{ index, term uint64 }

// shardState is the part of a shard that a snapshot replaces.
type shardState struct {
	space        keyspace
	packs        *packSet
	appliedIndex uint64
	appliedTerm  uint64
	// written is the last entry of the last checkpoint, which is durable after the next flush.
	written position
	// clock is the time by which results and keys expire: the shard clock plus outageDuration, in microseconds.
	clock, outageDuration int64
	// clockTime is the local time at which the leader of clockTerm had clock, or a little later.
	clockTime time.Time
	clockTerm uint64
	// lastExpiryClock is at least the clock at which the last result expires.
	lastExpiryClock int64
	lastSerial      uint64
	lastExpiredID   []byte
	settings        *request.Settings
	// clientAddresses is replaced, and never changed.
	clientAddresses map[string]string
	catalog         catalogState
	keySeal         keySeal
	objects         objectTable
	// live holds the unfinished requests by serial.
	live map[uint64]*requestState
	// liveByteCount is the sum of their byteCount.
	liveByteCount int64
	// liveModelCounts has their number for each model that has any.
	liveModelCounts map[string]int
	// buffers holds the newest output of the live requests whose updates no subscriber awaits.
	buffers bufferTable
	// requests and keys hold the live requests and those finished since the last checkpoint.
	requests map[request.ID]*requestState
	keys     map[request.KeyDigest]*KeyRecord
	// writtenKeys holds the keys of the last checkpoint. Keys of requests that finished by evictedKeyIndex are only on disk.
	writtenKeys     map[request.KeyDigest]*KeyRecord
	evictedKeyIndex uint64
	// bodyChunks holds the result of listChunks for those requests, unless it is empty.
	bodyChunks map[request.ID][]byte
}

// loadShardState reads the last checkpoint of space and its live requests.
func loadShardState(reader pebble.Reader, space keyspace, packs *packSet) (shardState, error) {
	var checkpoint Checkpoint
	if _, err := readValue(reader, space.buildTableKey(checkpointTable), checkpoint.UnmarshalVT); err != nil {
		return shardState{}, err
	}
	loaded := shardState{
		space:           space,
		evictedKeyIndex: checkpoint.AppliedIndex,
		packs:           packs,
		bodyChunks:      map[request.ID][]byte{},
		appliedIndex:    checkpoint.AppliedIndex,
		appliedTerm:     checkpoint.AppliedTerm,
		written:         position{checkpoint.AppliedIndex, checkpoint.AppliedTerm},
		clock:           checkpoint.Clock,
		outageDuration:  checkpoint.OutageDuration,
		clockTime:       time.Now(),
		lastExpiryClock: packs.results.getLastHoldClock(),
		lastSerial:      checkpoint.LastSerial,
		lastExpiredID:   checkpoint.LastExpiredId,
		settings:        checkpoint.Settings,
		clientAddresses: checkpoint.ClientAddresses,
		live:            map[uint64]*requestState{},
		liveModelCounts: map[string]int{},
		requests:        map[request.ID]*requestState{},
		keys:            map[request.KeyDigest]*KeyRecord{},
	}
	if err := loaded.catalog.load(reader, space, checkpoint.CatalogVersion); err != nil {
		return shardState{}, err
	}
	var err error
	if loaded.keySeal, err = loadKeySeal(reader, space, checkpoint.KeySeal); err != nil {
		return shardState{}, err
	}
	if loaded.objects, err = loadObjectTable(reader, space); err != nil {
		return shardState{}, err
	}
	for _, id := range checkpoint.LiveIds {
		state, err := requestReader{reader, space, packs}.readState(request.ID(id))
		if errors.Is(err, packfile.ErrDamaged) {
			// The log is applied to the summary as of this checkpoint, which no peer has.
			return shardState{}, fmt.Errorf("%w: live request %s: %w", database.ErrCorrupt, request.ID(id), err)
		} else if err != nil {
			return shardState{}, err
		}
		if state == nil {
			return shardState{}, fmt.Errorf("%w: live request %s has no segment", database.ErrCorrupt, request.ID(id))
		}
		state.files.writeClock = loaded.clock
		loaded.addLive(state)
	}
	packs.markNeeded(maps.Values(loaded.live))
	loaded.buffers.reset(len(loaded.live))
	return loaded, nil
}

func (shard *shardState) addLive(state *requestState) {
	summary := state.view.Summary
	shard.live[summary.Serial] = state
	shard.liveByteCount += state.byteCount
	shard.liveModelCounts[summary.Spec.Model]++
	shard.requests[request.ID(summary.Id)] = state
	if len(summary.KeyDigest) > 0 {
		shard.keys[request.KeyDigest(summary.KeyDigest)] = &KeyRecord{Id: summary.Id, Fingerprint: summary.Spec.Fingerprint}
	}
	if chunks := listChunks(summary.Spec); len(chunks) > 0 {
		shard.bodyChunks[request.ID(summary.Id)] = chunks
	}
}

func (shard *shardState) removeLive(state *requestState) {
	delete(shard.live, state.view.Serial)
	shard.liveByteCount -= state.byteCount
	model := state.view.Spec.Model
	if shard.liveModelCounts[model]--; shard.liveModelCounts[model] == 0 {
		delete(shard.liveModelCounts, model)
	}
}

// visitLive calls visit for each live request with its mutex held.
func (shard *shardState) visitLive(visit func(*requestState)) {
	for _, state := range shard.live {
		state.mutex.Lock()
		visit(state)
		state.mutex.Unlock()
	}
}

// ListLive returns the unfinished requests in acceptance order. Their specs may lack the body and the presentation.
func (shard *Shard) ListLive() []request.View {
	shard.mutex.Lock()
	views := make([]request.View, 0, len(shard.live))
	shard.visitLive(func(state *requestState) {
		shard.flushBuffer(state)
		views = append(views, request.View{Summary: state.view.Summary, TokenCount: state.view.TokenCount})
	})
	shard.mutex.Unlock()
	slices.SortFunc(views, func(left, right request.View) int { return cmp.Compare(left.Serial, right.Serial) })
	return views
}

// CountLive returns the number of unfinished requests.
func (shard *Shard) CountLive() int {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return len(shard.live)
}

// FindKey returns the record of an idempotency key, or nil if the key is unknown or has expired.
// Expiry is compared with the applied clock, so the result does not depend on when this replica removes expired records.
func (shard *Shard) FindKey(digest request.KeyDigest) (*KeyRecord, error) {
	shard.mutex.Lock()
	record, space := shard.keys[digest], shard.space
	shard.mutex.Unlock()
	if record == nil { // A record leaves memory only after the database has it.
		var err error
		if record, err = shard.store.readKey(space, digest); err != nil {
			return nil, err
		}
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if space != shard.space {
		return nil, errStateReplaced
	}
	if record == nil || hasExpired(record.ExpiryClock, shard.clock) {
		return nil, nil
	}
	return record, nil
}

// readKey returns nil if the database has no record of digest.
func (store *Store) readKey(space keyspace, digest request.KeyDigest) (record *KeyRecord, err error) {
	err = store.guardRead(func() error {
		_, err := readValue(store.database, space.buildKeyRecordKey(digest), func(value []byte) error {
			record = &KeyRecord{}
			return record.UnmarshalVT(value)
		})
		return err
	})
	return record, err
}

// GetSettings returns the last applied settings, or nil if there are none.
func (shard *Shard) GetSettings() *request.Settings {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.settings
}

// GetAppliedIndex returns the index of the last applied log entry.
func (shard *Shard) GetAppliedIndex() uint64 {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.appliedIndex
}

// GetDurableIndex returns the index through which the state survives a power loss.
func (shard *Shard) GetDurableIndex() uint64 { return shard.durable.Load().index }

// GetDurablePosition returns GetDurableIndex and the term of that entry. The term is 0 if it is unknown,
// because an older release wrote the checkpoint or sent the snapshot.
func (shard *Shard) GetDurablePosition() (index, term uint64) {
	durable := shard.durable.Load()
	return durable.index, durable.term
}

func (shard *Shard) advanceDurablePosition(next position) {
	current := shard.durable.Load()
	for (current == nil || current.index < next.index) && !shard.durable.CompareAndSwap(current, &next) {
		current = shard.durable.Load()
	}
}

// publishLoadedState follows the assignment of a durable shardState.
func (shard *Shard) publishLoadedState() {
	shard.advanceDurablePosition(shard.written)
	shard.visitLive(shard.store.load.update)
	shard.publishedKeyLayout.Store(new(shard.keySeal.layout))
	shard.publishedLiveBytes.Store(shard.liveByteCount)
}

// GetLiveBytes returns the total size of the bodies, presentations and outputs of the unfinished requests.
// It includes what is evicted or in the body store, because the shard's leader holds all of it. It takes no lock.
func (shard *Shard) GetLiveBytes() int64 { return shard.publishedLiveBytes.Load() }

// WaitUntilApplied blocks until the entry at index has been applied or ctx ends.
func (shard *Shard) WaitUntilApplied(ctx context.Context, index uint64) error {
	for {
		shard.mutex.Lock()
		if shard.appliedIndex >= index {
			shard.mutex.Unlock()
			return nil
		}
		if shard.applySignal == nil {
			shard.applySignal = make(chan struct{})
		}
		signal := shard.applySignal
		shard.mutex.Unlock()
		select {
		case <-signal:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// signalApplied wakes the callers of WaitUntilApplied. The caller holds mutex.
func (shard *Shard) signalApplied() {
	if shard.applySignal != nil {
		close(shard.applySignal)
		shard.applySignal = nil
	}
}
