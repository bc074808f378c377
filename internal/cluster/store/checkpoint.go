package store

import (
	"bytes"
	"fmt"
	"slices"

	"lengthwise/internal/request"
)

// capture is an immutable copy of what changed in a shard since its last checkpoint.
type capture struct {
	requestReader
	checkpoint       *Checkpoint
	backlogByteCount int64
	// live includes the requests that did not change.
	live    []*requestState
	changes []requestChange
	// rewrites names the stored requests whose records move to the current files.
	rewrites []rewrite
	// segment is scratch space.
	segment Segment
	// keys holds the key records of finished requests, and the claims.
	keys map[request.KeyDigest]*KeyRecord
	// catalogRows holds the changed rows of the catalog.
	catalogRows map[string][]byte
	// objects holds the changed objects, and nil for a removed one.
	objects map[request.ID]*request.Object
}

// requestChange is the next segment of one request.
type requestChange struct {
	id           request.ID
	state        *requestState
	view         request.View // Output holds only the bytes that are not stored yet.
	keptBody     []byte
	segmentIndex uint32
	expiryClock  int64
	isDeleted    bool
}

// writeCheckpoint writes the shard's changes in one batch, then releases their
// memory. It returns the position that the next flush makes durable.
// copies holds a peer's copy of each damaged request to repair, or nil if no peer has one. The caller holds writePermit.
func (shard *Shard) writeCheckpoint(writer *writeBatch, copies map[request.ID]*Segment) (position, error) {
	captured, applied, err := shard.captureChanges(copies)
	if captured == nil {
		return applied, err
	}
	// Removals come first, so that a key that expired and was used again keeps its new record.
	writer.recordError(captured.removeExpired(writer))
	shard.rewriteRequests(writer, captured)
	captured.writeRequests(writer)
	captured.writeKeys(writer)
	captured.writeCatalogRows(writer)
	captured.writeObjects(writer)
	writer.setMessage(captured.space.buildTableKey(checkpointTable), captured.checkpoint)
	captured.packs.commit(writer, captured.space, slices.Values(captured.live))
	shard.writtenBatchCount.Add(1)

	// A removed result must answer "expired" from the moment that the batch is visible.
	shard.mutex.Lock()
	shard.lastExpiredID = captured.checkpoint.LastExpiredId
	shard.mutex.Unlock()
	if err := writer.commit(); err != nil {
		// The captured changes are no longer marked dirty, so no later checkpoint would be complete.
		err = fmt.Errorf("write checkpoint %d of shard %d: %w", applied.index, shard.index, err)
		shard.store.fail(err)
		return position{}, err
	}
	shard.releaseCaptured(captured)
	return applied, nil
}

// captureChanges returns a nil capture if no entry was applied since the last checkpoint and copies is empty.
func (shard *Shard) captureChanges(copies map[request.ID]*Segment) (*capture, position, error) {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if err := shard.store.Err(); err != nil || shard.appliedIndex == shard.written.index && len(copies) == 0 {
		return nil, shard.written, err
	}
	shard.flushAllBuffers()
	captured := &capture{
		requestReader:    requestReader{shard.store.database, shard.space, shard.packs},
		backlogByteCount: shard.unwrittenByteCount,
		live:             make([]*requestState, 0, len(shard.live)),
		checkpoint: &Checkpoint{
			AppliedIndex:    shard.appliedIndex,
			AppliedTerm:     shard.appliedTerm,
			Clock:           shard.clock,
			OutageDuration:  shard.outageDuration,
			LastSerial:      shard.lastSerial,
			LastExpiredId:   shard.lastExpiredID,
			Settings:        shard.settings,
			ClientAddresses: shard.clientAddresses,
			KeySeal:         shard.keySeal.encode(),
			LiveIds:         make([][]byte, 0, len(shard.live)),
		},
		changes: make([]requestChange, 0, len(shard.requests)),
		keys:    map[request.KeyDigest]*KeyRecord{},
	}
	shard.unwrittenByteCount = 0
	captured.checkpoint.CatalogVersion, captured.catalogRows = shard.catalog.takeUnwrittenRows()
	captured.objects = shard.objects.takeUnwritten()
	captured.rewrites = shard.selectRewrites(copies)
	for id, state := range shard.requests {
		captured.addRequest(id, state)
	}
	for digest, record := range shard.keys {
		if record.ExpiryClock != 0 {
			captured.keys[digest] = record
		}
	}
	return captured, position{shard.appliedIndex, shard.appliedTerm}, nil
}

func (captured *capture) addRequest(id request.ID, state *requestState) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.expiryClock == 0 {
		captured.checkpoint.LiveIds = append(captured.checkpoint.LiveIds, state.view.Id)
		captured.live = append(captured.live, state)
	}
	if !state.isDirty {
		if state.evictedSegmentCount < state.segmentCount { // Its last subscriber has left.
			state.evict()
		}
		return
	}
	state.isDirty = false
	view := state.view
	view.Output = state.getUnstoredOutput()
	captured.changes = append(captured.changes, requestChange{
		id: id, state: state, view: view, keptBody: state.keptBody, segmentIndex: state.segmentCount,
		expiryClock: state.expiryClock, isDeleted: state.isDeleted,
	})
}

