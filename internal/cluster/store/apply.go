package store

import (
	"fmt"
	"math/bits"

	"lengthwise/internal/request"
)

// firstProgressTokenCount is the smallest length at which Options.OnProgress reports a running request.
const firstProgressTokenCount = 256

// Apply applies the committed log entry at index. Empty data only advances the index.
// It writes nothing to disk, and waits for a checkpoint only if the backlog is at its limit.
func (shard *Shard) Apply(index, term uint64, data []byte) error {
	shard.store.backlog.waitUntilBelowLimit(shard.store.Failed())
	entry, err := shard.codec.Decode(data)
	if err == nil {
		err = shard.applyEntry(position{index, term}, entry)
	}
	if err != nil {
		return fmt.Errorf("apply entry %d of shard %d: %w", index, shard.index, err)
	}
	if entry.Sequence != 0 {
		shard.store.options.OnApply(shard.index, term, entry.Sequence)
	}
	shard.pendingUpdates.deliver()
	return nil
}

func (shard *Shard) applyEntry(applied position, entry *request.Entry) error {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.advanceClock(applied.term, entry.Clock)
	var byteCount int64
	for _, record := range entry.Records {
		byteCount += estimateRetainedBytes(record)
		if err := shard.applyRecord(entry, record); err != nil {
			// The entry is half applied, so the store must write no further checkpoint.
			shard.store.fail(err)
			return err
		}
	}
	shard.unwrittenByteCount += byteCount
	shard.store.backlog.add(byteCount)
	shard.appliedIndex, shard.appliedTerm = applied.index, applied.term
	shard.publishedLiveBytes.Store(shard.liveByteCount)
	shard.signalApplied()
	return nil
}

func (shard *Shard) applyRecord(entry *request.Entry, record *request.Record) error {
	switch operation := record.ConvertFormat4().Operation.(type) {
	case *request.Record_Accept:
		return shard.applyAccept(entry, operation.Accept)
	case *request.Record_Start:
		shard.updateLive(operation.Start.Serial, func(state *requestState) bool { return state.view.ApplyStart(entry, operation.Start) })
	case *request.Record_Outputs:
		shard.applyOutputs(entry, operation.Outputs)
	case *request.Record_Stage:
		shard.updateLive(operation.Stage.Serial, func(state *requestState) bool {
			defer shard.reportProgress(state, state.view.TokenCount)
			return state.view.ApplyStage(operation.Stage)
		})
	case *request.Record_Stop:
		shard.updateLive(operation.Stop.Serial, func(state *requestState) bool { return state.view.ApplyStop(entry, operation.Stop) })
	case *request.Record_Claim:
		shard.updateLive(operation.Claim.Serial, func(state *requestState) bool {
			return state.view.ApplyClaim(operation.Claim)
		})
	case *request.Record_Poll:
		shard.updateLive(operation.Poll.Serial, func(state *requestState) bool { return state.view.ApplyPoll(entry) })
	case *request.Record_Cancellation:
		shard.updateLive(shard.findSerial(operation.Cancellation.Id), func(state *requestState) bool {
			return state.view.ApplyCancellation(operation.Cancellation)
		})
	case *request.Record_Unread:
		shard.updateLive(shard.findSerial(operation.Unread.Id), func(state *requestState) bool {
			return state.view.ApplyUnread(operation.Unread)
		})
	case *request.Record_Restart:
		shard.updateLive(operation.Restart.Serial, func(state *requestState) bool {
			state.visibleCopy = nil
			return state.view.ApplyRestart(operation.Restart)
		})
	case *request.Record_Finish:
		shard.updateLive(operation.Finish.Serial, func(state *requestState) bool { return shard.applyFinish(entry, operation.Finish, state) })
	case *request.Record_Delete:
		shard.applyDelete(operation.Delete)
	case *request.Record_Outage:
		shard.applyOutage(operation.Outage)
	case *request.Record_ClientAddress:
		shard.applyClientAddress(operation.ClientAddress)
	case *request.Record_Settings:
		if operation.Settings.Version == shard.settings.GetVersion()+1 {
			shard.settings = operation.Settings
		}
	case *request.Record_CatalogChange:
		return shard.applyCatalogChange(operation.CatalogChange)
	case *request.Record_ClaimKey:
		return shard.applyClaimKey(operation.ClaimKey)
	case *request.Record_WriteObjects:
		shard.applyObjectTransaction(operation.WriteObjects)
	case *request.Record_SealKeys:
		shard.mergeKeyLayout(operation.SealKeys.Layout)
	default:
		return fmt.Errorf("record of unknown type in proposal %d: this release is older than the leader's", entry.Sequence)
	}
	return nil
}

