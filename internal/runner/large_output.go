package runner

import (
	"iter"

	"lengthwise/internal/base/overload"
	"lengthwise/internal/request"
)

const (
	// MaxUpdateBytes bounds the events of an Update and of an End, which each commit in one log entry. Larger output is
	// divided into parts. No attempt can continue from the end of a part, so the parts pin the reply unless its
	// leader stages them.
	MaxUpdateBytes = 4 << 20
	// maxPartBytes bounds a part, unless it is a single event.
	maxPartBytes = 512 << 10
	// sendWindowBytes is the unacknowledged output past which a runner sends its leader no further events.
	sendWindowBytes = 2 * MaxUpdateBytes
	// maxWithheldBytes is the withheld output of all attempts past which a runner reads only one of the large ones.
	maxWithheldBytes = 64 << 20
)

// splitEvents iterates over the parts of events, each with a share of tokenCount in proportion to its size. If the
// leader stages the parts, no reader decodes them one by one, so an event such as a whole response is divided too.
func splitEvents(events request.Output, tokenCount uint32, isStaged bool) iter.Seq2[request.Output, uint32] {
	countTokensBefore := func(byteOffset int) uint32 {
		return uint32(uint64(tokenCount) * uint64(byteOffset) / uint64(len(events)))
	}
	return func(yield func(request.Output, uint32) bool) {
		for start, end := 0, 0; start < len(events); start = end {
			if isStaged {
				end = min(start+maxPartBytes, len(events))
			}
			for !isStaged && end < len(events) {
				_, size := events[end:].DecodeEvent()
				if end > start && end+size-start > maxPartBytes {
					break
				}
				end += size
			}
			if !yield(events[start:end], countTokensBefore(end)-countTokensBefore(start)) {
				return
			}
		}
	}
}

// splitFinalEventsLocked moves final events over MaxUpdateBytes from end to the retained output.
func (attempt *attempt) splitFinalEventsLocked(end *End) {
	if len(end.FinalEvents) > MaxUpdateBytes {
		attempt.output.finalEvents = end.FinalEvents
		attempt.state.pinReply(true)
		attempt.output.addParts(end.FinalEvents, end.FinalTokenCount, attempt.state.isPinnedByParts)
		end.FinalEvents, end.FinalTokenCount = nil, 0
	}
}

// limitWithheldOutput runs once per tick. No attempt waits for one without a leader, whose memory may stay in use.
func (runner *Runner) limitWithheldOutput() {
	var replies []*overload.Growth
	var byteCount int64
	runner.visitAttempts(func(visited *attempt) {
		withheld := &visited.withheld
		if byteCount += withheld.ByteCount.Load(); withheld.IsLarge() && visited.follower != nil {
			replies = append(replies, withheld)
		} else {
			withheld.IsSuspended.Store(withheld.IsLarge())
		}
	})
	overload.LimitGrowth(replies, byteCount > maxWithheldBytes)
}