func (captured *capture) writeRequests(writer *writeBatch) {
	// The memtable inserts sorted keys faster.
	slices.SortFunc(captured.changes, func(left, right requestChange) int { return bytes.Compare(left.id[:], right.id[:]) })
	var results, transientResults, responses, tombstones expiryGroup
	for index := range captured.changes {
		change := &captured.changes[index]
		captured.writeChange(writer, change)
		switch {
		case change.expiryClock == 0:
		case change.isDeleted:
			captured.addResult(writer, &tombstones, change)
		case change.view.Spec.KeepsBody:
			captured.addResult(writer, &responses, change)
		case change.view.Spec.Transient:
			captured.addResult(writer, &transientResults, change)
		default:
			captured.addResult(writer, &results, change)
		}
	}
	captured.writeExpiryGroup(writer, requestTable, &results)
	captured.writeExpiryGroup(writer, transientList, &transientResults)
	captured.writeExpiryGroup(writer, responseList, &responses)
	captured.writeExpiryGroup(writer, tombstoneList, &tombstones)
}

func (captured *capture) writeChange(writer *writeBatch, change *requestChange) {
	id, files := change.id, &change.state.files
	isFirst, isLive := change.segmentIndex == 0, change.expiryClock == 0
	switch {
	case change.isDeleted:
		writer.recordError(captured.scheduleErasure(id))
		writer.deleteRange(captured.space.buildRequestBounds(id))
		writer.deleteKey(captured.space.buildKeptBodyKey(id))
	case !isLive && files.hasBodyKey:
		writer.deleteKey(captured.space.buildSegmentKey(id, bodySegment))
	}
	var spec *request.Spec
	switch {
	case !isFirst:
	case isLive || len(change.keptBody) == 0:
		spec = change.view.Spec
	default:
		spec = change.view.Spec.WithBody(change.keptBody)
	}
	segment := &captured.segment
	*segment = Segment{
		TokenCount: uint32(change.view.TokenCount), ExpiryClock: change.expiryClock, Deleted: change.isDeleted,
		OutputTime: change.view.OutputTime,
	}
	if isResponse := change.view.Spec.KeepsBody; change.isDeleted {
		segment.Summary = change.view.Summary // A tombstone outlasts every result, and so must hold no file.
	} else {
		writer.recordError(captured.packs.addSummary(segment, change.view.Summary, spec, isResponse))
		captured.packs.addOutput(segment, change.view.Output, isResponse)
	}
	if isFirst {
		files.writeClock = captured.checkpoint.Clock
	}
	files.addSegment(segment)
	writer.setMessage(captured.space.buildSegmentKey(id, change.segmentIndex), segment)
}

// expiryGroup is an ExpiryList that is being built.
type expiryGroup struct {
	list        ExpiryList
	expiryClock int64
	// files lists the result files that its requests need.
	files []uint32
}

func (captured *capture) addResult(writer *writeBatch, group *expiryGroup, change *requestChange) {
	group.list.Ids = append(group.list.Ids, change.view.Id)
	group.list.SegmentCounts = append(group.list.SegmentCounts, change.segmentIndex+1)
	group.expiryClock = max(group.expiryClock, change.expiryClock)
	for _, file := range change.state.files.resultFiles {
		if !slices.Contains(group.files, file) {
			group.files = append(group.files, file)
		}
	}
	if chunks := listChunks(change.view.Spec); len(chunks) > 0 {
		writer.setBytes(captured.space.buildKeptBodyKey(change.id), chunks)
		group.list.KeptBodyIds = append(group.list.KeptBodyIds, change.view.Id)
	}
}

func (captured *capture) writeKeys(writer *writeBatch) {
	var group expiryGroup
	for digest, record := range captured.keys {
		writer.setMessage(captured.space.buildKeyRecordKey(digest), record)
		group.list.KeyDigests = append(group.list.KeyDigests, digest[:])
		group.expiryClock = max(group.expiryClock, record.ExpiryClock)
	}
	captured.writeExpiryGroup(writer, keyTable, &group)
}

func (captured *capture) writeExpiryGroup(writer *writeBatch, table byte, group *expiryGroup) {
	if group.expiryClock != 0 {
		writer.setMessage(captured.space.buildExpiryKey(group.expiryClock, captured.checkpoint.AppliedIndex, table), &group.list)
		captured.packs.results.addHolds(group.files, group.expiryClock)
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
		state.segmentCount, state.keptBody = state.segmentCount+1, nil
		state.storedByteCount += len(change.view.Output)
		state.evict()
		state.mutex.Unlock()
	}
	// The release resumes Apply, so it must follow the removal of the results from memory.
	defer shard.store.backlog.release(captured.backlogByteCount)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.writtenKeys, shard.evictedKeyIndex = captured.keys, shard.written.index
	shard.written = position{captured.checkpoint.AppliedIndex, captured.checkpoint.AppliedTerm}
	for _, change := range captured.changes {
		if change.expiryClock != 0 && shard.requests[change.id] == change.state {
			delete(shard.requests, change.id)
			delete(shard.bodyChunks, change.id)
		}
	}
	for digest, record := range captured.keys {
		if shard.keys[digest] == record {
			delete(shard.keys, digest)
		}
	}
}
