package store

import (
	"bytes"
	"fmt"
	"slices"

	"lengthwise/internal/request"
)

// capture is an immutable copy of what changed in a shard since its last checkpoint.
type capture struct {
	space      keyspace
	checkpoint *Checkpoint
	changes    []requestChange
	// keys holds the key records of finished requests.
	keys map[request.KeyDigest]*KeyRecord
}

// requestChange is the next segment of one request.
type requestChange struct {
	state        *requestState
	view         request.View // Output holds only the bytes that are not stored yet.
	segmentIndex uint32
	expiryClock  int64
	isDeleted    bool
}

// writeCheckpoint writes the shard's changes in one batch, then releases their
// memory. It returns the applied index that the next flush makes durable.
// The caller holds writePermit.
func (shard *Shard) writeCheckpoint(writer *writeBatch) (uint64, error) {
	captured, index, err := shard.captureChanges()
	if captured == nil {
		return index, err
	}
	// Removals come first, so that a key that expired and was used again keeps its new record.
	writer.recordError(removeExpired(shard.store.database, writer, captured.space, captured.checkpoint))
	captured.writeRequests(writer)
	captured.writeKeys(writer)
	writer.setMessage(captured.space.buildCheckpointKey(), captured.checkpoint)

	// A removed result must answer "expired" from the moment that the batch is visible.
	shard.mutex.Lock()
	shard.lastExpiredID = captured.checkpoint.LastExpiredId
	shard.mutex.Unlock()
	if err := writer.commit(); err != nil {
		// The captured changes are no longer marked dirty, so no later checkpoint would be complete.
		err = fmt.Errorf("write checkpoint %d of shard %d: %w", index, shard.index, err)
		shard.store.fail(err)
		return 0, err
	}
	shard.releaseCaptured(captured)
	return index, nil
}

// captureChanges returns a nil capture if no entry was applied since the last checkpoint.
func (shard *Shard) captureChanges() (*capture, uint64, error) {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if err := shard.store.Err(); err != nil || shard.appliedIndex == shard.writtenIndex {
		return nil, shard.writtenIndex, err
	}
	shard.flushAllBuffers()
	captured := &capture{
		space: shard.space,
		checkpoint: &Checkpoint{
			AppliedIndex:  shard.appliedIndex,
			Clock:         shard.clock,
			LastSerial:    shard.lastSerial,
			LastExpiredId: shard.lastExpiredID,
			Settings:      shard.settings,
			LiveIds:       make([][]byte, 0, len(shard.live)),
		},
		changes: make([]requestChange, 0, len(shard.requests)),
		keys:    map[request.KeyDigest]*KeyRecord{},
	}
	for _, state := range shard.requests {
		captured.addRequest(state)
	}
	for digest, record := range shard.keys {
		if record.ExpiryClock != 0 {
			captured.keys[digest] = record
		}
	}
	return captured, shard.appliedIndex, nil
}

func (captured *capture) addRequest(state *requestState) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.expiryClock == 0 {
		captured.checkpoint.LiveIds = append(captured.checkpoint.LiveIds, state.view.Id)
	}
	if !state.isDirty {
		return
	}
	state.isDirty = false
	view := state.view
	view.Output = state.getUnstoredOutput()
	captured.changes = append(captured.changes, requestChange{
		state: state, view: view, segmentIndex: state.segmentCount, expiryClock: state.expiryClock, isDeleted: state.isDeleted,
	})
}

func (captured *capture) writeRequests(writer *writeBatch) {
	// The memtable inserts sorted keys faster.
	slices.SortFunc(captured.changes, func(left, right requestChange) int { return bytes.Compare(left.view.Id, right.view.Id) })
	var (
		list        ExpiryList
		expiryClock int64
	)
	for _, change := range captured.changes {
		change.write(writer, captured.space)
		if change.expiryClock != 0 {
			list.Ids = append(list.Ids, change.view.Id)
			list.SegmentCounts = append(list.SegmentCounts, change.segmentIndex+1)
			expiryClock = max(expiryClock, change.expiryClock)
		}
	}
	captured.writeExpiryList(writer, requestTable, expiryClock, &list)
}

func (change *requestChange) write(writer *writeBatch, space keyspace) {
	id := request.ID(change.view.Id)
	isFirst, isLive := change.segmentIndex == 0, change.expiryClock == 0
	switch {
	case change.isDeleted:
		writer.deleteRange(space.buildRequestBounds(id))
	case isFirst && isLive:
		writer.setBytes(space.buildSegmentKey(id, bodySegment), change.view.Spec.Body)
	case !isFirst && !isLive:
		writer.deleteKey(space.buildSegmentKey(id, bodySegment))
	}
	var spec *request.Spec
	if isFirst {
		spec = change.view.Spec.WithBody(nil)
	}
	writer.setMessage(space.buildSegmentKey(id, change.segmentIndex), &Segment{
		Summary:     change.view.WithSpec(spec),
		Output:      change.view.Output,
		TokenCount:  uint32(change.view.TokenCount),
		ExpiryClock: change.expiryClock,
		Deleted:     change.isDeleted,
	})
}

func (captured *capture) writeKeys(writer *writeBatch) {
	var (
		list        ExpiryList
		expiryClock int64
	)
	for digest, record := range captured.keys {
		writer.setMessage(captured.space.buildKeyRecordKey(digest), record)
		list.KeyDigests = append(list.KeyDigests, digest[:])
		expiryClock = max(expiryClock, record.ExpiryClock)
	}
	captured.writeExpiryList(writer, keyTable, expiryClock, &list)
}

func (captured *capture) writeExpiryList(writer *writeBatch, table byte, expiryClock int64, list *ExpiryList) {
	if expiryClock != 0 {
		writer.setMessage(captured.space.buildExpiryKey(expiryClock, captured.checkpoint.AppliedIndex, table), list)
	}
}

// releaseCaptured drops from memory what the database now holds.
func (shard *Shard) releaseCaptured(captured *capture) {
	for _, change := range captured.changes {
		if change.expiryClock != 0 {
			continue
		}
		state := change.state
		state.mutex.Lock()
		state.segmentCount++
		state.storedByteCount += len(change.view.Output)
		state.evict()
		state.mutex.Unlock()
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.writtenIndex = captured.checkpoint.AppliedIndex
	for _, change := range captured.changes {
		if id := request.ID(change.view.Id); change.expiryClock != 0 && shard.requests[id] == change.state {
			delete(shard.requests, id)
		}
	}
	for digest, record := range captured.keys {
		if shard.keys[digest] == record {
			delete(shard.keys, digest)
		}
	}
}
