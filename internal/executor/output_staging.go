package executor

import (
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
)

// stageParts returns the records that commit update as staged output, or nil if fragment commits by itself. It also
// removes from fragment a pin that staging makes unnecessary.
func (attempt *followedAttempt) stageParts(update *runner.Update, fragment *request.Fragment) []*request.Record {
	fragment.Pinned = update.Pinned && !update.IsPinnedByParts
	stage := func(isComplete bool) *request.Record {
		return &request.Record{Operation: &request.Record_Stage{Stage: &request.Stage{
			Serial: attempt.serial, Attempt: attempt.number, ByteOffset: update.ByteOffset, IsComplete: isComplete,
		}}}
	}
	switch {
	case attempt.isStaging && !update.IsPartial:
		attempt.isStaging, attempt.stagedTokenCount = false, 0
		return []*request.Record{newOutputsRecord(*fragment), stage(true)}
	case attempt.isStaging:
		attempt.stagedTokenCount += update.TokenCount
		return []*request.Record{newOutputsRecord(*fragment)}
	case update.IsPartial && update.IsPinnedByParts:
		attempt.isStaging, attempt.stagedTokenCount = true, update.TokenCount
		return []*request.Record{stage(false), newOutputsRecord(*fragment)}
	default:
		return nil
	}
}
