package store

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"lengthwise/internal/cluster/database"
	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/request"
)

const (
	packDirectoryName = "packs"
	// minCompressedBytes is above the plain text of one checkpoint, which shrinks little, and below that of JSON chunks.
	minCompressedBytes = 4 << 10
)

// packSet holds the content of one keyspace. Prompts have their own series of files,
// because they are dropped long before results. Its mutable fields, apart from the
// atomic ones, belong to the holder of the shard's writePermit.
type packSet struct {
	results, prompts packSeries
	codec            outputCodec
	// snapshotCount is the number of open snapshots, which postpone cleanUp.
	snapshotCount atomic.Int32
	byteCount     packByteCount
	buffer        []byte
}

// outputCodec is safe for concurrent use.
type outputCodec struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

func newOutputCodec() outputCodec {
	// Both constructors fail only for invalid options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(64<<10))
	decoder, _ := zstd.NewReader(nil)
	return outputCodec{encoder, decoder}
}

func (store *Store) getPackRoot() string {
	return store.options.FS.PathJoin(store.options.Directory, packDirectoryName)
}

func (space keyspace) buildPackPrefix() string {
	return fmt.Sprintf("%d-%d-", space.shard, space.generation)
}

// openPacks continues the files of space after the ends in state.
func (store *Store) openPacks(space keyspace, state *PackState) *packSet {
	openSeries := func(name string, state *SeriesState) packSeries {
		if state == nil {
			state = &SeriesState{}
		}
		path := store.options.FS.PathJoin(store.getPackRoot(), space.buildPackPrefix()+name)
		directory := packfile.Directory{FS: store.options.FS, Path: path}
		return packSeries{Directory: directory, tails: openTails(directory, state), state: state}
	}
	return &packSet{
		codec: store.codec, results: openSeries("results", state.GetResults()), prompts: openSeries("prompts", state.GetPrompts()),
	}
}

// loadPacks opens the files of space as of its last checkpoint.
func (store *Store) loadPacks(space keyspace) (*packSet, error) {
	var state PackState
	if _, err := readValue(store.database, space.buildTableKey(packTable), state.UnmarshalVT); err != nil {
		return nil, err
	}
	packs := store.openPacks(space, &state)
	err := errors.Join(packs.results.loadFiles(&packs.byteCount), packs.prompts.loadFiles(&packs.byteCount))
	if !state.HoldsAreExact {
		packs.results.expandHolds()
	}
	return packs, err
}

// removeOtherPacks removes the files of the shard's other generations.
func (store *Store) removeOtherPacks(space keyspace) error {
	names, err := store.options.FS.List(store.getPackRoot())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	isRemoved := false
	for _, name := range names {
		if strings.HasPrefix(name, fmt.Sprintf("%d-", space.shard)) && !strings.HasPrefix(name, space.buildPackPrefix()) {
			isRemoved, err = true, errors.Join(err, store.options.FS.RemoveAll(store.options.FS.PathJoin(store.getPackRoot(), name)))
		}
	}
	if !isRemoved {
		return err
	}
	return errors.Join(err, database.SyncDirectory(store.options.FS, store.getPackRoot()))
}

// moveContent appends the summary, output and body of an inline segment to the files, and leaves their locations.
// It keeps each lostLocation, and a tombstone.
func (packs *packSet) moveContent(segment *Segment, isResponse bool) (err error) {
	if segment.Deleted {
		return nil
	}
	if summary := segment.Summary; summary != nil {
		err = packs.addSummary(segment, summary, summary.Spec, isResponse)
	}
	packs.addOutput(segment, segment.Output, isResponse)
	segment.Summary, segment.Output = nil, nil
	return err
}

// mayBeResponse takes a request's first segment in inline form. Without its summary, the longer retention is assumed.
func (first *Segment) mayBeResponse() bool {
	return first.Summary == nil || first.Summary.Spec.GetKeepsBody()
}

func (packs *packSet) addRecord(series *packSeries, data []byte, isResponse bool) (encodedLocation []byte) {
	location := series.addRecord(data, isResponse)
	packs.byteCount.addBytes(location.File, int64(location.Size))
	return location.Encode()
}

// addSummary stores summary with spec, which may be nil, and the body of spec as a record of its own.
func (packs *packSet) addSummary(segment *Segment, summary *request.Summary, spec *request.Spec, isResponse bool) error {
	if body := spec.GetBody(); len(body) > 0 {
		if spec = spec.WithBody(nil); spec.KeepsBody {
			segment.KeptBodyLocation = packs.addRecord(&packs.results, body, isResponse)
		} else {
			segment.PromptLocation = packs.addRecord(&packs.prompts, body, false)
		}
	}
	summary = summary.WithSpec(spec)
	size := summary.SizeVT()
	packs.buffer = slices.Grow(packs.buffer[:0], size)[:size]
	_, err := summary.MarshalToSizedBufferVT(packs.buffer)
	segment.SummaryLocation = packs.addRecord(&packs.results, packs.buffer, isResponse)
	return err
}

func (packs *packSet) addOutput(segment *Segment, output []byte, isResponse bool) {
	if len(output) >= minCompressedBytes {
		segment.OutputCompressed, segment.OutputByteCount = true, uint32(len(output))
		packs.buffer = packs.codec.encoder.EncodeAll(output, packs.buffer[:0])
		output = packs.buffer
	}
	if len(output) > 0 {
		segment.OutputLocation = packs.addRecord(&packs.results, output, isResponse)
	}
}

// addErasures makes the next cleanup overwrite the records of segments.
func (packs *packSet) addErasures(segments []*Segment) {
	for _, segment := range segments {
		packs.results.addErasures(segment.SummaryLocation, segment.OutputLocation, segment.KeptBodyLocation)
		packs.prompts.addErasures(segment.PromptLocation)
	}
}

// markNeeded recomputes the files that a live request or a hold refers to.
func (packs *packSet) markNeeded(live iter.Seq[*requestState]) {
	packs.results.resetNeeded()
	packs.prompts.resetNeeded()
	for state := range live {
		for _, file := range state.files.resultFiles {
			packs.results.needed[file] = true
		}
		if state.files.promptFile != 0 {
			packs.prompts.needed[state.files.promptFile] = true
		}
	}
}

// commit syncs the files, and adds their state to the batch. The sync must come first,
// because Pebble can flush the batch at any time.
func (packs *packSet) commit(writer *writeBatch, space keyspace, live iter.Seq[*requestState]) {
	packs.markNeeded(live)
	writer.recordError(errors.Join(packs.results.commit(), packs.prompts.commit()))
	writer.setMessage(space.buildTableKey(packTable),
		&PackState{Results: packs.results.state, Prompts: packs.prompts.state, HoldsAreExact: true})
	packs.buffer = nil
}

// cleanUp removes and erases what the last checkpoint, which must be durable, does not refer to.
func (packs *packSet) cleanUp() error {
	return errors.Join(packs.results.cleanUp(&packs.byteCount), packs.prompts.cleanUp(&packs.byteCount))
}
