package store

import (
	"time"

	"lengthwise/internal/request"
)

const (
	// relocationAge is the shard time after which a live request no longer keeps old pack files on disk.
	// A request has no deadline while its pool has no server, and each file also holds other requests' expired data.
	relocationAge = 10 * time.Minute
	// maxRelocationCount bounds the requests that one checkpoint relocates.
	maxRelocationCount = 64
)

// rewrite moves a stored request's records to the current files, to repair it or to free the old files.
type rewrite struct {
	id request.ID
	// state is nil for a finished request.
	state *requestState
	// peerCopy is nil for a relocation, and if no peer has the request.
	peerCopy *Segment
	// summary is set for the repair of a live request. It has no spec if memory holds only a part of that.
	summary *request.Summary
}

// selectRewrites precedes the capture of the requests. The caller holds writePermit and mutex.
func (shard *Shard) selectRewrites(copies map[request.ID]*Segment) (rewrites []rewrite) {
	for id, peerCopy := range copies {
		var summary *request.Summary
		state := shard.requests[id]
		if state != nil {
			if state.expiryClock != 0 {
				continue // This checkpoint ends or deletes it, and the next repair sees the outcome.
			}
			// The new segment supersedes the last summary, which no peer can supply.
			state.mutex.Lock()
			state.isDirty = true
			if summary = state.view.Summary; state.isPresentationEvicted {
				summary = summary.WithSpec(nil)
			}
			state.mutex.Unlock()
		}
		rewrites = append(rewrites, rewrite{id, state, peerCopy, summary})
	}
	for _, state := range shard.live {
		if len(rewrites) >= len(copies)+maxRelocationCount {
			break
		}
		files := &state.files
		if len(files.resultFiles) == 0 || shard.clock-files.writeClock < relocationAge.Microseconds() {
			continue
		}
		_, isHeld := shard.packs.results.state.Holds[files.resultFiles[0]]
		state.mutex.Lock()
		id := request.ID(state.view.Id)
		if _, isRepaired := copies[id]; !isRepaired && (!isHeld || files.promptFile != 0) {
			rewrites = append(rewrites, rewrite{id: id, state: state})
		}
		state.mutex.Unlock()
	}
	return rewrites
}

// rewriteRequests replaces a request's records only if it has the data of all of them.
func (shard *Shard) rewriteRequests(writer *writeBatch, captured *capture) {
	for _, task := range captured.rewrites {
		inlined, err := captured.readInlineRequest(task.id)
		if err != nil || len(inlined.stored) == 0 {
			continue // The old records stay, and a later checkpoint tries again.
		}
		if hasExpired(inlined.getLastStored().ExpiryClock, captured.checkpoint.Clock) {
			continue // This batch may remove its segments.
		}
		if task.state != nil {
			task.state.files.writeClock = captured.checkpoint.Clock
		}
		if inlined.damage != nil && (task.peerCopy == nil || !inlined.fillFromCopy(task.peerCopy, task.state != nil)) {
			shard.store.damage.report(shard.index, task.id, inlined.damage)
			captured.replaceLostSummaries(writer, task, inlined)
			continue
		}
		captured.replaceSegments(writer, task, inlined)
		if inlined.damage != nil {
			shard.store.damage.repairedCount.Add(1)
		}
	}
}

// replaceLostSummaries writes them from memory, because neither a start nor the recipient of a snapshot can load a live
// request without them. The other records stay where they are, intact or not.
func (captured *capture) replaceLostSummaries(writer *writeBatch, task rewrite, inlined inlineRequest) {
	for index, segment := range inlined.stored {
		if task.summary == nil || segment.Summary != nil || index == 0 && task.summary.Spec == nil {
			continue
		}
		var spec *request.Spec
		if index == 0 {
			spec = task.summary.Spec.WithBody(nil)
		}
		captured.packs.results.addErasures(segment.SummaryLocation)
		writer.recordError(captured.packs.addSummary(segment, task.summary, spec, task.summary.Spec.GetKeepsBody()))
		writer.setMessage(captured.space.buildSegmentKey(task.id, uint32(index)), segment)
		task.state.files.addSegment(segment)
	}
}

func (captured *capture) replaceSegments(writer *writeBatch, task rewrite, inlined inlineRequest) {
	var files requestFiles
	isResponse := inlined.segments[0].mayBeResponse()
	for index, segment := range inlined.segments {
		writer.recordError(captured.packs.moveContent(segment, isResponse))
		writer.setMessage(captured.space.buildSegmentKey(task.id, uint32(index)), segment)
		files.addSegment(segment)
	}
	captured.packs.addErasures(inlined.stored)
	if results := &captured.packs.results; task.state == nil {
		// The segments are removed with their ExpiryList, whose clock is that of one of the holds.
		results.addHolds(files.resultFiles, max(results.getLastHoldClock(), inlined.getLastStored().ExpiryClock))
	} else {
		task.state.files.resultFiles, task.state.files.promptFile = files.resultFiles, files.promptFile
	}
}
