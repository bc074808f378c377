package request

import (
	"cmp"
	"slices"
)

const (
	// minSilence, in microseconds, is far above any token interval and the longest batch interval.
	minSilence = 1_000_000
	// silenceHistoryLimit bounds Summary.Silences. It allows for the prefill and one stall of each attempt in the history.
	silenceHistoryLimit = 2 * attemptHistoryLimit
)

// IsSilence reports whether the time between two outputs of an attempt counts as a Silence.
func IsSilence(startTime, endTime int64) bool { return endTime-startTime >= minSilence }

// FindOpenSilence returns the silence that the open attempt is in at now, or nil. The repeated prefill of a
// continuation is a silence of any length.
func (view *View) FindOpenSilence(now int64) *Silence {
	if view.Status != Status_RUNNING || view.FirstTokenTime == 0 {
		return nil
	}
	if view.OutputTime != 0 && !IsSilence(view.OutputTime, now) {
		return nil
	}
	// After an upgrade, OutputTime is also 0 for an attempt that has output.
	attempt := view.GetLastAttempt()
	startTime := cmp.Or(view.OutputTime, attempt.StartTime)
	if now <= startTime || view.OutputTime == 0 && view.TokenCount > int(attempt.PrefixTokenCount) {
		return nil
	}
	return &Silence{StartTime: startTime, EndTime: now}
}

// recordSilence stores the silence that ends at endTime, if there is one.
func (view *View) recordSilence(endTime int64) {
	silence := view.FindOpenSilence(endTime)
	if silence == nil {
		return
	}
	view.Summary = view.WithSpec(view.Spec)
	if len(view.Silences) == silenceHistoryLimit {
		view.OmittedSilenceDuration += view.Silences[0].EndTime - view.Silences[0].StartTime
		view.Silences = view.Silences[1:]
	}
	view.Silences = append(slices.Clip(view.Silences), silence)
}
