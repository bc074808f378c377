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
		view.ApplyStart(entry, &Start{Attempt: 1, Server: record.Server, Runner: record.Runner, ContextLength: record.ContextLength})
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
		ContextLength: record.ContextLength,
	}
	if len(view.Attempts) == attemptHistoryLimit { // A wait before StartTime is not a pause.
		view.OmittedPauseDuration += max(0, view.Attempts[1].StartTime-max(view.Attempts[0].StopTime, view.StartTime))
	}
	view.Attempts = slices.Concat(view.Attempts[max(0, len(view.Attempts)+1-attemptHistoryLimit):], []*Attempt{attempt})
	return true
}

// ApplyFragment appends the output of the open attempt.
func (view *View) ApplyFragment(entry *Entry, fragment Fragment) bool {
	if !view.isAttemptOpen(fragment.Attempt) {
		return false
	}
	if view.FirstTokenTime == 0 {
		view.Summary = view.WithSpec(view.Spec)
		view.FirstTokenTime = entry.WallTime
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

// ApplyStop closes the open attempt and returns the request to the queue, or records a delivery claim or a poll.
func (view *View) ApplyStop(entry *Entry, record *Stop) bool {
	if record.DeliveryClaimant != "" && !view.IsFinished() {
		view.Summary = view.WithSpec(view.Spec)
		view.DeliveryClaimant = record.DeliveryClaimant
		return true
	}
	if record.WasPolled && !view.IsFinished() {
		view.Summary = view.WithSpec(view.Spec)
		view.WasPolled, view.PollClock = true, entry.Clock
		return true
	}
	if !view.isAttemptOpen(record.Attempt) {
		return false
	}
	view.Summary = view.WithSpec(view.Spec)
	view.discardStagedOutput()
	attempt := view.closeAttempt(entry, record.Reason)
	attempt.HasServerCrashed, attempt.IsReaderless = record.HasServerCrashed, record.IsReaderless
	if record.Unserved && attempt.StartTime == view.StartTime && view.FirstTokenTime == 0 {
		view.Status, view.StartTime = Status_QUEUED, 0
		return true
	}
	view.Status = Status_PAUSED
	if record.Unserved {
		return true
	}
	view.WaitClock, view.MaxContextLength = entry.Clock, max(view.MaxContextLength, attempt.ContextLength)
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
	attempt := view.GetLastAttempt().CloneVT()
	attempt.StopTime, attempt.StopReason, attempt.Runner = entry.WallTime, reason, nil
	view.Attempts = slices.Clone(view.Attempts)
	view.Attempts[len(view.Attempts)-1] = attempt
	return attempt
}
