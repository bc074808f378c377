package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"lengthwise/internal/cluster/database"
	"lengthwise/internal/cluster/packfile"
)

const (
	packDirectoryName = "packs"
	// minCompressedBytes is above the plain text of one checkpoint, which shrinks little, and below that of JSON chunks.
	minCompressedBytes = 4 << 10
	// rotationCheckpointCount is the number of checkpoints after which a file takes no more data, so that it can be removed.
	rotationCheckpointCount = 12
)

// packSet holds the content of one keyspace. Prompts have their own series of files,
// because they are dropped long before results. Its mutable fields, apart from the
// atomic ones, belong to the holder of the shard's writePermit.
type packSet struct {
	results, prompts packSeries
	codec            outputCodec
	// snapshotCount is the number of open snapshots, which postpone cleanUp.
	snapshotCount atomic.Int32
	byteCount     atomic.Int64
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

// packSeries is a series of files of which a prefix is removed.
type packSeries struct {
	packfile.Directory
	writer *packfile.Writer
	state  *SeriesState
	// The files before firstFile have been removed. Those before firstNeededFile can be, once the last checkpoint is durable.
	firstFile, firstNeededFile uint32
	// checkpointCount counts the checkpoints since the current file received its first record.
	checkpointCount int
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
		return packSeries{Directory: directory, writer: packfile.NewWriter(directory, state.EndFile), state: state, firstFile: 1}
	}
	return &packSet{
		codec: store.codec, results: openSeries("results", state.GetResults()), prompts: openSeries("prompts", state.GetPrompts()),
	}
}

