package request

import "slices"

// ApplyStage makes the open attempt's following fragments invisible, or publishes those that are.
func (view *View) ApplyStage(record *Stage) bool {
	if !view.isAttemptOpen(record.Attempt) || record.IsComplete != (view.StagedOutput != nil) {
		return false
	}
	if view.Summary = view.WithSpec(view.Spec); record.IsComplete {
		view.publishStagedOutput()
	} else {
		view.StagedOutput = &OutputRange{ByteOffset: record.ByteOffset}
	}
	return true
}

// CountReceivedBytes returns the offset up to which the runner's output is committed, as visible or as staged output.
func (view View) CountReceivedBytes() int {
	return len(view.Output) + int(view.GetStagedOutput().GetByteCount())
}

func (view *View) extendStagedOutput(fragment Fragment) {
	view.Summary = view.WithSpec(view.Spec)
	view.StagedOutput = view.StagedOutput.CloneVT()
	view.StagedOutput.ByteCount += uint64(len(fragment.Events))
	view.StagedOutput.TokenCount += uint32(fragment.TokenCount)
}

// publishStagedOutput requires an unpublished Summary.
func (view *View) publishStagedOutput() {
	if view.StagedOutput.GetByteCount() > 0 {
		view.ProfileId = view.GetLastAttempt().ProfileId
	}
	view.TokenCount += int(view.StagedOutput.GetTokenCount())
	view.StagedOutput = nil
}

// discardStagedOutput requires an unpublished Summary.
func (view *View) discardStagedOutput() {
	if view.StagedOutput != nil {
		view.DiscardedOutputs, view.StagedOutput = append(slices.Clip(view.DiscardedOutputs), view.StagedOutput), nil
	}
}

// SelectVisibleOutput returns stored, which holds the events of every applied fragment, without the staged and the
// discarded ones. Once there are discarded ones the result is a copy, which extends earlierCopy unless that is nil.
func (summary *Summary) SelectVisibleOutput(stored, earlierCopy Output) Output {
	stored = stored[:len(stored)-int(summary.StagedOutput.GetByteCount())]
	if len(summary.DiscardedOutputs) == 0 {
		return stored
	}
	visible := earlierCopy
	copyUntil := func(byteOffset int) {
		missing := stored[min(len(visible), byteOffset):byteOffset]
		for part := range slices.Chunk(missing, maxCopyBytes) {
			visible = append(visible.reserveIfLarge(byteOffset-len(visible)), part...)
		}
	}
	for _, discarded := range summary.DiscardedOutputs {
		copyUntil(int(discarded.ByteOffset))
		stored = stored[discarded.ByteCount:] // Later offsets of visible now index stored.
	}
	copyUntil(len(stored))
	return visible
}