// findSerial returns 0, which no request has, unless the request is in memory.
func (shard *Shard) findSerial(id []byte) uint64 {
	if state := shard.requests[request.ID(id)]; state != nil {
		return state.view.Serial
	}
	return 0
}

// updateLive runs transition on the live request with the given serial, if there is one, and publishes a change.
func (shard *Shard) updateLive(serial uint64, transition func(*requestState) bool) {
	state := shard.live[serial]
	if state == nil {
		return
	}
	state.mutex.Lock()
	shard.flushBuffer(state)
	if previous := state.view.Summary; transition(state) {
		if state.isDirty = true; state.view.Summary != previous {
			shard.store.load.update(state)
		}
		for _, subscriber := range state.subscribers {
			if subscriber.inlineReader == nil {
				subscriber.signalUpdate()
			} else if !subscriber.isUpdatePending.Swap(true) {
				shard.pendingUpdates.add(subscriber, state.view.Summary != previous)
			}
		}
	}
	state.mutex.Unlock()
}

func (shard *Shard) applyAccept(entry *request.Entry, record *request.Accept) error {
	if state := shard.requests[request.ID(record.Id)]; state != nil && state.expiryClock == 0 {
		return nil
	}
	if len(record.KeyDigest) > 0 {
		if isAdmitted, err := shard.admitKey(record.KeyDigest, record.Route, record.KeyLookupIndex); !isAdmitted {
			return err
		}
	}
	if shard.keySeal.layout.IsLeaving(request.ID(record.Id).Partition()) {
		return nil
	}
	shard.lastSerial++
	state := &requestState{
		view: request.NewView(entry, record, shard.lastSerial), isDirty: true, byteCount: measureSpec(record.Spec),
	}
	if record.Spec.KeepsBody {
		state.keptBody = record.Spec.Body
	}
	shard.addLive(state)
	shard.store.load.update(state)
	shard.store.options.OnProgress(Progress{Summary: state.view.Summary})
	return nil
}

// applyOutputs works on groups of fragments, so that the cache misses of a group's buffers overlap.
func (shard *Shard) applyOutputs(entry *request.Entry, outputs *request.Outputs) {
	var group [prefetchCount]request.Fragment
	for offset := 0; offset < len(outputs.Fragments); {
		count := 0
		for ; count < len(group) && offset < len(outputs.Fragments); count++ {
			offset = outputs.DecodeFragment(offset, &group[count])
		}
		shard.buffers.prefetch(group[:count])
		for index := range count {
			if !shard.buffers.tryAppend(&group[index], entry.WallTime) {
				shard.applyUnbuffered(entry, group[index])
			}
		}
	}
}

// applyUnbuffered applies fragment, and buffers the attempt's following ones unless they are large or awaited.
func (shard *Shard) applyUnbuffered(entry *request.Entry, fragment request.Fragment) {
	if shard.buffers.isFull() {
		shard.flushAllBuffers()
	}
	shard.updateLive(fragment.Serial, func(state *requestState) bool {
		isApplied := shard.applyFragment(entry, fragment, state)
		if isApplied && len(state.subscribers) == 0 && len(fragment.Events) <= maxBufferedBytes {
			shard.buffers.open(fragment.Serial, fragment.Attempt, entry.WallTime)
			state.mayBeBuffered = true
		}
		return isApplied
	})
}

