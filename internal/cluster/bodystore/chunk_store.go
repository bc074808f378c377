package bodystore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/cluster/packfile"
)

// minWriteInterval lets small writes share a sync. Each sync of a growing file is a journal commit, which the log's syncs wait for.
const minWriteInterval = 5 * time.Millisecond

// beforeStart is the time of the files that a start finds. They are due for a sweep, so that restarts
// cannot postpone an erasure.
const beforeStart = time.Duration(math.MinInt64)

// chunkStore holds this replica's chunks in pack files, with an index in memory. Damage
// loses only the chunks that it touches, and the repair fetches those again.
type chunkStore struct {
	ctx       context.Context
	directory packfile.Directory
	logger    *slog.Logger
	startTime time.Time
	// writes is the group commit of payloads. The holder of its one permit owns writer and lastWriteTime.
	writes        *batcher
	writer        *packfile.Writer
	lastWriteTime time.Time
	// existingFiles were written before this start. isIndexed is set once index covers them.
	existingFiles []uint32
	isIndexed     atomic.Bool
	// damagedCount counts the chunks that were found damaged after they had been indexed.
	damagedCount, scrubbedByteCount atomic.Int64

	mutex sync.Mutex
	// index holds only chunks that are durable.
	index map[digest]indexEntry
	files map[uint32]*fileState
}

// indexEntry has no pointers, so that the garbage collector skips the index. Times count from startTime.
type indexEntry struct {
	location packfile.Location
	useTime  time.Duration
	// isSuspect reports that the last read failed. The chunk then counts as missing, but stays on disk
	// until it is replaced or unused.
	isSuspect bool
}

type storedChunk struct {
	name     digest
	location packfile.Location
}

type fileState struct {
	// chunks lists the records that have not been erased.
	chunks    []storedChunk
	size      int64
	sweepTime time.Duration
	// isDamaged reports bytes outside chunks, which only the removal of the file erases.
	isDamaged bool
	// isPartlyIndexed reports that a read failed during indexing, so those bytes may be intact chunks.
	isPartlyIndexed bool
}

func openChunkStore(ctx context.Context, directory packfile.Directory, logger *slog.Logger) (*chunkStore, error) {
	files, err := directory.ListFiles()
	if err != nil {
		return nil, fmt.Errorf("list request bodies in %s: %w", directory.Path, err)
	}
	chunks := &chunkStore{
		ctx: ctx, directory: directory, logger: logger, startTime: time.Now(),
		writer: packfile.NewWriter(directory, slices.Max(append([]uint32{0}, files...))), existingFiles: files,
		index: map[digest]indexEntry{}, files: map[uint32]*fileState{},
	}
	chunks.writes = newBatcher(ctx, 1, chunks.writePayload)
	chunks.writes.beforeBatch = chunks.paceWrite
	return chunks, nil
}

func (chunks *chunkStore) readClock() time.Duration { return time.Since(chunks.startTime) }

// getFile requires that the caller holds mutex.
func (chunks *chunkStore) getFile(file uint32) *fileState {
	if chunks.files[file] == nil {
		chunks.files[file] = &fileState{sweepTime: chunks.readClock()}
	}
	return chunks.files[file]
}

func (chunks *chunkStore) markDamaged(file uint32) {
	chunks.mutex.Lock()
	defer chunks.mutex.Unlock()
	chunks.getFile(file).isDamaged = true
}

// addChunks indexes durable records. A chunk that has only moved keeps its time of use. The caller holds mutex.
func (chunks *chunkStore) addChunks(added []storedChunk, useTime time.Duration) {
	for _, chunk := range added {
		entry, isMoved := chunks.index[chunk.name]
		if entry.location, entry.isSuspect = chunk.location, false; !isMoved {
			entry.useTime = useTime
		}
		chunks.index[chunk.name] = entry
		file := chunks.getFile(chunk.location.File)
		file.chunks, file.size = append(file.chunks, chunk), max(file.size, int64(chunk.location.Offset+chunk.location.Size))
	}
}

// markUsed renews the chunks that are stored, and returns the digests of those that are absent or suspect.
func (chunks *chunkStore) markUsed(digests []byte) (missing []byte) {
	chunks.mutex.Lock()
	defer chunks.mutex.Unlock()
	now := chunks.readClock()
	for name := range splitDigests(digests) {
		entry, isStored := chunks.index[name]
		if isStored {
			entry.useTime = now
			chunks.index[name] = entry
		}
		if !isStored || entry.isSuspect {
			missing = append(missing, name[:]...)
		}
	}
	return missing
}

func (chunks *chunkStore) paceWrite(pendingByteCount int) {
	if pendingByteCount < maxPayloadBytes/4 {
		time.Sleep(minWriteInterval - time.Since(chunks.lastWriteTime))
	}
	chunks.lastWriteTime = time.Now()
}

// storePayload stores the new chunks of payload, and returns at least the digests of its references that are missing.
// It reads the chunks that it already has, because only an intact copy may be confirmed.
func (chunks *chunkStore) storePayload(ctx context.Context, payload []byte) (missing []byte, err error) {
	records, err := splitRecords(payload)
	if err != nil {
		return nil, err
	}
	digests, references := make([]byte, 0, len(records)*digestSize), make([]byte, 0, len(records)*digestSize)
	for _, received := range records {
		if digests = append(digests, received[:digestSize]...); received.isReference() {
			references = append(references, received...)
		}
	}
	chunks.visitIntact(digests, func([]byte) {})
	if len(references) == len(records)*digestSize {
		return chunks.markUsed(references), nil
	}
	return chunks.writes.submit(ctx, payload)
}

