package store

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/request"
)

// requestReader reads the stored requests of one keyspace, in either format.
type requestReader struct {
	database pebble.Reader
	space    keyspace
	packs    *packSet
}

// storedRequest is what the database holds of one request. It has no segments if the request is not stored.
type storedRequest struct {
	segments []*Segment
	// inlineBody is not nil if the body was stored in format 1.
	inlineBody []byte
}

// content is the part of a request that is evicted from memory. It is immutable.
type content struct {
	output request.Output
	body   []byte
}

func (reader requestReader) readSegments(id request.ID) (stored storedRequest, err error) {
	lower, upper := reader.space.buildRequestBounds(id)
	err = scanRange(reader.database, lower, upper, func(key, value []byte) error {
		if isBodyKey(key) {
			stored.inlineBody = append([]byte{}, value...)
			return nil
		}
		segment := &Segment{}
		stored.segments = append(stored.segments, segment)
		return segment.UnmarshalVT(value)
	})
	if err != nil {
		return storedRequest{}, fmt.Errorf("read request %s: %w", id, err)
	}
	return stored, nil
}

// readFirstSegment returns request.ErrExpired if the request has been removed or deleted.
func (reader requestReader) readFirstSegment(id request.ID) (*Segment, error) {
	first := &Segment{}
	isFound, err := readValue(reader.database, reader.space.buildSegmentKey(id, 0), first.UnmarshalVT)
	if err == nil && (!isFound || first.Deleted) {
		err = request.ErrExpired
	}
	return first, err
}

// readRecord returns nil for an empty location.
func readRecord(series *packSeries, encodedLocation []byte) ([]byte, error) {
	if len(encodedLocation) == 0 {
		return nil, nil
	}
	return series.ReadRecord(packfile.DecodeLocation(encodedLocation))
}

// readSummary fills segment.Summary.
func (reader requestReader) readSummary(segment *Segment) error {
	if segment.Summary != nil {
		return nil
	}
	encoded, err := readRecord(&reader.packs.results, segment.SummaryLocation)
	if err != nil {
		return err
	}
	segment.Summary = &request.Summary{}
	return segment.Summary.UnmarshalVT(encoded)
}

// readBody takes a request's first segment. A prompt is readable only while the request is live.
func (reader requestReader) readBody(first *Segment, isLive bool) ([]byte, error) {
	if isLive && len(first.PromptLocation) > 0 {
		return readRecord(&reader.packs.prompts, first.PromptLocation)
	}
	return readRecord(&reader.packs.results, first.KeptBodyLocation)
}

// readState returns a request with its content evicted, or nil if it is not stored.
func (reader requestReader) readState(id request.ID) (*requestState, error) {
	stored, err := reader.readSegments(id)
	if len(stored.segments) == 0 {
		return nil, err
	}
	first, last := stored.segments[0], stored.segments[len(stored.segments)-1]
	for _, segment := range []*Segment{first, last} {
		if err := reader.readSummary(segment); err != nil {
			return nil, err
		}
	}
	last.Summary.Spec = first.Summary.Spec
	if last.Summary.IsFinished() && !last.Summary.Spec.KeepsBody {
		last.Summary.Spec.BodyChunks = nil
	}
	state := &requestState{
		view:                request.View{Summary: last.Summary, TokenCount: int(last.TokenCount), OutputTime: last.OutputTime},
		expiryClock:         last.ExpiryClock,
		isDeleted:           last.Deleted,
		segmentCount:        uint32(len(stored.segments)),
		evictedSegmentCount: uint32(len(stored.segments)),
		files:               requestFiles{hasBodyKey: stored.inlineBody != nil},
	}
	state.byteCount = measureSpec(first.Summary.Spec) + int64(len(stored.inlineBody)) +
		int64(getDataSize(first.PromptLocation)+getDataSize(first.KeptBodyLocation))
	for _, segment := range stored.segments {
		state.files.addSegment(segment)
		outputSize, _ := segment.getOutputSize()
		state.byteCount += int64(outputSize)
	}
	state.evictPresentation()
	return state, nil
}

// readOutput returns the concatenated output of segments.
func (reader requestReader) readOutput(segments ...*Segment) (request.Output, error) {
	var locations []packfile.Location
	for _, segment := range segments {
		if len(segment.OutputLocation) > 0 {
			locations = append(locations, packfile.DecodeLocation(segment.OutputLocation))
		}
	}
	records, err := reader.packs.results.ReadRecords(locations...)
	if err != nil {
		return nil, err
	}
	parts := make([][]byte, len(segments))
	for index, segment := range segments {
		if parts[index] = segment.Output; len(segment.OutputLocation) > 0 {
			parts[index], records = records[0], records[1:]
		}
		if segment.OutputCompressed {
			if parts[index], err = reader.packs.codec.decoder.DecodeAll(parts[index], nil); err != nil {
				return nil, err
			}
		}
	}
	return slices.Concat(parts...), nil
}

// readContent returns the output of the first segmentCount segments and, for a live request, the body.
func (reader requestReader) readContent(id request.ID, segmentCount uint32) (loaded content, err error) {
	stored, err := reader.readSegments(id)
	if err != nil {
		return content{}, err
	}
	if len(stored.segments) < int(segmentCount) || stored.segments[0].Deleted {
		return content{}, request.ErrExpired
	}
	if loaded.output, err = reader.readOutput(stored.segments[:segmentCount]...); err != nil {
		return content{}, err
	}
	if loaded.body = stored.inlineBody; loaded.body == nil && stored.segments[len(stored.segments)-1].ExpiryClock == 0 {
		loaded.body, err = reader.readBody(stored.segments[0], true)
	}
	return loaded, err
}

func getDataSize(encodedLocation []byte) int {
	return max(int(packfile.DecodeLocation(encodedLocation).Size)-packfile.HeaderSize, 0)
}

// getOutputSize returns the size of the decompressed output, or the stored size and false if only that is known.
func (segment *Segment) getOutputSize() (size int, isExact bool) {
	if segment.OutputByteCount > 0 {
		return int(segment.OutputByteCount), true
	}
	return len(segment.Output) + getDataSize(segment.OutputLocation), !segment.OutputCompressed
}
