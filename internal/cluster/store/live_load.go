package store

import (
	"sync"

	"lengthwise/internal/request"
)

// LoadGroup is what the unfinished requests of one LoadCount have in common.
type LoadGroup struct {
	Model string
	// Server is that of the open attempt, or empty.
	Server string
	// ProfileID is that of the open attempt, or else the one to which the request is bound, or 0.
	ProfileID     uint64
	IsLowPriority bool
}

// LoadCount counts unfinished requests, and the slots that they use or need.
type LoadCount struct{ RequestCount, SlotCount int }

// liveLoad counts the unfinished requests of all shards as they change. Reading each of them several times a second
// took 6% of a busy replica's CPU. Its mutex follows those of a shard and a request.
type liveLoad struct {
	mutex  sync.Mutex
	groups map[LoadGroup]*loadEntry
}

type loadEntry struct {
	LoadGroup
	LoadCount
}

// update moves state to the group of its summary, or out of all once it has ended or was replaced.
// The caller holds the mutex of the shard.
func (load *liveLoad) update(state *requestState) {
	summary, previous := state.view.Summary, state.loadEntry
	isLive := !summary.IsFinished() && !state.isReplaced
	group := LoadGroup{Model: summary.Spec.Model, ProfileID: summary.ProfileId, IsLowPriority: summary.Spec.LowPriority}
	if attempt := summary.GetLastAttempt(); attempt != nil && summary.Status == request.Status_RUNNING {
		group.Server, group.ProfileID = attempt.Server, attempt.ProfileId
	}
	if isLive && previous != nil && previous.LoadGroup == group {
		return
	}
	slotCount := max(1, int(summary.Spec.ChoiceCount))
	load.mutex.Lock()
	defer load.mutex.Unlock()
	if state.loadEntry = nil; previous != nil {
		if previous.RequestCount, previous.SlotCount = previous.RequestCount-1, previous.SlotCount-slotCount; previous.RequestCount == 0 {
			delete(load.groups, previous.LoadGroup)
		}
	}
	if !isLive {
		return
	}
	if state.loadEntry = load.groups[group]; state.loadEntry == nil {
		if load.groups == nil {
			load.groups = map[LoadGroup]*loadEntry{}
		}
		state.loadEntry = &loadEntry{LoadGroup: group}
		load.groups[group] = state.loadEntry
	}
	state.loadEntry.RequestCount++
	state.loadEntry.SlotCount += slotCount
}

// VisitLoad calls visit for each group of unfinished requests in the locally applied logs. visit must neither block
// nor call the store.
func (store *Store) VisitLoad(visit func(LoadGroup, LoadCount)) {
	store.load.mutex.Lock()
	defer store.load.mutex.Unlock()
	for _, entry := range store.load.groups {
		visit(entry.LoadGroup, entry.LoadCount)
	}
}