// visitIntact passes the named chunks' intact records to visit, in any order, and makes exactly the damaged ones suspect.
// A record is valid only during the call.
func (chunks *chunkStore) visitIntact(digests []byte, visit func(stored []byte)) {
	count := len(digests) / digestSize
	found, locations := make([]storedChunk, 0, count), make([]packfile.Location, 0, count)
	isDoubtful := map[packfile.Location]bool{}
	chunks.mutex.Lock()
	for name := range splitDigests(digests) {
		entry, isStored := chunks.index[name]
		if found = append(found, storedChunk{name, entry.location}); entry.isSuspect {
			isDoubtful[entry.location] = true
		} else if isStored {
			locations = append(locations, entry.location)
		}
	}
	chunks.mutex.Unlock()
	for _, location := range chunks.directory.VisitIntact(locations, visit) {
		isDoubtful[location] = true
	}
	for _, chunk := range found {
		if !isDoubtful[chunk.location] {
			continue
		}
		if stored, err := chunks.readRecord(chunk.name); err == nil && stored != nil {
			visit(stored)
		}
	}
}

// writePayload processes a batch of storePayload.
func (chunks *chunkStore) writePayload(payload []byte) (missing []byte, err error) {
	records, err := splitRecords(payload)
	if err != nil {
		return nil, err
	}
	var (
		references []byte
		added      []record
		isAdded    = map[digest]bool{}
	)
	for _, received := range records {
		if received.isReference() {
			references = append(references, received...)
		} else if name := received.getDigest(); !isAdded[name] && chunks.markUsed(name[:]) != nil {
			isAdded[name], added = true, append(added, received)
		}
	}
	if err := chunks.writeRecords(added); err != nil {
		return nil, err
	}
	return chunks.markUsed(references), nil
}

// writeRecords requires that the caller holds the permit of writes.
func (chunks *chunkStore) writeRecords(records []record) error {
	written := make([]storedChunk, len(records))
	for index, added := range records {
		written[index] = storedChunk{added.getDigest(), chunks.writer.Add(added)}
	}
	if err := chunks.writer.Sync(); err != nil {
		for _, chunk := range written {
			chunks.markDamaged(chunk.location.File)
		}
		return err
	}
	chunks.mutex.Lock()
	defer chunks.mutex.Unlock()
	chunks.addChunks(written, chunks.readClock())
	return nil
}

// readRecords returns the intact ones of the named chunks, in order, and stops after maxBytes.
// It also returns the last error of readRecord.
func (chunks *chunkStore) readRecords(digests []byte, maxBytes int) (records []record, failure error) {
	for name := range splitDigests(digests) {
		stored, err := chunks.readRecord(name)
		if err != nil {
			failure = err
		} else if stored != nil {
			records = append(records, stored)
		}
		if maxBytes -= len(stored); maxBytes <= 0 {
			break
		}
	}
	return records, failure
}

// readRecord returns nil for a chunk that is not stored or fails its checksum, and an error if its read fails.
func (chunks *chunkStore) readRecord(name digest) (record, error) {
	for {
		chunks.mutex.Lock()
		entry, isStored := chunks.index[name]
		chunks.mutex.Unlock()
		if !isStored {
			return nil, nil
		}
		data, err := chunks.directory.ReadRecord(entry.location)
		switch {
		case err == nil && !entry.isSuspect:
			return data, nil
		case !chunks.recordRead(storedChunk{name, entry.location}, err):
		case errors.Is(err, packfile.ErrDamaged) && !errors.Is(err, packfile.ErrUnreadable):
			return nil, nil
		default:
			return data, err
		}
	}
}

// hasAllRecords also counts suspect chunks.
func (chunks *chunkStore) hasAllRecords(digests []byte) bool {
	chunks.mutex.Lock()
	defer chunks.mutex.Unlock()
	for name := range splitDigests(digests) {
		if _, isStored := chunks.index[name]; !isStored {
			return false
		}
	}
	return true
}

// recordRead makes chunk suspect exactly if readErr is not nil. It returns false if a sweep has moved or erased chunk.
func (chunks *chunkStore) recordRead(chunk storedChunk, readErr error) bool {
	chunks.mutex.Lock()
	defer chunks.mutex.Unlock()
	entry := chunks.index[chunk.name]
	if entry.location != chunk.location {
		return false
	}
	if readErr != nil && !entry.isSuspect {
		chunks.damagedCount.Add(1)
		chunks.logger.Warn("a chunk of a request body is damaged and will be fetched again", "error", readErr)
	}
	entry.isSuspect = readErr != nil
	chunks.index[chunk.name] = entry
	return true
}

func (chunks *chunkStore) getDiskBytes() (byteCount uint64) {
	chunks.mutex.Lock()
	defer chunks.mutex.Unlock()
	for _, file := range chunks.files {
		byteCount += uint64(file.size)
	}
	return byteCount
}
