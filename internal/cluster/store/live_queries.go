package store

import (
	"maps"
	"slices"

	"lengthwise/internal/request"
)

// IsAttemptOpen reports whether the locally applied log shows attemptNumber as the running attempt of a request.
func (shard *Shard) IsAttemptOpen(id request.ID, attemptNumber uint32) bool {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	state := shard.requests[id]
	if state == nil {
		return false
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.view.Status == request.Status_RUNNING && state.view.AttemptCount == attemptNumber
}

// IsAttemptClosed reports whether the locally applied log has closed an attempt that was opened in startTerm. Only an
// entry of a later term proves that this replica has applied the opening record.
func (shard *Shard) IsAttemptClosed(id request.ID, attemptNumber uint32, startTerm uint64) bool {
	shard.mutex.Lock()
	isOpeningApplied := shard.appliedTerm > startTerm
	shard.mutex.Unlock()
	return isOpeningApplied && !shard.IsAttemptOpen(id, attemptNumber)
}

// ListLiveModels returns the distinct models of the unfinished requests.
func (shard *Shard) ListLiveModels() []string {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return slices.Sorted(maps.Keys(shard.liveModelCounts))
}
