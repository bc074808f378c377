package store

import (
	"slices"
	"sync/atomic"

	"lengthwise/internal/cluster/packfile"
)

const (
	// rotationCheckpointCount is the number of checkpoints after which a file takes no more data, so that it can be removed.
	rotationCheckpointCount = 4
	// responseRotationFactor applies to the files of Responses, which are kept about 24 times as long.
	responseRotationFactor = 5
	// responseFileBase precedes the numbers of the result files that hold only stored Responses. A file stays until its
	// last record has expired, so a single Response among other results would keep all of them for its own retention.
	responseFileBase = 1 << 31
)

// packTail appends to the files of a series whose numbers follow fileBase.
type packTail struct {
	*packfile.Writer
	fileBase uint32
	// endFile and endOffset point into the SeriesState. endFile is 0 before the first record.
	endFile, endOffset *uint32
	// checkpointCount counts the checkpoints since the current file received its first record, up to rotationCount.
	checkpointCount, rotationCount int
}

// openTails returns the ordinary tail, and that of the Responses.
func openTails(directory packfile.Directory, state *SeriesState) [2]packTail {
	tails := [2]packTail{
		{endFile: &state.EndFile, endOffset: &state.EndOffset, rotationCount: rotationCheckpointCount},
		{
			fileBase: responseFileBase, endFile: &state.ResponseEndFile, endOffset: &state.ResponseEndOffset,
			rotationCount: responseRotationFactor * rotationCheckpointCount,
		},
	}
	for index := range tails {
		tails[index].Writer = packfile.NewWriter(directory, max(tails[index].fileBase, *tails[index].endFile))
	}
	return tails
}

func isResponseFile(file uint32) bool { return file > responseFileBase }

func (series *packSeries) getTail(isResponse bool) *packTail {
	if isResponse {
		return &series.tails[1]
	}
	return &series.tails[0]
}

// splitFiles separates the files on disk that the database can refer to from those that a crash has left behind.
func (series *packSeries) splitFiles() (kept, uncommitted []uint32, err error) {
	files, err := series.ListFiles()
	kept = slices.DeleteFunc(files, func(file uint32) bool {
		isUncommitted := file > *series.getTail(isResponseFile(file)).endFile
		if isUncommitted {
			uncommitted = append(uncommitted, file)
		}
		return isUncommitted
	})
	return kept, uncommitted, err
}

// commit takes the files that the checkpoint refers to.
func (tail *packTail) commit(needed map[uint32]bool) error {
	err := tail.Sync()
	if file, offset := tail.GetEnd(); offset > 0 {
		*tail.endFile, *tail.endOffset = file, offset
		if tail.checkpointCount++; tail.checkpointCount >= tail.rotationCount || !needed[file] {
			tail.Rotate()
			tail.checkpointCount = 0
		}
	}
	return err
}

// packByteCount is the size of a set's files.
type packByteCount struct {
	atomic.Int64
	// responses is the part in the files of Responses.
	responses atomic.Int64
}

func (count *packByteCount) addBytes(file uint32, size int64) {
	if count.Add(size); isResponseFile(file) {
		count.responses.Add(size)
	}
}

// SumResponseBytes returns the size of the stored Responses, without their chunks in the body store.
func (store *Store) SumResponseBytes() (byteCount int64) {
	for _, shard := range store.shards {
		byteCount += shard.getReader().packs.byteCount.responses.Load()
	}
	return byteCount
}