// flushBuffer brings state up to date. The caller holds the mutexes of the shard and of state.
func (shard *Shard) flushBuffer(state *requestState) {
	if !state.mayBeBuffered || state.isReplaced {
		return
	}
	state.mayBeBuffered = false
	// A buffer never holds a request's first output or one after a silence, the only ones that need the entry.
	if fragment, outputTime, isOpen := shard.buffers.close(state.view.Serial); isOpen && shard.applyFragment(nil, fragment, state) {
		state.view.OutputTime, state.isDirty = outputTime, true
	}
}

// flushAllBuffers brings every request up to date. The caller holds mutex.
func (shard *Shard) flushAllBuffers() {
	for serial := range shard.buffers.listFilled {
		state := shard.live[serial]
		state.mutex.Lock()
		shard.flushBuffer(state)
		state.mutex.Unlock()
	}
	shard.buffers.reset(len(shard.live))
}

func (shard *Shard) applyFragment(entry *request.Entry, fragment request.Fragment, state *requestState) bool {
	previousTokenCount := state.view.TokenCount
	if !state.view.ApplyFragment(entry, fragment) {
		return false
	}
	state.byteCount += int64(len(fragment.Events))
	shard.liveByteCount += int64(len(fragment.Events))
	shard.reportProgress(state, previousTokenCount)
	return true
}

func (shard *Shard) reportProgress(state *requestState, previousTokenCount int) {
	if from, to := roundToProgressStep(previousTokenCount), roundToProgressStep(state.view.TokenCount); to != from {
		shard.store.options.OnProgress(Progress{Summary: state.view.Summary, FromTokenCount: from, TokenCount: to})
	}
}

func (shard *Shard) applyFinish(entry *request.Entry, record *request.Finish, state *requestState) bool {
	view, from := &state.view, roundToProgressStep(state.view.TokenCount)
	if !view.ApplyFinish(entry, record) {
		return false
	}
	state.expiryClock = shard.computeExpiry(record.ResultRetention)
	shard.lastExpiryClock = max(shard.lastExpiryClock, state.expiryClock)
	shard.removeLive(state)
	if chunks := listChunks(view.Spec); len(chunks) > 0 {
		shard.bodyChunks[request.ID(view.Id)] = chunks
	} else {
		delete(shard.bodyChunks, request.ID(view.Id))
	}
	if len(view.KeyDigest) > 0 {
		key := &KeyRecord{Id: view.Id, Fingerprint: view.Spec.Fingerprint, ExpiryClock: shard.computeExpiry(record.KeyRetention)}
		shard.keys[request.KeyDigest(view.KeyDigest)] = key
		shard.keySeal.recordExpiry(key.ExpiryClock, view.Serial <= shard.keySeal.lastOldSerial)
	}
	shard.store.options.OnProgress(Progress{
		Summary: view.Summary, FromTokenCount: from, TokenCount: view.TokenCount,
		FinishedCount: shard.lastSerial - uint64(len(shard.live)),
	})
	return true
}

func (shard *Shard) applyDelete(record *request.Delete) {
	id := request.ID(record.Id)
	if state := shard.requests[id]; state != nil && state.expiryClock == 0 {
		return
	}
	delete(shard.bodyChunks, id)
	shard.requests[id] = &requestState{
		view:        request.View{Summary: &request.Summary{Id: record.Id, Spec: &request.Spec{Caller: record.Caller}}},
		expiryClock: shard.computeExpiry(record.Retention),
		isDeleted:   true,
		isDirty:     true,
	}
}

// computeExpiry returns the clock after retention microseconds. It is never 0, which denotes a live request.
func (shard *Shard) computeExpiry(retention int64) int64 { return shard.clock + max(retention, 1) }

// roundToProgressStep rounds tokenCount down to a power of two, or to 0 below firstProgressTokenCount.
func roundToProgressStep(tokenCount int) int {
	if tokenCount < firstProgressTokenCount {
		return 0
	}
	return 1 << (bits.Len(uint(tokenCount)) - 1)
}
