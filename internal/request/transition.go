package request

import "slices"

// attemptHistoryLimit bounds Summary.Attempts, so that a request's size does not grow with its preemptions.
const attemptHistoryLimit = 16

// NewView returns the state of a request that record accepted in entry.
func NewView(entry *Entry, record *Accept, serial uint64) View {
	view := View{Summary: &Summary{
		Id:          record.Id,
		Spec:        record.Spec,
		Serial:      serial,
		KeyDigest:   record.KeyDigest,
		AcceptTime:  entry.WallTime,
		AcceptClock: entry.Clock,
		WaitClock:   entry.Clock,
	}}
	if record.Server != "" {
		view.ApplyStart(entry, &Start{
			Attempt: 1, Server: record.Server, Runner: record.Runner, ContextLength: record.ContextLength,
			ProfileId: record.ProfileId,
		})
	}
	return view
}

// ApplyStart opens the next attempt. Like every transition, it returns false
// and changes nothing if the record is fenced, and never modifies a published Summary.
func (view *View) ApplyStart(entry *Entry, record *Start) bool {
	if view.IsFinished() || view.Status == Status_RUNNING || record.Attempt != view.AttemptCount+1 {
		return false
	}
	view.Summary = view.WithSpec(view.Spec)
	view.Status = Status_RUNNING
	view.AttemptCount = record.Attempt
	if view.StartTime == 0 {
		view.StartTime = entry.WallTime
	}
	attempt := &Attempt{
		Server: record.Server, StartTime: entry.WallTime, PrefixTokenCount: uint32(view.TokenCount), Runner: record.Runner,
		ContextLength: record.ContextLength, ProfileId: record.ProfileId,
	}
	if len(view.Attempts) == attemptHistoryLimit { // A wait before StartTime is not a pause.
		view.OmittedPauseDuration += max(0, view.Attempts[1].StartTime-max(view.Attempts[0].StopTime, view.StartTime))
	}
	view.Attempts = slices.Concat(view.Attempts[max(0, len(view.Attempts)+1-attemptHistoryLimit):], []*Attempt{attempt})
	return true
}

// ApplyFragment appends the output of the open attempt. entry may be nil for a fragment that combines several which
// each followed its predecessor without a silence.
func (view *View) ApplyFragment(entry *Entry, fragment Fragment) bool {
	if !view.isAttemptOpen(fragment.Attempt) {
		return false
	}
	if entry != nil {
		view.recordSilence(entry.WallTime)
		view.OutputTime = entry.WallTime
	}
	if view.FirstTokenTime == 0 {
		view.Summary = view.WithSpec(view.Spec)
		view.FirstTokenTime = entry.WallTime
	}
	if id := view.GetLastAttempt().ProfileId; id != view.ProfileId && len(fragment.Events) > 0 && view.StagedOutput == nil {
		view.Summary = view.WithSpec(view.Spec)
		view.ProfileId = id
	}
	if fragment.Pinned && !view.Pinned {
		view.Summary = view.WithSpec(view.Spec)
		view.Pinned = true
	}
	view.Output = append(view.Output.reserveIfLarge(len(fragment.Events)), fragment.Events...)
	if view.StagedOutput != nil {
		view.extendStagedOutput(fragment)
	} else {
		view.TokenCount += fragment.TokenCount
	}
	return true
}

// ApplyClaim makes the record's claimant the only call that may deliver the request.
func (view *View) ApplyClaim(record *Claim) bool {
	if view.IsFinished() || record.IsFirst && view.DeliveryClaimant != "" {
		return false
	}
	view.Summary = view.WithSpec(view.Spec)
	view.DeliveryClaimant = record.Claimant
	return true
}

// ApplyPoll records a status call at the entry's clock.
func (view *View) ApplyPoll(entry *Entry) bool {
	if view.IsFinished() {
		return false
	}
	view.Summary = view.WithSpec(view.Spec)
	view.WasPolled, view.PollClock = true, entry.Clock
	return true
}

// ApplyCancellation records that the request must end as cancelled, at once or when it has no reader.
func (view *View) ApplyCancellation(record *Cancellation) bool {
	if view.IsFinished() {
		return false
	}
	view.Summary = view.WithSpec(view.Spec)
	if record.IsRelease {
		view.IsReleased = true
	} else {
		view.IsCancelled = true
	}
	return true
}

