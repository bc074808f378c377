package runner

import (
	"cmp"
	"slices"

	"lengthwise/internal/request"
)

// MaxRetainedBytes is the unacknowledged output of one attempt past which its engine is not read.
const MaxRetainedBytes = 1 << 20

// minJoinedTokenCount keeps a reply's opening in single tokens, by which the engine recognizes a restarted reply.
const minJoinedTokenCount = 8

// position is the size of a request's output after some event.
type position struct {
	byteOffset uint64
	tokenCount uint32
	// isPartial is Update.IsPartial of the update that ends here.
	isPartial bool
}

// retainedOutput holds the part of a request's output that may not be committed.
type retainedOutput struct {
	// events starts at boundaries[0].
	events []byte
	// finalEvents follow events, and nothing follows them. They are too large to copy under the attempt's mutex.
	finalEvents []byte
	// boundaries holds each position at which a leader's copy of the output can end, in order.
	boundaries []position
	// acknowledgedOffset may exceed boundaries[0], because the output before it is dropped lazily.
	acknowledgedOffset uint64
	// sentOffset is the end of what any leader has been given. Only later output may still change.
	sentOffset uint64
}

func newRetainedOutput(start position) retainedOutput {
	return retainedOutput{boundaries: []position{start}, acknowledgedOffset: start.byteOffset, sentOffset: start.byteOffset}
}

func (output *retainedOutput) isInitialized() bool { return len(output.boundaries) > 0 }

func (output *retainedOutput) getEnd() position { return output.boundaries[len(output.boundaries)-1] }

// getSize returns the number of unacknowledged bytes.
func (output *retainedOutput) getSize() int {
	if !output.isInitialized() {
		return 0
	}
	return int(output.getEnd().byteOffset - output.acknowledgedOffset)
}

func (output *retainedOutput) appendEvents(events []byte, tokenCount int) {
	output.events = append(output.events, events...)
	if len(events) <= MaxUpdateBytes {
		output.addBoundary(len(events), uint32(tokenCount), false)
	} else {
		output.addParts(events, uint32(tokenCount), false)
		output.boundaries[len(output.boundaries)-1].isPartial = false
	}
}

func (output *retainedOutput) getFinalOffset() uint64 {
	return output.getEnd().byteOffset - uint64(len(output.finalEvents))
}

func (output *retainedOutput) addParts(events []byte, tokenCount uint32, isStaged bool) {
	for part, partTokenCount := range splitEvents(events, tokenCount, isStaged) {
		output.addBoundary(len(part), partTokenCount, true)
	}
}

func (output *retainedOutput) addBoundary(byteCount int, tokenCount uint32, isPartial bool) {
	end := output.getEnd()
	added := position{end.byteOffset + uint64(byteCount), end.tokenCount + tokenCount, isPartial}
	output.boundaries = append(output.boundaries, added)
}

// findUpdateEnd returns the last boundary within maxPartBytes after start, or else the first one after start.
// No update spans the start of finalEvents.
func (output *retainedOutput) findUpdateEnd(start position) position {
	maxOffset := start.byteOffset + maxPartBytes
	if finalOffset := output.getFinalOffset(); start.byteOffset < finalOffset {
		maxOffset = min(maxOffset, finalOffset)
	}
	if end := output.getEnd(); end.byteOffset <= maxOffset {
		return end
	}
	index, _ := output.findBoundary(maxOffset + 1)
	if output.boundaries[index-1] != start {
		index--
	}
	return output.boundaries[index]
}

// findBoundary returns false if byteOffset is not retained, or is between two boundaries.
func (output *retainedOutput) findBoundary(byteOffset uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(output.boundaries, byteOffset, func(boundary position, offset uint64) int {
		return cmp.Compare(boundary.byteOffset, offset)
	})
}

// joinUnsentText joins the consecutive text events that no leader has been given.
func (output *retainedOutput) joinUnsentText() {
	index, _ := output.findBoundary(output.sentOffset)
	start, end := output.boundaries[index], output.getEnd()
	if start == end || start.tokenCount < minJoinedTokenCount || end.byteOffset-start.byteOffset > maxPartBytes ||
		len(output.finalEvents) > 0 {
		return
	}
	keptSize := int(start.byteOffset - output.boundaries[0].byteOffset)
	joined := request.Output(output.events[keptSize:]).JoinText()
	end.byteOffset = start.byteOffset + uint64(len(joined))
	output.events, output.boundaries = output.events[:keptSize+len(joined)], append(output.boundaries[:index+1], end)
}

// takeEvents returns events for a leader. They stay valid until the next compact.
func (output *retainedOutput) takeEvents(start, end position) []byte {
	output.sentOffset = max(output.sentOffset, end.byteOffset)
	events, firstOffset := output.events, output.boundaries[0].byteOffset
	if finalOffset := output.getFinalOffset(); start.byteOffset >= finalOffset {
		events, firstOffset = output.finalEvents, finalOffset
	}
	return events[start.byteOffset-firstOffset : end.byteOffset-firstOffset]
}

// compact drops the acknowledged output once it is at least half of the buffer, so that a byte is moved once on
// average.
func (output *retainedOutput) compact() {
	droppedSize := int(output.acknowledgedOffset - output.boundaries[0].byteOffset)
	if droppedSize == 0 || 2*droppedSize < len(output.events) {
		return
	}
	if index, exists := output.findBoundary(output.acknowledgedOffset); exists {
		output.events = slices.Delete(output.events, 0, droppedSize)
		output.boundaries = slices.Delete(output.boundaries, 0, index)
	}
}
