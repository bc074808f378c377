package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/request"
)

// An inline segment holds its summary, body and output instead of their locations. Snapshots, repairs and
// relocations use that form. A record that could not be read has lostLocation instead of its data.

// lostLocation names a file that never exists, so a read of it reports damage.
var lostLocation = packfile.Location{File: math.MaxUint32}.Encode()

func isLost(encodedLocation []byte) bool { return bytes.Equal(encodedLocation, lostLocation) }

// lostChunks names a chunk that never exists. As Spec.PresentationChunks, it marks a summary to which the log
// can be applied, but whose request cannot be rendered.
var lostChunks = bytes.Repeat([]byte{0xff}, 16)

var errPresentationLost = fmt.Errorf("%w: %w", packfile.ErrDamaged, errSnapshotIncomplete)

func (segment *Segment) hasLostRecord() bool {
	return isLost(segment.SummaryLocation) || isLost(segment.OutputLocation) ||
		isLost(segment.PromptLocation) || isLost(segment.KeptBodyLocation)
}

func (segment *Segment) hasLostPresentation() bool {
	return bytes.Equal(segment.Summary.GetSpec().GetPresentationChunks(), lostChunks)
}

// isComplete takes an inline segment.
func (segment *Segment) isComplete() bool {
	return !segment.hasLostRecord() && !segment.hasLostPresentation()
}

// readInline returns the inline form of stored, and an error that wraps packfile.ErrDamaged if that is not complete.
// After any other error the segment is nil.
func (reader requestReader) readInline(stored *Segment, isLive bool) (*Segment, error) {
	inline := &Segment{TokenCount: stored.TokenCount, ExpiryClock: stored.ExpiryClock, Deleted: stored.Deleted, OutputTime: stored.OutputTime}
	summaryErr := reader.readSummary(stored)
	if stored.hasLostPresentation() {
		summaryErr = errPresentationLost
	}
	body, bodyErr := reader.readBody(stored, isLive)
	output, outputErr := reader.readOutput(stored)
	for _, err := range [...]error{summaryErr, bodyErr, outputErr} {
		if err != nil && !errors.Is(err, packfile.ErrDamaged) {
			return nil, err
		}
	}
	if inline.Summary = stored.Summary; summaryErr != nil {
		inline.Summary, inline.SummaryLocation = nil, lostLocation
	}
	// The body is part of the summary, so it is lost with it.
	switch isBodyLost := bodyErr != nil || summaryErr != nil && len(body) > 0; {
	case isBodyLost && len(stored.KeptBodyLocation) > 0:
		inline.KeptBodyLocation = lostLocation
	case isBodyLost:
		inline.PromptLocation = lostLocation
	case len(body) > 0:
		inline.Summary.Spec.Body = body
	}
	if inline.Output = output; outputErr != nil {
		inline.OutputLocation, inline.OutputCompressed = lostLocation, true
		if size, isExact := stored.getOutputSize(); isExact {
			inline.OutputByteCount = uint32(size)
		}
	}
	return inline, errors.Join(summaryErr, bodyErr, outputErr)
}

// inlineRequest is a stored request in both forms. It has no segments if the request is not stored.
type inlineRequest struct {
	stored, segments []*Segment
	// damage describes the first record that is not intact.
	damage error
}

func (reader requestReader) readInlineRequest(id request.ID) (inlineRequest, error) {
	stored, err := reader.readSegments(id)
	inlined := inlineRequest{stored: stored.segments}
	for _, segment := range stored.segments {
		inline, err := reader.readInline(segment, inlined.isLive())
		if inline == nil {
			return inlineRequest{}, err
		}
		if inlined.segments = append(inlined.segments, inline); inlined.damage == nil {
			inlined.damage = err
		}
	}
	return inlined, err
}

func (inlined inlineRequest) getLastStored() *Segment { return inlined.stored[len(inlined.stored)-1] }

func (inlined inlineRequest) isLive() bool { return inlined.getLastStored().ExpiryClock == 0 }

func (inlined inlineRequest) hasLostSummary() bool {
	return slices.ContainsFunc(inlined.stored, func(segment *Segment) bool { return segment.Summary == nil })
}

// fillFromCopy replaces lost records with data from a peer's copy, and returns true if none remains.
//
// Replicas checkpoint at different times, so the copy has other segments, and may be ahead or behind. It supplies only
// what never changes: the spec, a range of the output, and a final summary. Only the last segment's summary is ever
// read for more than its spec. isSuperseded says that the caller adds a later segment.
func (inlined inlineRequest) fillFromCopy(peerCopy *Segment, isSuperseded bool) bool {
	isLive, isComplete, offset := inlined.isLive(), true, 0
	isSameState := peerCopy.Deleted == inlined.getLastStored().Deleted
	// The end of a request changes its spec.
	isSamePhase := isSameState && isLive == (!peerCopy.Summary.IsFinished() && !peerCopy.Deleted)
	for index, segment := range inlined.segments {
		isCurrent := isLive && !isSuperseded && index == len(inlined.segments)-1
		if isLost(segment.SummaryLocation) && isSamePhase && !isCurrent {
			segment.Summary, segment.SummaryLocation = peerCopy.Summary.WithSpec(nil), nil
			if index == 0 {
				segment.Summary.Spec = peerCopy.Summary.Spec.WithBody(nil)
			}
		}
		isBodyLost := isLost(segment.PromptLocation) || isLost(segment.KeptBodyLocation)
		if body := peerCopy.Summary.Spec.Body; isBodyLost && segment.Summary != nil && len(body) > 0 {
			segment.Summary.Spec.Body, segment.PromptLocation, segment.KeptBodyLocation = body, nil, nil
		}
		size, isExact := segment.getOutputSize()
		if !isExact && isSamePhase && !isLive {
			size, isExact = inlined.deriveOutputSize(index, len(peerCopy.Output))
		}
		if !isExact {
			return false
		}
		if isLost(segment.OutputLocation) && isSameState && offset+size <= len(peerCopy.Output) {
			segment.Output, segment.OutputLocation = peerCopy.Output[offset:offset+size], nil
			segment.OutputCompressed, segment.OutputByteCount = false, 0
		}
		offset, isComplete = offset+size, isComplete && segment.isComplete()
	}
	return isComplete
}

// deriveOutputSize returns what the other segments leave of totalSize, for a segment of an older release.
func (inlined inlineRequest) deriveOutputSize(index, totalSize int) (size int, isExact bool) {
	for otherIndex, other := range inlined.segments {
		if otherSize, isExact := other.getOutputSize(); isExact {
			totalSize -= otherSize
		} else if otherIndex != index {
			return 0, false
		}
	}
	return totalSize, totalSize > 0
}