// ApplyUnread records for how long the request has had no reader.
func (view *View) ApplyUnread(record *Unread) bool {
	if view.IsFinished() {
		return false
	}
	view.Summary = view.WithSpec(view.Spec)
	view.UnreadDuration = record.Duration
	return true
}

// ApplyStop closes the open attempt and returns the request to the queue.
func (view *View) ApplyStop(entry *Entry, record *Stop) bool {
	if !view.isAttemptOpen(record.Attempt) {
		return false
	}
	view.Summary = view.WithSpec(view.Spec)
	view.discardStagedOutput()
	attempt := view.closeAttempt(entry, record.Reason)
	attempt.HasServerCrashed, attempt.IsReaderless = record.HasServerCrashed, record.IsReaderless
	attempt.UnreachableReplica = record.UnreachableReplica
	if record.Unserved && attempt.StartTime == view.StartTime && view.FirstTokenTime == 0 {
		view.Status, view.StartTime = Status_QUEUED, 0
		return true
	}
	view.Status = Status_PAUSED
	if record.Unserved {
		return true
	}
	view.WaitClock, view.MaxContextLength = entry.Clock, max(view.MaxContextLength, attempt.ContextLength)
	if record.IsServerLost {
		view.LossCount++
	}
	if record.ResetsSuspectFailures {
		view.FailureCountAtLastProgress = view.FailureCount
	}
	switch record.Reason {
	case StopReason_PREEMPTED:
		if !record.IsReaderless {
			view.PreemptionCount++
		}
	case StopReason_SERVER_FAILED:
		view.FailureCount++
	}
	isHealthy := record.Reason == StopReason_PREEMPTED || record.Reason == StopReason_LEADER_CHANGED
	if isHealthy && view.TokenCount > int(attempt.PrefixTokenCount) {
		view.FailureCountAtLastProgress = view.FailureCount
	}
	return true
}

// ApplyRestart makes all output invisible. It stays stored, so that stored output only grows.
func (view *View) ApplyRestart(record *Restart) bool {
	if view.Status != Status_PAUSED || record.Attempt != view.AttemptCount || !view.IsBound() {
		return false
	}
	view.Summary = view.WithSpec(view.Spec)
	discarded := &OutputRange{ByteCount: record.ByteCount}
	for _, earlier := range view.DiscardedOutputs {
		discarded.ByteCount += earlier.ByteCount
	}
	view.DiscardedOutputs = []*OutputRange{discarded}
	view.TokenCount, view.ProfileId, view.MaxContextLength, view.Pinned = 0, 0, 0, false
	return true
}

// ApplyFinish records the terminal result and drops the prompt. The first result wins.
func (view *View) ApplyFinish(entry *Entry, record *Finish) bool {
	if view.IsFinished() || record.Attempt != view.AttemptCount {
		return false
	}
	view.Summary = view.WithSpec(view.Spec.WithBody(nil))
	view.Spec.PrefixHashes = nil
	if !view.Spec.KeepsBody {
		view.Spec.BodyChunks = nil
	}
	if view.Status == Status_RUNNING {
		view.closeAttempt(entry, StopReason_FINISHED)
	}
	view.Status = Status_COMPLETED
	if record.Result.GetFailure() != nil {
		view.Status = Status_FAILED
		view.discardStagedOutput()
	}
	view.publishStagedOutput()
	view.Result = record.Result
	view.FinishTime = entry.WallTime
	return true
}

func (view *View) isAttemptOpen(attempt uint32) bool {
	return view.Status == Status_RUNNING && attempt == view.AttemptCount
}

// closeAttempt replaces the last attempt of an unpublished Summary with a closed copy, and returns it.
func (view *View) closeAttempt(entry *Entry, reason StopReason) *Attempt {
	view.recordSilence(entry.WallTime)
	view.OutputTime = 0
	attempt := view.GetLastAttempt().CloneVT()
	attempt.StopTime, attempt.StopReason, attempt.Runner = entry.WallTime, reason, nil
	view.Attempts = slices.Clone(view.Attempts)
	view.Attempts[len(view.Attempts)-1] = attempt
	return attempt
}