// recoverPacks removes what a crash left behind. The log is applied again, and a deletion would not find the first copy.
func (store *Store) recoverPacks(space keyspace) (*packSet, error) {
	var state PackState
	if _, err := readValue(store.database, space.buildTableKey(packTable), state.UnmarshalVT); err != nil {
		return nil, err
	}
	packs := store.openPacks(space, &state)
	err := errors.Join(packs.results.recoverFiles(&packs.byteCount), packs.prompts.recoverFiles(&packs.byteCount))
	return packs, errors.Join(err, store.removeOtherPacks(space))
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

func (series *packSeries) recoverFiles(byteCount *atomic.Int64) error {
	files, err := series.ListFiles()
	if err != nil {
		return err
	}
	keptCount, _ := slices.BinarySearch(files, series.state.EndFile+1)
	series.firstFile = series.state.EndFile + 1
	for _, file := range files[:keptCount] {
		size, err := series.GetFileSize(file)
		if err != nil {
			return err
		}
		byteCount.Add(size)
		series.firstFile = min(series.firstFile, file)
	}
	return errors.Join(series.RemoveFiles(files[keptCount:]...), series.EraseTail(series.state.EndFile, series.state.EndOffset))
}

// moveContent appends the summary, output and body of segment to the files, and leaves their locations in segment.
func (packs *packSet) moveContent(segment *Segment) error {
	addRecord := func(series *packSeries, data []byte) []byte {
		location := series.writer.Add(data)
		packs.byteCount.Add(int64(location.Size))
		return location.Encode()
	}
	summary := segment.Summary
	if spec := summary.Spec; len(spec.GetBody()) > 0 {
		if summary = summary.WithSpec(spec.WithBody(nil)); spec.KeepsBody {
			segment.KeptBodyLocation = addRecord(&packs.results, spec.Body)
		} else {
			segment.PromptLocation = addRecord(&packs.prompts, spec.Body)
		}
	}
	size := summary.SizeVT()
	packs.buffer = slices.Grow(packs.buffer[:0], size)[:size]
	_, err := summary.MarshalToSizedBufferVT(packs.buffer)
	segment.SummaryLocation = addRecord(&packs.results, packs.buffer)
	if segment.OutputCompressed = len(segment.Output) >= minCompressedBytes; segment.OutputCompressed {
		segment.OutputByteCount = uint32(len(segment.Output))
		packs.buffer = packs.codec.encoder.EncodeAll(segment.Output, packs.buffer[:0])
		segment.Output = packs.buffer
	}
	segment.OutputLocation = addRecord(&packs.results, segment.Output)
	segment.Summary, segment.Output = nil, nil
	return err
}

func (files *requestFiles) addSegment(segment *Segment) {
	for _, encoded := range [][]byte{segment.KeptBodyLocation, segment.SummaryLocation} {
		files.firstResultFile = selectEarlierFile(files.firstResultFile, packfile.DecodeLocation(encoded).File)
	}
	files.promptFile = selectEarlierFile(files.promptFile, packfile.DecodeLocation(segment.PromptLocation).File)
}

// selectEarlierFile ignores an argument of 0.
func selectEarlierFile(left, right uint32) uint32 {
	if left == 0 || right == 0 {
		return max(left, right)
	}
	return min(left, right)
}

// commit syncs the files, which must precede the batch because Pebble can flush it at any time, and adds their state to it.
func (packs *packSet) commit(writer *writeBatch, space keyspace, live []*requestState) {
	var needed requestFiles
	for _, state := range live {
		needed.firstResultFile = selectEarlierFile(needed.firstResultFile, state.files.firstResultFile)
		needed.promptFile = selectEarlierFile(needed.promptFile, state.files.promptFile)
	}
	writer.recordError(errors.Join(packs.results.commit(needed.firstResultFile), packs.prompts.commit(needed.promptFile)))
	writer.setMessage(space.buildTableKey(packTable), &PackState{Results: packs.results.state, Prompts: packs.prompts.state})
	packs.buffer = nil
}

// commit takes the first file that a live request needs, or 0.
func (series *packSeries) commit(firstNeededFile uint32) error {
	err := series.writer.Sync()
	for file := range series.state.Holds {
		firstNeededFile = selectEarlierFile(firstNeededFile, file)
	}
	if file, offset := series.writer.GetEnd(); offset > 0 {
		series.state.EndFile, series.state.EndOffset = file, offset
		if series.checkpointCount++; series.checkpointCount >= rotationCheckpointCount || firstNeededFile == 0 {
			series.writer.Rotate()
			series.checkpointCount = 0
		}
	}
	currentFile, _ := series.writer.GetEnd()
	series.firstNeededFile = selectEarlierFile(firstNeededFile, currentFile)
	return err
}

// addHold keeps file and all later ones until the shard clock has reached expiryClock.
func (series *packSeries) addHold(file uint32, expiryClock int64) {
	if file == 0 {
		return
	}
	if series.state.Holds == nil {
		series.state.Holds = map[uint32]int64{}
	}
	series.state.Holds[file] = max(series.state.Holds[file], expiryClock)
}

func (series *packSeries) releaseHolds(clock int64) {
	maps.DeleteFunc(series.state.Holds, func(_ uint32, expiryClock int64) bool { return hasExpired(expiryClock, clock) })
}

func (series *packSeries) addErasures(encodedLocations ...[]byte) {
	for _, encoded := range encodedLocations {
		if len(encoded) > 0 {
			series.state.Erasures = append(series.state.Erasures, encoded)
		}
	}
}

// cleanUp removes and erases what the last checkpoint, which must be durable, does not refer to.
func (packs *packSet) cleanUp() error {
	return errors.Join(packs.results.cleanUp(&packs.byteCount), packs.prompts.cleanUp(&packs.byteCount))
}

func (series *packSeries) cleanUp(byteCount *atomic.Int64) error {
	var files []uint32
	for ; series.firstFile < series.firstNeededFile; series.firstFile++ {
		size, err := series.GetFileSize(series.firstFile)
		if err != nil {
			return err
		}
		byteCount.Add(-size)
		files = append(files, series.firstFile)
	}
	locations := make([]packfile.Location, len(series.state.Erasures))
	for index, encoded := range series.state.Erasures {
		locations[index] = packfile.DecodeLocation(encoded)
	}
	series.state.Erasures = nil
	return errors.Join(series.RemoveFiles(files...), series.Erase(locations))
}
